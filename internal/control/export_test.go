package control

import (
	"context"

	"github.com/poolstore/poolstore/internal/rpc"
)

// QueryUnknownMethod sends the leader a request that only a later release would serve.
func (a *Agent) QueryUnknownMethod(ctx context.Context) error {
	_, err := queryLeader[struct{}](ctx, a, rpc.MethodBaseControl+0xfe, struct{}{})
	return err
}

// SetUpgradeNeeded puts the control leader into the state that follows an override at format version 3.
func (a *Agent) SetUpgradeNeeded(isNeeded bool) {
	changer := a.voterHost.coordinator.Load().maps
	changer.mapLock.lock()
	defer changer.mapLock.unlock()
	changer.setUpgradeNeeded(isNeeded)
}

// DivertFullSetsInTerm serves a request for a diversion on the control leader, with ctx as the context of its term.
func (a *Agent) DivertFullSetsInTerm(ctx context.Context) error {
	c := a.voterHost.coordinator.Load()
	term := *c.leaderTerm
	term.ctx = ctx
	_, err := (&slotDiverter{leaderTerm: &term, monitor: c.monitor, maps: c.maps}).handleDivertFullSets(ctx, 1)
	return err
}

// ClaimAddressWithoutIncarnation sends the fetch of a process at address that holds the previous map, as before format version 4.
func (a *Agent) ClaimAddressWithoutIncarnation(ctx context.Context, address string) error {
	request := syncRequest{Node: a.GetNodeID(), Held: a.view.Load().stamp, Location: a.refresher.getLocation()}
	request.Held.MapEpoch--
	request.Location.Address = address
	_, err := queryLeader[*publication](ctx, a, methodSync, request)
	return err
}
