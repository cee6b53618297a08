package objects_test

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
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

		prefix := c.View.GetSettings().GetTier(tierName).Prefix
		for _, key := range keys {
			if key != lastKey {
				c.remote.DeniedKeys.Store(prefix+c.getVersion(key, catalog.Selector{}).Remote.Object, true)
			}
			_, err := c.Restore(t.Context(), &catalog.RestoreRequest{Target: newTarget(key), Days: 1})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		require.True(t, c.getVersion(lastKey, catalog.Selector{}).IsRestored())
	})
}

func TestRestoreOfALostRemoteObjectIsCancelled(t *testing.T) {
	for name, damagedBody := range map[string][]byte{"missing": nil, "truncated": []byte("bo"), "corrupt": []byte("BODY")} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkRestoreIsCancelled(t, damagedBody) })
		})
	}
}

// checkRestoreIsCancelled replaces a remote object with damagedBody, or deletes it if that is nil.
func checkRestoreIsCancelled(t *testing.T, damagedBody []byte) {
	c := newTestCluster(t)
	c.putObject("key", []byte("body"))
	c.bucket.Lifecycle = []clustermap.LifecycleRule{{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}}}
	c.PutBucket(c.bucket)
	time.Sleep(settleDuration)

	tiers := tier.NewRegistry(tier.Config{View: c.View, Transport: c.remote})
	defer tiers.Close()
	remote, err := tiers.GetClient(tierName)
	require.NoError(t, err)
	object := c.getVersion("key", catalog.Selector{}).Remote.Object
	uploadObject := func(body []byte) {
		require.NoError(t, remote.Upload(t.Context(), object, tier.Source{
			Size: int64(len(body)), CRC: checksum.ComputeCRC64(body),
			Open: func(_, _ int64) (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil },
		}))
	}
	restoreVersion := func() *catalog.Version {
		isStarted, err := c.Restore(t.Context(), &catalog.RestoreRequest{Target: newTarget("key"), Days: 1})
		require.NoError(t, err)
		require.True(t, isStarted)
		time.Sleep(time.Minute)
		return c.getVersion("key", catalog.Selector{})
	}
	require.NoError(t, remote.Delete(t.Context(), object))
	if damagedBody != nil {
		uploadObject(damagedBody)
	}

	c.remote.IsDown.Store(true)
	require.True(t, restoreVersion().RestoreOngoing, "an outage must not cancel the restore")
	c.remote.IsDown.Store(false)
	time.Sleep(time.Minute)
	version := c.getVersion("key", catalog.Selector{})
	require.False(t, version.RestoreOngoing)
	require.False(t, version.IsRestored())

	uploadObject([]byte("body"))
	version = restoreVersion()
	require.True(t, version.IsRestored())
	require.Equal(t, "body", string(c.readBody(version, 0, version.Size)))
}
