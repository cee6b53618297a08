package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestBatchDeleteNoticesARecreatedBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const document = "<Delete><Object><Key>key</Key></Object></Delete>"
		gateway, _ := newStorageGateway(t, Config{})
		gateway.commitChange(func(change *settings.Change) {
			change.PutBucket(clustermap.Bucket{ID: 3, Name: "videos"})
		})
		response := gateway.sendAsAdmin(http.MethodPost, "/videos?delete", document)
		require.Equal(t, "ServiceUnavailable", getErrorCode(t, response), response.Body)
		require.Contains(t, gateway.requireSuccess(t, http.MethodPost, "/videos?delete", document).Body.String(), "<Deleted>")
	})
}
