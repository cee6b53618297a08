package catalog

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// Tombstones are purged in small, spaced commands, so that client writes behind
// them in the log wait for about a millisecond at most.
const (
	purgeBatchSize = 512
	purgeInterval  = 10 * time.Millisecond
)

// purgeTombstones removes the tombstones of owned slots that have no sources, for at most duration.
func (s *Set) purgeTombstones(ctx context.Context, duration time.Duration) error {
	deadline := time.Now().Add(duration)
	for _, state := range s.store.state.Load().Slots {
		hasMore := state.isAtRest() && s.store.counters.sumSlots(state.Slots).Tombstones > 0
		for hasMore && time.Now().Before(deadline) {
			var err error
			if hasMore, err = proposeJSON[bool](ctx, s, opPurgeTombstones, state.Slots); err != nil {
				return err
			}
			if err := wait.Sleep(ctx, purgeInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *SlotState) isAtRest() bool { return s.Status == SlotOwned && len(s.Sources) == 0 }

func applyPurgeTombstones(a *applyContext, slots clustermap.SlotRange) (hasMore bool, err error) {
	if state := a.state.Slots.getState(slots.First); !state.isAtRest() || !state.Slots.Contains(slots.Last) {
		return false, nil
	}
	lower, upper := encodeTombstoneIndexKey(slots.First, nil), getPrefixEnd(encodeTombstoneIndexKey(slots.Last, nil))
	purgedCount := 0
	a.scan(lower, upper, func(indexKey, _ []byte) bool {
		slot, key := decodeTombstoneIndexKey(indexKey)
		a.countRecord(key, record.NewTombstone(slot), -1)
		a.delete(key)
		if purgedCount++; purgedCount == purgeBatchSize {
			hasMore, upper = true, getSuccessor(indexKey)
		}
		return !hasMore
	})
	// With point deletes, each command would step over the index entries of all earlier ones.
	a.deleteRange(lower, upper)
	return hasMore, nil
}
