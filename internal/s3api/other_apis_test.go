package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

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
