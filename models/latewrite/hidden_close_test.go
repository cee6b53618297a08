package latewrite

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/sdkattempt"
)

// These tests run sdkattempt.History on every schedule of a grid. No close reaches a node, and no attempt has a number.

const millisecond = time.Millisecond

var (
	startTime    = time.Unix(1_800_000_000, 0)
	phases       = []time.Duration{0, 300 * millisecond, 990 * millisecond}
	gaps         = []time.Duration{10 * millisecond, 700 * millisecond, 1500 * millisecond, 3 * time.Second, 40 * time.Second}
	delays       = []time.Duration{0, 400 * millisecond, 1100 * millisecond, 2100 * millisecond, 3100 * millisecond, 10 * time.Second, 100 * time.Second}
	clockOffsets = []time.Duration{-10 * time.Minute, -3 * time.Second, -500 * millisecond, 0, 500 * millisecond, 3 * time.Second, 10 * time.Minute}
)

// timedWrite is one request. Its times count from startTime.
type timedWrite struct {
	content                        uint64
	sendTime, headDelay, bodyDelay time.Duration
	clockOffset                    time.Duration
	isUnsigned, isDelete           bool
}

func (w timedWrite) getCommitTime() time.Duration { return w.sendTime + w.headDelay + w.bodyDelay }

// describe returns all that a leader can know about w.
func (w timedWrite) describe() sdkattempt.Write {
	write := sdkattempt.Write{Client: 1, Content: w.content, ArrivalTime: startTime.Add(w.sendTime + w.headDelay)}
	new(sdkattempt.BodyMeter).RecordRead(&write, write.ArrivalTime, w.bodyDelay, 1)
	if write.RequestID = uint64(write.ArrivalTime.UnixNano()) + w.content; !w.isUnsigned {
		write.SigningTime = startTime.Add(w.sendTime + w.clockOffset).Unix()
		write.Delay = new(sdkattempt.ClockOffsets).EstimateDelay(write.Client, time.Unix(write.SigningTime, 0), write.ArrivalTime)
	}
	return write
}

// leaderModel is a key and its leader.
type leaderModel struct {
	history    *sdkattempt.History
	storedTime time.Time
}

func newLeaderModel() *leaderModel {
	return &leaderModel{history: sdkattempt.NewHistory(startTime.Add(-time.Hour))}
}

func (l *leaderModel) elect(at time.Duration) { l.history = sdkattempt.NewHistory(startTime.Add(at)) }

func (l *leaderModel) applyWrite(w timedWrite) (isApplied bool) {
	write, now := w.describe(), startTime.Add(w.getCommitTime())
	err := l.history.Admit(0, &write, sdkattempt.StoredChange{}, now)
	if errors.Is(err, sdkattempt.ErrNeedsStoredChange) {
		err = l.history.Admit(0, &write, sdkattempt.StoredChange{ReadTime: now, Time: l.storedTime}, now)
	}
	if err == nil {
		if l.storedTime = now; w.isDelete {
			l.storedTime = time.Time{}
		}
	}
	return err == nil
}

func listWrites() (writes []timedWrite) {
	for _, phase := range phases {
		for _, headDelay := range delays {
			for _, bodyDelay := range delays {
				for _, clockOffset := range clockOffsets {
					writes = append(writes, timedWrite{1, phase, headDelay, bodyDelay, clockOffset, false, false})
				}
				writes = append(writes, timedWrite{1, phase, headDelay, bodyDelay, 0, true, false})
			}
		}
	}
	return writes
}

// findException names the documented case in which abandoned can follow later, or returns "".
func findException(abandoned, later timedWrite, hasElection bool) string {
	switch {
	case abandoned.bodyDelay <= 3*time.Second && abandoned.headDelay+abandoned.describe().BodyWait <= 3*time.Second:
		return "its head's delay and its body's stall take at most 3 s"
	case abandoned.sendTime+abandoned.headDelay >= later.sendTime && abandoned.headDelay <= 3*time.Second &&
		(hasElection || abandoned.describe().SigningTime == later.describe().SigningTime):
		return "its head arrives after the later write, with a delay that the signing time cannot show"
	case abandoned.isUnsigned && abandoned.sendTime+abandoned.headDelay >= later.sendTime:
		return "it has no signing time, and its head arrives after the later write"
	case hasElection && later.isDelete:
		return "the later write has left no record, and the leader has changed"
	case hasElection && abandoned.clockOffset > 0 && abandoned.clockOffset < abandoned.headDelay+2*time.Second:
		return "its clock's lead hides a part of its delay, and the leader has changed"
	}
	return ""
}

