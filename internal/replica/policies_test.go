package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

var testTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// newLoadedPacing returns pacing after many entries of commandCount commands that each took round to commit.
func newLoadedPacing(commandCount int, round time.Duration) *pacing {
	p := &pacing{}
	for range 200 {
		p.recordEntry(testTime, commandCount, false)
		p.entries.RecordRound(round)
	}
	return p
}

func TestEntryDueTime(t *testing.T) {
	const round = 4 * time.Millisecond
	for name, test := range map[string]struct {
		commandCount                   int
		hasBurstEnded, isCommitPending bool
		expected                       time.Duration
	}{
		"a sequential client":   {1, false, false, 0},
		"behind a commit":       {1, false, true, pipelineDelay},
		"under load":            {100, false, false, 2 * round},
		"at the end of a burst": {100, true, false, round},
	} {
		dueTime := newLoadedPacing(test.commandCount, round).getEntryDueTime(testTime, test.hasBurstEnded,
			test.isCommitPending)
		require.InDelta(t, test.expected, dueTime.Sub(testTime), float64(time.Microsecond), name)
	}
}

func TestEntriesConfirmReadsOnlyWhileCommitsAreFast(t *testing.T) {
	for commitRound, expected := range map[time.Duration]bool{time.Millisecond: true, 10 * time.Millisecond: false} {
		p := newLoadedPacing(100, commitRound)
		p.reads.RecordRound(time.Millisecond)
		require.Equal(t, expected, p.doEntriesConfirmReads())
		p.endLeadership()
		require.False(t, p.doEntriesConfirmReads())
	}
}

func TestAppendHolder(t *testing.T) {
	var sent []string
	delayQueue := newAppendDelayQueue(func(m *raftpb.Message) {
		sent = append(sent, fmt.Sprintf("%d entries after %d to %d", len(m.Entries), m.GetIndex(), m.GetTo()))
	})
	sendEntry := func(follower, previousIndex uint64) {
		delayQueue.sendAppend(&raftpb.Message{To: &follower, Index: &previousIndex, Entries: []*raftpb.Entry{{}}},
			testTime, 10)
	}
	requireSent := func(expected ...string) {
		t.Helper()
		require.Equal(t, expected, sent)
		sent = nil
	}
	delayQueue.chooseEagerVoters(true, membership{Voters: []uint64{1, 2, 3}}, 1, func(id uint64) uint64 { return id })
	for previousIndex := uint64(10); previousIndex < 12; previousIndex++ {
		sendEntry(2, previousIndex)
		sendEntry(3, previousIndex)
	}
	requireSent("1 entries after 10 to 3", "1 entries after 11 to 3")
	require.Equal(t, testTime.Add(maxAppendDelay), delayQueue.releaseDue(testTime, nil, time.Millisecond))
	requireSent()

	late := []*proposalBatch{{index: 12, proposeTime: testTime}}
	require.Zero(t, delayQueue.releaseDue(testTime.Add(time.Millisecond), late, time.Millisecond))
	requireSent("2 entries after 10 to 2")

	sendEntry(2, 12)
	sendEntry(2, 5) // Raft has gone back for a follower that lags
	requireSent("1 entries after 12 to 2", "1 entries after 5 to 2")
}

func TestElectionTimeoutFollowsTheLeadersMessages(t *testing.T) {
	var timer electionTimer
	now := testTime
	receiveMessages := func(count int, gap time.Duration) time.Duration {
		for range count {
			now = now.Add(gap)
			timer.recordLeaderMessage(now)
		}
		return timer.getTimeout()
	}
	require.Equal(t, electionTimeout, receiveMessages(10, heartbeatInterval))
	require.Equal(t, busyElectionTimeout, receiveMessages(10, time.Millisecond))
	receiveMessages(1, 2*lateMessageGap)
	require.Equal(t, electionTimeout, receiveMessages(10, time.Millisecond))
	require.Equal(t, busyElectionTimeout, receiveMessages(1000, lateLeaderPenalty/1000))
}

func TestPausedFollowerWaitsOnceBeforeItCampaigns(t *testing.T) {
	var timer electionTimer
	timer.reset(testTime, electionTimeout, 0)
	require.False(t, timer.checkExpired(testTime.Add(electionTimeout-1), 0, true, false))
	require.False(t, timer.checkExpired(testTime.Add(time.Minute), 0, true, false))
	require.True(t, timer.checkExpired(testTime.Add(2*time.Minute), 0, true, false))
	for range 2 * maxRetryDoublings {
		require.True(t, timer.checkExpired(timer.deadline, 0, false, true))
	}
	require.Equal(t, electionRetryTimeout<<maxRetryDoublings, timer.getRetryTimeout())
}

func TestSlowApplyStartsACooldownOnlyOnALeader(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		detector, now := stallDetector{applyStartTime: testTime}, testTime.Add(2*applyStallTimeout)
		require.False(t, detector.detectStall(testTime.Add(applyStallTimeout), false, true, isLeader))
		require.True(t, detector.detectStall(now, false, true, isLeader))
		require.Equal(t, isLeader, detector.isCoolingDown(now.Add(stallCooldown)))
	}
}
