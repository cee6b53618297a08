package objects_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// The lost entries may have committed the transition, and dropped the local body.
func TestSetThatLostEntriesKeepsTheRemoteObjectOfAnIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		upgraded := *c.View.GetMap()
		upgraded.FormatVersion = clustermap.NewestFormatVersion
		c.View.Publish(&upgraded, c.View.GetSettings())
		c.bucket.Lifecycle = []clustermap.LifecycleRule{
			{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName, Days: 30}}},
		}
		c.PutBucket(c.bucket)
		c.putObject("key", []byte("body"))
		require.NoError(t, c.BeginTransition(t.Context(), &catalog.Transition{Intent: catalog.Task{
			Target: newTarget("key"), Version: c.getVersion("key", catalog.Selector{}).Sequence,
			Remote: record.Remote{Tier: tierName, Object: "object"}, DueTime: time.Now().Add(time.Minute).UnixNano(),
		}}, catalog.Guard{SettingsRevision: c.View.GetSettings().Revision}))
		c.remote.SetObjects(map[string][]byte{c.View.GetSettings().Tiers[tierName].Prefix + "object": []byte("body")})

		for _, member := range c.View.GetMap().GetSet(1).Members {
			const unassignedID = 1000
			require.NoError(t, drive.WriteFile(c.Nodes[member.Node].FS, format.GetShardPath(unassignedID), 1, nil))
		}
		require.NoError(t, c.WaitForLeader(1).Set.Group().Resign(t.Context()))
		time.Sleep(5 * time.Minute)
		require.Len(t, c.remote.GetObjects(), 1)

		require.NoError(t, c.WaitForLeader(1).Set.ReleaseKeptExtents(t.Context()))
		time.Sleep(5 * time.Minute)
		require.Empty(t, c.remote.GetObjects())
	})
}
