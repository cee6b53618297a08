package catalogserver

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/queuewait"
)

// majorityReadTimeout frees the requests that wait for a lost majority. Their gateways have asked other replicas long before.
const majorityReadTimeout = time.Second

var (
	listBarrierQueue  = queuewait.NewQueue("list_barrier")
	listMajorityQueue = queuewait.NewQueue("list_majority")
)

func (s *Set) waitForListBarrier(ctx context.Context) error {
	defer listBarrierQueue.ObserveSince(time.Now())
	return s.group.UrgentReadBarrier(ctx)
}

// serveListWithMajority answers a listing on any voter. Its only error is ErrReplicaBehind: a state that no
// majority has confirmed cannot refuse a request either.
func (s *Set) serveListWithMajority(ctx context.Context, payload []byte) (reply []byte, err error) {
	if s.isAcquiringAnySlot() { // the leader waits for the handoff, and a page without the slots would restart the listing
		return nil, fmt.Errorf("%w: set %d is acquiring slots", catalog.ErrReplicaBehind, s.ID())
	}
	defer listMajorityQueue.ObserveSince(time.Now())
	ctx, cancel := context.WithTimeout(ctx, majorityReadTimeout)
	defer cancel()
	err = s.group.ReadWithMajority(ctx, func() (scope []byte, err error) {
		reply, scope, err = s.store.ScanUnconfirmedPages(payload)
		return scope, err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: set %d: %v", catalog.ErrReplicaBehind, s.ID(), err)
	}
	return reply, nil
}
