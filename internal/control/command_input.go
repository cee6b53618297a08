package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

func (c *mapChanger) gatherInput(ctx context.Context, request controlstate.Request) (input policy.CommandInput) {
	m := c.getState().Map
	switch request.Kind {
	case controlstate.KindPoolAdd:
		input.Servers, input.Err = c.selectPoolServers(ctx, request.Pool)
	case controlstate.KindPoolRemove:
		if pool := m.GetPoolByName(request.Name); pool != nil && c.monitor.isPoolRead(pool) {
			input.Err = fmt.Errorf("a GET is still reading a deleted version from %s; try again when that has ended", pool.Name)
		}
	case controlstate.KindNodeReplace:
		selection := controlstate.PoolRequest{NodeCount: 1}
		if request.Replacement != "" {
			selection.Nodes = []string{request.Replacement}
		}
		if _, input.Err = m.FindNode(request.Name); input.Err == nil {
			input.Servers, input.Err = c.agent.enrollment.selectServers(ctx, selection)
		}
		if input.Err == nil {
			input.Health = c.measureHealthWithEvidence(ctx, request)
		}
	case controlstate.KindNodeEvict, controlstate.KindDriveReplace:
		input.Health = c.measureHealthWithEvidence(ctx, request)
	case controlstate.KindSetAbandon, controlstate.KindPoolAbandon:
		return c.gatherAbandonmentInput(ctx, request.Abandon)
	case controlstate.KindClusterUpgrade:
		input.Health = c.monitor.takeSnapshot(c.monitor.pollNodes(ctx))
	case controlstate.KindRebalanceStart, controlstate.KindDecommissionStart:
		if input.Measured, input.Err = c.monitor.measureCluster(ctx, m); input.Err == nil {
			input.Err = c.waitForSetSettings()
		}
		if input.Err == nil {
			input.Err = c.spreadControlVotes(ctx)
		}
	}
	if input.Err == nil {
		input.Err = c.agent.enrollment.reserveServers(ctx, input.Servers.Nodes, claim{m.ClusterID, m.LastIDs.Node + 1})
	}
	return input
}

// measureHealthWithEvidence is measureHealth for a command that gives up nodes or drives.
func (c *mapChanger) measureHealthWithEvidence(ctx context.Context, request controlstate.Request) *clusterhealth.Snapshot {
	for {
		m := c.getState().Map
		sets, leavingNodes := policy.ListAffectedSets(m, request)
		evidence := c.agent.CollectEvidence(ctx, m, sets, leavingNodes)
		health := c.monitor.measureHealth(ctx)
		if health.Evidence = evidence; slices.Equal(health.Map.Drives, m.Drives) || ctx.Err() != nil {
			return health
		}
	}
}

// waitForSetSettings precedes a start. A set acquires slots only with the settings of their last owner, and
// nothing serves those slots meanwhile.
func (c *mapChanger) waitForSetSettings() error {
	revision := c.getState().Settings.Revision
	lagging, err := c.monitor.waitForSets(func(_ clustermap.SetID, observation clusterhealth.SetObservation) bool {
		return observation.Summary.SettingsRevision >= revision
	})
	if err == nil && len(lagging) > 0 {
		err = fmt.Errorf("the current settings have not reached %s; the log of its leader has the cause",
			c.monitor.describeSets(c.getState().Map, lagging))
	}
	return err
}

func (c *mapChanger) selectPoolServers(ctx context.Context, pool controlstate.PoolRequest) (clustermap.PoolSpec, error) {
	m := c.getState().Map
	for _, name := range pool.Nodes {
		if node := m.GetNodeByName(name); node != nil && m.IsMember(node.ID) {
			return clustermap.PoolSpec{}, fmt.Errorf("node %s already belongs to %s", node.Name, m.GetPool(node.Pool).Name)
		}
	}
	return c.agent.enrollment.selectServers(ctx, pool)
}
