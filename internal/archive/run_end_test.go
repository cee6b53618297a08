package archive_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestEndOfAMoveDoesNotWaitForThePaceOfHardDisks(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers { // Their schedulers take them for hard disks.
			s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if (operation == drivetest.OperationRead || operation == drivetest.OperationSync) && !strings.HasPrefix(name, "control/") {
					time.Sleep(8 * time.Millisecond)
				}
				return nil
			})
		}
		c.PutObjects(300, 100_000)
		drainStaging(c)
		c.SetThrottle(1 << 20)
		startDecommission(c)
		for getSummary(c, 2).Stored.Versions < int64(len(c.Objects)) {
			time.Sleep(50 * time.Millisecond)
		}
		importTime := time.Now()
		for hasSource := true; hasSource; time.Sleep(50 * time.Millisecond) {
			states, err := c.GetGateway().GetServices().Catalog.GetSlotStates(t.Context(), 2)
			require.NoError(t, err)
			hasSource = slices.ContainsFunc(states, func(state catalog.SlotState) bool { return len(state.Sources) > 0 })
		}
		require.Less(t, time.Since(importTime), 1200*time.Millisecond)
		c.RequireRunCompletes()
	})
}

func TestRestoreDuringAMoveLeavesItsAccountBalanced(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]clustermap.SetID{"source": 1, "target": 2} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				c.PutObjects(40, 100_000)
				drainStaging(c)
				c.SetThrottle(20_000)
				startDecommission(c)
				c.WaitUntil("a version has moved", func() bool { return getSummary(c, 1).Walk.Moved.Versions > 0 })
				loseSSDs(c, listMembers(c, set), 0)
				restoreSet(c, set)
				c.SetThrottle(0)
				run := c.RequireRunCompletes()
				require.Empty(t, run.Message)
				require.True(t, run.Account.Balanced)
				require.EqualValues(t, len(c.Objects), run.Account.Moved.Versions)
				c.RequireObjectsReadable()
			})
		})
	}
}
