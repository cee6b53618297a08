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
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// listPathsOwnedBy returns the paths of count keys that set owns.
func listPathsOwnedBy(c *nodetest.Cluster, set clustermap.SetID, count int) (paths []string) {
	for m, index := c.GetAgent().GetMap(), 0; len(paths) < count; index++ {
		if key := fmt.Sprint("chosen-", index); m.GetAssignment(m.HashSlot(1, key)).Owner == set {
			paths = append(paths, "/"+nodetest.BucketName+"/"+key)
		}
	}
	return paths
}

func TestRebalanceCorrectsTheSkewOfWritesDuringIt(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(600, 20000)
		c.SetThrottle(100 << 10)
		c.RequireApplied(startRebalance)
		for _, path := range listPathsOwnedBy(c, 1, 150) {
			c.Objects[path] = make([]byte, 20000)
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, c.Objects[path]).Code)
		}
		var previous control.RunStatus
		isExtended := false
		c.WaitUntil("the run ends", func() bool {
			current := *c.GetStatus().Run
			require.GreaterOrEqual(t, current.Progress, previous.Progress)
			require.Equal(t, current.State == control.RunCompleted, current.Progress == 1)
			previous, isExtended = current, isExtended || current.ExtensionCount > 0
			return !current.State.IsActive()
		})
		require.True(t, isExtended)
		run, pools := c.RequireRunCompletes(), c.GetStatus().Pools
		require.InDelta(t, 0.5, float64(pools[0].UsedBytes)/float64(pools[0].UsedBytes+pools[1].UsedBytes), 0.01)
		require.EqualValues(t, 1, run.RunID)
		require.Equal(t, pools[1].VersionCount, run.MovedVersions)
		require.Equal(t, run.MovedVersions, run.TotalVersions)
	})
}

func TestETAAtOneFifthIsWithinOneFifth(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(2000, 10000)
		c.SetThrottle(500 << 10)
		c.RequireApplied(startDecommission)
		var early *control.RunStatus
		c.WaitUntil("a fifth has moved", func() bool {
			early = c.GetStatus().Run
			return 5*early.MovedVersions >= early.TotalVersions
		})
		remainingSeconds := c.RequireRunCompletes().ElapsedSeconds - early.ElapsedSeconds
		t.Logf("ETA %.1f s, true %.1f s", *early.ETASeconds, remainingSeconds)
		require.InEpsilon(t, remainingSeconds, *early.ETASeconds, 0.2)
	})
}

func TestFailedDecommissionStaysFailedUntilARetrySucceeds(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(1, 9<<20)
		flipLargestShards := func() {
			for _, s := range c.Servers[:3] {
				for _, name := range s.Drives[0].ListFiles(".") {
					file, err := s.Drives[0].Open(name, 0)
					require.NoError(t, err)
					size, err := file.Size()
					require.NoError(t, err)
					require.NoError(t, file.Close())
					if size > 9<<19 && size < 5<<20 && strings.Contains(name, "extent") {
						require.True(t, s.Drives[0].FlipBit(name, 1<<20))
					}
				}
			}
		}
		flipLargestShards()
		c.RequireApplied(startDecommission)
		c.WaitUntil("the run ends", func() bool { return !c.GetStatus().Run.State.IsActive() })
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntil("the failed run and its cause are the only problems", func() bool {
			return !slices.ContainsFunc(c.GetStatus().ProblemDetails, func(problem control.Problem) bool {
				return problem.Kind != control.ProblemRunFailed && problem.Kind != control.ProblemExtentsLost
			})
		})
		c.WaitForProblem(control.ProblemRunFailed)
		for _, s := range c.Servers {
			status, err := s.GetAgent().GetStatus(t.Context())
			require.NoError(t, err)
			require.Equal(t, control.RunFailed, status.Run.State)
			require.EqualValues(t, 1, status.Run.FailedVersions)
			require.Contains(t, status.Run.Message, "1 versions are damaged on their source")
			require.NotContains(t, status.Run.Message, "target")
			require.False(t, status.Run.SafeToPowerOff)
			require.Equal(t, clustermap.PoolDraining, status.Pools[0].State)
		}
		require.Contains(t, c.ExecuteCommand(startRebalance).Message, "draining after a failed run")
		flipLargestShards()
		c.RequireApplied(startDecommission)
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
	})
}

