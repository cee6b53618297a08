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

// runOnHardDisks stores objectCount versions in the first of two pools whose schedulers take their drives for hard disks.
func runOnHardDisks(t *testing.T, objectCount int, test func(*testing.T, *nodetest.Cluster)) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if (operation == drivetest.OperationRead || operation == drivetest.OperationSync) && !strings.HasPrefix(name, "control/") {
					time.Sleep(8 * time.Millisecond)
				}
				return nil
			})
		}
		c.PutObjects(objectCount, 100_000)
		drainStaging(c)
		test(t, c)
	})
}

func TestStartOfAMoveDoesNotWaitForThePaceOfHardDisks(t *testing.T) {
	runOnHardDisks(t, 100, func(t *testing.T, c *nodetest.Cluster) {
		for isPaced := false; !isPaced; {
			c.PutObjects(10, 100)
			startTime := time.Now()
			require.NoError(t, c.GetGateway().GetServices().Catalog.WaitUntilStateArchived(t.Context(), 1))
			isPaced = time.Since(startTime) > 2*time.Second
		}
		startTime, storedCount := time.Now(), getSummary(c, 2).Stored.Versions
		startDecommission(c)
		for getSummary(c, 2).Stored.Versions == storedCount {
			time.Sleep(50 * time.Millisecond)
		}
		require.Less(t, time.Since(startTime), 1500*time.Millisecond)
		c.RequireRunCompletes()
	})
}

func TestEndOfAMoveDoesNotWaitForThePaceOfHardDisks(t *testing.T) {
	// Without a fixed rate, a short stream sends fewer reports to its leader.
	for name, finalRate := range map[string]int64{"fixed rate": 1 << 20, "no fixed rate": 0} {
		t.Run(name, func(t *testing.T) {
			runOnHardDisks(t, 300, func(t *testing.T, c *nodetest.Cluster) {
				waitForImports := func(count int) {
					for getSummary(c, 2).Stored.Versions < int64(count) {
						time.Sleep(50 * time.Millisecond)
					}
				}
				c.SetThrottle(1 << 20)
				startDecommission(c)
				waitForImports(len(c.Objects) * 9 / 10)
				c.SetThrottle(finalRate)
				waitForImports(len(c.Objects))
				importTime := time.Now()
				for hasSource := true; hasSource; time.Sleep(50 * time.Millisecond) {
					states, err := c.GetGateway().GetServices().Catalog.GetSlotStates(t.Context(), 2)
					require.NoError(t, err)
					hasSource = slices.ContainsFunc(states, func(state catalog.SlotState) bool { return len(state.Sources) > 0 })
				}
				require.Less(t, time.Since(importTime), 1200*time.Millisecond)
				c.RequireRunCompletes()
			})
		})
	}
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
