package control_test

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

const (
	smallDriveBytes = 64 << 20
	bodyBytes       = 256 << 10
)

// fillFirstPool gives every drive the same small size, and writes until pool-1 has diverted its slots.
func (c *testCluster) fillFirstPool() {
	for _, s := range c.servers {
		s.drives[0].SetCapacity(smallDriveBytes)
	}
	for c.getStatus().Pools[0].SlotCount > 0 {
		c.putObjects(8, bodyBytes)
	}
}

// requireRunEndsUnderTraffic writes during a run, and bounds what it moves by its plan and those writes.
func (c *testCluster) requireRunEndsUnderTraffic(start control.Request) {
	c.t.Helper()
	plan, err := c.getAgent().PlanRun(c.t.Context(), start)
	require.NoError(c.t, err)
	c.requireApplied(start)
	explainedBytes := plan.TotalBytes
	for deadline := time.Now().Add(2 * time.Minute); c.getStatus().Run.IsActive(); time.Sleep(time.Second) {
		require.True(c.t, time.Now().Before(deadline), "the run does not end: %+v", c.getStatus().Run)
		c.putObjects(1, bodyBytes)
		explainedBytes += bodyBytes
	}
	run := c.requireRunCompletes()
	c.t.Logf("planned %d bytes, moved %d, in %.0f s", plan.TotalBytes, run.MovedBytes, run.ElapsedSeconds)
	require.LessOrEqual(c.t, run.MovedBytes, explainedBytes)
}

func TestFullPoolIsRebalancedAndRetired(t *testing.T) {
	runWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *testCluster) {
		c.fillFirstPool()
		c.requireApplied(control.Request{Kind: control.KindThrottle,
			Throttle: clustermap.Throttle{BytesPerSecond: 8 << 20}})
		c.requireRunEndsUnderTraffic(startRebalance)
		for _, pool := range c.getStatus().Pools {
			require.Zero(t, pool.VersionsToMove)
			require.InEpsilon(t, clustermap.SlotCount/3, pool.SlotCount, 0.2)
		}
		require.Empty(t, c.getAgent().GetMap().Diversions)
		c.requireRunEndsUnderTraffic(startDecommission)
	})
}

func TestDecommissionLeavesTheDataOfAnotherFullPool(t *testing.T) {
	runWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *testCluster) {
		c.fillFirstPool()
		c.putObjects(20, bodyBytes)
		before := c.getStatus().Pools[0].VersionCount
		c.requireRunEndsUnderTraffic(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		require.Equal(t, before, c.getStatus().Pools[0].VersionCount)
		for _, s := range c.servers[:3] {
			s.drives[0].SetCapacity(4 * smallDriveBytes)
		}
		require.Equal(t, control.SeverityAdvice, c.waitForProblem(control.ProblemSlotsDiverted).Severity)
	})
}

func TestDecommissionEndsAlthoughItsTargetFills(t *testing.T) {
	runWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(200, bodyBytes)
		c.requireApplied(control.Request{Kind: control.KindThrottle,
			Throttle: clustermap.Throttle{BytesPerSecond: 2 << 20}})
		go func() {
			time.Sleep(10 * time.Second)
			for _, s := range c.servers[3:6] {
				s.drives[0].SetCapacity(s.measureUsedBytes(t) * 4 / 3)
			}
		}()
		c.requireRunEndsUnderTraffic(startDecommission)
		pool := c.getStatus().Pools[1]
		require.Zero(t, pool.SlotCount)
		require.NotZero(t, pool.VersionCount, "what has arrived stays")
	})
}

func (s *server) measureUsedBytes(t *testing.T) int64 {
	usage, err := s.drives[0].GetUsage()
	require.NoError(t, err)
	return usage.TotalBytes - usage.AvailableBytes
}

func TestOneDriveFilledFromOutsideDoesNotMakeTheClusterFull(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		c.servers[5].drives[0].SetCapacity(c.servers[5].measureUsedBytes(t) * 5 / 4)
		time.Sleep(5 * time.Second)
		require.False(t, c.getAgent().IsClusterFull())
		require.False(t, c.getStatus().Sets[0].NearlyFull)
	})
}

