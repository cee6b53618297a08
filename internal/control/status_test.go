package control_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
)

// waitForProblem returns the first problem of a kind, once the status shows one.
func (c *testCluster) waitForProblem(kind fault.Kind) (problem control.Problem) {
	c.t.Helper()
	c.waitUntil("the status shows "+string(kind), func() bool {
		problems := c.getStatus().ProblemDetails
		index := slices.IndexFunc(problems, func(problem control.Problem) bool { return problem.Kind == kind })
		if index >= 0 {
			problem = problems[index]
		}
		return index >= 0
	})
	return problem
}

func TestNodeFaultReachesTheStatusAndTheMetrics(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		c.waitUntilHealthy()
		for _, s := range c.servers[1:3] {
			s.GetFaults().SetReport(fault.Report{Kind: "disk_noisy", Subject: "/d1", Set: 1, Cause: "90 dB",
				Remedy: "oil it"})
		}
		status := c.getStatus()
		require.Equal(t, control.Degraded, status.Health)
		require.Equal(t, []string{"disk noisy at /d1: node-2, node-3 (90 dB). Data is safe. Set 1 can take 2 more " +
			"failures. Next: oil it."}, status.Problems)
		require.Len(t, status.Nodes[1].Faults, 1)
		require.Contains(t, c.servers[1].scrapeMetrics(), `poolstore_node_faults{kind="disk_noisy"} 1`)
		require.Contains(t, c.getLeader().scrapeMetrics(),
			`poolstore_cluster_problems{kind="disk_noisy",severity="warning"} 1`)
		for _, s := range c.servers[1:3] {
			s.GetFaults().ClearReport("disk_noisy", "/d1")
		}
		require.Equal(t, control.Healthy, c.getStatus().Health)
	})
}

func TestProblemStatesSafetyAndToleratedFailures(t *testing.T) {
	runWithCluster(t, []int{5, 6}, func(t *testing.T, c *testCluster) {
		c.waitUntilHealthy()
		for index, expected := range []control.DataSafety{control.DataSafe, control.DataAtRisk,
			control.DataUnavailable} {
			c.crashServers(c.servers[7+index])
			time.Sleep(5 * time.Second)
			problem := c.waitForProblem(control.ProblemNodeDown)
			require.Equal(t, expected, problem.Data)
			require.Equal(t, max(1-index, 0), *problem.FailuresTolerated)
			require.Len(t, problem.Nodes, index+1)
		}
		require.Contains(t, c.waitForProblem(control.ProblemSetUnavailable).Remedy,
			"bring back node-8, node-9, node-10")
	})
}

func TestNewLeaderShowsTheAgeOfAStoppedPoolsFigures(t *testing.T) {
	runWithCluster(t, []int{3, 7}, func(t *testing.T, c *testCluster) {
		c.requireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1}})
		c.putObjects(20, 1<<20)
		c.requireApplied(startDecommission)
		time.Sleep(15 * time.Second)
		before := c.getStatus().Pools[0]
		require.NotZero(t, before.VersionCount)
		require.Zero(t, *before.AgeSeconds)
		c.crashServers(c.servers[:3]...)
		c.crashServers(c.getLeader())
		time.Sleep(time.Minute)
		after := c.getStatus().Pools[0]
		require.Equal(t, before.VersionCount, after.VersionCount)
		require.Equal(t, before.UsedBytes, after.UsedBytes)
		require.GreaterOrEqual(t, *after.AgeSeconds, 60.0)
	})
}

func TestEmptyDriveIsAdoptedAfterMountPointsAreSwapped(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.driveCount = 2
		c.createCluster(3)
		c.waitUntilHealthy()
		c.crashServers(c.servers...)
		swapped := c.servers[0]
		swapped.drives = []*drivetest.FS{swapped.drives[1], drivetest.NewFS()}
		c.startServers(c.servers...)
		c.waitUntil("the empty drive is rebuilt", func() bool {
			status := c.getStatus()
			for _, drive := range status.Drives {
				require.False(t, drive.State == control.HealthFailed &&
					drive.Path == "/d1", "the healthy drive is at /d1")
			}
			return status.Health == control.Healthy
		})
		c.requireObjectsReadable()
	})
}

func TestStatusOfAHealthyClusterAsksNoSetAndIsCurrent(t *testing.T) {
	runWithCluster(t, []int{6, 6}, func(t *testing.T, c *testCluster) {
		c.waitUntilHealthy()
		c.putObjects(7, 100)
		synctest.Wait()
		var setRequestCount atomic.Int64
		c.SetRequestObserver(func(_ string, method rpc.Method, _ []byte) {
			if base := method &^ 0xff; base == rpc.MethodBaseCatalog || base == rpc.MethodBaseRepair ||
				base == rpc.MethodBaseExtent {
				setRequestCount.Add(1)
			}
		})
		require.EqualValues(t, len(c.objects), c.getStatus().Pools[0].VersionCount)
		require.Zero(t, setRequestCount.Load())
		c.crashServers(c.servers[11])
		c.getStatus()
		require.NotZero(t, setRequestCount.Load())
	})
}

func TestStatusWarnsWhenTheControlGroupHasNoVoterToSpare(t *testing.T) {
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		c.crashServers(c.servers[0])
		require.Equal(t, []string{"node-1"}, c.waitForProblem(control.ProblemControlAtRisk).Nodes)
	})
}
