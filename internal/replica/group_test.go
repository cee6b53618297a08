package replica

import (
	"errors"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestProposalsAreBatchedAndAnsweredInOrder(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		leader := c.getReplica(1)
		var pending sync.WaitGroup
		for i := range uint64(5000) {
			pending.Add(1)
			leader.ProposeAsync(make([]byte, i%700), func(result any, err error) {
				defer pending.Done()
				assert.NoError(t, err)
				assert.Equal(t, i+1, result)
			})
		}
		pending.Wait()
		require.Less(t, leader.GetStatus().AppliedIndex, uint64(10))
		require.NoError(t, c.getReplica(2).ReadBarrier(t.Context()))
		require.EqualValues(t, 5000, c.getReplica(2).machine.getState().CommandCount)

		require.ErrorIs(t, c.proposeAt(2), ErrNotLeader)
		require.EqualValues(t, 1, c.getReplica(2).GetLeader())
		_, err := leader.Propose(t.Context(), make([]byte, MaxProposalBytes))
		require.NoError(t, err)
		_, err = leader.Propose(t.Context(), make([]byte, MaxProposalBytes+1))
		require.ErrorIs(t, err, ErrTooLarge)
		require.Equal(t, RoleIdle, c.getReplica(4).GetStatus().Role)
		require.Empty(t, c.disks[4].ListFiles("log"))
	})
}

func TestFailoverTakesUnderTwoSimulatedSeconds(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"crash": func(c *testCluster) { c.crash(1) },
		"pause": func(c *testCluster) { c.network.Pause(rpctest.GetAddress(1)) },
		"restart": func(c *testCluster) {
			c.crash(1)
			c.start(1)
		},
		"disk error": func(c *testCluster) { c.disks[1].FailOperations() },
		"stuck disk": func(c *testCluster) {
			c.disks[1].SetFaultHook(func(drivetest.Operation, string) error {
				time.Sleep(time.Minute)
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
				c.commitCommands(3)
				time.Sleep(time.Second)
				injectFault(c)
				require.Less(t, c.commitCommands(1), 1500*time.Millisecond)
				require.NotEqualValues(t, 1, c.findLeader())
			})
		})
	}
}

func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.network.Block(rpctest.GetAddress(2), rpctest.GetAddress(1))
		c.network.Block(rpctest.GetAddress(3), rpctest.GetAddress(1))
		require.Less(t, c.commitCommands(1), 2*time.Second)
	})
}

func TestDiskErrorStopsOnlyThatReplica(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.disks[2].FailOperations(drivetest.OperationSync)
		c.commitCommands(2)
		<-c.getReplica(2).Done()
		require.ErrorIs(t, c.getReplica(2).Err(), syscall.EIO)
		require.ErrorIs(t, c.getReplica(2).ReadBarrier(t.Context()), ErrNotLeader)
	})
}

func TestIsolatedLeaderServesNoReadAndBoundsItsQueue(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.isolate(1)
		outcomes := make(chan error, 100)
		for range cap(outcomes) {
			c.getReplica(1).ProposeAsync(make([]byte, 1<<20), func(_ any, err error) { outcomes <- err })
		}
		require.ErrorIs(t, c.getReplica(1).ReadBarrier(t.Context()), ErrNotLeader)
		var all error
		for range cap(outcomes) {
			err := <-outcomes
			require.Error(t, err)
			all = errors.Join(all, err)
		}
		for _, expected := range []error{ErrOverloaded, ErrOutcomeUnknown, ErrNotLeader} {
			require.ErrorIs(t, all, expected)
		}
	})
}

func TestReadBarrierAvoidsAPausedFollowerAfterOneHedge(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		for paused := nodeID(2); paused <= 5; paused++ {
			c.network.Heal()
			c.network.Pause(rpctest.GetAddress(paused))
			start := time.Now()
			for range 10 {
				require.NoError(t, c.getReplica(1).ReadBarrier(t.Context()))
			}
			require.Less(t, time.Since(start), 3*minReadHedgeDelay)
		}
	})
}

func TestLeadershipLeavesOnResignAndReturnsToThePreferredNode(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		start := time.Now()
		require.NoError(t, c.getReplica(1).Resign(t.Context()))
		c.crash(1)
		c.commitCommands(1)
		require.Less(t, time.Since(start), 50*time.Millisecond)
		c.start(1)
		c.waitUntil("node 1 to lead", func() bool { return c.findLeader() == 1 })
	})
}

func TestLogIsTruncatedAndALaggingFollowerRestoresASnapshot(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		c.snapshotPaddingBytes = 2*snapshot.ChunkBytes + 5
		c.crash(5)
		c.commitCommands(100)
		c.start(5)
		c.waitUntilSettled()
		require.Zero(t, c.restoreCount.Load(), "the leader keeps entries for a short outage")

		c.crash(5)
		c.commitCommands(600)
		for node := range nodeID(4) {
			require.LessOrEqual(t, len(c.disks[node+1].ListFiles("log")), targetSegmentCount+maxSpareSegments+1)
		}
		c.start(5)
		c.waitUntilSettled()
		require.EqualValues(t, 1, c.restoreCount.Load())
		time.Sleep(3 * idleLogTimeout)
		require.Len(t, c.disks[1].ListFiles("log"), 1)
	})
}

func TestMembershipFollowsTheDesiredVoters(t *testing.T) {
	runCluster(t, 8, 3, func(_ *testing.T, c *testCluster) {
		for _, voters := range [][]nodeID{{4, 5, 6, 7, 8}, {2}, {3}, {1, 2, 3, 4, 5}} {
			c.setVoters(voters...)
			c.commitCommands(100)
			c.waitUntilSettled()
		}
		c.crash(4, 5)
		c.setVoters(1, 2, 3, 6, 7)
		c.waitUntilSettled()
		c.crash(1, 2)
		c.commitCommands(1)
	})
}

func TestSuccessorIsPromotedBeforeASilentVoterIsRemoved(t *testing.T) {
	ids := []uint64{1 << 32, 2 << 32, 3 << 32, 4 << 32}
	target, members := membershipTarget{nodes: []nodeID{2, 3, 4}}, membership{Voters: ids[:3], Learners: ids[3:]}
	kind, id := target.planChange(members, ids[1], ids[1:])
	members = applyMembershipChange(members, kind, id)
	require.Equal(t, ids, members.Voters)
	kind, id = target.planChange(members, ids[1], ids[1:])
	members = applyMembershipChange(members, kind, id)
	require.Equal(t, ids[1:], members.Voters)
}
