package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

// An inventory compares the drives' shards with the extent table, one page at a time. That finds
// orphans, and the shards that an empty, rolled-back or replaced drive lacks. There are three kinds:
//
//   - After a drive has restarted: all pages, with the size of every file. Under a new leader: the pages
//     that the drive has not recorded as verified. The drive counts as incomplete until that is done.
//   - Every minInventoryInterval: the pages that are not verified yet.
//   - Rarely, in the background: all pages of one drive. Only that
//     finds the orphans in verified pages, and files that were removed or truncated while the drive ran.
const (
	minInventoryInterval = 30 * time.Second
	// fullListingIntervalPerExtent lists 500,000 extents, which takes a hard disk seconds, every 7 hours.
	fullListingIntervalPerExtent = 50 * time.Millisecond
)

// inventory is one comparison.
type inventory struct {
	worker *setWorker
	states []memberState
	nextID record.ExtentID
	drives []extent.DriveInventory // by member
	// answering has the members that are online and have not failed a request. restarted are those that await a check.
	answering, restarted extent.MemberSet
	failure              error
}

// pageListing is what one page's comparison has read.
type pageListing struct {
	page    format.Page
	token   int64
	members extent.MemberSet
	shards  []map[record.ExtentID]int64 // by member; nil for one that was not listed
}

func (w *setWorker) runInventories(ctx context.Context) {
	// reported has the pages whose damage is in the queue, and that can get no other extents.
	reported, fullListings := map[format.Page]bool{}, make(chan *inventory)
	var background sync.WaitGroup
	defer background.Wait()
	defer close(fullListings)
	background.Go(func() {
		for run := range fullListings {
			w.logFailure(ctx, "list all shard files", run.checkAllPages(admission.WithClass(ctx, admission.ClassScrub)))
		}
	})
	for lastTime := time.Now(); ; {
		select {
		case <-w.driveRestarted:
		case <-time.After(pollInterval / 2):
		case <-ctx.Done():
			return
		}
		if w.getMembers(memberState.needsInventory) == 0 && time.Since(lastTime) < minInventoryInterval &&
			!w.needsFullListing.Load() {
			continue
		}
		run, err := w.beginInventory(ctx)
		if err == nil && run.restarted != 0 {
			err = run.checkRestarted(admission.WithClass(ctx, admission.ClassUrgentRepair), reported)
		} else if err == nil {
			err = run.checkUnverified(admission.WithClass(ctx, admission.ClassRepair), reported)
		}
		lastTime = time.Now()
		w.logFailure(ctx, "list shard files", cmp.Or(err, run.failure))
		if err == nil {
			select {
			case fullListings <- run:
			default:
			}
		}
	}
}

func (w *setWorker) beginInventory(ctx context.Context) (*inventory, error) {
	w.mutex.Lock()
	i := &inventory{worker: w, states: slices.Clone(w.members), drives: make([]extent.DriveInventory, len(w.members))}
	w.mutex.Unlock()
	var err error
	_, i.nextID, err = w.service.config.Catalog.ListExtents(ctx, w.set.ID(), 0, 1)
	if err != nil {
		return i, err
	}
	for member, state := range i.states {
		if state.isOnline {
			i.answering.Add(member)
		}
		if state.needsInventory() {
			i.restarted.Add(member)
		}
	}
	i.callMembers(i.answering, func(member int) (err error) {
		query := protocol.InventoryQuery{Incarnation: i.states[member].incarnation, NextID: i.nextID}
		i.drives[member], err = w.drives.GetInventory(ctx, member, query)
		return err
	})
	return i, nil
}

// callMembers calls members at once. Those that fail take no further part in the inventory.
func (i *inventory) callMembers(members extent.MemberSet, call func(member int) error) {
	errs := make([]error, len(i.states))
	var calls sync.WaitGroup
	for _, member := range (members & i.answering).ListMembers() {
		calls.Go(func() { errs[member] = call(member) })
	}
	calls.Wait()
	for member, err := range errs {
		if err != nil {
			i.answering.Remove(member)
			i.failure = err
		}
	}
}

// listPages returns the pages that match, newest first: recent changes are what a drive most often lacks.
func (i *inventory) listPages(matches func(format.Page) bool) (pages []format.Page) {
	for page := range format.GetPage(i.nextID) + 1 {
		if matches(page) {
			pages = append(pages, page)
		}
	}
	slices.Reverse(pages)
	return pages
}

