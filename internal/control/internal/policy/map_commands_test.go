package policy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

func TestEvictionKeepsTheQuorumOfAChangingControlGroup(t *testing.T) {
	s := buildSnapshot(t, 5, 0)
	assigned := s.ControlVoters
	// Three successors vote, and the group has yet to remove the third one's predecessor.
	s.ControlVoters = slices.Clone(assigned[:3])
	request := controlstate.Request{Kind: controlstate.KindNodeEvict, Force: true}
	for _, pool := range s.Map.Pools[:3] {
		for _, node := range s.Map.Nodes {
			if node.Pool == pool.ID && !slices.Contains(assigned, node.ID) {
				s.ControlVoters, request.Nodes = append(s.ControlVoters, node.ID), append(request.Nodes, node.Name)
				break
			}
		}
	}
	decideEviction := func() error {
		return DecideMapCommand(s.State, request, CommandInput{Health: s}, &controlstate.MapChange{Map: s.Map.Derive(2)})
	}
	require.ErrorContains(t, decideEviction(), "changing its voters", "3 of 6 voters would remain")
	s.ControlVoters[3] = assigned[3]
	require.NoError(t, decideEviction(), "4 of 6 voters remain")
}
