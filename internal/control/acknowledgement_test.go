package control_test

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

var (
	startRebalance    = control.Request{Kind: control.KindRebalanceStart}
	startDecommission = control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}
)

// executeInBackground sends request through the current gateway.
func executeInBackground(c *nodetest.Cluster, request control.Request) <-chan control.Operation {
	agent, outcome := c.GetAgent(), make(chan control.Operation, 1)
	request.ID = control.NewOperationID()
	go func() {
		operation, err := agent.Execute(c.T.Context(), request)
		assert.NoError(c.T, err)
		outcome <- operation
	}()
	return outcome
}

func TestLeaderCrashAtEachStepOfAStart(t *testing.T) {
	t.Parallel()
	outcomes := map[control.OperationState]int{}
	for delay := 5 * time.Millisecond; delay < 300*time.Millisecond; delay += 20 * time.Millisecond { // one round trip apart
		t.Run(delay.String(), func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
				leader, before := c.GetLeader(), c.GetAgent().GetMap()
				c.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
				outcome := executeInBackground(c, startDecommission)
				time.Sleep(delay)
				c.CrashServers(leader)
				operation := <-outcome
				outcomes[operation.State]++
				if operation.State == control.OperationRefused {
					require.Contains(t, operation.Message, leader.Name)
					c.RequireUnchanged(before)
					c.StartServers(leader)
					c.RequireApplied(startDecommission)
				}
				c.PutObjects(5, 100)
				run := c.RequireRunCompletes()
				require.EqualValues(t, 1, run.RunID)
				require.EqualValues(t, 20, run.MovedVersions, "no write after the start lands on the draining pool")
			})
		})
	}
	require.NotZero(t, outcomes[control.OperationApplied])
	require.NotZero(t, outcomes[control.OperationRefused])
}

func TestNodeThatCannotStoreTheMapBlocksAStart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		c.Servers[5].Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "control/") {
				return syscall.ENOSPC
			}
			return nil
		})
		c.RequireRefused(startRebalance, "node-6 (cannot store the cluster map")
		c.PutObjects(5, 100)
		c.Servers[5].Drives[0].SetFaultHook(nil)
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
	})
}

func TestUndecidedMapBlocksWritesUntilItsOutcomeArrives(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		draining, others, late := c.Servers[5:8], append(nodetest.ListAddresses(c.Servers[:5]),
			nodetest.ListAddresses(c.Servers[8:])...), c.Servers[8]
		path := listPathsOwnedBy(c, 2, 1)[0]

		// pool-2 acknowledges the map and is then cut off, with its quorum, before the activation.
		c.Pause(late.Address)
		outcome := executeInBackground(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		time.Sleep(4 * time.Second)
		c.Partition(nodetest.ListAddresses(draining), others)
		c.Resume(late.Address)
		operation := <-outcome
		require.Equal(t, control.OperationApplied, operation.State, operation.Message)
		require.Contains(t, operation.Message, "not yet applied in")
		require.Equal(t, http.StatusServiceUnavailable,
			draining[0].SendS3Request(http.MethodPut, path, []byte("body")).Code)
		run := c.GetStatus().Run
		require.Equal(t, control.RunStalled, run.State)
		require.Contains(t, run.Message, "set 2 of pool-2 (down: node-6, node-7, node-8)")

		c.Heal()
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
		require.Equal(t, http.StatusOK, draining[0].SendS3Request(http.MethodPut, path, []byte("body")).Code)
	})
}

func TestRepeatedOperationIDIsExecutedOnce(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		request := control.Request{ID: "repeated", Kind: control.KindRebalanceStart, Actor: "operator"}
		first := c.RequireApplied(request)
		c.RequireRunCompletes()
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		require.Equal(t, first, c.RequireApplied(request))
		runs, err := c.GetAgent().ListRuns(t.Context(), control.RunQuery{})
		require.NoError(t, err)
		require.Len(t, runs, 1)
		require.Equal(t, control.RunCompleted, runs[0].State)
		require.Equal(t, "operator", runs[0].StartedBy)
	})
}

