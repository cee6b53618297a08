package catalogserver_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/reserve"
)

func TestOneVoterThatIsFilledFromOutsideIsWrittenAround(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.FillFilesystems(1)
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
		f.FillFilesystems(1, 2, 3, 4, 5, 6)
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

func TestDeletesOfUnmovedVersionsLeaveAFullOwnerItsReserve(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		random := rand.NewChaCha8([32]byte{})
		versions := map[string]catalog.Selector{}
		for range 3000 { // Their tombstones need more than the reserve of these filesystems.
			name := make([]byte, 512)
			_, _ = random.Read(name)
			versions[hex.EncodeToString(name)] = f.putVersion(hex.EncodeToString(name), "")
		}
		f.HandOff(catalogtest.GetAllSlots(), 2)
		ownVersion := f.putVersion("own", "")
		for id := range clustermap.NodeID(catalogtest.SetSize) {
			f.Nodes[4+id].FS.SetCapacity(16 << 20)
		}
		f.FillFilesystems(4, 5, 6)
		refusedCount, highestLevel := 0, reserve.LevelNormal
		for key, version := range versions {
			_, err := f.client.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: newTarget(key), Version: version})
			if errors.Is(err, catalog.ErrFilesystemFull) {
				refusedCount++
			} else {
				require.NoError(t, err)
			}
			highestLevel = max(highestLevel, f.WaitForLeader(2).Set.Group().GetVoterSpace().Level)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Minute)
		require.Positive(t, refusedCount)
		require.Less(t, refusedCount, len(versions))
		require.Less(t, highestLevel, reserve.LevelExhausted)
		require.False(t, f.deleteVersion("own", ownVersion).Sequence.IsZero())
	})
}
