package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestVotesCountOnlyIfAQuorumConfirmsThemInOneRound(t *testing.T) {
	const term, quorum = 7, 3
	var e election
	addVote := func(voter uint64) []*raftpb.Message {
		return e.addVote(&raftpb.Message{From: &voter, Term: new(uint64(term))}, quorum)
	}
	confirmVote := func(voter uint64, round []*raftpb.Message, currentTerm uint64) []*raftpb.Message {
		return e.addConfirmation(&raftpb.Message{From: &voter, Index: round[0].Index}, currentTerm, quorum)
	}
	require.Empty(t, addVote(2))
	require.Empty(t, addVote(2), "a repeated vote")
	firstRound, secondRound := addVote(3), addVote(4)
	require.Equal(t, []int{2, 3}, []int{len(firstRound), len(secondRound)})

	require.Empty(t, confirmVote(2, firstRound, term))
	require.Empty(t, confirmVote(2, firstRound, term), "a repeated confirmation")
	require.Empty(t, confirmVote(5, firstRound, term), "a replica that has not voted")
	require.Empty(t, confirmVote(3, secondRound, term), "another round")
	require.Empty(t, confirmVote(4, secondRound, term+1), "a later term")
	require.Equal(t, []*raftpb.Message{e.votes[3], e.votes[4]}, confirmVote(4, secondRound, term))
}