func TestAbandonedWriteFollowsALaterOneOnlyInTheDocumentedCases(t *testing.T) {
	scheduleCount, exceptionCounts := 0, map[string]int{}
	for _, abandoned := range listWrites() {
		for _, gap := range gaps {
			for variant := range 4 {
				later := timedWrite{2, abandoned.sendTime + gap, 0, 0, abandoned.clockOffset, abandoned.isUnsigned, variant&1 != 0}
				leader, hasElection := newLeaderModel(), variant&2 != 0
				if later.sendTime >= abandoned.getCommitTime() {
					continue
				}
				require.True(t, leader.applyWrite(later))
				if scheduleCount++; hasElection {
					leader.elect((later.sendTime + abandoned.getCommitTime()) / 2)
				}
				if leader.applyWrite(abandoned) {
					exception := findException(abandoned, later, hasElection)
					require.NotEmpty(t, exception, "%+v follows %+v; election: %v", abandoned, later, hasElection)
					exceptionCounts[exception]++
				}
			}
		}
	}
	t.Logf("%d schedules; applied: %v", scheduleCount, exceptionCounts)
}

func TestSecondAbandonedAttemptFollowsOnlyIfItLooksLikeAnAnswerToTheRefusalOfTheFirst(t *testing.T) {
	for _, first := range listWrites() {
		for _, second := range listWrites() {
			if first.isUnsigned || second.isUnsigned || first.clockOffset != second.clockOffset {
				continue
			}
			for _, gap := range gaps {
				second := second
				second.sendTime += first.sendTime + gap
				later, leader := timedWrite{content: 2, sendTime: second.sendTime + 3*time.Second, clockOffset: first.clockOffset}, newLeaderModel()
				if first.getCommitTime() <= later.sendTime+time.Second || second.getCommitTime() < first.getCommitTime() {
					continue
				}
				require.True(t, leader.applyWrite(later))
				require.False(t, leader.applyWrite(first))
				if leader.applyWrite(second) {
					require.GreaterOrEqual(t, second.sendTime+second.headDelay, first.getCommitTime(), "%+v follows %+v", second, first)
					require.Less(t, (second.headDelay - first.headDelay).Abs(), 2250*millisecond, "%+v follows %+v", second, first)
				}
			}
		}
	}
}

// Another machine with the same key and address overtakes both attempts.
func TestRetryOfAWaitingClientIsAdmitted(t *testing.T) {
	for _, first := range listWrites() {
		for _, otherOffset := range clockOffsets {
			for _, backoff := range slices.Concat(phases, []time.Duration{20 * time.Second}) {
				leader := newLeaderModel()
				sendOther := func(overtaken timedWrite) {
					other := timedWrite{content: 2, sendTime: overtaken.getCommitTime(), clockOffset: otherOffset}
					if !leader.applyWrite(other) {
						require.True(t, leader.applyWrite(other))
					}
				}
				if sendOther(first); !leader.applyWrite(first) && first.headDelay+backoff <= 30*time.Second {
					retry := first
					retry.sendTime = first.getCommitTime() + backoff
					sendOther(retry)
					require.True(t, leader.applyWrite(retry), "%+v", retry)
				}
			}
		}
	}
}

// In each case, a leader sees the same requests as from waiting clients. A rule that refuses them starves those clients.
func TestRemainingCasesLookLikeWaitingClients(t *testing.T) {
	const delay = 51 * time.Second
	later := timedWrite{content: 2, sendTime: 10 * time.Second}
	for name, abandoned := range map[string][]timedWrite{
		"attempts with one delay, or a machine whose clock is behind": {
			{content: 1, headDelay: delay}, {content: 1, sendTime: 3 * time.Second, headDelay: delay},
		},
		"a delayed head without a signing time, or a new request": {{content: 1, headDelay: delay, isUnsigned: true}},
		"a delay that equals the clock's lead, or a new request":  {{content: 1, headDelay: delay, clockOffset: delay}},
	} {
		for _, write := range abandoned {
			waiting := write
			waiting.sendTime, waiting.headDelay, waiting.clockOffset = write.sendTime+delay, 0, write.clockOffset-delay
			require.Less(t, write.sendTime, later.sendTime, name)
			require.Greater(t, waiting.sendTime, later.getCommitTime(), name)
			require.Equal(t, write.describe(), waiting.describe(), name)
		}
	}
}
