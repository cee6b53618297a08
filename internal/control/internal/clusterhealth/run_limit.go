package clusterhealth

import (
	"slices"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// NodeLoad is what a node's resources give to a run. Format version 5 added it.
type NodeLoad struct {
	Usage  []admission.Usage     `json:"Usage,omitempty"`
	Speeds clustermap.NodeSpeeds `json:"Speeds"`
}

// FindRunLimit returns the fullest resource of the nodes that answer, or nil if none has reported any.
// A stripe waits for its slowest member, so one node can set the rate.
func FindRunLimit(m *clustermap.Map, nodes map[clustermap.NodeID]NodeObservation) *controlstate.RunLimit {
	var fullest admission.Usage
	var owner clustermap.Node
	members := slices.DeleteFunc(m.ListMemberNodes(), func(node clustermap.Node) bool { return nodes[node.ID].Err != nil })
	for _, node := range members {
		for _, usage := range nodes[node.ID].Report.Load.Usage {
			if usage.Share > fullest.Share {
				fullest, owner = usage, node
			}
		}
	}
	if fullest.Share == 0 {
		return nil
	}
	var shareSum, count float64
	for _, node := range members {
		for _, usage := range nodes[node.ID].Report.Load.Usage {
			if node.Pool == owner.Pool && usage.Resource == fullest.Resource {
				shareSum, count = shareSum+usage.Share, count+1
			}
		}
	}
	return &controlstate.RunLimit{
		Resource: fullest.Resource, Node: owner.Name, Pool: m.GetPool(owner.Pool).Name, Set: clustermap.SetID(fullest.Set),
		UsedShare: fullest.Share, PoolUsedShare: float64(int(100*shareSum/count)) / 100,
	}
}

// collectSpeeds returns those of the nodes that have reported any.
func (s *Snapshot) collectSpeeds() map[clustermap.NodeID]clustermap.NodeSpeeds {
	speeds := map[clustermap.NodeID]clustermap.NodeSpeeds{}
	for id, observation := range s.Nodes {
		if reported := observation.Report.Load.Speeds; reported.LinkBytesPerSecond > 0 {
			speeds[id] = reported
		}
	}
	return speeds
}
