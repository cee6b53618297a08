package control

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// commandInput is what a map command needs from the cluster. Gathering it can take many
// seconds, so it happens before the map is locked, and a full set can divert its slots meanwhile.
type commandInput struct {
	servers  clustermap.PoolSpec     // the waiting servers that the command adds
	measured clustermap.Measurements // for a start
	health   *clusterSnapshot
	err      error // why the input is incomplete
}

func (c *mapChanger) gatherInput(ctx context.Context, request Request) (input commandInput) {
	m := c.getState().Map
	switch request.Kind {
	case KindPoolAdd:
		input.servers, input.err = c.selectPoolServers(ctx, request.Pool)
	case KindNodeReplace:
		selection := PoolRequest{NodeCount: 1}
		if request.Replacement != "" {
			selection.Nodes = []string{request.Replacement}
		}
		if _, input.err = m.FindNode(request.Name); input.err == nil {
			input.servers, input.err = c.agent.enrollment.selectServers(ctx, selection)
		}
		if input.err == nil {
			input.health = c.monitor.measureHealth(ctx)
		}
	case KindNodeEvict, KindDriveReplace:
		input.health = c.monitor.measureHealth(ctx)
	case KindClusterUpgrade:
		input.health = c.monitor.takeSnapshot(c.monitor.pollNodes(ctx))
	case KindRebalanceStart, KindDecommissionStart:
		input.measured, input.err = c.monitor.measureCluster(ctx, m)
	}
	if input.err == nil {
		input.err = c.agent.enrollment.reserveServers(ctx, input.servers.Nodes, claim{m.ClusterID, m.LastIDs.Node + 1})
	}
	return input
}

func (c *mapChanger) selectPoolServers(ctx context.Context, pool PoolRequest) (clustermap.PoolSpec, error) {
	m := c.getState().Map
	for _, name := range pool.Nodes {
		if node := m.GetNodeByName(name); node != nil && m.IsMember(node.ID) {
			return clustermap.PoolSpec{}, fmt.Errorf("node %s already belongs to %s", node.Name, m.GetPool(node.Pool).Name)
		}
	}
	return c.agent.enrollment.selectServers(ctx, pool)
}
