package node

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

func (n *Node) getShardHealth(ctx context.Context, set clustermap.SetID) (control.ShardHealth, error) {
	status, err := n.services.Load().Repair.GetStatus(ctx, set)
	return control.ShardHealth{
		Drives:                   status.Drives,
		UnsalvagedExtentCount:    status.UnsalvagedCount,
		IncompleteMembers:        status.IncompleteMembers,
		UncheckedMembers:         status.UncheckedMembers,
		UnrecoverableExtentCount: status.UnrecoverableCount,
	}, err
}

func (n *Node) compareDrives(ctx context.Context, set clustermap.SetID) (control.ShardComparison, error) {
	comparison, err := n.services.Load().Repair.CompareDrives(ctx, set)
	return control.ShardComparison(comparison), err
}

func (n *Node) listReplicaUsage(id clustermap.SetID) (catalog.SetUsageReport, error) {
	for _, local := range n.drives {
		if set := local.getReplica(); set != nil && set.ID() == id && set.GetSummary().SettingsRevision > 0 { // An empty replica knows nothing.
			return set.ListBucketUsage()
		}
	}
	return catalog.SetUsageReport{}, catalog.ErrUnavailable
}

func (n *Node) listReplicas() (replicas []control.LocalReplica) {
	for _, local := range n.drives {
		if set := local.getReplica(); set != nil && local.getWorkingDrive() != nil {
			replicas = append(replicas, control.LocalReplica{
				Set: set.ID(), Status: set.Group().GetStatus(), GetSummary: set.GetSummary, LeaseHolders: set.ListLeaseHolders(),
			})
		}
	}
	return replicas
}
