package catalogserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// splitOwnership gives the slot of key to set 2, and another slot to set 3. Set 1 is their source.
func (f *fixture) splitOwnership(key string) {
	slot, _ := f.client.GetOwner(testBucket, key)
	f.HandOff(clustermap.SlotRange{First: slot, Last: slot}, 2)
	f.HandOff(clustermap.SlotRange{First: slot + 1, Last: slot + 1}, 3)
	f.SetRun(1)
	f.openConnections()
}

// cutOffFollower makes one follower of set 2 lag, and the only replica of that set which the returned node reaches.
func (f *fixture) cutOffFollower() (reader *catalogtest.Node) {
	time.Sleep(100 * time.Millisecond)
	reader, leader := f.WaitForLeader(4), f.WaitForLeader(2).ID
	require.EqualValues(f.t, catalogtest.SetSize+1, leader)
	f.Network.Partition([]string{rpctest.GetAddress(leader)}, []string{rpctest.GetAddress(leader + 1)})
	f.Network.Partition([]string{rpctest.GetAddress(reader.ID)}, []string{rpctest.GetAddress(leader), rpctest.GetAddress(leader + 2)})
	return reader
}

// listBeforeElection gives up before set 2 could have another leader.
func (f *fixture) listBeforeElection(reader *catalogtest.Node, prefix string) (keys []string, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 150*time.Millisecond)
	defer cancel()
	page, err := reader.Client.List(ctx, &catalog.ListRequest{
		Mode: catalog.ListVersions, Bucket: testBucket, Prefix: prefix, MaxEntries: 9,
	})
	if err != nil {
		return nil, err
	}
	for _, entry := range page.Entries {
		keys = append(keys, entry.Key)
	}
	return keys, nil
}

func TestListingDoesNotWaitForAPausedLeader(t *testing.T) {
	// At random times a leader polls its voters, and a read then waits for part of a round trip, which the hedge doubles.
	// So only a measurement counts whose other requests are the two of the majority.
	var cost requestCost
	for attempt := 0; attempt < 20 && cost.otherCount != 2; attempt++ {
		runWithFixture(t, 3, func(t *testing.T, f *fixture) {
			f.splitOwnership("key")
			f.putVersion("key", "")
			request := catalog.ListRequest{MaxEntries: 9}
			require.Empty(t, f.measureListing(request, "key").addresses[catalog.OpListWithMajority])
			f.Network.Pause(rpctest.GetAddress(f.WaitForLeader(2).ID))
			cost = f.measureListing(request, "key")
			require.Len(t, cost.addresses[catalog.OpListWithMajority], 1)
		})
	}
	require.Equal(t, 2*2+2, cost.roundTrips, "twice the other owners' time, the call and the majority")
}

func TestFirstListingsOfADecommissionHedgeASourceAfterAnOwnersTime(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.openConnections()
		request := catalog.ListRequest{MaxEntries: 9}
		for range 10 {
			f.measureListing(request, "key")
		}
		f.startDecommission()
		asked := f.measureListing(request, "key").addresses[catalog.OpListSealed]
		require.Len(t, asked, 1)
		f.Network.Pause(asked[0])
		cost := f.measureListing(request, "key")
		require.Len(t, cost.addresses[catalog.OpListSealed], 2)
		require.Equal(t, 2+1, cost.roundTrips)
	})
}

func TestLaggingFollowerAnswersOnlyListingsThatItsMissingWriteIsOutside(t *testing.T) {
	runWithFixture(t, 4, func(t *testing.T, f *fixture) {
		f.putVersion("other", "")
		f.splitOwnership("key")
		reader := f.cutOffFollower()
		f.putVersion("key", "")
		keys, err := f.listBeforeElection(reader, "o")
		require.NoError(t, checkKeys(keys, err, "other"))
		_, err = f.listBeforeElection(reader, "k")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestLaggingFollowerDoesNotHideAMovedVersion(t *testing.T) {
	runWithFixture(t, 4, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.splitOwnership("key")
		reader := f.cutOffFollower()
		keys, err := f.listBeforeElection(reader, "k")
		require.NoError(t, checkKeys(keys, err, "key"))
		f.moveKey("key")
		_, err = f.listBeforeElection(reader, "k")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestListingRepeatsAReadOnlyAtTheLeaderAfterALaggingFollower(t *testing.T) {
	runWithFixture(t, 4, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.splitOwnership("key")
		reader := f.cutOffFollower()
		f.moveKey("key")
		from, leader := rpctest.GetAddress(reader.ID), rpctest.GetAddress(f.WaitForLeader(2).ID)
		f.Network.Unblock(from, leader)
		f.Network.Unblock(leader, from)
		cost := f.measureCost(func() {
			f.Network.SetLinkConditions(from, leader, rpctest.Conditions{Delay: 16 * roundTrip})
			keys, err := f.listBeforeElection(reader, "k")
			require.NoError(t, checkKeys(keys, err, "key"))
		})
		require.Len(t, cost.addresses[catalog.OpListWithMajority], 2, "the unreachable follower, and then the one that lags")
		require.Len(t, cost.addresses[catalog.OpList], 3+1, "each owner, and set 2 again")
	})
}

func TestLaggingFollowerDoesNotAnswerForSlotsThatItsSetHasSealed(t *testing.T) {
	runWithFixture(t, 4, func(t *testing.T, f *fixture) {
		f.splitOwnership("key")
		reader, oldMap := f.cutOffFollower(), f.View.GetMap()
		slot, _ := f.client.GetOwner(testBucket, "key")
		f.HandOff(clustermap.SlotRange{First: slot, Last: slot}, 4)
		f.putVersion("key", "")
		f.View.Publish(oldMap, f.View.GetSettings())
		_, err := f.listBeforeElection(reader, "k")
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
