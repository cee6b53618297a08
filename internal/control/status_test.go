package control_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestNodeFaultReachesTheStatusAndTheMetrics(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		for _, s := range c.Servers[1:3] {
			s.GetFaults().SetReport(fault.Report{Kind: "disk_noisy", Subject: "/d1", Set: 1, Cause: "90 dB",
				Remedy: "oil it"})
		}
		status := c.GetStatus()
		require.Equal(t, control.Degraded, status.Health)
		require.Equal(t, []string{"disk noisy at /d1: node-2, node-3 (90 dB). Data is safe. Set 1 can take 2 more " +
			"failures. Next: oil it."}, status.Problems)
		require.Len(t, status.Nodes[1].Faults, 1)
		require.Contains(t, c.Servers[1].ScrapeMetrics(), `poolstore_node_faults{kind="disk_noisy"} 1`)
		require.Contains(t, c.GetLeader().ScrapeMetrics(),
			`poolstore_cluster_problems{kind="disk_noisy",severity="warning"} 1`)
		for _, s := range c.Servers[1:3] {
			s.GetFaults().ClearReport("disk_noisy", "/d1")
		}
		require.Equal(t, control.Healthy, c.GetStatus().Health)
	})
}

func TestProblemStatesSafetyAndToleratedFailures(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		for index, expected := range []control.DataSafety{control.DataSafe, control.DataAtRisk,
			control.DataUnavailable} {
			c.CrashServers(c.Servers[7+index])
			time.Sleep(5 * time.Second)
			problem := c.WaitForProblem(control.ProblemNodeDown)
			require.Equal(t, expected, problem.Data)
			require.Equal(t, max(1-index, 0), *problem.FailuresTolerated)
			require.Len(t, problem.Nodes, index+1)
		}
		require.Contains(t, c.WaitForProblem(control.ProblemSetUnavailable).Remedy,
			"bring back node-8, node-9, node-10")
	})
}

func TestNewLeaderShowsTheAgeOfAStoppedPoolsFigures(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 7}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1}})
		c.PutObjects(20, 1<<20)
		c.RequireApplied(startDecommission)
		time.Sleep(15 * time.Second)
		before := c.GetStatus().Pools[0]
		require.NotZero(t, before.VersionCount)
		require.Zero(t, *before.AgeSeconds)
		c.CrashServers(c.Servers[:3]...)
		c.CrashServers(c.GetLeader())
		time.Sleep(time.Minute)
		after := c.GetStatus().Pools[0]
		require.Equal(t, before.VersionCount, after.VersionCount)
		require.Equal(t, before.UsedBytes, after.UsedBytes)
		require.GreaterOrEqual(t, *after.AgeSeconds, 60.0)
	})
}

func TestEmptyDriveIsAdoptedAfterMountPointsAreSwapped(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3)
		c.WaitUntilHealthy()
		c.CrashServers(c.Servers...)
		swapped := c.Servers[0]
		swapped.Drives = []*drivetest.FS{swapped.Drives[1], drivetest.NewFS()}
		c.StartServers(c.Servers...)
		c.WaitUntil("the empty drive is rebuilt", func() bool {
			status := c.GetStatus()
			for _, drive := range status.Drives {
				require.False(t, drive.State == control.HealthFailed &&
					drive.Path == "/d1", "the healthy drive is at /d1")
			}
			return status.Health == control.Healthy
		})
		c.RequireObjectsReadable()
	})
}

func TestStatusOfAHealthyClusterAsksNoSetAndIsCurrent(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		c.PutObjects(7, 100)
		synctest.Wait()
		var setRequestCount atomic.Int64
		c.SetRequestObserver(func(_ string, method rpc.Method, _ []byte) {
			if base := method &^ 0xff; base == rpc.MethodBaseCatalog || base == rpc.MethodBaseRepair ||
				base == rpc.MethodBaseExtent {
				setRequestCount.Add(1)
			}
		})
		require.EqualValues(t, len(c.Objects), c.GetStatus().Pools[0].VersionCount)
		require.Zero(t, setRequestCount.Load())
		c.CrashServers(c.Servers[11])
		c.GetStatus()
		require.NotZero(t, setRequestCount.Load())
	})
}

func TestStatusWarnsWhenTheControlGroupHasNoVoterToSpare(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[0])
		require.Equal(t, []string{"node-1"}, c.WaitForProblem(control.ProblemControlAtRisk).Nodes)
	})
}
