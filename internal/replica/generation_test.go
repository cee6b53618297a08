package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/wait/waittest"
)

// overrideAndCommit overrides the group through node, and commits count commands. It returns the leader's state.
func (c *testCluster) overrideAndCommit(node nodeID, count int, fenced ...nodeID) chainState {
	c.test.Helper()
	c.mayDiverge.Store(true)
	c.acknowledgedCount.Store(0)
	require.NoError(c.test, c.getReplica(node).host.ForceRecovery(c.test.Context(), 7, c.getNodes(), fenced...))
	c.commitCommands(count)
	return c.getReplica(c.findLeader()).machine.getState()
}

// requireCommands fails unless every replica has applied exactly the commands of expected.
func (c *testCluster) requireCommands(expected chainState) {
	c.test.Helper()
	time.Sleep(time.Minute)
	c.waitUntilSettled()
	for _, node := range c.getNodes() {
		actual := c.getReplica(node).machine.getState()
		actual.AppliedIndex = expected.AppliedIndex
		require.Equal(c.test, expected, actual, "node %d", node)
	}
}

func TestLaterOverrideOutranksAnEarlierOne(t *testing.T) {
	for name, survivors := range map[string][]nodeID{"quorum": {2, 3}, "only voter": {2}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
				c.commitCommands(5)
				c.crash(1)
				c.commitCommands(5)
				c.crash(2, 3)
				c.start(1)
				c.overrideAndCommit(1, 30, 2, 3)
				c.crash(1)
				time.Sleep(clockGenerationStep * time.Millisecond) // Only the clock orders overrides that share no survivor.

				c.start(survivors...)
				expected := c.overrideAndCommit(2, 7, 1, 3)
				if len(survivors) == 1 {
					c.start(3)
				}
				time.Sleep(10 * time.Second)
				c.start(1)
				c.requireCommands(expected)
			})
		})
	}
}

func TestVoterThatHasNotAppliedTheNewGenerationKeepsItsLog(t *testing.T) {
	for delay := time.Duration(0); delay < 1200*time.Microsecond; delay += 100 * time.Microsecond {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			c.commitCommands(5)
			c.crash(1, 2, 3)
			c.start(2, 3)
			require.NoError(t, c.getReplica(2).host.ForceRecovery(t.Context(), 7, c.getNodes(), 1))
			waittest.WaitUntil(t, 10*time.Second, 50*time.Microsecond, "the override has started a generation", func() error {
				return waittest.Check(max(c.getReplica(2).GetStatus().Generation, c.getReplica(3).GetStatus().Generation) != 1)
			})
			time.Sleep(delay)
			c.crash(2, 3)
			c.start(1, 2, 3)
			c.waitUntilSettled()
		})
	}
}

// logGeneration makes the leader append the entry of advanceGeneration, as with a clock that is an hour ahead.
func (c *testCluster) logGeneration(leader nodeID) (generation uint64) {
	generation = uint64(time.Now().Add(time.Hour).UnixMilli())
	isProposed, err := queryLoop(c.test.Context(), c.getReplica(leader).Group, func(l *raftLoop, reply func(bool)) {
		next := l.state.Membership
		next.Generation, next.Version = generation, next.Version+1
		reply(l.proposeMembership(raftpb.ConfChangeUpdateNode, l.state.ID, next))
	})
	require.NoError(c.test, err)
	require.True(c.test, isProposed)
	return generation
}

func TestUncommittedGenerationDoesNotOutrankALiveOne(t *testing.T) {
	for name, survivors := range map[string][]nodeID{"quorum": {2, 3}, "only voter": {2}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
				c.commitCommands(5)
				c.waitUntilSettled()
				c.isolate(1)
				c.logGeneration(1)
				time.Sleep(100 * time.Millisecond)
				c.crash(1, 2, 3)
				c.network.Heal()

				c.start(survivors...)
				expected := c.overrideAndCommit(2, 7, 1, 3)
				if len(survivors) == 1 {
					c.start(3)
				}
				time.Sleep(10 * time.Second)
				c.start(1)
				c.requireCommands(expected)
			})
		})
	}
}

// commitGenerationOnLeaderOnly crashes nodes 1 and 2 once both have stored a generation, and only node 1 has applied it.
func (c *testCluster) commitGenerationOnLeaderOnly() (generation uint64) {
	time.Sleep(time.Second)
	generation = c.logGeneration(1)
	waittest.WaitUntil(c.test, time.Second, 10*time.Microsecond, "node 1 has applied the generation", func() error {
		return waittest.Check(c.getReplica(1).GetStatus().Generation == generation)
	})
	require.EqualValues(c.test, 1, c.getReplica(2).GetStatus().Generation)
	c.crash(1, 2)
	return generation
}

