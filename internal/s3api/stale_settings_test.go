package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// After the import, the ID of a version that was stored before it is an external one, which no version has.
func TestGatewayThatHasMissedAnImportParsesVersionIDsAsACurrentOne(t *testing.T) {
	const foreignID = "5d1a1c3e-0b52-4c1c-8a77-1f0e6a9d2b41"
	for name, test := range map[string]struct {
		send         func(t *testing.T, g *testGateway, id string) string
		expectedCode string
	}{
		"get": {func(t *testing.T, g *testGateway, id string) string {
			return getErrorCode(t, g.sendAsAdmin(http.MethodGet, "/videos/key?versionId="+id, ""))
		}, "NoSuchVersion"},
		"copy": {func(t *testing.T, g *testGateway, id string) string {
			return getErrorCode(t, g.sendAsAdmin(http.MethodPut, "/other/key", "", "X-Amz-Copy-Source", "videos/key?versionId="+id))
		}, "NoSuchVersion"},
		"delete": {func(t *testing.T, g *testGateway, id string) string {
			return getErrorCode(t, g.sendAsAdmin(http.MethodDelete, "/videos/key?versionId="+id, ""))
		}, ""},
		"batch delete": {func(t *testing.T, g *testGateway, id string) string {
			return getErrorCode(t, g.sendAsAdmin(http.MethodPost, "/videos?delete", "<Delete><Object><Key>key</Key><VersionId>"+id+"</VersionId></Object></Delete>"))
		}, "ServiceUnavailable"},
	} {
		for _, isForeign := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					gateway, _ := newStorageGateway(t, Config{})
					bucket := clustermap.Bucket{ID: 1, Name: "videos", Versioning: clustermap.VersioningEnabled}
					gateway.commitChange(func(change *settings.Change) { change.PutBucket(bucket) })
					require.NoError(t, gateway.Sync(t.Context()))
					id := gateway.requireSuccess(t, http.MethodPut, "/videos/key", "body").Header().Get("X-Amz-Version-Id")
					if isForeign {
						id = foreignID
					}
					bucket.Import = &clustermap.Import{State: clustermap.ImportFinished, SequenceBase: 7 * clustermap.ImportSequenceSpan}
					gateway.commitChange(func(change *settings.Change) { change.PutBucket(bucket) })
					require.Equal(t, test.expectedCode, test.send(t, gateway, id))
					require.Equal(t, "body", gateway.readObject(t, "/videos/key"))
				})
			})
		}
	}
}
