package control_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func (c *testCluster) setThrottle(bytesPerSecond int64) {
	c.requireApplied(control.Request{Kind: control.KindThrottle,
		Throttle: clustermap.Throttle{BytesPerSecond: bytesPerSecond}})
}

// listPathsOwnedBy returns the paths of count keys that set owns.
func (c *testCluster) listPathsOwnedBy(set clustermap.SetID, count int) (paths []string) {
	for m, index := c.getAgent().GetMap(), 0; len(paths) < count; index++ {
		if key := fmt.Sprint("chosen-", index); m.GetAssignment(m.HashSlot(1, key)).Owner == set {
			paths = append(paths, "/"+bucketName+"/"+key)
		}
	}
	return paths
}

func TestRebalanceCorrectsTheSkewOfWritesDuringIt(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(600, 20000)
		c.setThrottle(100 << 10)
		c.requireApplied(startRebalance)
		for _, path := range c.listPathsOwnedBy(1, 150) {
			c.objects[path] = make([]byte, 20000)
			require.Equal(t, http.StatusOK, c.getGateway().sendS3Request(http.MethodPut, path, c.objects[path]).Code)
		}
		var previous control.RunStatus
		isExtended := false
		c.waitUntil("the run ends", func() bool {
			current := *c.getStatus().Run
			require.GreaterOrEqual(t, current.Progress, previous.Progress)
			require.Equal(t, current.State == control.RunCompleted, current.Progress == 1)
			previous, isExtended = current, isExtended || current.ExtensionCount > 0
			return !current.State.IsActive()
		})
		require.True(t, isExtended)
		run, pools := c.requireRunCompletes(), c.getStatus().Pools
		require.InDelta(t, 0.5, float64(pools[0].UsedBytes)/float64(pools[0].UsedBytes+pools[1].UsedBytes), 0.01)
		require.EqualValues(t, 1, run.RunID)
		require.Equal(t, pools[1].VersionCount, run.MovedVersions)
		require.Equal(t, run.MovedVersions, run.TotalVersions)
	})
}

func TestETAAtOneFifthIsWithinOneFifth(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(2000, 10000)
		c.setThrottle(500 << 10)
		c.requireApplied(startDecommission)
		var early *control.RunStatus
		c.waitUntil("a fifth has moved", func() bool {
			early = c.getStatus().Run
			return 5*early.MovedVersions >= early.TotalVersions
		})
		remainingSeconds := c.requireRunCompletes().ElapsedSeconds - early.ElapsedSeconds
		t.Logf("ETA %.1f s, true %.1f s", *early.ETASeconds, remainingSeconds)
		require.InEpsilon(t, remainingSeconds, *early.ETASeconds, 0.2)
	})
}

func TestFailedDecommissionStaysFailedUntilARetrySucceeds(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(1, 9<<20)
		flipLargestShards := func() {
			for _, s := range c.servers[:3] {
				for _, name := range s.drives[0].ListFiles(".") {
					file, err := s.drives[0].Open(name, 0)
					require.NoError(t, err)
					size, err := file.Size()
					require.NoError(t, err)
					require.NoError(t, file.Close())
					if size > 9<<19 && size < 5<<20 && strings.Contains(name, "extent") {
						require.True(t, s.drives[0].FlipBit(name, 1<<20))
					}
				}
			}
		}
		flipLargestShards()
		c.requireApplied(startDecommission)
		c.waitUntil("the run ends", func() bool { return !c.getStatus().Run.State.IsActive() })
		c.crashServers(c.servers...)
		c.startServers(c.servers...)
		c.waitUntil("the failed run and its cause are the only problems", func() bool {
			return !slices.ContainsFunc(c.getStatus().ProblemDetails, func(problem control.Problem) bool {
				return problem.Kind != control.ProblemRunFailed && problem.Kind != control.ProblemExtentsLost
			})
		})
		c.waitForProblem(control.ProblemRunFailed)
		for _, s := range c.servers {
			status, err := s.GetAgent().GetStatus(t.Context())
			require.NoError(t, err)
			require.Equal(t, control.RunFailed, status.Run.State)
			require.EqualValues(t, 1, status.Run.FailedVersions)
			require.Contains(t, status.Run.Message, "1 versions are damaged on their source")
			require.NotContains(t, status.Run.Message, "target")
			require.False(t, status.Run.SafeToPowerOff)
			require.Equal(t, clustermap.PoolDraining, status.Pools[0].State)
		}
		require.Contains(t, c.executeCommand(startRebalance).Message, "draining after a failed run")
		flipLargestShards()
		c.requireApplied(startDecommission)
		require.True(t, c.requireRunCompletes().SafeToPowerOff)
	})
}