func TestVoterKeepsAGenerationThatAnAbsentVoterMayHaveApplied(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.waitUntilSettled()
		c.crash(3)
		c.commitCommands(5)
		expected := c.getReplica(1).machine.getState()
		c.commitGenerationOnLeaderOnly()

		c.start(3)
		c.overrideAndCommit(3, 1, 1, 2) // a lower generation
		c.start(2)
		time.Sleep(time.Minute)
		c.start(1)
		c.requireCommands(expected)
	})
}

func TestOverrideStartsAGenerationAboveAnUnappliedOne(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.crash(3)
		logged := c.commitGenerationOnLeaderOnly()

		c.start(2)
		expected := c.overrideAndCommit(2, 7, 1, 3)
		require.Greater(t, c.getReplica(2).GetStatus().Generation, logged)
		c.start(1, 3)
		c.requireCommands(expected)
	})
}

func TestFencedMajorityCannotChangeTheNewGenerationAfterAPartition(t *testing.T) {
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 100 * time.Millisecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
				c.commitCommands(5)
				c.isolate(1)
				time.Sleep(5 * time.Second)
				c.mayDiverge.Store(true)
				require.NoError(t, c.getReplica(1).host.ForceRecovery(t.Context(), 7, c.getNodes(), 2, 3))
				c.waitUntil("a commit on node 1", func() bool { return c.proposeAt(1) == nil })
				expected := c.getReplica(1).machine.getState()
				for range 3 { // The majority's term rises above that of node 1.
					for _, node := range []nodeID{2, 3} {
						_ = c.proposeAt(node) // only the leader accepts it
						_, err := queryLoop(t.Context(), c.getReplica(node).Group, func(l *raftLoop, reply func(bool)) {
							l.raiseTerm(l.state.Term + 1)
							reply(true)
						})
						require.NoError(t, err)
					}
					time.Sleep(3 * time.Second)
				}
				time.Sleep(delay)
				c.acknowledgedCount.Store(0)
				c.network.Heal()
				c.requireCommands(expected)
			})
		})
	}
}

func TestOverrideContinuesFromALearnerWithTheBestLog(t *testing.T) {
	for name, survivors := range map[string][]nodeID{"with a stale voter": {3, 4}, "alone": {4}} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
				c.commitCommands(5)
				c.crash(3)
				c.addLearner(4)
				c.commitCommands(20)
				time.Sleep(time.Second)
				expected := c.getReplica(4).machine.getState()
				require.EqualValues(t, 25, expected.CommandCount)
				c.crash(1, 2, 4)
				c.setVoters(1, 2, 3, 4)
				c.start(survivors...)
				time.Sleep(time.Second)
				c.overrideAndCommit(4, 1, 1, 2, 3)
				require.EqualValues(t, 26, c.acknowledgedCount.Load())
			})
		})
	}
}

// addLearner makes the replica on node a learner that no leader promotes.
func (c *testCluster) addLearner(node nodeID) {
	c.setVoters()
	c.waitUntil("a leader", func() bool { return c.findLeader() != 0 })
	leader := c.getReplica(c.findLeader())
	id := leader.host.pollNodes(c.test.Context(), 7, []nodeID{node}, pollRequest{Generation: 1}).Reports[node].ID
	_, err := queryLoop(c.test.Context(), leader.Group, func(l *raftLoop, reply func(bool)) {
		reply(l.changeMembership(membershipTarget{nodes: c.getNodes(), currentIDs: map[nodeID]uint64{node: id}}))
	})
	require.NoError(c.test, err)
	c.waitUntil("a learner", func() bool { return c.getReplica(node).GetStatus().Role == RoleLearner })
}

// An earlier release adds 1 to the generation that it finds.
func TestOverrideOfAnEarlierReleaseIsRecognizedAfterOneOfThisRelease(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(1)
		c.crash(2, 3)
		time.Sleep(5 * time.Second)
		c.overrideAndCommit(1, 1, 2, 3)
		generation := c.getReplica(1).GetStatus().Generation
		require.False(t, IsCountedOverride(generation))
		require.True(t, IsCountedOverride(generation+1))
		require.True(t, IsCountedOverride(generation+2))
	})
}
