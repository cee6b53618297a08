package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
)

func TestLargePartitionIsScannedRarelyUnlessTheGainIsLarge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newScanBudget(func(clustermap.SlotRange) int64 { return 33_000_000 })
		admit := func(extentCount int) []*rewritePlan {
			plan := &rewritePlan{}
			plan.addSource(extent.Descriptor{Length: 64 << 20, LiveBytes: 32 << 20})
			return budget.admitPlans(slices.Repeat([]*rewritePlan{plan}, extentCount))
		}
		require.Len(t, admit(1), 1)
		require.Empty(t, admit(10))
		require.Len(t, admit(100), 100)
		time.Sleep(50 * time.Minute)
		require.Empty(t, admit(1))
		time.Sleep(10 * time.Minute)
		require.Len(t, admit(1), 1)
	})
}
