package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// s5cmd and Terraform form-encode the source.
func TestPlusInACopySourceIsASpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		for _, key := range []string{"a%20b", "a%2Bb", "c%2Bd", "e%20f%2Bg"} {
			gateway.requireSuccess(t, http.MethodPut, "/videos/"+key, key)
		}
		for source, expected := range map[string]string{"a%20b": "a%20b", "a+b": "a%20b", "a%2Bb": "a%2Bb", "e+f%2Bg": "e%20f%2Bg"} {
			gateway.requireSuccess(t, http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/"+source)
			require.Equal(t, expected, gateway.readObject(t, "/videos/copy"), source)
		}
		response := gateway.sendAsAdmin(http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/c+d")
		require.Equal(t, "NoSuchKey", getErrorCode(t, response))
		require.Contains(t, response.Body.String(), "%2B")
	})
}

func TestCopyTakesItsRedirectLocationFromTheRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name = "X-Amz-Website-Redirect-Location"
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/source", "body", name, "/old", "Content-Type", "text/plain")
		gateway.requireSuccess(t, http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", "videos/source")
		require.Empty(t, gateway.requireSuccess(t, http.MethodHead, "/videos/copy", "").Header().Get(name))
		for _, test := range []struct{ path, location string }{{"/videos/copy", "/new"}, {"/videos/source", "/new"}} {
			gateway.requireSuccess(t, http.MethodPut, test.path, "", "X-Amz-Copy-Source", "videos/source", name, test.location)
			header := gateway.requireSuccess(t, http.MethodHead, test.path, "").Header()
			require.Equal(t, []string{test.location, "text/plain"}, []string{header.Get(name), header.Get("Content-Type")}, test)
		}
	})
}
