package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/rpc"
)

// maxApplyLag bounds, in entries, how far a follower's applier may fall behind.
// A new leader serves only after it has applied them.
const maxApplyLag = 512

// sendMessage adds this package's fields to a message and sends it.
func (l *raftLoop) sendMessage(m *raftpb.Message) {
	leadership := l.leadership
	switch m.GetType() {
	case raftpb.MsgApp:
		if leadership != nil && m.GetTerm() == l.state.Term {
			leadership.appends.sendAppend(m, l.now, l.state.Commit)
			return
		}
	case raftpb.MsgReadIndexResp:
		if leadership != nil {
			leadership.appends.releaseAppend(m.GetTo())             // the follower waits for the commit index
			m.Index = new(max(m.GetIndex(), leadership.firstIndex)) // see confirmRead
		}
	case raftpb.MsgHeartbeat:
		if leadership != nil && m.GetTerm() == l.state.Term {
			if !leadership.readQuorum.admitHeartbeat(m) {
				return
			}
			match := l.storage.GetPosition(l.followers.getFollower(m.GetTo()).matchIndex)
			m.Index, m.LogTerm = &match.Index, &match.Term
		}
	case raftpb.MsgHeartbeatResp:
		m.RejectHint = new(l.group.getLocalSpace().Encode())
		l.failedTransfers.recordOtherLeader(l.state.Term, l.now)
		if l.isFitToLead() {
			m.Index = new(uint64(1))
		}
		if l.wasImpairedWithin(stallCooldown) {
			m.LogTerm = new(uint64(1))
		} else {
			m.LogTerm = new(l.buildStealReport().encode())
		}
		if l.now.Sub(l.dialledResponseTime) >= heartbeatInterval/2 {
			l.dialledResponseTime, m.Commit = l.now, new(uint64(1))
		}
	case raftpb.MsgVoteResp:
		m.Context = l.bootID
		if !m.GetReject() {
			l.resetElectionTimer(electionTimeout)
		}
	case raftpb.MsgSnap:
		m.Index, m.LogTerm = m.Snapshot.Metadata.Index, m.Snapshot.Metadata.Term
		m.Context = raftlog.AppendMembership(nil, l.state.Membership)
		l.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFailure) // so that Raft repeats the offer
	}
	l.transmit(m)
}

// isDialledResponse reports whether m travels on a connection that the follower has
// opened. Only such a response shows that gateways can reach the leader.
func isDialledResponse(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeatResp && m.GetCommit() == 1
}

func (l *raftLoop) transmitAppend(m *raftpb.Message) {
	l.leadership.references.abbreviateAppend(m)
	l.transmit(m)
}

func (l *raftLoop) transmit(m *raftpb.Message) {
	transport, parts := l.group.host.transport, encodeMessage(l.group.config.ID, m)
	if kind := m.GetType(); kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp && !isDialledResponse(m) {
		transport.SendResponse(getNode(m.GetTo()), methodMessage, parts...)
	} else {
		transport.Send(getNode(m.GetTo()), rpc.ClassInteractive, methodMessage, parts...)
	}
}

func (l *raftLoop) receiveMessage(m *raftpb.Message) {
	if l.recovery.polling && m.GetType() == raftpb.MsgHeartbeat {
		l.group.heartbeatSender.Store(m.GetFrom())
	}
	if m.GetTo() != l.state.ID || l.recovery.polling {
		return
	}
	switch m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		l.receiveLeaderMessage(m)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if l.leadership != nil && m.GetTerm() == l.state.Term && l.state.Membership.Contains(m.GetFrom()) {
			l.followers.recordResponse(m, l.now)
			l.leadership.readQuorum.recordResponse(m, l.state.Membership)
			if m.GetReject() && m.GetIndex() <= l.followers.getMatchIndex(m.GetFrom()) {
				// Raft would resend the same append without a delay. The next heartbeat reaches checkAcknowledgedEntry.
				return
			}
		}
		l.step(m)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		l.receiveVoteRequest(m)
	case raftpb.MsgVoteResp:
		l.receiveVote(m)
	case msgConfirmVote:
		l.confirmVote(m)
	case msgConfirmVoteResp:
		for _, vote := range l.election.addConfirmation(m, l.state.Term, l.state.Membership.GetQuorum()) {
			l.step(vote)
		}
	case raftpb.MsgTimeoutNow:
		l.receiveTransfer(m)
	case raftpb.MsgPreVoteResp, raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		l.step(m)
	}
}

// receiveTransfer repeats m after the applier has caught up, because Raft ignores it before a committed
// membership change is applied, and the leader holds its proposals until the transfer times out.
func (l *raftLoop) receiveTransfer(m *raftpb.Message) {
	if !l.mayCampaign() {
		return
	}
	l.failedTransfers.recordTransfer(m.GetTerm(), l.now)
	l.step(m)
	if deadline := l.now.Add(transferTimeout); l.raft.BasicStatus().GetTerm() == m.GetTerm() && l.dispatchedIndex > l.storage.AppliedIndex {
		l.group.applier.tasks.push(applyTask{exclusive: func() error {
			l.group.events.push(func() {
				if l.now.Before(deadline) && !l.recovery.polling && l.mayCampaign() {
					l.step(m)
				}
			})
			return nil
		}})
	}
}

func (l *raftLoop) receiveLeaderMessage(m *raftpb.Message) {
	if m.GetTerm() < l.state.Term {
		l.step(m) // tells the sender that it is deposed
		return
	}
	l.timer.recordLeaderMessage(l.now)
	l.resetElectionTimer(l.timer.getTimeout())
	commitIndex := m.GetCommit()
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		if l.checkAcknowledgedEntry(m) {
			l.step(m)
		}
	case raftpb.MsgSnap:
		commitIndex = m.GetIndex()
		l.receiveSnapshotOffer(m)
	default:
		// A dropped append is sent again after a later heartbeat.
		isBacklogged := l.state.Commit > l.dispatchedIndex+maxApplyLag && l.dispatchedIndex > l.storage.AppliedIndex
		if !l.restoring && !isBacklogged && !l.mustWaitForSpace(m) && len(l.appender.pending.responses) < maxQueuedResponses {
			l.step(m)
		}
	}
	l.lag.recordProgress(m.GetTerm(), commitIndex, l.storage.GetLast().Index, l.now)
}