func TestSetWithAFullCatalogDivertsItsSlots(t *testing.T) {
	runWithSSDs(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		fillSSDs(t, c.servers[:3])
		c.waitUntil("pool-2 takes the writes", func() bool { return c.getStatus().Pools[0].SlotCount == 0 })
		require.Contains(t, c.waitForProblem(control.ProblemSetNearlyFull).Cause, "whose catalog is full")
		c.putObjects(20, 100)
		refused := c.executeCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		require.Contains(t, refused.Message, "in their catalogs")
		c.requireRunEndsUnderTraffic(startDecommission)
	})
}

func TestBodyThatIsLargerThanItsSetsRoomGoesToAnotherSet(t *testing.T) {
	runWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *testCluster) {
		for _, s := range c.servers[:3] {
			s.drives[0].SetCapacity(40 << 20)
		}
		time.Sleep(5 * time.Second) // the drives cache their usage
		require.NotZero(c.t, c.getStatus().Pools[0].SlotCount)
		c.putObjects(1, 70<<20)
		c.requireObjectsReadable()
	})
}

func TestSetWithoutInodesDivertsItsSlots(t *testing.T) {
	runWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *testCluster) {
		for _, s := range c.servers[:3] {
			s.drives[0].SetInodeLimit(int64(len(s.drives[0].ListFiles("."))))
		}
		c.putObjects(3, 9<<20)
		c.requireObjectsReadable()
	})
}

func TestRebalanceDoesNotWaitForASetThatWasFilledFromOutside(t *testing.T) {
	runWithSSDs(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		for _, s := range c.servers[:3] {
			s.drives[0].SetCapacity(1 << 30)
			filler, err := s.drives[0].Open("filler", drive.Create)
			require.NoError(t, err)
			require.NoError(t, errors.Join(filler.Preallocate(0, 930<<20), filler.Close()))
		}
		c.waitUntil("pool-2 takes the writes", func() bool { return c.getStatus().Pools[0].SlotCount == 0 })
		c.requireApplied(startRebalance)
		require.Less(t, c.requireRunCompletes().ElapsedSeconds, 5.0)
	})
}

func TestDeletesFreeADivertedSetDuringAnotherPoolsRun(t *testing.T) {
	runWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *testCluster) {
		c.fillFirstPool()
		storedPaths := slices.Collect(maps.Keys(c.objects))
		c.putObjects(60, bodyBytes)
		c.requireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1}})
		c.requireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		for _, path := range storedPaths {
			version := c.getGateway().sendS3Request(http.MethodHead, path, nil).Header().Get("X-Amz-Version-Id")
			response := c.getGateway().sendS3Request(http.MethodDelete, path+"?versionId="+version, nil)
			require.Equal(t, http.StatusNoContent, response.Code)
			delete(c.objects, path)
		}
		c.waitUntil("pool-1 has room", func() bool {
			pool := c.getStatus().Pools[0]
			return pool.VersionCount == 0 && pool.AvailableBytes > pool.CapacityBytes/2
		})
		require.True(t, c.getStatus().Run.IsActive())
		c.requireApplied(control.Request{Kind: control.KindThrottle})
		require.True(t, c.requireRunCompletes().SafeToPowerOff)
	})
}

func TestRefusingSetDivertsAlthoughARunStartsMeanwhile(t *testing.T) {
	for _, startDelay := range []time.Duration{60, 70, 80} {
		runWithSSDs(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
			c.putObjects(10, 100)
			for _, s := range c.servers[:3] {
				s.drives[0].SetCapacity(16 << 30)
			}
			c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
			started := make(chan struct{})
			go func() {
				defer close(started)
				time.Sleep(startDelay * time.Millisecond) // The leader collects requests for 100 ms.
				c.executeCommand(startRebalance)
			}()
			require.NoError(t, c.getAgent().DivertFullSets(1))
			isKept := func(assignment clustermap.Assignment) bool { return assignment.Owner == 1 }
			require.False(t, slices.ContainsFunc(c.getAgent().GetMap().Assignments, isKept), "after %d ms", startDelay)
			<-started
		})
	}
}

func TestSetThatHasRefusedABodyDoesNotGetItsSlotsBackAtOnce(t *testing.T) {
	runWithSSDs(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(100, bodyBytes)
		for _, s := range c.servers[:3] {
			s.drives[0].SetCapacity(256 << 30)
		}
		c.requireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1000}})
		c.requireApplied(startRebalance)
		require.NoError(t, c.getAgent().DivertFullSets(1))
		time.Sleep(5 * time.Second)
		require.Zero(t, c.getStatus().Pools[0].SlotCount)
		c.waitUntil("the slots return", func() bool { return c.getStatus().Pools[0].SlotCount > 0 })
	})
}