func TestDataPathWorksWithoutTheControlGroup(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		c.CrashServers(c.Servers[:5]...)
		_, err := c.GetAgent().GetStatus(t.Context())
		require.ErrorContains(t, err, "5 of its 6 voters do not answer")
		require.NotContains(t, err.Error(), "restarted")
		_, err = c.GetAgent().Execute(t.Context(), control.Request{ID: "refused", Kind: control.KindRebalanceStart})
		require.ErrorIs(t, err, control.ErrUnavailable)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, listPathsOwnedBy(c, 2, 1)[0],
			[]byte("body")).Code)
	})
}

func TestStopHaltsSetsThatAreCutOffAfterAcknowledgingIt(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		c.RackCount = 1 // The other pools share a rack, so pool-1 keeps the control majority.
		addPool := func() {
			c.AddServers(3)
			operation := c.ExecuteCommand(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
			require.Equal(t, control.OperationApplied, operation.State, operation.Message)
		}
		addPool()
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		c.PutObjects(1000, 10000)
		addPool()
		c.SetThrottle(30 << 10)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		getMovedCount := func() int64 {
			summary, err := c.Servers[5].GetServices().Catalog.GetSummary(t.Context(), 2)
			require.NoError(t, err)
			return summary.Walk.Moved.Versions
		}
		c.WaitUntil("the source has moved a version", func() bool { return getMovedCount() > 0 })

		// The source and the target acknowledge the stop, and are cut off together before its activation.
		gateway, late := c.Servers[0], c.Servers[slices.IndexFunc(c.Servers[1:], func(s *nodetest.Server) bool {
			return s != c.GetLeader()
		})+1]
		c.Pause(late.Address)
		time.AfterFunc(4*time.Second, func() {
			c.Partition(nodetest.ListAddresses(c.Servers[:5]), nodetest.ListAddresses(c.Servers[5:]))
			c.Resume(late.Address)
		})
		operation, err := gateway.GetAgent().Execute(t.Context(),
			control.Request{ID: "stop", Kind: control.KindDecommissionStop, Name: "pool-2"})
		require.NoError(t, err)
		require.Equal(t, control.OperationApplied, operation.State, operation.Message)
		require.Contains(t, operation.Message, "set 2 of pool-2")
		movedCount := getMovedCount()
		require.NotZero(t, movedCount)
		time.Sleep(time.Minute)
		require.Equal(t, movedCount, getMovedCount())
		c.Heal()
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestNodeWithOneBlockedDriveAcknowledges(t *testing.T) {
	nodetest.RunWithNetwork(t, func(_ *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3, 3)
		release := make(chan struct{})
		defer close(release)
		for _, s := range c.Servers {
			s.Drives[1].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if strings.HasPrefix(name, "control/node") && operation != drivetest.OperationRead {
					<-release
				}
				return nil
			})
		}
		c.RequireApplied(startRebalance)
	})
}

func TestLeaderWithABlockedLogIsReplaced(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		leader, release := c.GetLeader(), make(chan struct{})
		defer close(release)
		leader.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
			if strings.HasPrefix(name, "control/voter") {
				<-release
			}
			return nil
		})
		startTime := time.Now()
		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "later"}))
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

func TestUndecidedMapBlocksWritesAfterARestart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		draining, late, path := c.Servers[5:8], c.Servers[8], listPathsOwnedBy(c, 2, 1)[0]
		c.Pause(late.Address)
		outcome := executeInBackground(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		time.Sleep(4 * time.Second)
		c.Partition(nodetest.ListAddresses(draining), nodetest.ListAddresses(slices.Concat(c.Servers[:5], c.Servers[8:])))
		c.Resume(late.Address)
		require.Equal(t, control.OperationApplied, (<-outcome).State)
		c.CrashServers(draining...)
		c.StartServers(draining...)
		require.Equal(t, http.StatusServiceUnavailable, draining[0].SendS3Request(http.MethodPut, path, []byte("body")).Code)

		c.Heal()
		c.RequireRunCompletes()
		require.Equal(t, http.StatusOK, draining[0].SendS3Request(http.MethodPut, path, []byte("body")).Code)
	})
}
