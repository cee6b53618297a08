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
