package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
)

// newTestTracker returns the tracker of leader 1, with the voters 2 and 3 and the learner 4.
func newTestTracker() *followerTracker {
	members := membership{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}
	return &followerTracker{state: &raftlog.State{ID: 1, Commit: 1000, Membership: members}}
}

func TestOnlyDialledResponsesCountTowardsTheActiveQuorum(t *testing.T) {
	for dialledFlag, isExpected := range []bool{false, true} {
		tracker := newTestTracker()
		for range 2 * maxUnansweredHeartbeats {
			tracker.tickCount++
			response := &raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: new(uint64(2)), Commit: new(uint64(dialledFlag))}
			tracker.recordResponse(response, testTime)
		}
		require.Equal(t, isExpected, tracker.hasActiveQuorum())
	}
}

func TestSuccessorIsACurrentVoterThatIsFitAndAnswers(t *testing.T) {
	for name, test := range map[string]struct {
		change     func(*follower)
		expectedID uint64
	}{
		"the longest log": {func(*follower) {}, 3},
		"starved":         {func(f *follower) { f.isStarved = true }, 2},
		"not fit":         {func(f *follower) { f.isFitToLead = false }, 2},
		"no response":     {func(f *follower) { f.contactTime = testTime.Add(-time.Second) }, 2},
	} {
		tracker := newTestTracker()
		for _, id := range []uint64{2, 3, 4} {
			*tracker.getFollower(id) = follower{matchIndex: 990 + id, isFitToLead: true, contactTime: testTime}
		}
		test.change(tracker.getFollower(3))
		require.Equal(t, test.expectedID, tracker.findBestVoter(testTime), name)
		tracker.state.Commit += maxApplyLag
		require.Zero(t, tracker.findBestVoter(testTime), "%s: every voter lags", name)
	}
}

func TestLogIsRetainedOnlyForFollowersThatCanCatchUpFromIt(t *testing.T) {
	tracker, log := newTestTracker(), &raftlog.Log{AppliedIndex: 1000}
	log.Append(position{Term: 1, Index: 100}, nil)
	*tracker.getFollower(2) = follower{matchIndex: 900, contactTime: testTime}
	*tracker.getFollower(3) = follower{matchIndex: 500, contactTime: testTime.Add(-time.Minute)}
	*tracker.getFollower(4) = follower{matchIndex: 50, snapshotIndex: 300, contactTime: testTime}
	require.EqualValues(t, 900, tracker.getReplicatedIndex(log, testTime.Add(-time.Second)))
	require.EqualValues(t, 500, tracker.getReplicatedIndex(log, testTime.Add(-time.Hour)))
	require.False(t, tracker.isNeededAfterSnapshot(300, testTime))
	require.True(t, tracker.isNeededAfterSnapshot(301, testTime))
	require.False(t, tracker.isNeededAfterSnapshot(301, testTime.Add(snapshot.ChunkTimeout)))
}
