package catalogserver_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/reserve"
)

// fillDrives leaves the nodes' filesystems no free byte, and waits until the leader knows.
func (f *fixture) fillDrives(nodes ...clustermap.NodeID) {
	for _, id := range nodes {
		usage, err := f.Nodes[id].FS.GetUsage()
		require.NoError(f.t, err)
		filler, err := f.Nodes[id].FS.Open("filler", drive.Create)
		require.NoError(f.t, err)
		require.NoError(f.t, filler.Preallocate(0, usage.AvailableBytes))
	}
	time.Sleep(10 * time.Second)
}

func TestOneVoterThatIsFilledFromOutsideIsWrittenAround(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.fillDrives(1)
		require.NotEqualValues(t, 1, f.WaitForLeader(1).ID)
		for range 10_000 { // more than its reserve holds
			request := newPutRequest(fmt.Sprint(rand.Uint64()), "")
			request.Immutable.Headers = []clustermap.Pair{{Name: "name", Value: fmt.Sprint(rand.Perm(600))}}
			_, err := f.client.PutVersion(t.Context(), request)
			require.NoError(t, err)
		}
		require.GreaterOrEqual(t, f.Nodes[1].Set.GetLocalSpace().Level, reserve.LevelCritical)
	})
}

func TestFullSetRefusesImportsAndLetsItsRecordsMoveAway(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "")
		f.fillDrives(1, 2, 3, 4, 5, 6)
		_, err := f.client.PutVersion(t.Context(), newPutRequest("key", ""))
		require.ErrorIs(t, err, catalog.ErrFull)
		require.True(t, f.deleteVersion("other", catalog.Selector{}).Marker)
		summary, err := f.client.GetSummary(t.Context(), 1)
		require.NoError(t, err)
		require.True(t, summary.CatalogFull)

		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.SetRun(1)
		fence, entries := f.listWalkEntries("key")
		_, err = f.client.Import(t.Context(), fence, entries)
		require.ErrorIs(t, err, catalog.ErrFull)

		for id := range clustermap.NodeID(3) {
			require.NoError(t, f.Nodes[4+id].FS.Remove("filler"))
		}
		time.Sleep(2 * time.Second)
		receipts, err := f.client.Import(t.Context(), fence, entries)
		require.NoError(t, err)
		require.NoError(t, f.client.Remove(t.Context(), fence, entries, receipts))
		f.requireBody("key", version, "")
	})
}
