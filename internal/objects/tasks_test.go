package objects_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/tier"
)

func TestTasksThatAlwaysFailDoNotStarveLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		keys, lastKey := make([]string, 100), "0"
		for index := range keys {
			keys[index] = fmt.Sprint(index)
			c.putObject(keys[index], []byte("body"))
			if m := c.View.GetMap(); m.HashSlot(bucketID, keys[index]) > m.HashSlot(bucketID, lastKey) {
				lastKey = keys[index]
			}
		}
		c.bucket.Lifecycle = []clustermap.LifecycleRule{{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}}}
		c.PutBucket(c.bucket)
		time.Sleep(settleDuration)

		remote, err := tier.NewRegistry(c.View, c.remote).GetClient(tierName)
		require.NoError(t, err)
		for _, key := range keys {
			if key != lastKey {
				require.NoError(t, remote.Delete(t.Context(), c.getVersion(key, catalog.Selector{}).Remote.Object))
			}
			_, err := c.Restore(t.Context(), &catalog.RestoreRequest{Target: newTarget(key), Days: 1})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.True(t, c.getVersion(lastKey, catalog.Selector{}).IsRestored())
	})
}
