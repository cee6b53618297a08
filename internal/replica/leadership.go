package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/reserve"
)

// leadership is the state of one term as leader.
type leadership struct {
	firstIndex      uint64             // of the term's empty entry
	cancel          context.CancelFunc // of Lead's context; nil until firstIndex is applied
	membershipIndex uint64             // of the last membership entry
	tickCount       int
	nextTickTime    time.Time
	followers       map[uint64]*follower

	proposed          []*proposalBatch // in the log and not yet with the applier
	proposedBytes     int
	clientIndex       uint64    // of the last entry that is not a background command
	backgroundIndexes [2]uint64 // the last index of each of the last two rounds with background commands
	references        payloadReferences
	appends           appendHolder
	readQuorum        readQuorum

	transferTarget   uint64
	transferStarted  bool
	transferDeadline time.Time
}

type follower struct {
	matchIndex  uint64
	isFitToLead bool
	isStarved   bool
	space       reserve.Space
	hasSpace    bool // space has been reported
	contactTime time.Time
	contactTick int // the leader's tickCount at the last response that counts for checkQuorum
	dialledTick int // the same at the last dialled response
	// snapshotIndex is the index of the last snapshot that was opened for the follower.
	snapshotIndex uint64
}

func (s *leadership) getFollower(id uint64) *follower {
	if s.followers[id] == nil {
		s.followers[id] = &follower{}
	}
	return s.followers[id]
}

func (s *leadership) getMatchIndex(id uint64) uint64 { return s.getFollower(id).matchIndex }

func (f *follower) recordResponse(m *raftpb.Message, now time.Time, tickCount int) {
	f.contactTime = now
	if isDialledResponse(m) {
		f.dialledTick = tickCount
	}
	f.contactTick = min(tickCount, f.dialledTick+1) // a late heartbeat can take the next one's dialled response
	if m.GetType() == raftpb.MsgHeartbeatResp {
		f.isFitToLead, f.isStarved = m.GetIndex() == 1, m.GetLogTerm() == 1
		f.space, f.hasSpace = reserve.DecodeSpace(m.GetRejectHint()), true
	} else if !m.GetReject() {
		f.matchIndex = max(f.matchIndex, m.GetIndex())
	}
}

// updateLeader handles a change of Raft's role or leader.
func (l *raftLoop) updateLeader(state *raft.SoftState) {
	l.leaderID, l.raftState = state.Lead, state.RaftState
	l.failReads()
	if state.Lead != 0 {
		l.timer.failureCount = 0
	}
	if old := l.leadership; old != nil {
		l.leadership = nil
		l.pacing.endLeadership()
		l.resetElectionTimer(electionTimeout)
		if old.cancel != nil {
			old.cancel()
		}
		l.publishStatus() // before callers ask for the new leader
		failBatches(old.proposed, ErrOutcomeUnknown)
		failBatches(l.group.proposals.setOpen(false), ErrNotLeader)
	}
	if state.RaftState == raft.StateLeader {
		l.leadership = &leadership{
			firstIndex:   l.storage.getLast().Index + 1,
			nextTickTime: l.now,
			appends:      newAppendHolder(l.transmitAppend),
			references:   payloadReferences{},
			followers:    make(map[uint64]*follower),
		}
		l.group.proposals.setOpen(true)
		l.group.host.metrics.elections.Inc()
		l.group.logger.Info("replica became leader", "term", l.state.term)
	}
}

func (l *raftLoop) advanceLeadership() time.Time {
	s := l.leadership
	if s == nil {
		return time.Time{}
	}
	if s.cancel == nil && l.storage.appliedIndex >= s.firstIndex {
		l.startLeading()
	}
	isTickDue := !l.now.Before(s.nextTickTime)
	switch mustLeave := isTickDue && (l.detectStall() || l.resigned); {
	case !isTickDue || l.now.Sub(s.transferDeadline) <= transferTimeout:
	case mustLeave:
		l.transferToBestVoter()
	case (l.wasStarvedWithin(2*heartbeatInterval) || l.group.isLocallyFull()) &&
		s.tickCount > minTicksBeforeStarvedTransfer:
		l.startOptionalTransfer(l.findBestVoter())
	}
	l.advanceTransfer()
	if isTickDue {
		s.nextTickTime = l.now.Add(heartbeatInterval)
		if getShare := l.group.config.GetRequestShare; getShare != nil {
			l.pacing.requestShare = getShare()
		}
		s.references.dropExpired(l.now)
		l.publishVoterSpace()
		l.checkQuorum()
		l.raft.Tick()
	}
	return s.nextTickTime
}

func (l *raftLoop) advanceHeldAppends() time.Time {
	s := l.leadership
	if s == nil {
		return time.Time{}
	}
	if s.transferTarget != 0 {
		s.appends.releaseAll()
	}
	return s.appends.releaseDue(l.now, s.proposed, l.pacing.entries.GetHedgeDelay())
}

// checkQuorum deposes a leader that no quorum has answered for maxUnansweredHeartbeats.
// Raft's own check takes up to two of its intervals, during which a leader that can
// send but not receive keeps its followers from campaigning.
func (l *raftLoop) checkQuorum() {
	s, activeCount := l.leadership, 0
	s.tickCount++
	for _, id := range l.state.membership.Voters {
		if id == l.state.id || s.tickCount-s.getFollower(id).contactTick <= maxUnansweredHeartbeats {
			activeCount++
		}
	}
	if activeCount < l.state.membership.getQuorum() {
		l.stepLocal(raftpb.MsgCheckQuorum, 0) // clears Raft's record of activity
		l.stepLocal(raftpb.MsgCheckQuorum, 0)
	}
}

