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
