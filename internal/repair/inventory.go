package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// Drives that stay online are checked again after minInventoryInterval plus inventoryIntervalPerExtent for each extent.
const (
	minInventoryInterval       = 30 * time.Second
	inventoryIntervalPerExtent = 50 * time.Millisecond
)

// A drive that lacked shards counts as incomplete until it is listed again. That happens
// after recheckDelayFactor times the duration of the last inventory, within these bounds.
const (
	minRecheckDelay    = 2 * time.Second
	maxRecheckDelay    = time.Minute
	recheckDelayFactor = 4
)

// runInventories compares the drives' files with the extent table. That finds
// orphans, and the shards that an empty, rolled-back or replaced drive lacks.
func (w *setWorker) runInventories(ctx context.Context) {
	lastFullTime, recheckTime := time.Now(), time.Now()
	for wait.Sleep(ctx, pollInterval/2) == nil {
		members := w.listMembers(memberState.needsInventory)
		hasRestarted := len(members) > 0
		w.mutex.Lock()
		states := slices.Clone(w.members)
		interval := minInventoryInterval + time.Duration(w.totals.Count)*inventoryIntervalPerExtent
		w.mutex.Unlock()
		if !hasRestarted && time.Since(lastFullTime) > interval {
			members, lastFullTime = w.listOnlineMembers(), time.Now()
		}
		if len(members) == 0 && time.Now().After(recheckTime) {
			members = w.listMembers(func(state memberState) bool { return state.isOnline && len(state.missingShards) > 0 })
		}
		if len(members) == 0 {
			continue
		}
		startTime := time.Now()
		err := w.checkMembers(ctx, members, hasRestarted)
		recheckTime = time.Now().Add(min(max(recheckDelayFactor*time.Since(startTime), minRecheckDelay), maxRecheckDelay))
		if err != nil {
			w.logFailure(ctx, "list shard files", err)
			continue
		}
		if !hasRestarted {
			continue
		}
		w.mutex.Lock()
		for _, member := range members {
			w.members[member].checkedCount = states[member].changeCount
		}
		w.mutex.Unlock()
	}
}

func (w *setWorker) checkMembers(ctx context.Context, members []int, hasRestarted bool) error {
	for after := record.ExtentID(0); ; {
		// The table is read first, so the files of its closed extents were complete before they are listed.
		page, nextID, err := w.service.config.Catalog.ListExtents(ctx, w.set.ID(), after, extentPageSize)
		if err != nil || nextID <= after+1 {
			return err
		}
		for _, descriptor := range page {
			if hasRestarted && !descriptor.Closed && descriptor.LiveBytes > 0 {
				w.queue.add(descriptor.ID, extent.RepairEnds) // The drive may have lost its stripes or its tail.
			}
		}
		last := nextID - 1
		if len(page) == extentPageSize {
			last = page[len(page)-1].ID
		}
		if err := w.checkPage(ctx, members, page, after+1, last); err != nil || len(page) < extentPageSize {
			return err
		}
		after = last
	}
}

// checkPage takes every extent that exists with an ID from first to last.
func (w *setWorker) checkPage(ctx context.Context, members []int, page []extent.Descriptor, first, last record.ExtentID) error {
	listings := make([]map[record.ExtentID]int64, len(members))
	var group errgroup.Group
	for index, member := range members {
		group.Go(func() (err error) {
			listings[index], err = w.drives.ListShards(ctx, member, first, last)
			return err
		})
	}
	listErr := group.Wait()
	incomplete, orphans := map[record.ExtentID]extent.RepairScope{}, map[record.ExtentID]int64{}
	for index, sizes := range listings {
		if sizes == nil {
			continue
		}
		var missingShards []record.ExtentID
		for _, descriptor := range page {
			shard := slices.Index(descriptor.Layout.Members, uint8(members[index]))
			if descriptor.Closed && shard >= 0 && sizes[descriptor.ID] < descriptor.Layout.GetShardBytes(shard, descriptor.Length) {
				incomplete[descriptor.ID] = extent.RepairEnds
				if descriptor.LiveBytes > 0 {
					missingShards = append(missingShards, descriptor.ID)
				}
			}
			delete(sizes, descriptor.ID)
		}
		w.recordMissingShards(members[index], first, last, missingShards)
		maps.Copy(orphans, sizes)
	}
	w.drives.DeleteShards(ctx, slices.Collect(maps.Keys(orphans)))
	if len(incomplete) > 0 {
		w.logger.Info("rebuilding incomplete extents", "count", len(incomplete))
		w.repairExtents(ctx, incomplete)
	}
	return listErr
}

// recordMissingShards replaces what is known about a member's shards of the extents from first to last.
func (w *setWorker) recordMissingShards(member int, first, last record.ExtentID, missing []record.ExtentID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	state := &w.members[member]
	state.missingShards = append(slices.DeleteFunc(state.missingShards, func(id record.ExtentID) bool { return first <= id && id <= last }), missing...)
}
