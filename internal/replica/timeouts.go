package replica

import (
	"math/rand/v2"
	"time"
)

const (
	// heartbeatInterval bounds the CPU time of an idle group, and the age of what a leader knows of its followers.
	heartbeatInterval = 200 * time.Millisecond
	// A leader steps down after maxUnansweredHeartbeats, just before its followers would campaign.
	maxUnansweredHeartbeats = 4
	// checkQuorumInterval is that of Raft's own, slower check.
	checkQuorumInterval = time.Second
	// electionTimeout tolerates three lost heartbeats.
	electionTimeout = 900 * time.Millisecond
	// busyElectionTimeout applies while the mean gap between the leader's messages is below
	// busyMessageGap: requests then pile up quickly, and silence is unusual. A gap above
	// lateMessageGap, as a saturated machine causes, disables it for lateLeaderPenalty.
	busyElectionTimeout = 450 * time.Millisecond
	busyMessageGap      = 50 * time.Millisecond
	lateMessageGap      = 300 * time.Millisecond
	lateLeaderPenalty   = 15 * time.Second
	// A voter ignores candidates until its own election timeout is at most candidateMargin away.
	candidateMargin = 150 * time.Millisecond
	// A follower whose timer fires maxTimerDelay late was paused itself. It waits that long again for queued messages.
	maxTimerDelay = 100 * time.Millisecond
	// electionRetryTimeout covers two rounds and an fsync on a hard disk. It doubles
	// for each of up to maxRetryDoublings candidacies that time out.
	electionRetryTimeout = 300 * time.Millisecond
	maxRetryDoublings    = 4
	// electionStagger separates the voters' timeouts by more than a round, so that votes seldom split.
	electionStagger = 40 * time.Millisecond

	// A replica whose log write or apply call takes longer than this gives up the leadership, which
	// then costs less than waiting, and declines transfers for stallCooldown.
	writeStallTimeout = 800 * time.Millisecond
	applyStallTimeout = 1500 * time.Millisecond
	stallCooldown     = 20 * time.Second
	// slowStepThreshold is ten times a sync on a hard disk.
	slowStepThreshold = 250 * time.Millisecond
	// transferTimeout bounds how long proposals are held back for a transfer.
	transferTimeout = 500 * time.Millisecond
)

// Each line compiles only while its difference is not negative.
const (
	_ = uint64(electionTimeout - maxUnansweredHeartbeats*heartbeatInterval)
	_ = uint64(checkQuorumInterval - electionTimeout)
	_ = uint64(busyElectionTimeout - candidateMargin - lateMessageGap)
	_ = uint64(lateMessageGap - heartbeatInterval)
	_ = uint64(busyMessageGap - maxAppendDelay)
	_ = uint64(readTimeout - electionTimeout - electionRetryTimeout)
)

// electionTimer decides when a follower campaigns. Followers do not tick, so that an
// idle one wakes only for heartbeats and the voters time out one after another.
type electionTimer struct {
	deadline          time.Time
	leaderContactTime time.Time
	meanMessageGap    time.Duration
	lateMessageTime   time.Time // the end of the last gap above lateMessageGap
	isExtended        bool      // deadline was moved because its timer fired late
	failureCount      int       // consecutive candidacies that timed out
}

func (t *electionTimer) recordLeaderMessage(now time.Time) {
	gap := now.Sub(t.leaderContactTime)
	if gap > lateMessageGap && !t.leaderContactTime.IsZero() {
		t.lateMessageTime = now
	}
	t.leaderContactTime, t.isExtended = now, false
	t.meanMessageGap += (min(gap, heartbeatInterval) - t.meanMessageGap) / 4
	if gap > 2*busyMessageGap {
		t.meanMessageGap = heartbeatInterval
	}
}

// getTimeout returns how long the leader may be silent after its last message.
func (t *electionTimer) getTimeout() time.Duration {
	if t.meanMessageGap < busyMessageGap && t.leaderContactTime.Sub(t.lateMessageTime) > lateLeaderPenalty {
		return busyElectionTimeout
	}
	return electionTimeout
}

// isLeaderUnresponsive reports whether the replica should listen to candidates.
func (t *electionTimer) isLeaderUnresponsive(now time.Time) bool {
	return now.Sub(t.leaderContactTime) > t.getTimeout()-candidateMargin
}

// reset sets the deadline. rank is the replica's distance from the last leader among the voters.
func (t *electionTimer) reset(now time.Time, timeout time.Duration, rank int) {
	t.deadline = now.Add(timeout + time.Duration(rank)*electionStagger + rand.N(electionStagger/2))
}

// checkExpired reports whether the replica should campaign now, and if so sets the next deadline.
func (t *electionTimer) checkExpired(now time.Time, rank int, hasLeader, isCandidate bool) bool {
	if now.Before(t.deadline) {
		return false
	}
	t.isExtended = !t.isExtended && hasLeader && now.Sub(t.deadline) > maxTimerDelay
	if t.isExtended {
		t.reset(now, maxTimerDelay, rank)
		return false
	}
	if isCandidate { // slow disks need longer for their votes
		t.failureCount = min(t.failureCount+1, maxRetryDoublings)
	}
	t.reset(now, t.getRetryTimeout()+rand.N(t.getRetryTimeout()/2), rank)
	return true
}

func (t *electionTimer) getRetryTimeout() time.Duration {
	return electionRetryTimeout << t.failureCount
}

// stallDetector notices a log write or an apply call that does not return.
type stallDetector struct {
	writeStartTime time.Time
	applyStartTime time.Time
	lastStallTime  time.Time
}

// detectStall reports, and records, whether the pending write or apply call is late.
func (d *stallDetector) detectStall(now time.Time, isWriting, isApplying, isLeader bool) bool {
	isWriteStalled := isWriting && now.Sub(d.writeStartTime) > writeStallTimeout
	isApplyStalled := isApplying && now.Sub(d.applyStartTime) > applyStallTimeout
	// A follower that catches up applies large batches, and may lead as soon as it is done.
	if isWriteStalled || isApplyStalled && isLeader {
		d.lastStallTime = now
	}
	return isWriteStalled || isApplyStalled
}

func (d *stallDetector) isCoolingDown(now time.Time) bool {
	return now.Sub(d.lastStallTime) <= stallCooldown
}

// selectEarlier returns the earlier of two deadlines, of which zero means none.
func selectEarlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
