package policy

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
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

func TestNodeReplacementKeepsTheQuorumOfAChangingControlGroup(t *testing.T) {
	s := buildSnapshot(t, 5, 0)
	assigned := s.ControlVoters
	replaced := s.Map.GetNode(assigned[0])
	// Three successors vote beside three predecessors, which the group is about to remove.
	s.ControlVoters = slices.Clone(assigned[:3])
	for _, node := range s.Map.Nodes {
		if !slices.Contains(assigned, node.ID) && len(s.ControlVoters) < 6 {
			s.ControlVoters = append(s.ControlVoters, node.ID)
		}
	}
	server := clustermap.NodeSpec{Name: "spare", Address: "spare:9001", Rack: replaced.Rack, Formats: clustermap.GetSupportedFormats()}
	for index := range 4 {
		server.Drives = append(server.Drives, clustermap.DriveSpec{UUID: fmt.Sprint("spare/", index),
			Path: fmt.Sprint("/d", index), TotalBytes: 1 << 43, FilesystemID: uint64(index + 1)})
	}
	decideReplacement := func() error {
		return DecideMapCommand(s.State, controlstate.Request{Kind: controlstate.KindNodeReplace, Name: replaced.Name, Force: true},
			CommandInput{Health: s, Servers: clustermap.PoolSpec{Nodes: []clustermap.NodeSpec{server}}}, &controlstate.MapChange{Map: s.Map.Derive(2)})
	}
	require.ErrorContains(t, decideReplacement(), "changing its voters", "2 assigned voters would remain")
	s.ControlVoters[3], s.ControlVoters[4] = assigned[3], assigned[4]
	require.NoError(t, decideReplacement(), "4 of 6 voters remain")
}
