package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// pauseBusyLeader pauses node 1 for duration directly after a burst of commands.
func (c *testCluster) pauseBusyLeader(duration time.Duration) {
	c.commitCommands(50)
	c.network.Pause(rpctest.GetAddress(1))
	time.Sleep(duration)
	c.network.Heal()
}

func TestBusyLeaderIsReplacedSoonerThanAnIdleOne(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		c.commitCommands(50)
		c.network.Pause(rpctest.GetAddress(1))
		time.Sleep(busyElectionTimeout + 100*time.Millisecond)
		require.NotContains(t, []nodeID{0, 1}, c.findLeader())
	})
}

func TestLeaderKeepsItsTermWhenItBecomesIdleOrIsRepeatedlyLate(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *testCluster) {
		term := c.getReplica(1).GetStatus().Term
		c.commitCommands(50)
		time.Sleep(5 * time.Second)
		c.pauseBusyLeader(lateMessageGap + 50*time.Millisecond)
		for range 3 {
			c.pauseBusyLeader(electionTimeout - 100*time.Millisecond)
		}
		c.commitCommands(1)
		require.Equal(t, term, c.getReplica(1).GetStatus().Term)
	})
}

func TestStarvedLeaderTransfersOnlyToAVoterThatIsNotStarved(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		starveNodes := func(duration time.Duration, nodes ...nodeID) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(starvationSampleInterval) {
				for _, node := range nodes {
					c.getReplica(node).host.starvation.starvedTime.Store(new(time.Now()))
				}
			}
		}
		starveNodes(time.Second, 2, 3)
		starveNodes(time.Second, 1, 2, 3)
		require.EqualValues(t, 1, c.findLeader())
		starveNodes(2*stallCooldown, 1, 2)
		require.EqualValues(t, 3, c.findLeader())
		c.waitUntil("node 1 to lead again", func() bool { return c.findLeader() == 1 })
	})
}

func TestOnlyRepeatedLongPausesAreStarvation(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		timerDelays []time.Duration
		repeatCount int
		expected    bool
	}{
		"running 20 of every 100 ms": {[]time.Duration{75 * ms}, 5, true},
		"busy":                       {[]time.Duration{20 * ms}, 1000, false},
		"one long pause":             {[]time.Duration{time.Minute}, 1, false},
		"paused a fifth of the time": {[]time.Duration{50 * ms, 0, 0, 0, 0, 0, 0, 0}, 1000, false},
	} {
		var monitor starvationMonitor
		for range test.repeatCount {
			for _, delay := range test.timerDelays {
				monitor.recordSample(delay)
			}
		}
		require.Equal(t, test.expected, monitor.wasStarvedSince(time.Time{}), name)
	}
}

func TestTransferWaitsUntilTheSuccessorHasAppliedAMembershipChange(t *testing.T) {
	runCluster(t, 4, 4, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second) // until the followers have reported that they are fit to lead
		c.getApplyDuration.Store(new(func([]Command) time.Duration { return 20 * time.Millisecond }))
		leader := c.getReplica(1)
		_, err := queryLoop(t.Context(), leader.Group, func(l *raftLoop, reply func(bool)) {
			next := l.state.Membership
			next.Version++
			reply(l.proposeMembership(raftpb.ConfChangeUpdateNode, l.state.ID, next))
		})
		require.NoError(t, err)
		time.Sleep(15 * time.Millisecond)
		startTime := time.Now()
		require.NoError(t, leader.Resign(t.Context()))
		require.False(t, leader.IsLeader())
		require.Less(t, time.Since(startTime), 100*time.Millisecond)
	})
}
