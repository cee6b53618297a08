package catalogserver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
)

func TestExtentIDCheckNeedsAllButParityDrives(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		f.CrashNode(1)
		highestID, err := f.Gateway.Extents.FindHighestStoredID(t.Context(), 1)
		require.NoError(t, err)
		require.NotZero(t, highestID)

		f.CrashNode(2)
		_, err = f.Gateway.Extents.FindHighestStoredID(t.Context(), 1)
		require.ErrorContains(t, err, "2 drives of set 1 did not report")

		evicted := *f.View.GetMap()
		evicted.Nodes = slices.Clone(evicted.Nodes)
		evicted.Nodes[0].Evicted = true
		f.View.Publish(&evicted, f.View.GetSettings())
		_, err = f.Gateway.Extents.FindHighestStoredID(t.Context(), 1)
		require.Error(t, err, "node 2 may hold the last copy of an ID")

		both := evicted
		both.Nodes = slices.Clone(evicted.Nodes)
		both.Nodes[1].Evicted = true
		f.View.Publish(&both, f.View.GetSettings())
		_, err = f.Gateway.Extents.FindHighestStoredID(t.Context(), 1)
		require.NoError(t, err, "every drive that can still be read has answered")
	})
}

// A drive that misses the check may hold the pieces of an unacknowledged upload under a lost ID.
func TestColdStartReusesNoExtentIDThatTheDrivesDoNotReport(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		time.Sleep(time.Second)
		copies := map[clustermap.NodeID]*drivetest.FS{}
		for id := clustermap.NodeID(1); id <= 3; id++ {
			copies[id] = f.Nodes[id].FS.CrashClone(nil)
		}
		layout := extent.Layout{DataShards: 2, ParityShards: 1, CellBytes: 4088, Members: []uint8{0, 1, 2}}
		lostID, err := f.Gateway.Client.OpenExtent(t.Context(), 1, layout)
		require.NoError(t, err)
		for id := range copies {
			f.CrashNode(id)
		}
		for id, disk := range copies {
			f.StartNode(id, disk)
		}
		nextID, err := f.Gateway.Client.OpenExtent(t.Context(), 1, layout)
		require.NoError(t, err)
		require.Greater(t, nextID, lostID)
	})
}
