package catalogserver_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// listWalkEntries returns the records that set 1 stores in the slot of key, and the fence of their move to its owner.
func (f *fixture) listWalkEntries(key string) (fence catalog.Fence, entries []catalog.WalkEntry) {
	slot, owner := f.client.GetOwner(testBucket, key)
	fence = catalog.Fence{
		Run: 1, Source: clustermap.Source{Set: 1, SealEpoch: 2}, Target: owner,
		Slots: clustermap.SlotRange{First: slot, Last: slot},
	}
	require.NoError(f.t, f.WaitForLeader(1).Set.ScanRecords(fence.Slots, nil,
		func(key record.Key, value record.Value) bool {
			entries = append(entries, catalog.WalkEntry{Key: slices.Clone(key), Value: value.Clone()})
			return true
		}))
	return fence, entries
}

func (f *fixture) moveKey(key string) catalog.Fence {
	fence, entries := f.listWalkEntries(key)
	receipts, err := f.client.Import(f.t.Context(), fence, entries)
	require.NoError(f.t, err)
	require.NoError(f.t, f.client.Remove(f.t.Context(), fence, entries, receipts))
	return fence
}

func (f *fixture) releaseSlots(fence catalog.Fence) {
	require.NoError(f.t, f.WaitForLeader(1).Set.ReleaseSlots(f.t.Context(), fence))
}

func (f *fixture) delayRequestsToSource(from clustermap.NodeID, delay time.Duration) {
	f.Network.RefuseTunnels() // A tunnel through another node has no delay.
	for id := range clustermap.NodeID(catalogtest.SetSize) {
		f.Network.SetLinkConditions(rpctest.GetAddress(from), rpctest.GetAddress(id+1), rpctest.Conditions{Delay: delay})
	}
}

func (f *fixture) measureRead(key string) requestCost {
	return f.measureCost(func() { f.requireBody(key, catalog.Selector{}, "") })
}

func TestReadAsksOneFollowerOfEachSourceDuringItsBarrier(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putVersion("moved", "")
		f.putVersion("waiting", "")
		f.startDecommission()
		f.moveKey("moved")
		for sourceCount := 1; sourceCount <= 2; sourceCount++ {
			for _, key := range []string{"moved", "waiting"} {
				cost := f.measureRead(key)
				require.Equal(t, 2, cost.roundTrips)
				require.Len(t, cost.addresses[catalog.OpReadSource], sourceCount)
				require.NotContains(t, cost.addresses[catalog.OpReadSource], rpctest.GetAddress(f.WaitForLeader(1).ID))
			}
			f.HandOff(catalogtest.GetAllSlots(), 3)
		}
	})
}

func TestDeletesCostOneSourceReadEachAndLaterReadsNoFurtherOne(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		var versions []catalog.Selector
		for range 8 {
			versions = append(versions, f.putVersion("key", ""))
		}
		f.startDecommission()
		for _, version := range versions[1:] {
			require.Len(t, f.measureCost(func() { f.deleteVersion("key", version) }).addresses[catalog.OpReadSource], 1)
		}
		cost := f.measureRead("key")
		require.Len(t, cost.addresses[catalog.OpReadSource], 1)
		require.Equal(t, 2, cost.roundTrips)
	})
}

func TestReadHedgesAroundAPausedFollowerOnce(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.startDecommission()
		for range 200 { // the hedge delay approaches the round trip
			f.measureRead("key")
		}
		f.Network.Pause(f.measureRead("key").addresses[catalog.OpReadSource][0])
		hedged, next := f.measureRead("key"), f.measureRead("key")
		require.Len(t, hedged.addresses[catalog.OpReadSource], 2)
		require.LessOrEqual(t, hedged.roundTrips, 4)
		require.Len(t, next.addresses[catalog.OpReadSource], 1)
		require.Equal(t, 2, next.roundTrips)
	})
}

// runWithEachSourceFollower passes test a function that cuts one follower of set 1 off from the rest of its set.
func runWithEachSourceFollower(t *testing.T, test func(t *testing.T, f *fixture, isolateFollower func())) {
	for _, follower := range []clustermap.NodeID{2, 3} {
		runWithFixture(t, 2, func(t *testing.T, f *fixture) {
			test(t, f, func() {
				time.Sleep(time.Second)
				f.Network.Partition([]string{rpctest.GetAddress(follower)},
					[]string{rpctest.GetAddress(1), rpctest.GetAddress(5 - follower)})
			})
		})
	}
}

