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
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

const (
	smallDriveBytes = 64 << 20
	bodyBytes       = 256 << 10
)

// fillFirstPool gives every drive the same small size, and writes until pool-1 has diverted its slots.
func fillFirstPool(c *nodetest.Cluster) {
	for _, s := range c.Servers {
		s.Drives[0].SetCapacity(smallDriveBytes)
	}
	for c.GetStatus().Pools[0].SlotCount > 0 {
		c.PutObjects(8, bodyBytes)
	}
}

// requireRunEndsUnderTraffic writes during a run, and bounds what it moves by its plan and those writes.
func requireRunEndsUnderTraffic(c *nodetest.Cluster, start control.Request) {
	c.T.Helper()
	plan, err := c.GetAgent().PlanRun(c.T.Context(), start)
	require.NoError(c.T, err)
	c.RequireApplied(start)
	explainedBytes := plan.TotalBytes
	for deadline := time.Now().Add(2 * time.Minute); c.GetStatus().Run.IsActive(); time.Sleep(time.Second) {
		require.True(c.T, time.Now().Before(deadline), "the run does not end: %+v", c.GetStatus().Run)
		c.PutObjects(1, bodyBytes)
		explainedBytes += bodyBytes
	}
	run := c.RequireRunCompletes()
	c.T.Logf("planned %d bytes, moved %d, in %.0f s", plan.TotalBytes, run.MovedBytes, run.ElapsedSeconds)
	require.LessOrEqual(c.T, run.MovedBytes, explainedBytes)
}

func TestFullPoolIsRebalancedAndRetired(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		fillFirstPool(c)
		c.RequireApplied(control.Request{Kind: control.KindThrottle,
			Throttle: clustermap.Throttle{BytesPerSecond: 8 << 20}})
		requireRunEndsUnderTraffic(c, startRebalance)
		for _, pool := range c.GetStatus().Pools {
			require.Zero(t, pool.VersionsToMove)
			require.InEpsilon(t, len(c.Objects)/3, pool.VersionCount, 0.2)
			// The slots that hold a third of 260 randomly hashed keys vary by up to a quarter.
			require.InEpsilon(t, clustermap.SlotCount/3, pool.SlotCount, 0.45)
		}
		require.Empty(t, c.GetAgent().GetMap().Diversions)
		requireRunEndsUnderTraffic(c, startDecommission)
	})
}

func TestDecommissionLeavesTheDataOfAnotherFullPool(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		fillFirstPool(c)
		c.PutObjects(20, bodyBytes)
		before := c.GetStatus().Pools[0].VersionCount
		requireRunEndsUnderTraffic(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		require.Equal(t, before, c.GetStatus().Pools[0].VersionCount)
		for _, s := range c.Servers[:3] {
			s.Drives[0].SetCapacity(4 * smallDriveBytes)
		}
		require.Equal(t, control.SeverityAdvice, c.WaitForProblem(control.ProblemSlotsDiverted).Severity)
	})
}

func TestDecommissionEndsAlthoughItsTargetFills(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(200, bodyBytes)
		c.RequireApplied(control.Request{Kind: control.KindThrottle,
			Throttle: clustermap.Throttle{BytesPerSecond: 2 << 20}})
		go func() {
			time.Sleep(10 * time.Second)
			for _, s := range c.Servers[3:6] {
				s.Drives[0].SetCapacity(measureUsedBytes(s, t) * 4 / 3)
			}
		}()
		requireRunEndsUnderTraffic(c, startDecommission)
		pool := c.GetStatus().Pools[1]
		require.Zero(t, pool.SlotCount)
		require.NotZero(t, pool.VersionCount, "what has arrived stays")
	})
}

func measureUsedBytes(s *nodetest.Server, t *testing.T) int64 {
	usage, err := s.Drives[0].GetUsage()
	require.NoError(t, err)
	return usage.TotalBytes - usage.AvailableBytes
}

func TestOneDriveFilledFromOutsideDoesNotMakeTheClusterFull(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		c.Servers[5].Drives[0].SetCapacity(measureUsedBytes(c.Servers[5], t) * 5 / 4)
		time.Sleep(5 * time.Second)
		require.False(t, c.GetAgent().IsClusterFull())
		require.False(t, c.GetStatus().Sets[0].NearlyFull)
	})
}

