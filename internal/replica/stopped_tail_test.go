package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/replica/raftlog"
)

func TestColdStartProceedsWhileTheBestLogIsOnAFullFilesystem(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		c.waitUntilSettled()
		require.EqualValues(t, 1, c.findLeader())
		c.crash(2, 3)
		require.ErrorIs(t, c.proposeAt(1), ErrOutcomeUnknown) // Only node 1 has this entry.
		c.stopReplica(1, 2)
		c.start(2, 3)
		require.NoError(t, c.checkCommitAfterMinute())
	})
}

func TestColdStartKeepsAcknowledgedEntriesThatOnlyAStoppedReplicaHas(t *testing.T) {
	for _, commandBytes := range []int{1, maxTailBytes / 2} { // one copy, and several
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			c.crash(1, 2, 3)
			c.logBytes = DefaultLogBytes
			c.start(1, 2, 3)
			c.waitUntilSettled()
			c.crash(3)
			old := c.disks[2].CrashClone(nil)
			for range 3 {
				c.commitCommand(strings.Repeat("c", commandBytes))
			}
			expected := c.getReplica(c.findLeader()).machine.getState().Hash
			c.crash(2)
			c.stopReplica(1, 2)
			c.disks[2] = old
			c.start(2, 3)
			c.waitUntil("a leader", func() bool { return c.findLeader() != 0 })
			require.Equal(t, expected, c.getReplica(c.findLeader()).machine.getState().Hash)

			c.commitCommands(1)
			c.crash(1, 2, 3)
			c.start(1, 2, 3)
			c.waitUntilSettled()
		})
	}
}

func TestStoppedReplicaServesOnlyATailThatContinuesTheCallersLog(t *testing.T) {
	storage := &raftlog.Log{State: raftlog.State{Membership: membership{Generation: 1}}}
	storage.Append(position{Term: 2, Index: 10}, []*raftpb.Entry{
		{Term: new(uint64(2)), Index: new(uint64(11)), Type: new(raftpb.EntryConfChange)},
		{Term: new(uint64(3)), Index: new(uint64(12))},
		{Term: new(uint64(3)), Index: new(uint64(13))},
	})
	for name, request := range map[string]tailRequest{
		"truncated": {1, position{Term: 2, Index: 9}}, "before a membership entry": {1, position{Term: 2, Index: 10}}, "diverged": {1, position{Term: 2, Index: 12}},
		"empty": {1, position{}}, "as long": {1, position{Term: 3, Index: 13}}, "of another generation": {2, position{Term: 2, Index: 11}},
	} {
		_, err := readTail(storage, request)
		require.Error(t, err, name)
	}
	prefix := tailRequest{1, position{Term: 2, Index: 11}}
	entries, err := readTail(storage, prefix)
	require.NoError(t, err)
	require.Len(t, entries, 2)

	storage.State.Restoring = position{Term: 4, Index: 20}
	_, err = readTail(storage, prefix)
	require.Error(t, err)
}

func TestLateTailOfAStoppedReplicaChangesNoLog(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(2)
		c.waitUntilSettled()
		// The request was sent addedCount entries ago.
		isAppended := func(generation, addedCount uint64) bool {
			hasChanged, err := queryLoop(t.Context(), c.getReplica(3).Group, func(l *raftLoop, reply func(bool)) {
				last := l.storage.GetLast()
				previous := l.storage.GetPosition(last.Index - addedCount)
				l.appendTail(tailRequest{generation, previous}, []*raftpb.Entry{{Term: new(last.Term + 1), Index: new(previous.Index + 1)}})
				reply(l.storage.GetLast() != last)
			})
			require.NoError(t, err)
			return hasChanged
		}
		require.False(t, isAppended(1, 0), "the replica has recovered")
		c.crash(1, 2, 3)
		c.start(3)
		require.False(t, isAppended(1, 1), "the log has grown")
		require.False(t, isAppended(2, 0), "the generation differs")
		require.True(t, isAppended(1, 0))
	})
}
