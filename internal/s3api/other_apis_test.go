package s3api

import (
	"encoding/xml"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestSTSRequestGetsAnErrorInTheFormOfSTS(t *testing.T) {
	gateway := newTestGateway(Config{})
	for _, httpRequest := range []*http.Request{
		newTestRequest(http.MethodPost, "/", "Action=GetCallerIdentity&Version=2011-06-15",
			"Content-Type", "application/x-www-form-urlencoded; charset=utf-8"),
		newTestRequest(http.MethodGet, "/?Action=GetCallerIdentity&Version=2011-06-15", ""),
	} {
		response := gateway.sendRequest(httpRequest)
		var document struct {
			XMLName xml.Name `xml:"ErrorResponse"`
			Error   struct{ Code, Message string }
		}
		require.NoError(t, xml.Unmarshal(response.Body.Bytes(), &document))
		require.Equal(t, http.StatusNotImplemented, response.Code)
		require.Equal(t, "NotImplemented", document.Error.Code)
		require.Contains(t, document.Error.Message, "STS")
	}
}

// minio-go does not sort the values of a repeated parameter, so its signature of this request is invalid.
func TestEventStreamIsRefusedWhateverItsSignature(t *testing.T) {
	gateway := newTestGateway(Config{})
	for _, path := range []string{"/", "/videos/"} {
		target := path + "?events=s3:ObjectRemoved:*&events=s3:ObjectCreated:*&suffix=.mov"
		require.Equal(t, "NotImplemented", getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodGet, target, ""))))
		require.Equal(t, "NotImplemented", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, target, "")))
	}
}

func TestMinIOAdminPathIsAKeyOnlyIfItsBucketExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		const path = "/minio/admin/v3/info"
		require.Equal(t, "NotImplemented", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, path, "")))
		require.Equal(t, "NoSuchBucket", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, "/minio/key", "")))
		gateway.commitChange(func(change *settings.Change) {
			change.PutBucket(clustermap.Bucket{ID: 3, Name: "minio"})
		})
		gateway.requireSuccess(t, http.MethodPut, path, "master")
		require.Equal(t, "master", gateway.readObject(t, path))
	})
}
