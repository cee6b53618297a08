package control

import (
	"context"

	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// PoolPlan is the pool that `pool add` would create.
type PoolPlan struct {
	Name          string                        `json:"name"`
	Servers       []clusterhealth.WaitingServer `json:"servers"`
	SetCount      int                           `json:"set_count"`
	DataShards    int                           `json:"data_shards"`
	ParityShards  int                           `json:"parity_shards"`
	CapacityBytes int64                         `json:"capacity_bytes"`
	Warning       string                        `json:"warning,omitempty"`
}

// handlePlanPool decides `pool add` on a map that it discards. It reserves no server.
func (c *coordinator) handlePlanPool(ctx context.Context, pool controlstate.PoolRequest) (PoolPlan, error) {
	var input policy.CommandInput
	input.Servers, input.Err = c.maps.selectPoolServers(ctx, pool)
	s := c.getState()
	change := &controlstate.MapChange{Map: s.Map.Derive(s.LastEpoch + 1)}
	if err := policy.DecideMapCommand(s, controlstate.Request{Kind: controlstate.KindPoolAdd, Pool: pool}, input, change); err != nil {
		return PoolPlan{}, err
	}
	added, space := change.Map.GetPoolByName(change.Operation.Subject), change.Map.ComputeSetSpace(nil)
	plan := PoolPlan{
		Name: added.Name, Servers: describeWaitingServers(input.Servers.Nodes),
		DataShards: added.DataShards, ParityShards: added.ParityShards, Warning: change.Operation.Message,
	}
	for _, set := range change.Map.ListPoolSets(added.ID) {
		plan.SetCount++
		plan.CapacityBytes += space[set].CapacityBytes
	}
	return plan, nil
}
