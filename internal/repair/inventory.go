package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// Drives that stay online are checked again after minInventoryInterval plus inventoryIntervalPerExtent for each extent.
// The extents closed since the last inventory are checked after minInventoryInterval.
const (
	minInventoryInterval       = 30 * time.Second
	inventoryIntervalPerExtent = 50 * time.Millisecond
)

// inventory is one comparison of the online drives' shards with the extent table. That
// finds orphans, and the shards that an empty, rolled-back or replaced drive lacks.
type inventory struct {
	worker            *setWorker
	online, restarted extent.MemberSet
	// The inventory covers the extents above after. It sets closedUpTo below the first open one.
	after, closedUpTo record.ExtentID
	hasSeenOpen       bool
	// unqueued has the members that lack shards for which the queue had no room.
	unqueued extent.MemberSet
}

func (w *setWorker) runInventories(ctx context.Context) {
	var closedUpTo record.ExtentID
	for lastEndTime, lastFullTime := time.Now(), time.Now(); ; {
		select {
		case <-w.driveRestarted:
		case <-time.After(pollInterval / 2):
		case <-ctx.Done():
			return
		}
		w.mutex.Lock()
		states, unqueued := slices.Clone(w.members), w.unqueued
		interval := minInventoryInterval + time.Duration(w.totals.Count)*inventoryIntervalPerExtent
		w.mutex.Unlock()
		run := inventory{worker: w}
		for member, state := range states {
			if state.isOnline {
				run.online.Add(member)
			}
			if state.needsInventory() {
				run.restarted.Add(member)
			}
		}
		if unqueued&run.online != 0 {
			interval = minInventoryInterval
		}
		if run.restarted == 0 && time.Since(lastEndTime) < minInventoryInterval {
			continue
		}
		if run.restarted == 0 && time.Since(lastFullTime) < interval {
			run.after = closedUpTo
		}
		err := run.checkExtents(ctx)
		w.logFailure(ctx, "list shard files", err)
		lastEndTime = time.Now()
		w.mutex.Lock()
		if err == nil {
			closedUpTo = max(run.after, run.closedUpTo)
		}
		if err == nil && run.after == 0 {
			lastFullTime = lastEndTime
			w.unqueued &^= run.online
			for _, member := range run.restarted.ListMembers() {
				w.members[member].checkedCount = states[member].changeCount
			}
		}
		w.unqueued |= run.unqueued
		w.mutex.Unlock()
	}
}

func (i *inventory) checkExtents(ctx context.Context) error {
	w := i.worker
	for after := i.after; ; {
		if i.restarted == 0 && len(w.listMembers(memberState.needsInventory)) > 0 {
			return errors.New("a drive has restarted, and its inventory comes first")
		}
		// The table is read first, so the shards of its closed extents were complete before they are listed.
		page, nextID, err := w.service.config.Catalog.ListExtents(ctx, w.set.ID(), after, extentPageSize)
		if err != nil || nextID <= after+1 {
			return err
		}
		last := nextID - 1
		if len(page) == extentPageSize {
			last = page[len(page)-1].ID
		}
		if err := i.checkPage(ctx, page, after+1, last); err != nil || len(page) < extentPageSize {
			return err
		}
		after = last
	}
}

// checkPage takes every extent that exists with an ID from first to last.
func (i *inventory) checkPage(ctx context.Context, page []extent.Descriptor, first, last record.ExtentID) error {
	w := i.worker
	listings := make([]map[record.ExtentID]int64, w.drives.CountMembers())
	var group errgroup.Group
	for _, member := range i.online.ListMembers() {
		group.Go(func() (err error) {
			listings[member], err = w.drives.ListShards(ctx, member, first, last)
			return err
		})
	}
	listErr := group.Wait()
	orphans := map[record.ExtentID]int64{}
	for _, listing := range listings {
		maps.Copy(orphans, listing)
	}
	var excess []record.ExtentID
	for _, descriptor := range page {
		delete(orphans, descriptor.ID)
		if i.hasSeenOpen = i.hasSeenOpen || !descriptor.Closed; !i.hasSeenOpen {
			i.closedUpTo = descriptor.ID
		}
		// A restarted drive may have lost the stripes or the tail of an open extent.
		found := damage{members: i.restarted}
		if descriptor.Closed {
			found.members = extent.FindIncompleteMembers(descriptor, listings)
		}
		switch {
		case found.members == 0 || w.queue.add(descriptor, found, false):
		case !descriptor.Closed:
			w.queue.add(descriptor, found, true)
		case i.restarted != 0:
			// Restarted drives count as incomplete until this inventory ends, so it waits for no repair.
			i.unqueued |= found.members
		default:
			w.queue.add(descriptor, found, true)
			excess = append(excess, descriptor.ID)
		}
	}
	w.drives.DeleteShards(ctx, slices.Collect(maps.Keys(orphans)), w.isBusy.Load())
	w.repairExtents(ctx, excess)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	i.unqueued |= w.queue.trimExcess(excess)
	w.unqueued |= i.unqueued
	return listErr
}
