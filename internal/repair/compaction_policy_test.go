package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func TestSparseExtentsOfMovingSlotsHideNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &modelSet{extents: map[record.ExtentID]*modelExtent{}}
		addExtent := func(slots clustermap.SlotRange, liveBytes int64) record.ExtentID {
			added := m.addExtent(slots)
			added.Length, added.LiveBytes = 100<<20, liveBytes
			return added.ID
		}
		moving, isMoving := getModelGroup(0), true
		for range 2 * maxCandidates {
			addExtent(moving, 1<<20)
		}
		keptID := addExtent(getModelGroup(modelGroupSlots), 40<<20)
		m.updateIndex()
		policy := newCompactionPolicy(m)
		planRewrites := func() (plans []*rewritePlan) {
			for range 2 {
				time.Sleep(shortSettleTime)
				var err error
				plans, err = policy.planRewrites(compactionConditions{writableCount: 16, isRunActive: true, getSlotGroup: getModelGroup,
					isMoving: func(slots clustermap.SlotRange) bool { return isMoving && slots == moving }})
				require.NoError(t, err)
			}
			return plans
		}
		plans := planRewrites()
		require.Len(t, plans, 1)
		require.Equal(t, keptID, plans[0].sources[0].ID)

		isMoving = false
		require.Equal(t, moving, planRewrites()[0].slots)
	})
}
