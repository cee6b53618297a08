package catalogserver

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/queuewait"
)

// majorityReadTimeout frees the requests that wait for a lost majority. Their gateways have asked other replicas long before.
const majorityReadTimeout = time.Second

var listMajorityQueue = queuewait.NewQueue("list_majority")

// serveList scans during its barrier, which hides the deleted records that a source's scan steps over.
func (s *Set) serveList(ctx context.Context, gateway clustermap.NodeID, payload []byte) ([]byte, error) {
	if err := s.checkAllSlotsCurrent(); err != nil {
		return nil, err
	}
	query := listQuery{set: s, gateway: gateway, payload: payload}
	err := s.group.ReadDuringBarrier(ctx, func() ([]byte, error) { return query.scanPages(ctx) })
	return query.reply, err
}

func (s *Set) serveListSealed(ctx context.Context, gateway clustermap.NodeID, payload []byte) ([]byte, error) {
	query := listQuery{set: s, gateway: gateway}
	err := query.runScan(ctx, func() (err error) {
		query.reply, err = s.store.RunQuery(catalog.OpListSealed, payload)
		return err
	})
	return query.reply, err
}

// serveListWithMajority answers a listing on any voter. Its only error is ErrReplicaBehind: a state that no
// majority has confirmed cannot refuse a request either.
func (s *Set) serveListWithMajority(ctx context.Context, gateway clustermap.NodeID, payload []byte) ([]byte, error) {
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
	query := listQuery{set: s, gateway: gateway, payload: payload}
	if err := s.group.ReadWithMajority(ctx, func() ([]byte, error) { return query.scanPages(ctx) }); err != nil {
		return nil, fmt.Errorf("%w: set %d: %v", catalog.ErrReplicaBehind, s.ID(), err)
	}
	return query.reply, nil
}
