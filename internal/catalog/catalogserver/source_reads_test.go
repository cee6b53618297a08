package catalogserver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// listWalkEntries returns the records that set 1 stores in the slot of key, and the fence of their move to set 2.
func (f *fixture) listWalkEntries(key string) (fence catalog.Fence, entries []catalog.WalkEntry) {
	slot, _ := f.client.GetOwner(testBucket, key)
	fence = catalog.Fence{
		Run: 1, Source: clustermap.Source{Set: 1, SealEpoch: 2}, Target: 2,
		Slots: clustermap.SlotRange{First: slot, Last: slot},
	}
	require.NoError(f.t, f.WaitForLeader(1).Set.ScanRecords(fence.Slots, nil,
		func(key record.Key, value record.Value) bool {
			entries = append(entries, catalog.WalkEntry{Key: slices.Clone(key), Value: value.Clone()})
			return true
		}))
	return fence, entries
}

func (f *fixture) moveKey(key string) {
	fence, entries := f.listWalkEntries(key)
	receipts, err := f.client.Import(f.t.Context(), fence, entries)
	require.NoError(f.t, err)
	require.NoError(f.t, f.client.Remove(f.t.Context(), fence, entries, receipts))
}

func TestReadOverlapsItsBarrierUnlessItsKeyHasJustMoved(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("moved", "")
		f.putVersion("waiting", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.SetRun(1)
		f.requireBody("waiting", catalog.Selector{}, "") // opens the connections
		f.Network.SetConditions(rpctest.Conditions{Delay: roundTrip / 2})
		measureRoundTrips := func(key string) int {
			startTime := time.Now()
			f.requireBody(key, catalog.Selector{}, "")
			return int(time.Since(startTime) / roundTrip)
		}
		f.moveKey("moved")
		require.Equal(t, 3, measureRoundTrips("moved"))
		require.Equal(t, 2, measureRoundTrips("waiting"))
		require.Equal(t, 2, measureRoundTrips("moved"))
	})
}

// The barrier passes, a new leader imports the version, and the source removes it before the old leader's
// query arrives.
func TestDeposedLeaderDoesNotMissAVersionThatMovesAfterItsBarrier(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.SetRun(1)
		deposed := f.WaitForLeader(2)
		getVersion := func() error {
			_, err := deposed.Client.GetVersion(t.Context(), &catalog.GetRequest{Target: newTarget("key")})
			return err
		}
		require.NoError(t, getVersion())
		for id := range clustermap.NodeID(catalogtest.SetSize) {
			f.Network.SetLinkConditions(rpctest.GetAddress(deposed.ID), rpctest.GetAddress(id+1), rpctest.Conditions{
				Delay: 3 * time.Second,
			})
		}
		result := make(chan error)
		go func() { result <- getVersion() }()
		time.Sleep(10 * time.Millisecond)
		f.Network.Partition([]string{rpctest.GetAddress(deposed.ID)},
			[]string{rpctest.GetAddress(5), rpctest.GetAddress(6)})
		f.moveKey("key")
		require.ErrorIs(t, <-result, catalog.ErrUnavailable)
	})
}
