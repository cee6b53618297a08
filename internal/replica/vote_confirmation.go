package replica

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// election is the state of a candidacy.
//
// A vote counts only if it is confirmed: after a quorum has voted, each voter is
// asked whether it has restarted since. All confirmed votes therefore existed at
// one instant. Otherwise a voter could vote, lose its disk's tail, recover from
// peers that have not seen the term yet, and go on to serve the old leader.
type election struct {
	term          uint64
	votes         map[uint64]*raftpb.Message
	confirmations map[uint64][]uint64 // the voters that have answered, by round
}

// addVote takes a granted vote of the present term. From a quorum on, it returns a new round of confirmation requests.
func (e *election) addVote(m *raftpb.Message, quorum int) (requests []*raftpb.Message) {
	if e.term != m.GetTerm() {
		e.term, e.votes, e.confirmations = m.GetTerm(), map[uint64]*raftpb.Message{}, map[uint64][]uint64{}
	}
	if e.votes[m.GetFrom()] != nil {
		return nil
	}
	e.votes[m.GetFrom()] = m
	if len(e.votes)+1 < quorum {
		return nil
	}
	round := rand.Uint64()
	e.confirmations[round] = nil
	for _, vote := range e.votes {
		requests = append(requests, &raftpb.Message{
			Type: new(msgConfirmVote), To: vote.From, From: vote.To, Term: vote.Term, Index: &round, Context: vote.Context,
		})
	}
	return requests
}

// addConfirmation returns the votes that Raft may count, once a quorum has confirmed its votes of term in one round.
func (e *election) addConfirmation(m *raftpb.Message, term uint64, quorum int) (votes []*raftpb.Message) {
	voters, isKnownRound := e.confirmations[m.GetIndex()]
	if !isKnownRound || e.term != term || e.votes[m.GetFrom()] == nil || slices.Contains(voters, m.GetFrom()) {
		return nil
	}
	voters = append(voters, m.GetFrom())
	e.confirmations[m.GetIndex()] = voters
	if len(voters)+1 < quorum {
		return nil
	}
	for _, voter := range voters {
		votes = append(votes, e.votes[voter])
	}
	return votes
}
