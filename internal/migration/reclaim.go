package migration

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	reclaimInterval = 5 * time.Second
	// reclaimChunkDelay limits reclaiming to about 20,000 records a second.
	reclaimChunkDelay = 50 * time.Millisecond
)

// reclaimer removes, while no run is active, the sealed records that clients have
// deleted at their owner. It moves only tombstones, whose versions may take space at
// the owner, as after a reversed decommission, or on another source.
type reclaimer struct {
	*Service
	set *catalogserver.Set
	// tombstoneCounts holds the owner's count when each unit was last reclaimed.
	tombstoneCounts map[catalog.Fence]int64
}

func newReclaimer(s *Service, set *catalogserver.Set) *reclaimer {
	return &reclaimer{s, set, map[catalog.Fence]int64{}}
}

func (r *reclaimer) reclaimDeleted(ctx context.Context) error {
	units, err := planUnits(r.config.View.GetMap(), r.set.ID(), 0, r.set.GetSlotStates())
	if len(units) == 0 {
		clear(r.tombstoneCounts)
		return err
	}
	for _, unit := range units {
		if r.set.GetRun() != 0 {
			return nil
		}
		count, err := r.config.Catalog.CountTombstones(ctx, unit.Target, unit.Slots)
		if err != nil {
			return err
		}
		sealedCount, err := r.config.Catalog.CountTombstones(ctx, unit.Source.Set, unit.Slots)
		if err != nil {
			return err
		}
		if count != r.tombstoneCounts[unit] || sealedCount > 0 {
			if err := r.reclaimUnit(ctx, unit); err != nil {
				return err
			}
			r.tombstoneCounts[unit] = count
		}
	}
	return nil
}

func (r *reclaimer) reclaimUnit(ctx context.Context, unit catalog.Fence) error {
	isFull := func(size batchSize) bool {
		return size.work.Records >= maxChunkRecords || size.encodedBytes >= maxChunkBytes
	}
	for after := record.Key(nil); ; {
		b, err := readBatch(r.set, unit, after, nil, isFull)
		if b == nil {
			return err
		}
		_, entries, err := decodeBatch(codec.NewReader(append(b.appendHeader(nil), b.encoded...)))
		if err != nil {
			return err
		}
		tombstones := slices.DeleteFunc(slices.Clone(entries), func(entry catalog.WalkEntry) bool { return entry.Value.IsLive() })
		if len(tombstones) > 0 {
			if _, err := r.config.Catalog.Import(ctx, unit, tombstones); err != nil {
				return err
			}
		}
		receipts, err := r.config.Catalog.ReadReceipts(ctx, unit, entries)
		if err != nil {
			return err
		}
		if err := r.config.Catalog.Remove(ctx, unit, entries, receipts); err != nil {
			return err
		}
		if err := wait.Sleep(ctx, reclaimChunkDelay); err != nil {
			return err
		}
		after = b.last
	}
}
