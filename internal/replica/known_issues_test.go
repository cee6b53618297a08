package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/poolstore/poolstore/internal/knownissue"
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