// checkRestarted begins with the member that needs the fewest pages, so that a restarted drive does not delay the others.
func (i *inventory) checkRestarted(ctx context.Context, reported map[format.Page]bool) error {
	w, members := i.worker, (i.restarted & i.answering).ListMembers()
	var sized extent.MemberSet
	skippedPageCounts := make([]int, len(i.drives))
	for _, member := range members {
		if i.drives[member].FullListingAge == protocol.NeverListed {
			sized.Add(member)
		} else {
			skippedPageCounts[member] = len(i.drives[member].Verified)
		}
	}
	slices.SortFunc(members, func(a, b int) int { return skippedPageCounts[b] - skippedPageCounts[a] })
	isChecked := map[format.Page]bool{}
	for _, member := range members {
		for _, page := range i.listPages(func(page format.Page) bool {
			return !i.drives[member].Verified[page] || sized.Contains(member)
		}) {
			if isChecked[page] || !i.answering.Contains(member) {
				continue
			}
			isFinal, err := i.checkPage(ctx, page, i.answering, sized)
			if err != nil {
				return err
			}
			isChecked[page], reported[page] = true, isFinal
		}
		i.markFullyListed(ctx, sized&extent.NewMemberSet([]int{member}))
		if i.answering.Contains(member) {
			w.mutex.Lock()
			w.members[member].checkedCount = i.states[member].changeCount
			w.mutex.Unlock()
		}
	}
	return nil
}

func (i *inventory) checkUnverified(ctx context.Context, reported map[format.Page]bool) error {
	w := i.worker
	for _, page := range i.listPages(func(page format.Page) bool {
		isUnverified := slices.ContainsFunc(i.answering.ListMembers(), func(member int) bool {
			return !i.drives[member].Verified[page]
		})
		return isUnverified && (!reported[page] || !w.queue.hasPage(page))
	}) {
		if w.getMembers(memberState.needsInventory) != 0 {
			return errors.New("a drive has restarted, and its inventory comes first")
		}
		isFinal, err := i.checkPage(ctx, page, i.answering, 0)
		if err != nil {
			return err
		}
		reported[page] = isFinal
	}
	return nil
}

// checkAllPages lists the members whose last full listing is old enough.
func (i *inventory) checkAllPages(ctx context.Context) error {
	totals, err := i.worker.set.GetExtentTotals()
	if err != nil {
		return err
	}
	var due extent.MemberSet
	for _, member := range i.answering.ListMembers() {
		if i.drives[member].FullListingAge >= minInventoryInterval+time.Duration(totals.Count)*fullListingIntervalPerExtent {
			due.Add(member)
		}
	}
	if i.worker.needsFullListing.Swap(false) {
		due = i.answering
	}
	i.restarted, i.failure = 0, nil
	for _, page := range i.listPages(func(format.Page) bool { return due != 0 }) {
		if _, err := i.checkPage(ctx, page, due, due); err != nil {
			return err
		}
	}
	i.markFullyListed(ctx, due)
	return i.failure
}

func (i *inventory) markFullyListed(ctx context.Context, members extent.MemberSet) {
	i.callMembers(members, func(member int) error {
		query := protocol.InventoryQuery{Incarnation: i.states[member].incarnation, NextID: i.nextID, IsFullyListed: true}
		_, err := i.worker.drives.GetInventory(ctx, member, query)
		return err
	})
}

// checkPage queues the damage of members in one page, and deletes their orphans. It checks
// the sizes of sized's files. isFinal means that the page can get no open extent.
func (i *inventory) checkPage(
	ctx context.Context,
	page format.Page,
	members, sized extent.MemberSet,
) (isFinal bool, err error) {
	w := i.worker
	// The table is read first, so the shards of its closed extents were complete before they are listed.
	table, err := w.service.config.Catalog.ListExtentRange(ctx, w.set.ID(), page.GetFirstID(), page.GetLastID())
	if err != nil || table.NextID <= page.GetFirstID() {
		return false, err
	}
	hasTail := w.findTails(ctx) // before the listing, because a repair writes the shards before it releases a tail
	listing := pageListing{page, rand.Int64() | 1, members, make([]map[record.ExtentID]int64, len(i.states))}
	i.callMembers(members, func(member int) (err error) {
		query := protocol.ShardQuery{
			First: page.GetFirstID(),
			Last:  min(page.GetLastID(), table.NextID-1),
			Token: listing.token,
		}
		if !sized.Contains(member) {
			query.FirstSized = query.Last + 1
		}
		listing.shards[member], err = w.drives.QueryShards(ctx, member, query)
		return err
	})
	orphans := map[record.ExtentID]int64{}
	for _, shards := range listing.shards {
		maps.Copy(orphans, shards)
	}
	var incomplete extent.MemberSet
	isFinal = page.GetLastID() < table.NextID
	for _, descriptor := range table.Extents {
		delete(orphans, descriptor.ID)
		isFinal = isFinal && descriptor.Closed
		if found := i.findIncompleteMembers(descriptor, listing); found != 0 {
			incomplete |= found
			if hasTail[descriptor.ID] && !w.queue.isRetryDelayed(descriptor.ID) {
				// No shard has a tail's bytes before the extent's first repair. Only a restart can have lost others.
				found &= i.listRestartedSince(descriptor.ID)
			}
			w.queue.addDamage(descriptor, damage{members: found})
		}
	}
	i.markPage(ctx, listing, incomplete, isFinal)
	err = w.deleteOrphans(ctx, slices.Sorted(maps.Keys(orphans)), w.isBusy.Load())
	w.logFailure(ctx, "delete the files of dropped extents", err)
	return isFinal, ctx.Err()
}

