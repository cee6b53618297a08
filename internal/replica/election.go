package replica

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Followers do not tick. The loop keeps their election timer, so that an idle
// follower wakes only for heartbeats and the voters time out one after another.
const (
	heartbeatInterval   = 200 * time.Millisecond
	checkQuorumInterval = time.Second
	electionTimeout     = 900 * time.Millisecond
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
	maxTimerDelay        = 100 * time.Millisecond
	electionRetryTimeout = 300 * time.Millisecond
	electionStagger      = 40 * time.Millisecond
)

// election is the state of a follower's timer and of its candidacy.
//
// A vote counts only if it is confirmed: after a quorum has voted, each voter is
// asked whether it has restarted since. All confirmed votes therefore existed at
// one instant. Otherwise a voter could vote, lose its disk's tail, recover from
// peers that have not seen the term yet, and go on to serve the old leader.
type election struct {
	deadline          time.Time
	leaderContactTime time.Time
	meanMessageGap    time.Duration
	lateMessageTime   time.Time // the end of the last gap above lateMessageGap
	isExtended        bool      // deadline was moved because its timer fired late
	failureCount      int       // consecutive candidacies that timed out

	term          uint64
	votes         map[uint64]*raftpb.Message
	confirmations map[uint64][]uint64 // the voters that have answered, by round
}

func (e *election) recordLeaderMessage(now time.Time) {
	gap := now.Sub(e.leaderContactTime)
	e.isExtended = false
	if gap > lateMessageGap && !e.leaderContactTime.IsZero() {
		e.lateMessageTime = now
	}
	e.meanMessageGap += (min(gap, heartbeatInterval) - e.meanMessageGap) / 4
	if e.leaderContactTime = now; gap > 2*busyMessageGap {
		e.meanMessageGap = heartbeatInterval
	}
}

// getTimeout returns how long the leader may be silent after its last message.
func (e *election) getTimeout() time.Duration {
	if e.meanMessageGap < busyMessageGap && e.leaderContactTime.Sub(e.lateMessageTime) > lateLeaderPenalty {
		return busyElectionTimeout
	}
	return electionTimeout
}

func (l *raftLoop) resetElectionTimer(timeout time.Duration) {
	voters := l.state.membership.Voters
	rank := 0 // the distance from the last leader
	if len(voters) > 0 {
		rank = (slices.Index(voters, l.state.id) - slices.Index(voters, l.leaderID) - 1 + 2*len(voters)) % len(voters)
	}
	l.election.deadline = l.now.Add(timeout + time.Duration(rank)*electionStagger + rand.N(electionStagger/2))
}

func (l *raftLoop) mayCampaign() bool {
	return l.state.membership.isVoter(l.state.id) && l.isRecovered() && !l.restoring && !l.detectStall()
}

func (l *raftLoop) advanceElection() time.Time {
	e := &l.election
	if l.leadership != nil || l.recovery.polling || l.leaderID == 0 && !l.state.membership.isVoter(l.state.id) {
		return time.Time{}
	}
	if l.now.Before(e.deadline) {
		return e.deadline
	}
	if e.isExtended = !e.isExtended && l.leaderID != 0 && l.now.Sub(e.deadline) > maxTimerDelay; e.isExtended {
		l.resetElectionTimer(maxTimerDelay)
		return e.deadline
	}
	if l.raftState == raft.StateCandidate { // slow disks need longer for their votes
		e.failureCount = min(e.failureCount+1, 4)
	}
	timeout := electionRetryTimeout << e.failureCount
	l.resetElectionTimer(timeout + rand.N(timeout/2))
	l.stepLocal(raftpb.MsgForgetLeader, 0)
	if l.mayCampaign() {
		l.stepLocal(raftpb.MsgHup, 0)
	}
	return e.deadline
}

// stepLocal passes a local message to Raft. A nonzero term raises the replica's term.
func (l *raftLoop) stepLocal(kind raftpb.MessageType, term uint64) {
	l.step(&raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread), Term: &term})
}

func (l *raftLoop) receiveVoteRequest(m *raftpb.Message) {
	if m.GetTerm() <= l.recovery.floor.term || (position{m.GetLogTerm(), m.GetIndex()}).isBehind(l.recovery.floor.last) {
		if m.GetTerm() <= l.state.term { // a rejection lets the candidate learn the term
			l.transmit(&raftpb.Message{
				Type: new(raftpb.MsgPreVoteResp), To: m.From, From: m.To, Term: new(l.state.term), Reject: new(true),
			})
		}
		return
	}
	if l.now.Sub(l.election.leaderContactTime) > l.election.getTimeout()-candidateMargin {
		l.stepLocal(raftpb.MsgForgetLeader, 0)
	}
	if m.GetType() == raftpb.MsgVote && m.GetTerm() == l.state.term && l.raftState == raft.StateCandidate {
		l.avoidSecondSplitVote(m)
	}
	l.step(m)
}

// avoidSecondSplitVote lets the better of two candidates in one term retry first.
func (l *raftLoop) avoidSecondSplitVote(request *raftpb.Message) {
	own, other := l.storage.getLast(), position{request.GetLogTerm(), request.GetIndex()}
	if own.isBehind(other) || own == other && l.state.id < request.GetFrom() {
		l.resetElectionTimer(2 * electionRetryTimeout << l.election.failureCount)
	}
}

func (l *raftLoop) receiveVote(m *raftpb.Message) {
	e := &l.election
	if m.GetReject() || m.GetTerm() != l.state.term {
		l.step(m)
		return
	}
	if l.raftState != raft.StateCandidate || !l.state.membership.isVoter(m.GetFrom()) {
		return
	}
	if e.term != l.state.term {
		e.term, e.votes, e.confirmations = l.state.term, map[uint64]*raftpb.Message{}, map[uint64][]uint64{}
	}
	if e.votes[m.GetFrom()] != nil {
		return
	}
	if e.votes[m.GetFrom()] = m; len(e.votes)+1 < l.state.membership.getQuorum() {
		return
	}
	round := rand.Uint64()
	e.confirmations[round] = nil
	for _, vote := range e.votes {
		l.transmit(&raftpb.Message{
			Type: new(msgConfirmVote), To: vote.From, From: vote.To, Term: vote.Term, Index: &round, Context: vote.Context,
		})
	}
}

func (l *raftLoop) confirmVote(m *raftpb.Message) {
	if bytes.Equal(m.Context, l.bootID) {
		l.transmit(&raftpb.Message{Type: new(msgConfirmVoteResp), To: m.From, From: m.To, Term: m.Term, Index: m.Index})
	}
}

func (l *raftLoop) receiveVoteConfirmation(m *raftpb.Message) {
	e := &l.election
	voters, isKnownRound := e.confirmations[m.GetIndex()]
	if !isKnownRound || e.term != l.state.term || e.votes[m.GetFrom()] == nil || slices.Contains(voters, m.GetFrom()) {
		return
	}
	voters = append(voters, m.GetFrom())
	e.confirmations[m.GetIndex()] = voters
	if len(voters)+1 >= l.state.membership.getQuorum() {
		for _, voter := range voters {
			l.step(e.votes[voter])
		}
	}
}
