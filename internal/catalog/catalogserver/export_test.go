package catalogserver

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// RestoreOwnSnapshot replaces the tables of an idle replica by those that Restore writes.
func (s *Set) RestoreOwnSnapshot() error {
	snapshot, err := s.store.OpenSnapshot()
	if err != nil {
		return err
	}
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	return errors.Join(err, snapshot.Close(), s.store.Restore(&stream))
}

// MeasureSpaceWithBacklog makes the replica count backlogBytes as uncompacted until its next measurement.
func (s *Set) MeasureSpaceWithBacklog(backlogBytes int64) error {
	demand := s.store.GetSpaceDemand()
	demand.BacklogBytes = backlogBytes
	return s.reserve.Refill(demand)
}

// LimitKeyOperationRate queues key operations before the server sees them, as a saturated machine's sockets do.
func (s *Server) LimitKeyOperationRate(perSecond rate.Limit) {
	limiter := rate.NewLimiter(perSecond, 1)
	s.config.Transport.HandleAsync(catalog.MethodKeyOperation,
		func(from clustermap.NodeID, request []byte, respond func([]byte, error)) {
			if catalog.Opcode(request[1]) == catalog.OpConfirmWrite { // It does not wait for the StartWindow either.
				s.handleKeyOperation(from, request, respond)
				return
			}
			time.AfterFunc(limiter.Reserve().Delay(), func() { s.handleKeyOperation(from, request, respond) })
		})
}

// BlockEvaluations blocks the evaluations with the given ordinals, counted from 1, until ctx ends.
func (s *Server) BlockEvaluations(ctx context.Context, ordinals ...int64) {
	synctest.Wait()
	var count atomic.Int64
	s.config.Now = func() time.Time {
		if slices.Contains(ordinals, count.Add(1)) {
			<-ctx.Done()
		}
		return time.Now()
	}
}

// DisableCache evicts every cached block, and caches no other until enable is called.
func (s *Server) DisableCache() (enable func()) { return s.cache.Reserve(2 * SmallCacheBytes) }

// SkipPositions advances the position as count commands would.
func (s *Set) SkipPositions(count uint64) error { return s.skipPositions(s.ctx, count) }

// GetPosition returns the number of locally applied commands.
func (s *Set) GetPosition() uint64 { return s.store.GetPosition() }

// HasRetries reports whether the replica stores a retry.
func (s *Set) HasRetries() (bool, error) { return s.store.HasRetries() }

// PurgeRetries runs the hourly purge.
func (s *Set) PurgeRetries() error { return s.purgeRetries(s.ctx) }

// ProposeKeyWrite logs q without the leader's checks.
func (s *Set) ProposeKeyWrite(q *statemachine.KeyOperation) (statemachine.KeyOutcome, error) {
	return statemachine.NewKeyOutcome(statemachine.UnpackResult(s.group.Propose(s.ctx, s.store.EncodeKeyWrite(nil, q, time.Now().UnixNano()))))
}

// SetComparison replaces the result of the last comparison of the voters, until the next one.
func (s *Set) SetComparison(isMatched, isDisputed bool) {
	changed := *s.comparison.Load()
	changed.isMatched, changed.isDisputed = isMatched, isDisputed
	s.comparison.Store(&changed)
}

// OccupyScanSlots takes all slots of an idle scanQueue.
func (s *Set) OccupyScanSlots() (release func()) {
	for range maxRunningScans {
		s.scans.acquireSlot(s.ctx, 0)
	}
	return func() {
		for range maxRunningScans {
			s.scans.releaseSlot()
		}
	}
}