// findTails returns the extents of which a journal holds bytes. A drive that answers late only leaves some out.
func (w *setWorker) findTails(ctx context.Context) map[record.ExtentID]bool {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	hasTail := map[record.ExtentID]bool{}
	for _, status := range w.getDriveStatuses(ctx) {
		for _, id := range status.Unfinished {
			hasTail[id] = true
		}
	}
	return hasTail
}

func (i *inventory) findIncompleteMembers(descriptor extent.Descriptor, listing pageListing) extent.MemberSet {
	if descriptor.Closed {
		return extent.FindIncompleteMembers(descriptor, listing.shards)
	}
	// A drive may have lost the stripes or the tail of an extent that was open when it restarted.
	restarted := i.restarted & i.listRestartedSince(descriptor.ID)
	if isUncommittedUpload(descriptor) {
		return restarted & listing.findLaggingMembers(descriptor, i.listRestartedSince(descriptor.ID))
	}
	return restarted
}

// isUncommittedUpload reports whether an extent may hold the beginning of a client's body. Closing it would fail that
// upload, so a drive that lacks its shard stays incomplete until the upload ends. Other writers repeat their bytes.
func isUncommittedUpload(descriptor extent.Descriptor) bool {
	return !descriptor.Closed && descriptor.LiveBytes == 0 && descriptor.Layout.Slots.Len() == 1
}

// findLaggingMembers returns the members that may lack bytes which the writer of an open extent counts as durable.
// Every member has recorded those, but the record of an unfinished shard is not synced, and a power loss may have
// discarded it on all restarted members. Among any m+1 others, one still has it. With fewer, nothing is proven.
func (l pageListing) findLaggingMembers(descriptor extent.Descriptor, restarted extent.MemberSet) (lagging extent.MemberSet) {
	const absent = -1 // Below the empty prefix, which a file has if a power loss has discarded its slot.
	lengths, longest, witnessCount := map[int]int64{}, int64(absent), 0
	for _, member := range descriptor.Layout.Members {
		if shards := l.shards[member]; shards != nil {
			length, exists := shards[descriptor.ID]
			if !exists {
				length = absent
			}
			lengths[int(member)], longest = length, max(longest, length)
			if !restarted.Contains(int(member)) {
				witnessCount++
			}
		}
	}
	for member, length := range lengths {
		if length < longest || witnessCount <= descriptor.Layout.ParityShards {
			lagging.Add(member)
		}
	}
	return lagging
}

// listRestartedSince returns the members whose drives have started after the extent was opened.
func (i *inventory) listRestartedSince(id record.ExtentID) (members extent.MemberSet) {
	for member, drive := range i.drives {
		if id < drive.FirstNewID {
			members.Add(member)
		}
	}
	return members
}

// markPage verifies a page only if all online members were compared, because the versions of a last stripe must agree.
func (i *inventory) markPage(ctx context.Context, listing pageListing, incomplete extent.MemberSet, isFinal bool) {
	isClean := isFinal && incomplete == 0 && i.failure == nil && i.answering&^listing.members == 0
	i.callMembers(listing.members, func(member int) error {
		if wasVerified := i.drives[member].Verified[listing.page]; isClean && !wasVerified ||
			wasVerified && incomplete.Contains(member) {
			return i.worker.drives.MarkPage(ctx, member, listing.page, listing.token, isClean)
		}
		return nil
	})
}