func TestDecommissionCompletesOnSlowDrivesWithPauses(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 1000)
		c.SetThrottle(10 << 10)
		c.RequireApplied(startDecommission)
		for _, s := range c.Servers {
			s.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
				if strings.Contains(name, "extent") {
					time.Sleep(30 * time.Millisecond)
				}
				return nil
			})
		}
		for range 3 {
			c.Partition(nodetest.ListAddresses(c.Servers[:3]), nodetest.ListAddresses(c.Servers[3:]))
			time.Sleep(20 * time.Second)
			c.Heal()
			time.Sleep(2 * time.Second)
		}
		require.Zero(t, c.RequireRunCompletes().FailedVersions)
	})
}

func TestDecommissionThatCannotFitIsRefused(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(60, 1<<20)
		for _, s := range c.Servers[5:] {
			usage, err := s.Drives[0].GetUsage()
			require.NoError(t, err)
			s.Drives[0].SetCapacity((usage.TotalBytes-usage.AvailableBytes)*4/3 + 16<<20)
		}
		c.RequireRefused(startDecommission, "pool-1 does not fit: it holds 60 MiB")
	})
}

func TestNewPoolDoesNotInheritTheReportOfARemovedOne(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startDecommission)
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		c.CrashServers(c.Servers[:3]...)
		c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
		c.AddServers(3)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{Name: "pool-1"}})
		require.False(t, c.GetStatus().Run.SafeToPowerOff)
		runs, err := c.GetAgent().ListRuns(t.Context(), control.RunQuery{Pool: "pool-1"})
		require.NoError(t, err)
		require.Empty(t, runs)
	})
}

func TestUnmountedDrivesOfAWholeSetAreNotReplaced(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		pool, before := c.Servers[5:], c.GetAgent().GetMap()
		others := []*drivetest.FS{drivetest.NewFS(), drivetest.NewFS(), drivetest.NewFS()}
		restartOnOtherDrives := func() {
			c.CrashServers(pool...)
			for index, s := range pool {
				s.Drives[0], others[index] = others[index], s.Drives[0]
			}
			c.StartServers(pool...)
		}
		restartOnOtherDrives()
		time.Sleep(20 * time.Second)
		require.Equal(t, control.Unavailable, c.GetStatus().Health)
		after := *c.GetAgent().GetMap()
		after.Epoch, after.ControlVoters = before.Epoch, before.ControlVoters // the pool's control vote moves
		require.Equal(t, before, &after)
		restartOnOtherDrives()
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestDecommissionCompletesWithoutANodeThatWasToBecomeAVoter(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 6} {
		nodetest.RunWithCluster(t, []int{5, nodeCount}, func(t *testing.T, c *nodetest.Cluster) {
			c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
			c.RequireApplied(startDecommission)
			c.CrashServers(c.Servers[7])
			require.Less(t, c.RequireRunCompletes().ElapsedSeconds, 30.0)
			c.CrashServers(c.Servers[:5]...)
			c.StartServers(c.Servers[7])
			c.WaitUntil("the group has its full size", func() bool {
				return len(listVoterNames(c)) == nodeCount && slices.Contains(listVoterNames(c), c.Servers[7].Name)
			})
			c.WaitUntilHealthy()
		})
	}
}

func TestStalledRunNamesARestartedNodeThatCannotVote(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 5}, func(_ *testing.T, c *nodetest.Cluster) {
		c.SetThrottle(1)
		c.RequireApplied(startDecommission)
		time.Sleep(10 * time.Second)
		c.CrashServers(c.Servers[1:3]...)
		c.StartServers(c.Servers[2])
		c.WaitUntil("the status explains the stall", func() bool {
			return strings.Contains(c.GetStatus().Run.Message, "(down: node-2) (restarted and not voting yet: node-3)")
		})
		c.StartServers(c.Servers[1])
		c.SetThrottle(0)
		c.RequireRunCompletes()
	})
}

func TestStoppedDecommissionKeepsItsTotal(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 1000)
		c.SetThrottle(10 << 10)
		storedCount := c.GetStatus().Pools[0].VersionCount
		c.RequireApplied(startDecommission)
		c.WaitUntil("some versions have moved", func() bool { return c.GetStatus().Run.MovedVersions > 0 })
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
		time.Sleep(time.Minute)

		run := c.GetStatus().Run
		require.Equal(t, control.RunStopped, run.State)
		require.Equal(t, storedCount, run.TotalVersions)
		require.Equal(t, run.TotalVersions-run.MovedVersions, run.Account.Remaining.Versions)
		require.True(t, run.Account.Balanced)
	})
}
