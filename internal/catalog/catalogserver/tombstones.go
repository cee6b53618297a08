package catalogserver

import (
	"bytes"
	"cmp"
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/wait"
)

// A step of the search for tombstones ends after maxPurgeScanRecords, or with keys of maxPurgeListBytes.
// Those are at most 500 keys that the index lacks, whose purge takes about a millisecond.
const (
	maxPurgeScanRecords = 4096
	maxPurgeListBytes   = 64 << 10
)

// purgeTombstonesPeriodically removes the tombstones of owned slots that have no sources, until ctx ends.
// The replica must be the leader.
func (s *Set) purgeTombstonesPeriodically(ctx context.Context) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, maintenanceInterval) {
		for _, state := range s.GetSlotStates() {
			if !state.IsAtRest() || s.CountTombstones(state.Slots) <= 0 {
				continue
			}
			if err := s.purgeTombstones(ctx, state.Slots); err != nil {
				if ctx.Err() == nil {
					s.logger.Warn("cannot purge the tombstones", "error", err)
				}
				break
			}
		}
	}
}

// purgeTombstones scans only the partitions that still have tombstones when the index has none.
func (s *Set) purgeTombstones(ctx context.Context, slots clustermap.SlotRange) (err error) {
	for hasMore := true; hasMore && err == nil; err = s.waitBetweenPurges(ctx) {
		if hasMore, err = proposeJSON[bool](ctx, s, catalog.OpPurgeTombstones, slots); err != nil {
			return err
		}
	}
	if s.store.GetFormatVersion() < clustermap.FormatVersion6 {
		return err
	}
	for partition := record.GetPartition(slots.First); partition <= record.GetPartition(slots.Last) && err == nil; partition++ {
		whole := partition.Slots()
		err = s.purgeByScan(ctx, clustermap.SlotRange{First: max(slots.First, whole.First), Last: min(slots.Last, whole.Last)})
	}
	return err
}

// waitBetweenPurges gives a purge about half of the applier's time if writes may be waiting for its space.
func (s *Set) waitBetweenPurges(ctx context.Context) error {
	if max(s.GetLocalSpace().Level, s.group.GetVoterSpace().Level) > reserve.LevelNormal {
		return wait.Sleep(ctx, purgeInterval/10)
	}
	return wait.Sleep(ctx, purgeInterval)
}

// purgeByScan takes slots of one partition.
func (s *Set) purgeByScan(ctx context.Context, slots clustermap.SlotRange) (err error) {
	var after record.Key
	for hasMore := true; hasMore && err == nil; err = cmp.Or(err, s.waitBetweenPurges(ctx)) {
		if s.CountTombstones(slots) <= 0 || !s.store.GetSlotState(slots.First).IsAtRest() {
			return nil
		}
		var keys []byte
		recordCount := 0
		hasMore = false
		err = s.ScanRecords(record.GetPartition(slots.First).Slots(), after, func(key record.Key, value record.Value) bool {
			if value.IsTombstone() && slots.Contains(value.Slot()) {
				keys = codec.AppendBytes(keys, key)
			}
			recordCount++
			if hasMore = recordCount == maxPurgeScanRecords || len(keys) >= maxPurgeListBytes; hasMore {
				after = bytes.Clone(key)
			}
			return !hasMore
		})
		if err == nil && len(keys) > 0 {
			_, err = s.propose(ctx, catalog.OpPurgeListedTombstones, keys)
		}
	}
	return err
}
