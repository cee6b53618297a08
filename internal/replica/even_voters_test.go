package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func (c *testCluster) getMembership(node nodeID) membership {
	members, err := queryLoop(c.test.Context(), c.getReplica(node).Group, func(l *raftLoop, reply func(membership)) { reply(l.state.Membership) })
	require.NoError(c.test, err)
	return members
}

func (c *testCluster) waitUntilMembershipIsRepeated() {
	c.waitUntilSettled()
	c.waitUntil("an entry that repeats the voters", func() bool {
		return !slices.ContainsFunc(*c.voters.Load(), func(node nodeID) bool { return !c.getMembership(node).IsSettled })
	})
	c.commitCommands(1)
}

func TestEvenGroupStartsWithAsManyVotersAbsentAsItTolerates(t *testing.T) {
	for _, absentCount := range []int{1, 2, 4} {
		t.Run(fmt.Sprint(absentCount), func(t *testing.T) {
			runCluster(t, 2*absentCount+2, 2*absentCount+2, func(t *testing.T, c *testCluster) {
				c.waitUntilMembershipIsRepeated()
				survivors := c.getNodes()[absentCount:]
				old := c.disks[survivors[0]].CrashClone(nil)
				c.commitCommands(50)
				c.crash(c.getNodes()...)
				c.disks[survivors[0]] = old
				c.start(survivors...)
				require.Less(t, c.commitCommands(1), coldStartGracePeriod+3*time.Second)

				c.crash(survivors[1])
				c.start(survivors[1])
				require.Less(t, c.commitCommands(1), coldStartGracePeriod+3*time.Second)
				c.start(c.getNodes()[:absentCount]...)
				c.waitUntilSettled()
			})
		})
	}
}

func TestEvenGroupStartsAfterItHasReplacedAnAbsentVoter(t *testing.T) {
	runCluster(t, 5, 4, func(_ *testing.T, c *testCluster) {
		c.crash(4)
		c.setVoters(1, 2, 3, 5)
		c.waitUntilMembershipIsRepeated()
		c.crash(1, 2, 3, 5)
		c.start(2, 3, 5)
		c.commitCommands(1)
	})
}

func TestMembershipIsNotSettledAtFormat4(t *testing.T) {
	runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
		c.format.Store(uint32(clustermap.FormatVersion4))
		c.setVoters(1, 2, 3, 4)
		c.waitUntilSettled()
		time.Sleep(time.Minute)
		require.False(t, c.getMembership(1).IsSettled)
		c.format.Store(0)
		c.waitUntilMembershipIsRepeated()
	})
}

// The leader commits with node 3, whose promotion node 2 has logged and not applied. Then its disk is rolled back.
func TestTwoVotersWaitForALearnerThatMayHaveBeenPromoted(t *testing.T) {
	runCluster(t, 3, 2, func(t *testing.T, c *testCluster) {
		c.waitUntilMembershipIsRepeated()
		oldLeader := c.disks[1].CrashClone(nil)
		c.setVoters(1, 2, 3)
		for len(c.getMembership(1).Voters) == 2 {
			time.Sleep(50 * time.Microsecond)
		}
		c.crash(2)
		c.commitCommands(10)
		c.crash(1, 3)
		c.disks[1] = oldLeader
		c.start(1, 2)
		require.Len(t, c.getMembership(2).Voters, 2, "node 2 has not stored the commit of the promotion")
		require.Error(t, c.checkCommitAfterMinute())
		c.requireRecovering(1, 2)
		c.start(3)
		c.waitUntilSettled()
	})
}

func TestBareMajorityOfAnOddGroupWaitsAfterOneOfItRestarts(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.crash(3)
		c.commitCommands(5)
		c.crash(2)
		c.start(2)
		require.ErrorContains(t, c.checkCommitAfterMinute(), "waiting for the voters on nodes [3]")
		c.start(3)
		c.waitUntilSettled()
	})
}

// The absent voter's successor is added and promoted in two entries. A crash leaves either one logged and not applied.
func TestEvenGroupStartsWithAnAbsentVoterDuringItsReplacement(t *testing.T) {
	for name, isLogged := range map[string]func(membership) bool{
		"learner":   func(logged membership) bool { return len(logged.Learners) == 1 },
		"promotion": func(logged membership) bool { return len(logged.Voters) == 5 },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 5, 4, func(t *testing.T, c *testCluster) {
				c.waitUntilMembershipIsRepeated()
				c.crash(4)
				c.network.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
				c.setVoters(1, 2, 3, 5)
				for hasLogged := false; !hasLogged; time.Sleep(time.Millisecond) {
					hasLogged, _ = queryLoop(t.Context(), c.getReplica(2).Group, func(l *raftLoop, reply func(bool)) {
						reply(slices.ContainsFunc(l.storage.ListMemberships(l.storage.AppliedIndex), isLogged))
					})
				}
				time.Sleep(2 * time.Millisecond)
				c.crash(1, 2, 3, 5)
				c.start(1, 2, 3, 5)
				require.NoError(t, c.checkCommitAfterMinute())
			})
		})
	}
}
