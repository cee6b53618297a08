package catalogclient

import (
	"context"
	"encoding/json"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// minorityLeaseTimeout is the wait for the other voters after a majority. It covers one TCP retransmission,
// and is what a silent voter adds to a leased read.
const minorityLeaseTimeout = 250 * time.Millisecond

// SendReadLease sends lease to every voter of set. The result waits for at most catalog.PinInterval until all have replied
// or failed, because a new leader knows only its own leases. A failure is not reported: if it matters, the read reports it.
func (c *ObjectClient) SendReadLease(set clustermap.SetID, lease catalog.ReadLease) (awaitReplies func(context.Context)) {
	payload, _ := json.Marshal(lease) // it has only integers and a flag
	voters := catalog.GetVoters(c.view.GetMap(), set)
	replies := make(chan callResult, len(voters))
	for _, voter := range voters {
		c.getRoute(set).send(replies, voter, rpc.ClassInteractive, catalog.MethodSetOperation,
			catalog.AppendRequestHeader(nil, catalog.OpLeaseExtents, set), payload)
	}
	return func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, catalog.PinInterval)
		defer cancel()
		var timeout <-chan time.Time
		for replyCount := range voters {
			if replyCount == len(voters)/2+1 {
				timeout = time.After(minorityLeaseTimeout)
			}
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
