package clusterhealth

import (
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

// ListPoolReads returns a fault of kind PoolStillRead for each retired pool that a GET through the node may read.
//
// A node that does not answer may only be paused, and its last report may have gone to another leader.
// So its leases at the pool's replicas count too. If none of those answers either, it counts until its leases have ended.
func (s *Snapshot) ListPoolReads(id clustermap.NodeID) []fault.Report {
	observation := s.Nodes[id]
	var reads []fault.Report
	if !observation.IsDown() || s.Now.Sub(observation.reportTime) <= catalog.ReadLeaseDuration {
		reads = slices.DeleteFunc(slices.Clone(observation.Report.Faults), func(found fault.Report) bool { return found.Kind != fault.PoolStillRead })
	}
	if observation.Err == nil {
		return reads
	}
	isUnknown := observation.reportTime.IsZero() && s.Now.Sub(observation.DownSince) <= catalog.ReadLeaseDuration &&
		s.Map.IsMember(id)
	for _, set := range s.Map.Sets {
		pool := s.Map.GetPool(set.Pool)
		if pool.State != clustermap.PoolRetired || pool.IsAbandoned || fault.IsPoolRead(reads, pool.Name) {
			continue
		}
		if isHolder, hasAnswered := s.findReadLease(set, id); isHolder || isUnknown && !hasAnswered {
			reads = append(reads, fault.Report{
				Kind: fault.PoolStillRead, Subject: pool.Name, IsAdvice: true,
				Cause:  "the node does not answer, and its GET may still read the pool",
				Remedy: "keep the pool's nodes running until the node returns, or for " + catalog.ReadLeaseDuration.String(),
			})
		}
	}
	return reads
}

// findReadLease reports whether holder has a lease at a replica of set, and whether any replica has answered.
func (s *Snapshot) findReadLease(set clustermap.Set, holder clustermap.NodeID) (isHolder, hasAnswered bool) {
	for _, member := range set.Members {
		observation := s.Nodes[member.Node]
		if report := observation.findReplicaReport(set.ID); report != nil && observation.Err == nil {
			isHolder, hasAnswered = isHolder || slices.Contains(report.LeaseHolders, holder), true
		}
	}
	return isHolder, hasAnswered
}

// IsPoolRead reports whether a GET may still read a retired pool.
func (s *Snapshot) IsPoolRead(pool *clustermap.Pool) bool {
	return slices.ContainsFunc(s.Map.ListGatewayNodes(), func(node clustermap.Node) bool {
		return fault.IsPoolRead(s.ListPoolReads(node.ID), pool.Name)
	})
}
