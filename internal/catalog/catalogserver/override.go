package catalogserver

import (
	"context"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
)

// overrideState tells which of the replica's overrides the log has accounted for.
type overrideState struct {
	lock         chan struct{} // held during a proposal
	handledCount atomic.Uint64
}

// skipLostExtentIDs passes over the IDs that the entries lost in an override may have assigned. The
// drives still hold pieces and shards under them, which a new extent with the same ID would read as its own.
func (s *Set) skipLostExtentIDs(ctx context.Context) error {
	count := s.group.CountOverrides()
	if s.overrides.handledCount.Load() >= count {
		return nil
	}
	select {
	case s.overrides.lock <- struct{}{}:
		defer func() { <-s.overrides.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.overrides.handledCount.Load() >= count {
		return nil
	}
	_, err := s.propose(ctx, catalog.OpSkipExtentIDs, nil)
	if err == nil {
		s.overrides.handledCount.Store(count)
	}
	return err
}

func serveOpenExtent(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	if err := s.skipLostExtentIDs(ctx); err != nil {
		return nil, err
	}
	return s.propose(ctx, catalog.OpOpenExtent, payload)
}
