package control

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrDuplicateNode means that another process runs with this node's identity, on a copy of its drives or on their original.
var ErrDuplicateNode = rpc.ErrDuplicateNode

// checkAddressVacated returns ErrDuplicateNode if another process answers as node id at the address that m has for it.
// Two such processes would cast one replica's vote in two quorums, so a node claims a new address only after this check.
func (b *addressBook) checkAddressVacated(m *clustermap.Map, id clustermap.NodeID) error {
	node := m.GetNode(id)
	if node == nil || node.Address == b.config.Address {
		return nil
	}
	if b.agent.isOtherProcessRunning(b.ctx, m, node, b.agent.reporter.incarnation) {
		b.vacatedAddress.Store(nil)
		return fmt.Errorf("%w: node %s is running at %s, and the server at %s has a copy of its drives; run only one of them",
			ErrDuplicateNode, node.Name, node.Address, b.config.Address)
	}
	b.vacatedAddress.Store(new(node.Address))
	return nil
}

// isOtherProcessRunning reports whether a process other than incarnation answers as node, at its address in m.
func (a *Agent) isOtherProcessRunning(ctx context.Context, m *clustermap.Map, node *clustermap.Node, incarnation string) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+2*driveCallTimeout)
	defer cancel()
	// An empty publication changes nothing. Other nodes refuse it, and a waiting server reports no map.
	report, err := callWithFallback[clusterhealth.NodeReport](ctx, a.config.Transport, node.Address, methodPublish,
		&publication{ClusterID: m.ClusterID, Recipient: node.ID})
	return err == nil && report.Stamp.MapEpoch != 0 && report.Incarnation != incarnation
}

// isDuplicate reports whether the leader reaches another process as node than the sender of request.
func (p *nodePublisher) isDuplicate(ctx context.Context, m *clustermap.Map, node *clustermap.Node, request syncRequest) bool {
	observation := p.monitor.getNodeObservation(node.ID)
	return request.Incarnation != "" && !observation.IsDown() && observation.Report.Incarnation != request.Incarnation &&
		p.agent.isOtherProcessRunning(ctx, m, node, request.Incarnation)
}

// mayClaimAddress reports whether m has this process's address, or one at which checkAddressVacated has found no duplicate.
func (b *addressBook) mayClaimAddress(m *clustermap.Map) bool {
	if b.config.Transport.GetDuplicateError() != nil {
		return false
	}
	node, vacated := m.GetNode(b.agent.GetNodeID()), b.vacatedAddress.Load()
	return node == nil || node.Address == b.config.Address || vacated != nil && *vacated == node.Address
}
