package catalogserver_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestPageWithALongHistoryTakesOneRoundOfSourcesAndOneOfOwners(t *testing.T) {
	const roundTrip, pageSize = 20 * time.Millisecond, 100
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		for index := range 2 * pageSize {
			f.putVersion(fmt.Sprintf("key-%03d", max(index, 95)), "")
		}
		f.HandOff(clustermap.SlotRange{Last: clustermap.SlotCount / 2}, 2)
		f.SetRun(1)
		f.Network.SetConditions(rpctest.Conditions{Delay: roundTrip / 2})
		measureRoundTrips := func() int {
			startTime := time.Now()
			page, err := f.client.List(t.Context(), &catalog.ListRequest{
				Mode: catalog.ListVersions, Bucket: testBucket, MaxEntries: pageSize,
			})
			require.NoError(t, err)
			require.Len(t, page.Entries, pageSize)
			require.Equal(t, "key-099", page.NextKey)
			return int(time.Since(startTime) / roundTrip)
		}
		// An owner needs one round trip for the call and one for its read barrier.
		require.Equal(t, 5, measureRoundTrips(), "the first page discovers the sources")
		require.Equal(t, 3, measureRoundTrips())
	})
}
