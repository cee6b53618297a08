package s3api

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestIfMatchTakesOnlyAnUnquotedAsteriskAsTheWildcard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "first")
		etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte("first")))
		upload := regexp.MustCompile("<UploadId>(.*)</UploadId>").FindStringSubmatch(
			gateway.requireSuccess(t, http.MethodPost, "/videos/key?uploads", "").Body.String())[1]
		gateway.requireSuccess(t, http.MethodPut, "/videos/key?partNumber=1&uploadId="+upload, "first")
		partList := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"

		for _, list := range []string{`"*"`, `"other", "*"`, `" * "`, `"*`, `W/"*"`} {
			for _, request := range []struct{ method, target, body string }{
				{http.MethodGet, "/videos/key", ""},
				{http.MethodPut, "/videos/key", "second"},
				{http.MethodPost, "/videos/key?uploadId=" + upload, partList},
				{http.MethodDelete, "/videos/key", ""},
			} {
				response := gateway.sendAsAdmin(request.method, request.target, request.body, "If-Match", list)
				require.Equal(t, http.StatusPreconditionFailed, response.Code, "%s with %s", request.method, list)
			}
			response := gateway.requireSuccess(t, http.MethodPost, "/videos?delete",
				"<Delete><Object><Key>key</Key><ETag>"+list+"</ETag></Object></Delete>")
			require.Contains(t, response.Body.String(), "<Code>PreconditionFailed</Code>", list)
		}
		for _, list := range []string{"*", `"*", ` + etag} {
			require.Equal(t, "first", gateway.requireSuccess(t, http.MethodGet, "/videos/key", "", "If-Match", list).Body.String())
			gateway.requireSuccess(t, http.MethodPut, "/videos/key", "first", "If-Match", list)
		}
	})
}

func TestIfNoneMatchWithAQuotedAsteriskReplacesNoObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "first", "If-None-Match", `"*"`)
		response := gateway.sendAsAdmin(http.MethodPut, "/videos/key", "second", "If-None-Match", `"*"`)
		require.Equal(t, http.StatusPreconditionFailed, response.Code)
		require.Equal(t, "first", gateway.requireSuccess(t, http.MethodGet, "/videos/key", "", "If-None-Match", `"*"`).Body.String())
	})
}
