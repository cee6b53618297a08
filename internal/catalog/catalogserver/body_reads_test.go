package catalogserver_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestSmallGetDoesNotWaitForTheDriveOfAnotherInItsBatch(t *testing.T) {
	const driveDelay = 20 * time.Millisecond // below the hedge delay of a body
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		var versions []catalog.Selector
		for index := range 64 {
			if version := f.putVersion("key", strings.Repeat("x", 4000)); index%8 == 4 {
				versions = append(versions, version)
			}
		}
		leader := f.WaitForLeader(1)
		leader.Packer.CloseExtents(1, 0, 1000)
		time.Sleep(time.Minute)
		f.Network.SetConditions(rpctest.Conditions{Delay: roundTrip / 2})
		f.Network.SetLinkConditions(rpctest.GetAddress(2), rpctest.GetAddress(leader.ID),
			rpctest.Conditions{Delay: driveDelay})
		measureDelays := func(concurrency int) []bool {
			var reads errgroup.Group
			reads.SetLimit(concurrency)
			isDelayed := make([]bool, len(versions))
			for index, version := range versions {
				reads.Go(func() error {
					startTime := time.Now()
					_, err := f.getVersion("key", version)
					isDelayed[index] = time.Since(startTime) > driveDelay+2*roundTrip
					return err
				})
			}
			require.NoError(t, reads.Wait())
			return isDelayed
		}
		alone := measureDelays(1)
		require.True(t, slices.Contains(alone, true) && slices.Contains(alone, false), "delayed reads: %v", alone)
		require.Equal(t, alone, measureDelays(len(versions)))
	})
}

func TestGetLooksTheExtentOfASourceUpDuringItsBarrier(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "body")
		f.WaitForLeader(1).Packer.CloseExtents(1, 0, 1000)
		time.Sleep(time.Minute)
		f.startDecommission()
		readBody := func() {
			// As under load, the barrier takes longer than one round trip.
			for _, follower := range []clustermap.NodeID{5, 6} {
				f.Network.SetLinkConditions(rpctest.GetAddress(follower), rpctest.GetAddress(4),
					rpctest.Conditions{Delay: roundTrip + roundTrip/2})
			}
			f.requireBody("key", version, "body")
		}
		first, second := f.measureCost(readBody), f.measureCost(readBody)
		require.Len(t, first.addresses[catalog.OpPeekExtents], 1)
		require.Empty(t, first.addresses[catalog.OpListExtents])
		require.Empty(t, second.addresses[catalog.OpPeekExtents])
		require.Equal(t, second.roundTrips, first.roundTrips)
	})
}
