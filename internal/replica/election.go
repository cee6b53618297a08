package replica

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// getVoterRank returns the replica's distance from the last leader among the voters.
func (l *raftLoop) getVoterRank() int {
	voters := l.state.Membership.Voters
	return (slices.Index(voters, l.state.ID) - slices.Index(voters, l.leaderID) - 1 + 2*len(voters)) % max(1,
		len(voters))
}

func (l *raftLoop) resetElectionTimer(timeout time.Duration) {
	l.timer.reset(l.now, timeout, l.getVoterRank())
}

func (l *raftLoop) mayCampaign() bool {
	return l.state.Membership.IsVoter(l.state.ID) && l.isRecovered() && !l.restoring && !l.detectStall()
}

func (l *raftLoop) advanceElection() time.Time {
	if l.leadership != nil || l.recovery.polling || l.leaderID == 0 && !l.state.Membership.IsVoter(l.state.ID) {
		return time.Time{}
	}
	if l.timer.checkExpired(l.now, l.getVoterRank(), l.leaderID != 0, l.raftState == raft.StateCandidate) {
		l.stepLocal(raftpb.MsgForgetLeader, 0)
		if l.mayCampaign() {
			l.stepLocal(raftpb.MsgHup, 0)
		}
	}
	return l.timer.deadline
}

// stepLocal passes a local message to Raft. A nonzero term raises the replica's term.
func (l *raftLoop) stepLocal(kind raftpb.MessageType, term uint64) {
	l.step(&raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread), Term: &term})
}

func (l *raftLoop) receiveVoteRequest(m *raftpb.Message) {
	if m.GetTerm() <= l.recovery.floor.Term ||
		(position{Term: m.GetLogTerm(), Index: m.GetIndex()}).IsBehind(l.recovery.floor.Last) {
		if m.GetTerm() <= l.state.Term { // a rejection lets the candidate learn the term
			l.transmit(&raftpb.Message{
				Type: new(raftpb.MsgPreVoteResp), To: m.From, From: m.To, Term: new(l.state.Term), Reject: new(true),
			})
		}
		return
	}
	if l.timer.isLeaderUnresponsive(l.now) {
		l.stepLocal(raftpb.MsgForgetLeader, 0)
	}
	if m.GetType() == raftpb.MsgVote && m.GetTerm() == l.state.Term && l.raftState == raft.StateCandidate {
		l.avoidSecondSplitVote(m)
	}
	l.step(m)
}

// avoidSecondSplitVote lets the better of two candidates in one term retry first.
func (l *raftLoop) avoidSecondSplitVote(request *raftpb.Message) {
	own, other := l.storage.GetLast(), position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	if own.IsBehind(other) || own == other && l.state.ID < request.GetFrom() {
		l.resetElectionTimer(2 * l.timer.getRetryTimeout())
	}
}

func (l *raftLoop) receiveVote(m *raftpb.Message) {
	if m.GetReject() || m.GetTerm() != l.state.Term {
		l.step(m)
		return
	}
	if l.raftState != raft.StateCandidate || !l.state.Membership.IsVoter(m.GetFrom()) {
		return
	}
	for _, request := range l.election.addVote(m, l.state.Membership.GetQuorum()) {
		l.transmit(request)
	}
}

func (l *raftLoop) confirmVote(m *raftpb.Message) {
	if bytes.Equal(m.Context, l.bootID) {
		l.transmit(&raftpb.Message{Type: new(msgConfirmVoteResp), To: m.From, From: m.To, Term: m.Term, Index: m.Index})
	}
}