func (l *raftLoop) startLeading() {
	g := l.group
	ctx, cancel := context.WithCancel(g.ctx)
	l.leadership.cancel = cancel
	l.publishStatus()
	if g.config.Lead == nil {
		return
	}
	previousDone, done := l.leadDone, make(chan struct{})
	l.leadDone = done
	g.goroutines.Go(func() {
		defer close(done)
		if previousDone != nil {
			<-previousDone
		}
		g.config.Lead(ctx)
	})
}

func (l *raftLoop) detectStall() bool {
	return l.stalls.detectStall(l.now, l.appender.busy, l.dispatchedIndex > l.storage.appliedIndex, l.leadership != nil)
}

func (l *raftLoop) isFitToLead() bool {
	return l.mayCampaign() && !l.resigned && !l.stalls.isCoolingDown(l.now) &&
		l.state.commit < l.storage.appliedIndex+maxApplyLag/4
}

// getTransferCandidate returns the state of a voter that could take over now, or nil.
func (l *raftLoop) getTransferCandidate(id uint64) *follower {
	if l.leadership == nil || !l.state.membership.isVoter(id) {
		return nil
	}
	f := l.leadership.followers[id]
	if f == nil || !f.isFitToLead || l.now.Sub(f.contactTime) > 2*heartbeatInterval ||
		f.matchIndex+maxApplyLag/4 < l.state.commit {
		return nil
	}
	return f
}

func (l *raftLoop) wasStarvedWithin(period time.Duration) bool {
	return l.group.host.starvation.wasStarvedSince(l.now.Add(-period))
}

// isImpaired reports whether the follower lacks CPU time or space.
func (f *follower) isImpaired() bool { return f.isStarved || f.space.Level >= reserve.LevelFull }

// isBetterSuccessor prefers a follower that is not impaired, then the longer log, then the later response.
func (f *follower) isBetterSuccessor(other *follower) bool {
	if f.isImpaired() != other.isImpaired() {
		return other.isImpaired()
	}
	return f.matchIndex > other.matchIndex || f.matchIndex == other.matchIndex && f.contactTime.After(other.contactTime)
}

// findBestVoter returns the best of the voters that could take over now, or zero.
func (l *raftLoop) findBestVoter() (bestID uint64) {
	var best *follower
	for _, id := range l.state.membership.Voters {
		if f := l.getTransferCandidate(id); f != nil && (best == nil || f.isBetterSuccessor(best)) {
			best, bestID = f, id
		}
	}
	return bestID
}

func (l *raftLoop) transferToBestVoter() bool { return l.startTransfer(l.findBestVoter()) }

// startOptionalTransfer is startTransfer for a leader that can continue. It skips an impaired voter.
func (l *raftLoop) startOptionalTransfer(id uint64) {
	if f := l.getTransferCandidate(id); f != nil && !f.isImpaired() {
		l.startTransfer(id)
	}
}

func (l *raftLoop) startTransfer(id uint64) bool {
	if l.getTransferCandidate(id) == nil {
		return false
	}
	if s := l.leadership; s.transferTarget == 0 {
		l.group.logger.Info("transferring leadership", "to", getNode(id), "stalled", l.detectStall(), "starved",
			l.wasStarvedWithin(2*heartbeatInterval))
		s.transferTarget, s.transferStarted, s.transferDeadline = id, false, l.now.Add(transferTimeout)
	}
	return true
}

// advanceTransfer hands over once all entries are with the applier, so that no
// proposal ends with an unknown outcome. A stalled leader cannot wait for that.
func (l *raftLoop) advanceTransfer() {
	switch s := l.leadership; {
	case s.transferTarget == 0:
	case !l.now.Before(s.transferDeadline):
		s.transferTarget = 0
		l.raft.TransferLeader(l.state.id) // aborts the transfer
	case !s.transferStarted && (len(s.proposed) == 0 || l.detectStall()):
		s.transferStarted = true
		l.raft.TransferLeader(s.transferTarget)
	}
}

// getReplicatedIndex returns the highest index that is applied here and stored by
// every follower that has answered within timeout.
func (l *raftLoop) getReplicatedIndex(timeout time.Duration) uint64 {
	index := l.storage.appliedIndex
	if l.leadership != nil {
		for _, f := range l.leadership.followers {
			if f.matchIndex < index && f.matchIndex >= l.storage.base.Index && l.now.Sub(f.contactTime) < timeout {
				index = f.matchIndex
			}
		}
	}
	return index
}

// isNeededAfterSnapshot reports whether a follower that catches up from a snapshot still needs the entry at index.
func (l *raftLoop) isNeededAfterSnapshot(index uint64) bool {
	if l.leadership != nil {
		for _, f := range l.leadership.followers {
			if f.snapshotIndex != 0 && index > max(f.snapshotIndex, f.matchIndex) &&
				l.now.Sub(f.contactTime) < snapshotTimeout {
				return true
			}
		}
	}
	return false
}