func TestDecommissionCompletesOnSlowDrivesWithPauses(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(300, 1000)
		c.setThrottle(10 << 10)
		c.requireApplied(startDecommission)
		for _, s := range c.servers {
			s.drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
				if strings.Contains(name, "extent") {
					time.Sleep(30 * time.Millisecond)
				}
				return nil
			})
		}
		for range 3 {
			c.Partition(listAddresses(c.servers[:3]), listAddresses(c.servers[3:]))
			time.Sleep(20 * time.Second)
			c.Heal()
			time.Sleep(2 * time.Second)
		}
		require.Zero(t, c.requireRunCompletes().FailedVersions)
	})
}

func TestDecommissionThatCannotFitIsRefused(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(60, 1<<20)
		for _, s := range c.servers[5:] {
			usage, err := s.drives[0].GetUsage()
			require.NoError(t, err)
			s.drives[0].SetCapacity((usage.TotalBytes-usage.AvailableBytes)*4/3 + 16<<20)
		}
		c.requireRefused(startDecommission, "pool-1 does not fit: it holds 60 MiB")
	})
}

func TestNewPoolDoesNotInheritTheReportOfARemovedOne(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startDecommission)
		require.True(t, c.requireRunCompletes().SafeToPowerOff)
		c.crashServers(c.servers[:3]...)
		c.requireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
		c.addServers(3)
		c.requireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{Name: "pool-1"}})
		require.False(t, c.getStatus().Run.SafeToPowerOff)
		runs, err := c.getAgent().ListRuns(t.Context(), control.RunQuery{Pool: "pool-1"})
		require.NoError(t, err)
		require.Empty(t, runs)
	})
}

func TestUnmountedDrivesOfAWholeSetAreNotReplaced(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startRebalance)
		c.requireRunCompletes()
		pool, before := c.servers[5:], c.getAgent().GetMap()
		others := []*drivetest.FS{drivetest.NewFS(), drivetest.NewFS(), drivetest.NewFS()}
		restartOnOtherDrives := func() {
			c.crashServers(pool...)
			for index, s := range pool {
				s.drives[0], others[index] = others[index], s.drives[0]
			}
			c.startServers(pool...)
		}
		restartOnOtherDrives()
		time.Sleep(20 * time.Second)
		require.Equal(t, control.Unavailable, c.getStatus().Health)
		require.Equal(t, before, c.getAgent().GetMap())
		restartOnOtherDrives()
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}

func TestDecommissionCompletesWithoutANodeThatWasToBecomeAVoter(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6} {
		runWithCluster(t, []int{5, nodeCount}, func(t *testing.T, c *testCluster) {
			c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
			c.requireApplied(startDecommission)
			c.crashServers(c.servers[7])
			require.Less(t, c.requireRunCompletes().ElapsedSeconds, 30.0)
			c.crashServers(c.servers[:5]...)
			c.startServers(c.servers[7])
			c.waitUntil("the group has its full size", func() bool {
				return len(c.listVoterNames()) == min(nodeCount, 5)
			})
			c.waitUntilHealthy()
		})
	}
}

func TestStalledRunNamesARestartedNodeThatCannotVote(t *testing.T) {
	runWithCluster(t, []int{3, 5}, func(_ *testing.T, c *testCluster) {
		c.setThrottle(1)
		c.requireApplied(startDecommission)
		time.Sleep(10 * time.Second)
		c.crashServers(c.servers[1:3]...)
		c.startServers(c.servers[2])
		c.waitUntil("the status explains the stall", func() bool {
			return strings.Contains(c.getStatus().Run.Message, "(down: node-2) (restarted and not voting yet: node-3)")
		})
		c.startServers(c.servers[1])
		c.setThrottle(0)
		c.requireRunCompletes()
	})
}

func TestStoppedDecommissionKeepsItsTotal(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.putObjects(300, 1000)
		c.setThrottle(10 << 10)
		storedCount := c.getStatus().Pools[0].VersionCount
		c.requireApplied(startDecommission)
		c.waitUntil("some versions have moved", func() bool { return c.getStatus().Run.MovedVersions > 0 })
		c.requireApplied(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
		time.Sleep(time.Minute)

		run := c.getStatus().Run
		require.Equal(t, control.RunStopped, run.State)
		require.Equal(t, storedCount, run.TotalVersions)
		require.Equal(t, run.TotalVersions-run.MovedVersions, run.Account.Remaining.Versions)
		require.True(t, run.Account.Balanced)
	})
}
