package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// checkCommitAfterMinute returns an error unless the group commits a command a minute from now.
func (c *testCluster) checkCommitAfterMinute() error {
	time.Sleep(time.Minute)
	leader := c.findLeader()
	if leader == 0 {
		return fmt.Errorf("the group has no leader: %s", c.getReplica(2).GetStatus().WaitReason)
	}
	return c.proposeAt(leader)
}

func TestKnownIssueColdStartWaitsForAStoppedLogThatCannotBeCopied(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.crash(3)
		old := c.disks[2].CrashClone(nil)
		c.commitCommands(100)
		time.Sleep(2 * laggingFollowerTimeout) // The leader truncates its log.
		c.crash(2)
		c.stopReplica(1, 2)
		c.disks[2] = old
		c.start(2, 3)
		violation := c.checkCommitAfterMinute()
		c.crash(1)
		c.start(1)
		c.waitUntilSettled()
		knownissue.ExpectFailure(t, "bug-cold-start-waits-for-full-replica.md", violation)
	})
}

// The leader's last entry reaches only the learner, whose promotion is logged, and the leader loses it in the power loss.
func TestKnownIssueColdStartWaitsIfALearnersLogIsAhead(t *testing.T) {
	runCluster(t, 5, 4, func(t *testing.T, c *testCluster) {
		c.waitUntilMembershipIsRepeated()
		c.crash(4)
		c.network.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
		c.setVoters(1, 2, 3, 5)
		for hasLogged := false; !hasLogged; time.Sleep(time.Millisecond) {
			hasLogged, _ = queryLoop(t.Context(), c.getReplica(2).Group, func(l *raftLoop, reply func(bool)) {
				reply(slices.ContainsFunc(l.storage.ListMemberships(l.storage.AppliedIndex), func(logged membership) bool { return len(logged.Voters) == 5 }))
			})
		}
		time.Sleep(2 * time.Millisecond)
		c.crash(2, 3)
		syncedDisk := c.disks[1].CrashClone(nil)
		require.Error(t, c.proposeAt(1))
		c.crash(1, 5)
		c.disks[1] = syncedDisk
		c.start(1, 2, 3, 5)
		violation := c.checkCommitAfterMinute()
		c.start(4)
		require.NoError(t, c.checkCommitAfterMinute())
		knownissue.ExpectFailure(t, "bug-cold-start-during-a-voter-replacement.md", violation)
	})
}
