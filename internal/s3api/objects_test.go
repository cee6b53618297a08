package s3api

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyIfNoneMatchAcceptsAWeakETag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte("body")))
		gateway.requireSuccess(t, http.MethodGet, "/videos/key", "", "If-Match", `"other", `+etag)
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			require.Equal(t, "PreconditionFailed",
				getErrorCode(t, gateway.sendAsAdmin(method, "/videos/key", "", "If-Match", "W/"+etag)))
		}
		require.Equal(t, "PreconditionFailed", getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos/copy", "",
			"X-Amz-Copy-Source", "videos/key", "X-Amz-Copy-Source-If-Match", "W/"+etag)))
		require.Equal(t, http.StatusNotModified,
			gateway.sendAsAdmin(http.MethodGet, "/videos/key", "", "If-None-Match", "W/"+etag).Code)
	})
}

func TestListingsEncodeThePrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/a%20%2B%25%01/key", "body")
		for _, operation := range []string{"", "list-type=2&", "versions&"} {
			target := "/videos?" + operation + "encoding-type=url&prefix=a%20%2B%25%01/"
			listing := gateway.requireSuccess(t, http.MethodGet, target, "").Body.String()
			require.Contains(t, listing, "<Prefix>a%20%2B%25%01/</Prefix>")
			require.Contains(t, listing, "<Key>a%20%2B%25%01/key</Key>")
		}
	})
}

func formatLegalHold(status string) string {
	return "<LegalHold><Status>" + status + "</Status></LegalHold>"
}

func (g *testGateway) enableObjectLock(t *testing.T) {
	g.requireSuccess(t, http.MethodPut, "/videos?versioning", configurationExamples[0].document)
	g.requireSuccess(t, http.MethodPut, "/videos?object-lock",
		"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
}

func TestHeadReturnsALegalHoldOnceItWasSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.enableObjectLock(t)
		readStatus := func() string {
			return gateway.requireSuccess(t, http.MethodHead, "/videos/key", "").Header().Get(legalHoldHeader)
		}
		for _, status := range []string{"OFF", "ON", ""} {
			gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body", legalHoldHeader, status)
			require.Equal(t, status, readStatus())
		}
		for _, status := range []string{"ON", "OFF", "ON", "OFF"} {
			gateway.requireSuccess(t, http.MethodPut, "/videos/key?legal-hold", formatLegalHold(status))
			gateway.requireSuccess(t, http.MethodPut, "/videos/key?tagging", emptyTagging)
			require.Equal(t, status, readStatus())
		}
	})
}

// createUpload returns the target of a new multipart upload of path.
func (g *testGateway) createUpload(t *testing.T, path string, headers ...string) string {
	var created uploadNameXML
	require.NoError(t, xml.Unmarshal(g.requireSuccess(t, http.MethodPost, path+"?uploads", "", headers...).Body.Bytes(), &created))
	return path + "?uploadId=" + created.UploadID
}

func TestAbortChecksTheInitiatedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const condition = "X-Amz-If-Match-Initiated-Time"
		gateway, _ := newStorageGateway(t, Config{})
		upload := gateway.createUpload(t, "/videos/key")
		var listing struct{ Upload struct{ Initiated time.Time } }
		require.NoError(t,
			xml.Unmarshal(gateway.requireSuccess(t, http.MethodGet, "/videos?uploads", "").Body.Bytes(), &listing))
		initiated := listing.Upload.Initiated
		for value, expectedCode := range map[string]string{
			formatHTTPTime(initiated.Add(time.Second)): "PreconditionFailed", "yesterday": "InvalidArgument",
		} {
			require.Equal(t, expectedCode,
				getErrorCode(t, gateway.sendAsAdmin(http.MethodDelete, upload, "", condition, value)))
			gateway.requireSuccess(t, http.MethodGet, upload, "")
		}
		for range 2 {
			gateway.requireSuccess(t, http.MethodDelete, upload, "", condition, formatHTTPTime(initiated))
		}
		require.Equal(t, "NoSuchUpload", getErrorCode(t, gateway.sendAsAdmin(http.MethodDelete, upload, "")))
	})
}
