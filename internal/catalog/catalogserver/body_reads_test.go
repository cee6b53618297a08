package catalogserver_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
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
