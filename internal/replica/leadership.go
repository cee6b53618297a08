package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// leadership is the state of one term as leader.
type leadership struct {
	firstIndex      uint64             // of the term's empty entry
	cancel          context.CancelFunc // of Lead's context; nil until firstIndex is applied
	membershipIndex uint64             // of the last membership entry
	nextTickTime    time.Time

	proposed          []*proposalBatch // in the log and not yet with the applier
	proposedBytes     int
	clientIndex       uint64    // of the last entry that is not a background command
	backgroundIndexes [2]uint64 // the last index of each of the last two rounds with background commands
	references        payloadReferences
	appends           appendDelayQueue
	readQuorum        readQuorum

	transferTarget   uint64
	transferStarted  bool
	transferDeadline time.Time
	stealTime        time.Time // since when a voter has had much less steal, or zero
}

// updateLeader handles a change of Raft's role or leader.
func (l *raftLoop) updateLeader(state *raft.SoftState) {
	l.leaderID, l.raftState = state.Lead, state.RaftState
	l.failReads()
	if state.Lead != 0 {
		l.timer.failureCount, l.recovery.waitReason = 0, ""
	}
	if old := l.leadership; old != nil {
		l.leadership, l.followers = nil, followerTracker{state: l.state}
		l.group.laggingVoters.Store(nil)
		l.pacing.endLeadership()
		l.countLeadership(-1)
		l.resetElectionTimer(electionTimeout)
		if old.cancel != nil {
			old.cancel()
		}
		l.publishStatus() // before callers ask for the new leader
		failBatches(old.proposed, ErrOutcomeUnknown)
		failBatches(l.group.proposals.setTerm(0), ErrNotLeader)
	}
	if state.RaftState == raft.StateLeader {
		l.leadership = &leadership{
			firstIndex:   l.storage.GetLast().Index + 1,
			nextTickTime: l.now,
			appends:      newAppendDelayQueue(l.transmitAppend),
			references:   payloadReferences{},
		}
		l.group.proposals.setTerm(l.state.Term)
		l.countLeadership(1)
		l.group.host.metrics.elections.Inc()
		l.group.logger.Info("replica became leader", "term", l.state.Term)
	}
}

func (l *raftLoop) countLeadership(change int32) {
	if l.group.config.ID != ControlGroup {
		l.group.host.ledSetCount.Add(change)
	}
}

func (l *raftLoop) advanceLeadership() time.Time {
	s := l.leadership
	if s == nil {
		return time.Time{}
	}
	if s.cancel == nil && l.storage.AppliedIndex >= s.firstIndex {
		l.startLeading()
	}
	isTickDue := !l.now.Before(s.nextTickTime)
	switch mustLeave := isTickDue && (l.detectStall() || l.resigned || l.group.callbacks.detectStall(l.now)); {
	case !isTickDue || l.now.Sub(s.transferDeadline) <= transferTimeout:
	case mustLeave:
		l.transferToBestVoter()
	case (l.wasImpairedWithin(2*heartbeatInterval) || l.group.isLocallyFull()) &&
		l.followers.tickCount > minTicksBeforeStarvedTransfer:
		l.startOptionalTransfer(l.followers.findBestVoter(l.now))
	default:
		l.avoidSteal()
	}
	l.advanceTransfer()
	if isTickDue {
		s.nextTickTime = l.now.Add(heartbeatInterval)
		if getShare := l.group.config.GetRequestShare; getShare != nil {
			l.pacing.requestShare = getShare()
		}
		s.references.dropExpired(l.now)
		l.group.voterSpace.Store(l.combineVoterSpace().Encode())
		l.group.laggingVoters.Store(new(l.followers.updateLaggingVoters()))
		if l.followers.tickCount == provenLeaderTicks {
			l.failedTransfers.recordSuccess()
		}
		l.checkQuorum()
		l.raft.Tick()
	}
	return s.nextTickTime
}

func (l *raftLoop) advanceDelayedAppends() time.Time {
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
	if l.followers.tickCount++; !l.followers.hasActiveQuorum() {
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
	return l.stalls.detectStall(l.now, l.appender.busy, l.dispatchedIndex > l.storage.AppliedIndex, l.leadership != nil)
}

func (l *raftLoop) isFitToLead() bool {
	return l.mayCampaign() && !l.resigned && !l.failedTransfers.isBackingOff(l.now) && !l.stalls.isCoolingDown(l.now) && !l.group.callbacks.detectStall(l.now) &&
		l.state.Commit < l.storage.AppliedIndex+maxApplyLag/4
}

// wasImpairedWithin reports whether the node has lacked CPU time within period, loses packets, or has a slow log.
func (l *raftLoop) wasImpairedWithin(period time.Duration) bool {
	return l.group.host.starvation.wasStarvedSince(l.now.Add(-period)) || l.slowLog.isSlow() || l.group.host.transport.HasLostPackets()
}

func (l *raftLoop) transferToBestVoter() bool {
	return l.startTransfer(l.followers.findBestVoter(l.now))
}

// startOptionalTransfer is startTransfer for a leader that has an alternative. It skips an impaired voter.
func (l *raftLoop) startOptionalTransfer(id uint64) bool {
	f := l.followers.getTransferCandidate(id, l.now)
	return f != nil && !f.isImpaired() && l.startTransfer(id)
}

func (l *raftLoop) startTransfer(id uint64) bool {
	if l.followers.getTransferCandidate(id, l.now) == nil {
		return false
	}
	l.failedTransfers.recordSuccess() // A leader that hands over has reached a quorum.
	if s := l.leadership; s.transferTarget == 0 {
		l.group.logger.Info("transferring leadership", "to", getNode(id), "stalled", l.detectStall(), "impaired",
			l.wasImpairedWithin(2*heartbeatInterval), "steal_percent", l.group.host.getRecentSteal())
		s.transferTarget, s.transferStarted, s.transferDeadline = id, false, l.now.Add(transferTimeout)
	}
	return true
}

// advanceTransfer hands over once all entries are with the applier, so that no
// proposal ends with an unknown outcome. A stalled or slow leader cannot wait for that.
func (l *raftLoop) advanceTransfer() {
	switch s := l.leadership; {
	case s.transferTarget == 0:
	case !l.now.Before(s.transferDeadline):
		s.transferTarget = 0
		l.raft.TransferLeader(l.state.ID) // aborts the transfer
	case !s.transferStarted && (len(s.proposed) == 0 || l.detectStall() || l.slowLog.isSlow()):
		s.transferStarted = true
		l.raft.TransferLeader(s.transferTarget)
	}
}
