package control

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrDuplicateNode means that another process runs with this node's identity, on a copy of its drives or on their original.
var ErrDuplicateNode = rpc.ErrDuplicateNode

// isOtherProcessRunning reports whether a process other than incarnation answers as node, at its address in m.
func (a *Agent) isOtherProcessRunning(ctx context.Context, m *clustermap.Map, node *clustermap.Node, incarnation string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+2*driveCallTimeout)
	defer cancel()
	// An empty publication changes nothing. Other nodes refuse it, and a waiting server reports no map.
	report, err := callNode[clusterhealth.NodeReport](ctx, a.config.Transport, node.Address, methodPublish,
		&publication{ClusterID: m.ClusterID, Recipient: node.ID})
	return err == nil && report.StateVersion.MapEpoch != 0 && report.Incarnation != incarnation
}

// isDuplicate reports whether the leader reaches another process as node than the sender of request.
func (p *nodePublisher) isDuplicate(ctx context.Context, m *clustermap.Map, node *clustermap.Node, request syncRequest) bool {
	observation := p.monitor.getNodeObservation(node.ID)
	return !observation.IsDown() && observation.Report.Incarnation != request.Incarnation &&
		p.agent.isOtherProcessRunning(ctx, m, node, request.Incarnation)
}