func TestSetWithAFullCatalogDivertsItsSlots(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		fillSSDs(t, c.Servers[:3])
		c.WaitUntil("pool-2 takes the writes", func() bool { return c.GetStatus().Pools[0].SlotCount == 0 })
		require.Contains(t, c.WaitForProblem(control.ProblemSetNearlyFull).Cause, "whose catalog is full")
		c.PutObjects(20, 100)
		refused := c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		require.Contains(t, refused.Message, "in their catalogs")
		requireRunEndsUnderTraffic(c, startDecommission)
	})
}

func TestBodyThatIsLargerThanItsSetsRoomGoesToAnotherSet(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers[:3] {
			s.Drives[0].SetCapacity(40 << 20)
		}
		time.Sleep(5 * time.Second) // the drives cache their usage
		require.NotZero(c.T, c.GetStatus().Pools[0].SlotCount)
		c.PutObjects(1, 70<<20)
		c.RequireObjectsReadable()
	})
}

func TestSetWithoutInodesDivertsItsSlots(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers[:3] {
			s.Drives[0].SetInodeLimit(int64(len(s.Drives[0].ListFiles("."))))
		}
		c.PutObjects(3, 9<<20)
		c.RequireObjectsReadable()
	})
}

func TestRebalanceDoesNotWaitForASetThatWasFilledFromOutside(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers[:3] {
			s.Drives[0].SetCapacity(1 << 30)
			filler, err := s.Drives[0].Open("filler", drive.Create)
			require.NoError(t, err)
			require.NoError(t, errors.Join(filler.Preallocate(0, 930<<20), filler.Close()))
		}
		c.WaitUntil("pool-2 takes the writes", func() bool { return c.GetStatus().Pools[0].SlotCount == 0 })
		c.RequireApplied(startRebalance)
		require.Less(t, c.RequireRunCompletes().ElapsedSeconds, 5.0)
	})
}

func TestDeletesFreeADivertedSetDuringAnotherPoolsRun(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		fillFirstPool(c)
		storedPaths := slices.Collect(maps.Keys(c.Objects))
		c.PutObjects(60, bodyBytes)
		c.RequireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1}})
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		for _, path := range storedPaths {
			version := c.GetGateway().SendS3Request(http.MethodHead, path, nil).Header().Get("X-Amz-Version-Id")
			response := c.GetGateway().SendS3Request(http.MethodDelete, path+"?versionId="+version, nil)
			require.Equal(t, http.StatusNoContent, response.Code)
			delete(c.Objects, path)
		}
		c.WaitUntil("pool-1 has room", func() bool {
			pool := c.GetStatus().Pools[0]
			return pool.VersionCount == 0 && pool.AvailableBytes > pool.CapacityBytes/2
		})
		require.True(t, c.GetStatus().Run.IsActive())
		c.RequireApplied(control.Request{Kind: control.KindThrottle})
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
	})
}

func TestRefusingSetDivertsAlthoughARunStartsMeanwhile(t *testing.T) {
	for _, startDelay := range []time.Duration{60, 70, 80} {
		nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
			c.PutObjects(10, 100)
			for _, s := range c.Servers[:3] {
				s.Drives[0].SetCapacity(16 << 30)
			}
			c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
			started := make(chan struct{})
			go func() {
				defer close(started)
				time.Sleep(startDelay * time.Millisecond) // The leader collects requests for 100 ms.
				c.ExecuteCommand(startRebalance)
			}()
			require.NoError(t, c.GetAgent().DivertFullSets(1, 0))
			isKept := func(assignment clustermap.Assignment) bool { return assignment.Owner == 1 }
			require.False(t, slices.ContainsFunc(c.GetAgent().GetMap().Assignments, isKept), "after %d ms", startDelay)
			<-started
		})
	}
}

func TestSetThatHasRefusedABodyDoesNotGetItsSlotsBackAtOnce(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(100, bodyBytes)
		for _, s := range c.Servers[:3] {
			s.Drives[0].SetCapacity(256 << 30)
		}
		c.RequireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1000}})
		c.RequireApplied(startRebalance)
		require.NoError(t, c.GetAgent().DivertFullSets(1, 0))
		time.Sleep(5 * time.Second)
		require.Zero(t, c.GetStatus().Pools[0].SlotCount)
		c.WaitUntil("the slots return", func() bool { return c.GetStatus().Pools[0].SlotCount > 0 })
	})
}
