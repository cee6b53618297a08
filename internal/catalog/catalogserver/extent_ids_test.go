package catalogserver_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
