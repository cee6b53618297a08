package replica

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// appendUnwrittenEntry leaves the write pending until the Raft loop's iteration ends.
func appendUnwrittenEntry(l *raftLoop) *raftpb.Entry {
	last := l.storage.GetLast()
	entry := &raftpb.Entry{Term: &last.Term, Index: new(last.Index + 1)}
	l.appendToLog(last, []*raftpb.Entry{entry})
	return entry
}

func TestViolatedInvariantStopsOnlyItsReplica(t *testing.T) {
	for expectedError, violate := range map[string]func(l *raftLoop){
		"expected base":    func(l *raftLoop) { l.dispatchedIndex++ },
		"proposedBytes is": func(l *raftLoop) { l.leadership.proposedBytes++ },
		"precedes the entry's write": func(l *raftLoop) {
			l.deliverResponses([]*raftpb.Message{{Type: new(raftpb.MsgAppResp), Term: new(l.state.Term), Index: appendUnwrittenEntry(l).Index}})
		},
		"precedes its write": func(l *raftLoop) {
			l.deliverResponses([]*raftpb.Message{{Type: new(raftpb.MsgVoteResp), Term: new(l.state.Term + 1), To: new(l.state.ID)}})
		},
		"cannot apply indexes": func(l *raftLoop) {
			l.dispatchEntries(&raftpb.Message{Entries: []*raftpb.Entry{appendUnwrittenEntry(l)}})
		},
		"lack the proposal": func(l *raftLoop) {
			l.group.applier.tasks.push(applyTask{batches: []*proposalBatch{{index: l.dispatchedIndex}}})
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
				c.commitCommands(3)
				leader := c.getReplica(c.findLeader())
				leader.events.push(func() { violate(leader.loop) })
				c.waitUntil("a stopped replica", func() bool { return leader.Err() != nil })
				require.ErrorContains(t, leader.Err(), expectedError)
				c.commitCommands(1)
			})
		})
	}
}

// Raft would otherwise start from entries that are not written, and the caller would take its change for durable.
func TestRestartOfRaftEndsTheLoopIfItsWriteFails(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(3)
		leader, hasReturned := c.getReplica(c.findLeader()), false
		leader.events.push(func() {
			leader.loop.restartRaft(func() {
				leader.Fail(errors.New("the drive has failed"))
				synctest.Wait() // for the end of the appender
			})
			hasReturned = true
		})
		<-leader.loopDone
		require.False(t, hasReturned)
		c.commitCommands(1)
	})
}
