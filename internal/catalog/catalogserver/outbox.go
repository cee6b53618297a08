package catalogserver

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/replica"
)

// SetBacklogObserver makes listBacklogs answer OpListBacklogs, until remove is called.
func (s *Set) SetBacklogObserver(listBacklogs func() []catalog.Backlog) (remove func()) {
	s.backlogObserver.Store(&listBacklogs)
	return func() { s.backlogObserver.CompareAndSwap(&listBacklogs, nil) }
}

func serveListBacklogs(_ context.Context, s *Set, _ struct{}) ([]catalog.Backlog, error) {
	listBacklogs := s.backlogObserver.Load()
	if listBacklogs == nil {
		return nil, fmt.Errorf("%w: the deliveries of set %d have not started", replica.ErrNotLeader, s.ID())
	}
	return (*listBacklogs)(), nil
}

// IsBacklogFull reports whether the leader refuses the writes that would add to queue.
func (s *Set) IsBacklogFull(queue catalog.OutboxQueue) bool {
	return s.store.IsBacklogFull(queue, s.getAvailableBytes)
}

// getAvailableBytes has no limit until the voters have reported. A catalog without space refuses writes by its level.
func (s *Set) getAvailableBytes() int64 {
	return cmp.Or(s.group.GetVoterSpace().AvailableBytes, math.MaxInt64)
}

// AdmitBacklog returns when the delivery of old records may take the CPU time of a transfer of cost bytes.
// The node's gate counts the deliveries' own reads as clients, so it applies only within two seconds of a signed request.
func (s *Set) AdmitBacklog(ctx context.Context, cost int64) error {
	if time.Now().Unix()-s.server.signedRequestTime.Load() > 1 {
		return nil
	}
	return s.server.config.Transport.GetLink().Admit(admission.WithClass(ctx, admission.ClassReplication), cost)
}
