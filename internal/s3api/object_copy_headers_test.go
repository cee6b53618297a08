package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestPlusInACopySourceIsASpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/a%20b", "space")
		gateway.requireSuccess(t, http.MethodPut, "/videos/a%2Bb", "plus")
		for source, expected := range map[string]string{"videos/a+b": "space", "videos/a%20b": "space", "videos/a%2Bb": "plus"} {
			gateway.requireSuccess(t, http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", source)
			require.Equal(t, expected, gateway.readObject(t, "/videos/copy"), source)
		}
	})
}

func TestCopyTakesItsRedirectLocationFromTheRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "X-Amz-Website-Redirect-Location"
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/source", "body", name, "/old", "Content-Type", "text/plain")
		for _, test := range []struct{ path, location string }{{"/videos/copy", "/new"}, {"/videos/source", "/new"}} {
			gateway.requireSuccess(t, http.MethodPut, test.path, "", "X-Amz-Copy-Source", "videos/source", name, test.location)
			header := gateway.requireSuccess(t, http.MethodHead, test.path, "").Header()
			require.Equal(t, []string{test.location, "text/plain"}, []string{header.Get(name), header.Get("Content-Type")}, test)
		}
	})
}
