package catalogserver

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/wait"
)

// purgeInterval spaces the purge commands, so that they take about a tenth of the applier's time.
const purgeInterval = 10 * time.Millisecond

// purgeTombstones removes the tombstones of owned slots that have no sources, for at most duration.
func (s *Set) purgeTombstones(ctx context.Context, duration time.Duration) error {
	deadline := time.Now().Add(duration)
	for _, state := range s.GetSlotStates() {
		hasMore := state.IsAtRest() && s.CountTombstones(state.Slots) > 0
		for hasMore && time.Now().Before(deadline) {
			var err error
			if hasMore, err = proposeJSON[bool](ctx, s, catalog.OpPurgeTombstones, state.Slots); err != nil {
				return err
			}
			if err := wait.Sleep(ctx, purgeInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// raiseFormatVersion follows the map. A map is active only after every node has acknowledged
// that it supports the map's version, so any copy of it suffices.
func (s *Set) raiseFormatVersion(ctx context.Context) error {
	active := s.server.config.View.GetMap()
	if active == nil || active.GetFormatVersion() <= s.store.GetFormatVersion() {
		return nil
	}
	_, err := s.propose(ctx, catalog.OpRaiseFormat, []byte{byte(active.GetFormatVersion())})
	return err
}
