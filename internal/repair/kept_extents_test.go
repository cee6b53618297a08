package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func TestOverrideAtFormat2KeepsTheExtentsOfLostEntries(t *testing.T) {
	runWithFixtureAtFormat(t, 2, func(t *testing.T, f *fixture) {
		nodes := []clustermap.NodeID{1, 2, 3}
		listShards := func() []string { return f.Nodes[1].FS.ListFiles(shardsDirectory) }
		f.putObjects("early", 1, 100_000)
		time.Sleep(time.Second)
		disks := map[clustermap.NodeID]*drivetest.FS{3: f.CrashNode(3)}
		f.putObjects("lost", 1, 100_000)
		delete(f.bodies, "lost0")
		shards := listShards()
		require.GreaterOrEqual(t, len(shards), 2)

		f.stopRepair()
		for _, node := range nodes[:2] {
			disks[node] = f.CrashNode(node)
			require.NoError(t, disks[node].RemoveAll("catalog"))
		}
		for _, node := range nodes {
			f.StartNode(node, disks[node])
		}
		time.Sleep(settleTime)
		require.NoError(t, f.Gateway.Replicas.ForceRecovery(t.Context(), 1, nodes))
		time.Sleep(settleTime)
		for _, node := range nodes {
			f.StartNode(node, f.CrashNode(node))
		}
		time.Sleep(settleTime)
		f.startRepair()
		f.deleteObjects("early", 1) // Its extent may have been open at the override.
		f.putObjects("later", 1, 100_000)
		f.deleteObjects("later", 1)
		time.Sleep(settleTime)
		require.ElementsMatch(t, shards, listShards())
		f.stopRepair()
		for _, node := range nodes { // The next leader infers the override after repair has seen its boundary extent.
			f.StartNode(node, f.CrashNode(node))
		}
		time.Sleep(settleTime)
		f.startRepair()
		time.Sleep(settleTime)
		require.ElementsMatch(t, shards, listShards())
		require.ErrorContains(t, f.operator.ReleaseKeptExtents(t.Context(), testSet), "cluster upgrade")

		f.UpgradeFormat()
		time.Sleep(settleTime)
		f.restartRepair()
		time.Sleep(settleTime)
		require.ElementsMatch(t, shards, listShards())

		require.NoError(t, f.operator.ReleaseKeptExtents(t.Context(), testSet))
		time.Sleep(settleTime)
		require.Empty(t, listShards())
	})
}
