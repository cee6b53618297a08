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
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

var (
	startRebalance    = control.Request{Kind: control.KindRebalanceStart}
	startDecommission = control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}
)

// executeInBackground sends request through the current gateway.
func (c *testCluster) executeInBackground(request control.Request) <-chan control.Operation {
	agent, outcome := c.getAgent(), make(chan control.Operation, 1)
	request.ID = control.NewOperationID()
	go func() {
		operation, err := agent.Execute(c.t.Context(), request)
		assert.NoError(c.t, err)
		outcome <- operation
	}()
	return outcome
}

func TestLeaderCrashAtEachStepOfAStart(t *testing.T) {
	outcomes := map[control.OperationState]int{}
	for delay := 5 * time.Millisecond; delay < 300*time.Millisecond; delay += 20 * time.Millisecond { // one round trip apart
		t.Run(delay.String(), func(t *testing.T) {
			runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
				leader, before := c.getLeader(), c.getAgent().GetMap()
				c.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
				outcome := c.executeInBackground(startDecommission)
				time.Sleep(delay)
				c.crashServers(leader)
				operation := <-outcome
				outcomes[operation.State]++
				if operation.State == control.OperationRefused {
					require.Contains(t, operation.Message, leader.name)
					c.requireUnchanged(before)
					c.startServers(leader)
					c.requireApplied(startDecommission)
				}
				c.putObjects(5, 100)
				run := c.requireRunCompletes()
				require.EqualValues(t, 1, run.RunID)
				require.EqualValues(t, 20, run.MovedVersions, "no write after the start lands on the draining pool")
			})
		})
	}
	require.NotZero(t, outcomes[control.OperationApplied])
	require.NotZero(t, outcomes[control.OperationRefused])
}

func TestNodeThatCannotStoreTheMapBlocksAStart(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(_ *testing.T, c *testCluster) {
		c.servers[5].drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "control/") {
				return syscall.ENOSPC
			}
			return nil
		})
		c.requireRefused(startRebalance, "node-6 (cannot store the cluster map")
		c.putObjects(5, 100)
		c.servers[5].drives[0].SetFaultHook(nil)
		c.requireApplied(startRebalance)
		c.requireRunCompletes()
	})
}

func TestUndecidedMapBlocksWritesUntilItsOutcomeArrives(t *testing.T) {
	runWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startRebalance)
		c.requireRunCompletes()
		draining, others, late := c.servers[5:8], append(listAddresses(c.servers[:5]),
			listAddresses(c.servers[8:])...), c.servers[8]
		path := c.listPathsOwnedBy(2, 1)[0]

		// pool-2 acknowledges the map and is then cut off, with its quorum, before the activation.
		c.Pause(late.address)
		outcome := c.executeInBackground(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		time.Sleep(4 * time.Second)
		c.Partition(listAddresses(draining), others)
		c.Resume(late.address)
		operation := <-outcome
		require.Equal(t, control.OperationApplied, operation.State, operation.Message)
		require.Contains(t, operation.Message, "not yet applied in")
		require.Equal(t, http.StatusServiceUnavailable,
			draining[0].sendS3Request(http.MethodPut, path, []byte("body")).Code)
		run := c.getStatus().Run
		require.Equal(t, control.RunStalled, run.State)
		require.Contains(t, run.Message, "set 2 of pool-2 (down: node-6, node-7, node-8)")

		c.Heal()
		require.True(t, c.requireRunCompletes().SafeToPowerOff)
		require.Equal(t, http.StatusOK, draining[0].sendS3Request(http.MethodPut, path, []byte("body")).Code)
	})
}

func TestRepeatedOperationIDIsExecutedOnce(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		request := control.Request{ID: "repeated", Kind: control.KindRebalanceStart, Actor: "operator"}
		first := c.requireApplied(request)
		c.requireRunCompletes()
		c.crashServers(c.servers...)
		c.startServers(c.servers...)
		require.Equal(t, first, c.requireApplied(request))
		runs, err := c.getAgent().ListRuns(t.Context(), control.RunQuery{})
		require.NoError(t, err)
		require.Len(t, runs, 1)
		require.Equal(t, control.RunCompleted, runs[0].State)
		require.Equal(t, "operator", runs[0].StartedBy)
	})
}

func TestDataPathWorksWithoutTheControlGroup(t *testing.T) {
	runWithCluster(t, []int{5, 5}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startRebalance)
		c.requireRunCompletes()
		c.crashServers(c.servers[:5]...)
		_, err := c.getAgent().GetStatus(t.Context())
		require.ErrorContains(t, err, "5 of its 5 voters do not answer")
		_, err = c.getAgent().Execute(t.Context(), control.Request{ID: "refused", Kind: control.KindRebalanceStart})
		require.ErrorIs(t, err, control.ErrUnavailable)
		require.Equal(t, http.StatusOK, c.getGateway().sendS3Request(http.MethodPut, c.listPathsOwnedBy(2, 1)[0],
			[]byte("body")).Code)
	})
}

func TestStopHaltsSetsThatAreCutOffAfterAcknowledgingIt(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startRebalance)
		c.requireRunCompletes()
		c.putObjects(1000, 10000)
		c.addServers(3)
		c.requireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
		c.setThrottle(30 << 10)
		c.requireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		time.Sleep(5 * time.Second)
		getMovedCount := func() int64 {
			summary, err := c.servers[5].GetServices().Catalog.GetSummary(t.Context(), 2)
			require.NoError(t, err)
			return summary.Walk.Moved.Versions
		}

		// The source and the target acknowledge the stop, and are cut off together before its activation.
		gateway, late := c.servers[0], c.servers[slices.IndexFunc(c.servers[1:], func(s *server) bool {
			return s != c.getLeader()
		})+1]
		c.Pause(late.address)
		time.AfterFunc(4*time.Second, func() {
			c.Partition(listAddresses(c.servers[:5]), listAddresses(c.servers[5:]))
			c.Resume(late.address)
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
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}

func TestNodeWithOneBlockedDriveAcknowledges(t *testing.T) {
	runWithNetwork(t, func(_ *testing.T, c *testCluster) {
		c.driveCount = 2
		c.createCluster(3, 3)
		release := make(chan struct{})
		defer close(release)
		for _, s := range c.servers {
			s.drives[1].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if strings.HasPrefix(name, "control/node") && operation != drivetest.OperationRead {
					<-release
				}
				return nil
			})
		}
		c.requireApplied(startRebalance)
	})
}

func TestLeaderWithABlockedLogIsReplaced(t *testing.T) {
	runWithCluster(t, []int{5}, func(t *testing.T, c *testCluster) {
		leader, release := c.getLeader(), make(chan struct{})
		defer close(release)
		leader.drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
			if strings.HasPrefix(name, "control/voter") {
				<-release
			}
			return nil
		})
		startTime := time.Now()
		require.NoError(t, c.getAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "later"}))
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}
