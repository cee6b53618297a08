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

var listMajorityQueue = queuewait.NewQueue("list_majority")

// serveList scans during its barrier, which hides the deleted records that a source's scan steps over.
func serveList(ctx context.Context, s *Set, payload []byte) (reply []byte, err error) {
	if err := s.checkAllSlotsCurrent(); err != nil {
		return nil, err
	}
	err = s.group.ReadDuringBarrier(ctx, func() (scope []byte, err error) {
		reply, scope, err = s.store.ScanListPages(payload)
		return scope, err
	})
	return reply, err
}

// serveListWithMajority answers a listing on any voter. Its only error is ErrReplicaBehind: a state that no
// majority has confirmed cannot refuse a request either.
func (s *Set) serveListWithMajority(ctx context.Context, payload []byte) (reply []byte, err error) {
	if s.isAcquiringAnySlot() { // the leader waits for the handoff, and a page without the slots would restart the listing
		return nil, fmt.Errorf("%w: set %d is acquiring slots", catalog.ErrReplicaBehind, s.ID())
	}
	if err := s.checkAllSlotsCurrent(); err != nil {
		return nil, err
	}
	if s.checkVotersMatch() != nil {
		return nil, fmt.Errorf("%w: the replica of set %d is not known to match the other voters", catalog.ErrReplicaBehind, s.ID())
	}
	defer listMajorityQueue.ObserveSince(time.Now())
	ctx, cancel := context.WithTimeout(ctx, majorityReadTimeout)
	defer cancel()
	err = s.group.ReadWithMajority(ctx, func() (scope []byte, err error) {
		reply, scope, err = s.store.ScanListPages(payload)
		return scope, err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: set %d: %v", catalog.ErrReplicaBehind, s.ID(), err)
	}
	return reply, nil
}
