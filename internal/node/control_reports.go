package node

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/replica"
)

func (n *Node) getShardHealth(ctx context.Context, set clustermap.SetID) (control.ShardHealth, error) {
	status, err := n.services.Load().Repair.GetStatus(ctx, set)
	return control.ShardHealth{
		IncompleteMembers:        status.IncompleteMembers,
		UnrecoverableExtentCount: len(status.UnrecoverableExtents),
	}, err
}

func (n *Node) listReplicas() (reports []control.ReplicaReport) {
	for _, local := range n.drives {
		set := local.replica.Load()
		if set == nil {
			continue
		}
		report := control.ReplicaReport{Set: set.ID(), Status: set.Group().GetStatus()}
		if report.Role == replica.RoleLeader {
			report.Summary = new(set.GetSummary())
		}
		reports = append(reports, report)
	}
	return reports
}
