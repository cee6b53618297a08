package catalogserver_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// Only ErrNoSuchBucket makes a gateway look for a new bucket of the same name.
func TestOnlyTheCleanupReachesTheUploadsOfADeletedBucket(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		upload, err := f.client.CreateUpload(t.Context(), newTarget("key"), catalog.Attributes{}, record.Checksum{})
		require.NoError(t, err)
		f.UpdateSettings(func(change *settings.Change) {
			settingstest.DeleteBuckets(change)
			change.PutKey(clustermap.AccessKey{ID: "client"})
		})
		target := catalog.Target{Bucket: testBucket, Key: "key", AccessKey: "client"}
		_, err = f.client.ListParts(t.Context(), &catalog.ListPartsRequest{Target: target, Upload: upload})
		assert.ErrorIs(t, err, catalog.ErrNoSuchBucket)
		require.ErrorIs(t, f.client.AbortUpload(t.Context(), target, upload), catalog.ErrNoSuchBucket)
		require.NoError(t, f.client.AbortUpload(t.Context(), newTarget("key"), upload))
	})
}
