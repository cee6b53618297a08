package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
)

// ErrDuplicateNode means that another process runs with this node's identity, on a copy of its drives or on their original.
var ErrDuplicateNode = errors.New("another server has this node's identity")

// checkAddressVacated returns ErrDuplicateNode if another process answers as node id at the address that m has for it.
// Two such processes would cast one replica's vote in two quorums, so a node claims a new address only after this check.
func (b *addressBook) checkAddressVacated(m *clustermap.Map, id clustermap.NodeID) error {
	node := m.GetNode(id)
	if node == nil || node.Address == b.config.Address {
		return nil
	}
	ctx, cancel := context.WithTimeout(b.ctx, probeTimeout+2*driveCallTimeout)
	defer cancel()
	// An empty publication changes nothing. Other nodes refuse it, and a waiting server reports no map.
	report, err := callNode[clusterhealth.NodeReport](ctx, b.config.Transport, node.Address, methodPublish,
		&publication{ClusterID: m.ClusterID, Recipient: id})
	if err == nil && report.Stamp.MapEpoch != 0 && report.Incarnation != b.agent.reporter.incarnation {
		b.vacatedAddress.Store(nil)
		return fmt.Errorf("%w: node %s is running at %s, and the server at %s has a copy of its drives; run only one of them",
			ErrDuplicateNode, node.Name, node.Address, b.config.Address)
	}
	b.vacatedAddress.Store(new(node.Address))
	return nil
}

// mayClaimAddress reports whether m has this process's address, or one at which checkAddressVacated has found no duplicate.
func (b *addressBook) mayClaimAddress(m *clustermap.Map) bool {
	node, vacated := m.GetNode(b.agent.GetNodeID()), b.vacatedAddress.Load()
	return node == nil || node.Address == b.config.Address || vacated != nil && *vacated == node.Address
}
