package clusterhealth

import (
	"cmp"
	"math"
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

// minLimitingYieldShare is the share of its time from which a run that yields to an overload is limited by that.
const minLimitingYieldShare = 0.2

// FindRunLimit returns the fullest resource of the nodes that answer, or nil if none has reported any.
//
// A stripe waits for its slowest member, so one node can set the rate. But each worker fills its own link for a while,
// and the others go on. So a resource counts by its own share and by the mean of its kind in its pool.
func FindRunLimit(m *clustermap.Map, nodes map[clustermap.NodeID]NodeObservation) *controlstate.RunLimit {
	var kinds [][]controlstate.RunLimit // each has one resource of one pool
	for _, node := range m.ListMemberNodes() {
		if nodes[node.ID].Err != nil {
			continue
		}
		for _, usage := range nodes[node.ID].Report.Load.Usage {
			used := controlstate.RunLimit{
				Resource: usage.Resource, Node: node.Name, Pool: m.GetPool(node.Pool).Name, Set: clustermap.SetID(usage.Set), UsedShare: usage.Share,
			}
			index := slices.IndexFunc(kinds, func(kind []controlstate.RunLimit) bool {
				return kind[0].Resource == used.Resource && kind[0].Pool == used.Pool
			})
			if index < 0 {
				index, kinds = len(kinds), append(kinds, nil)
			}
			kinds[index] = append(kinds[index], used)
		}
	}
	var limit *controlstate.RunLimit
	for _, kind := range kinds {
		fullest := slices.MaxFunc(kind, func(a, b controlstate.RunLimit) int { return cmp.Compare(a.UsedShare, b.UsedShare) })
		var shareSum float64
		for _, used := range kind {
			shareSum += used.UsedShare
		}
		fullest.PoolUsedShare = math.Round(100*shareSum/float64(len(kind))) / 100
		if fullest.Resource == admission.ResourceBacklog {
			if fullest.UsedShare >= minLimitingYieldShare { // The clients then fill other resources, which the run does not get.
				return &fullest
			}
		} else if limit == nil || fullest.UsedShare+fullest.PoolUsedShare > limit.UsedShare+limit.PoolUsedShare {
			limit = &fullest
		}
	}
	return limit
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