func TestFollowerWithoutTheSealDoesNotHideAVersion(t *testing.T) {
	runWithEachSourceFollower(t, func(t *testing.T, f *fixture, isolateFollower func()) {
		isolateFollower()
		f.putVersion("key", "")
		f.startDecommission()
		f.measureListing(catalog.ListRequest{MaxEntries: 9}, "key")
		f.measureRead("key")
		for id := range clustermap.NodeID(catalogtest.SetSize) {
			if f.Nodes[id+1].Set.GetSlotStates()[0].Status == catalog.SlotSealed {
				f.CrashNode(id + 1)
			}
		}
		_, err := f.getVersion("key", catalog.Selector{})
		require.ErrorIs(t, err, catalog.ErrUnavailable)
	})
}

func TestLaggingFollowerDoesNotListAVersionWhoseTombstoneIsPurged(t *testing.T) {
	runWithEachSourceFollower(t, func(t *testing.T, f *fixture, isolateFollower func()) {
		f.putVersion("kept", "")
		deleted := f.putVersion("deleted/key", "")
		f.startDecommission()
		isolateFollower()
		f.deleteVersion("deleted/key", deleted)
		f.releaseSlots(f.moveKey("deleted/key"))
		time.Sleep(3 * time.Second)
		require.Zero(t, f.WaitForLeader(2).Set.CountTombstones(catalog.GetAllSlots()))
		f.measureListing(catalog.ListRequest{MaxEntries: 9}, "kept")
		f.measureListing(catalog.ListRequest{MaxEntries: 9, Delimiter: "/"}, "kept")
	})
}

func TestLaggingFollowerDoesNotNameAReplacedLocation(t *testing.T) {
	runWithEachSourceFollower(t, func(t *testing.T, f *fixture, isolateFollower func()) {
		before := f.requireBody("key", f.putVersion("key", "body"), "body")
		copied := f.requireBody("key", f.putVersion("key", "body"), "body")
		f.startDecommission()
		isolateFollower()
		applied, err := f.WaitForLeader(1).Set.Relocate(t.Context(),
			[]catalog.Relocation{{Key: before.AppendKey(nil), Old: before.Location, New: copied.Location}})
		require.NoError(t, err)
		require.Equal(t, []bool{true}, applied)
		time.Sleep(catalogserver.DropGracePeriod - catalog.PinInterval)
		require.Equal(t, copied.Location, f.requireBody("key", catalog.Selector{Sequence: before.Sequence}, "body").Location)
	})
}

// The barrier passes, a new leader imports the version, and the source removes it before the old leader's
// query arrives.
func TestDeposedLeaderDoesNotMissAVersionThatMovesAfterItsBarrier(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		runWithFixture(t, 2, func(t *testing.T, f *fixture) {
			f.putVersion("key", "")
			f.startDecommission()
			// The source takes the first leader for the current one, and so sends nothing over the delayed link.
			require.NoError(t, f.WaitForLeader(2).Set.Group().Resign(t.Context()))
			deposed := f.WaitForLeader(2)
			getVersion := func() error {
				_, err := deposed.Client.GetVersion(t.Context(), &catalog.GetRequest{Target: newTarget("key")})
				return err
			}
			require.NoError(t, getVersion())
			const queryDelay = 800 * time.Millisecond // after a second, the source would count as silent
			f.delayRequestsToSource(deposed.ID, queryDelay)
			startTime := time.Now()
			result := make(chan error, 1)
			go func() { result <- getVersion() }()
			time.Sleep(10 * time.Millisecond)
			require.NoError(t, deposed.Set.Group().Resign(t.Context())) // an election would take too long
			for _, voter := range catalog.GetVoters(f.View.GetMap(), 2) {
				if voter != deposed.ID {
					f.Network.Partition([]string{rpctest.GetAddress(deposed.ID)}, []string{rpctest.GetAddress(voter)})
				}
			}
			if fence := f.moveKey("key"); isReleased {
				f.releaseSlots(fence)
			}
			require.Less(t, time.Since(startTime), queryDelay, "the query must arrive after the move, in simulated time")
			// Through a relay, a retry can get the version from the new leader.
			if err := <-result; err != nil {
				require.ErrorIs(t, err, catalog.ErrUnavailable)
			}
		})
	}
}

func TestFormerLeaderWithoutTheSealDoesNotBlockListings(t *testing.T) {
	runWithFixture(t, 3, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.Network.Partition([]string{rpctest.GetAddress(1)}, []string{rpctest.GetAddress(2), rpctest.GetAddress(3)})
		time.Sleep(5 * time.Second)
		f.startDecommission()
		keys, err := f.listKeys(f.WaitForLeader(3).Client, catalog.ListRequest{MaxEntries: 9})
		require.NoError(t, checkKeys(keys, err, "key"))
	})
}
