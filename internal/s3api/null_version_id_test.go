package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

// Two sets can assign the same sequence, so that of a null version can be the ID of another key's version.
func TestNullVersionIsNotAddressedByItsSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewCluster(t, 1)
		gateway := newClusterGateway(cluster, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body")
		gateway.requireSuccess(t, http.MethodPut, "/videos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		target := catalog.Target{Bucket: gateway.GetSettings().GetBucket("videos").ID, Key: "key"}
		version, err := cluster.Gateway.Client.GetVersion(t.Context(), &catalog.GetRequest{Target: target})
		require.NoError(t, err)
		path := "/videos/key?versionId=" + version.Sequence.FormatID()

		assert.Equal(t, http.StatusNotFound, gateway.sendAsAdmin(http.MethodGet, path, "").Code)
		assert.Equal(t, http.StatusNotFound, gateway.sendAsAdmin(http.MethodPut, path+"&tagging", newTagging).Code)
		assert.Equal(t, http.StatusNotFound, gateway.sendAsAdmin(http.MethodPut, "/videos/copy", "", "X-Amz-Copy-Source", path).Code)
		gateway.requireSuccess(t, http.MethodDelete, path, "")
		require.Equal(t, "body", gateway.readObject(t, "/videos/key?versionId=null"))
	})
}
