package catalogclient

import (
	"context"
	"encoding/json"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// SendReadLease sends lease to every voter of set. The result waits until most of them have replied or failed,
// for at most catalog.PinInterval. A failure is not reported: if it matters, the read reports it.
func (c *ObjectClient) SendReadLease(set clustermap.SetID, lease catalog.ReadLease) (awaitReplies func(context.Context)) {
	payload, _ := json.Marshal(lease) // it has only integers and a flag
	voters := catalog.GetVoters(c.view.GetMap(), set)
	replies := make(chan struct{}, len(voters))
	for _, voter := range voters {
		c.transport.CallAsync(voter, rpc.ClassInteractive, catalog.MethodSetOperation, func([]byte, error) { replies <- struct{}{} },
			catalog.AppendRequestHeader(nil, catalog.OpLeaseExtents, set), payload)
	}
	return func(ctx context.Context) {
		timeout := time.After(catalog.PinInterval)
		for range min(len(voters)/2+1, len(voters)) {
			select {
			case <-replies:
			case <-timeout:
				return
			case <-ctx.Done():
				return
			}
		}
	}
}
