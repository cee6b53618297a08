package repair

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// pollInterval is how soon damage that a read has found is queued.
	pollInterval = 2 * time.Second
	// refreshTimeout lets a status arrive within a second although a drive does not answer.
	refreshTimeout = 500 * time.Millisecond
	// minBusyRate is the rate of log entries and reads, per second, at which a set counts as serving clients.
	// An idle set's own entries and probes stay far below it.
	minBusyRate = 100
)

// setWorker maintains one set for one term of leadership.
type setWorker struct {
	service *Service
	set     *catalogserver.Set
	drives  *extent.Maintainer
	logger  *slog.Logger

	queue          *repairQueue
	scrubber       *scrubber
	driveRestarted chan struct{}
	polledStatuses chan []extent.DriveStatus // from runPolls to runTailProtections, while that is idle

	lastComparison       atomic.Pointer[comparisonRun]
	requestedComparisons chan *comparisonRun

	// readCount sums the reads that the drives have reported since the last poll.
	readCount     atomic.Uint64
	isBusy        atomic.Bool
	hasHardDisks  atomic.Bool
	hasFullDrive  atomic.Bool
	repairedBytes atomic.Int64
	// hasRebuildEnded is set if repairedBytes belongs to a rebuild that has ended.
	hasRebuildEnded atomic.Bool
	// needsFullListing makes the next inventory list all pages.
	needsFullListing atomic.Bool
	// repairedRetainedIDs has the kept extents whose remaining pieces no record of this catalog needs.
	repairedRetainedIDs sync.Map

	mutex   sync.Mutex
	members []memberState
	orphans []record.ExtentID // see deleteOrphans
	// closeRequestTime is that of the last request of repeatCloseRequest.
	closeRequestTime time.Time
}

type memberState struct {
	isOnline    bool
	drive       clustermap.DriveID
	incarnation uint64
	// changeCount counts the changes of incarnation. checkedCount is its value when the last complete inventory began.
	changeCount, checkedCount int
}

func (m memberState) needsInventory() bool {
	return m.isOnline && m.checkedCount != m.changeCount
}

func newSetWorker(service *Service, set *catalogserver.Set, drives *extent.Maintainer) *setWorker {
	w := &setWorker{service: service, set: set, drives: drives, logger: service.config.Logger.With("set", set.ID())}
	w.driveRestarted, w.polledStatuses = make(chan struct{}, 1), make(chan []extent.DriveStatus)
	w.requestedComparisons = make(chan *comparisonRun, 1)
	w.members = make([]memberState, drives.CountMembers())
	w.queue, w.scrubber = newRepairQueue(), newScrubber(w)
	return w
}

func (w *setWorker) run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		w.runPolls, w.runCollections, w.runInventories, w.runQueuedRepairs, w.scrubber.run, w.runCompaction,
		w.watchStaging, w.runTailProtections, w.runDeferredDeletions, w.runComparisons,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

// logFailure logs the failure of a step that will be tried again.
func (w *setWorker) logFailure(ctx context.Context, step string, err error) {
	if err != nil && ctx.Err() == nil {
		w.logger.Warn("maintenance step failed and will be retried", "step", step, "error", err)
	}
}

func (w *setWorker) getStatus() Status {
	status := Status{Scrub: w.scrubber.getCheckpoint().ScrubStatus}
	status.Extents, status.HasRetainedExtents = w.getTotals(), len(w.set.GetRetainedExtents().Unknown) > 0
	// An inventory queues a member's damage before it marks the member as checked, so the members are read first.
	w.mutex.Lock()
	var incomplete, unchecked extent.MemberSet
	for member, state := range w.members {
		status.Drives = append(status.Drives, state.drive)
		if !state.isOnline {
			status.OfflineMembers = append(status.OfflineMembers, member)
		}
		status.IsChecking = status.IsChecking || state.needsInventory()
		if state.needsInventory() && state.changeCount == 1 {
			unchecked.Add(member)
		} else if !state.isOnline || state.needsInventory() {
			incomplete.Add(member)
		}
	}
	w.mutex.Unlock()
	queued := w.queue.summarize(extent.NewMemberSet(status.OfflineMembers))
	incomplete |= queued.incomplete
	status.PendingExtents, status.UnrecoverableExtents = queued.pendingCount, queued.unrecoverable
	status.UnrecoverableCount, status.BlockedExtents = queued.unrecoverableCount, queued.blockedCount
	status.UnsalvagedCount = queued.unsalvagedCount
	for id, state := range queued.unreferenced {
		descriptor, exists, err := findExtent(w.set, id)
		mayGetRecords := exists && (!descriptor.Closed || descriptor.Length > 0) && !state.isUnrecoverable
		if err != nil || descriptor.LiveBytes > 0 || mayGetRecords && state.members != 0 {
			status.PendingExtents++
			incomplete |= state.members
		}
	}
	status.IncompleteMembers, status.UncheckedMembers = (incomplete | unchecked).ListMembers(), (unchecked &^ incomplete).ListMembers()
	if !w.hasRebuildEnded.Load() || !status.hasRepairWork() {
		status.RepairedBytes = w.repairedBytes.Load()
	}
	return status
}

// addRepairedBytes starts from zero with the first bytes of a rebuild.
func (w *setWorker) addRepairedBytes(byteCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if byteCount > 0 && w.hasRebuildEnded.Swap(false) {
		w.repairedBytes.Store(0)
	}
	w.repairedBytes.Add(byteCount)
}

// getTotals returns zeros if the catalog cannot be read, which also ends its leadership.
func (w *setWorker) getTotals() ExtentTotals {
	sums, _ := w.set.GetExtentTotals()
	totals := ExtentTotals{Count: int(sums.Count), Open: int(sums.OpenCount)}
	totals.StoredBytes, totals.LiveBytes, totals.DeadBytes = sums.StoredBytes, sums.LiveBytes, sums.DeadBytes
	for _, count := range sums.CountByWidth[:w.drives.CountMembers()] {
		totals.Narrow += int(count)
	}
	return totals
}

// getMembers returns the members whose state matches.
func (w *setWorker) getMembers(matches func(memberState) bool) (members extent.MemberSet) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for member, state := range w.members {
		if matches(state) {
			members.Add(member)
		}
	}
	return members
}

func (w *setWorker) getOfflineMembers() extent.MemberSet {
	return w.getMembers(func(state memberState) bool { return !state.isOnline })
}

// runPolls collects the drives' reports.
func (w *setWorker) runPolls(ctx context.Context) {
	appliedIndex, retained := w.set.GetSummary().AppliedIndex, map[retainedTail]bool{}
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, pollInterval) == nil {
		statuses := w.pollDrives(ctx, pollInterval)
		operationCount := w.set.GetSummary().AppliedIndex - appliedIndex
		appliedIndex += operationCount
		operationCount += w.readCount.Swap(0)
		w.isBusy.Store(float64(operationCount) >= minBusyRate*pollInterval.Seconds())
		w.logFailure(ctx, "handle drive reports", w.handleReports(ctx, statuses))
		w.retainTails(ctx, statuses, retained)
		select {
		case w.polledStatuses <- statuses:
		default:
		}
		w.reportRetainedExtents()
		status := w.getStatus()
		if !status.hasRepairWork() {
			w.hasRebuildEnded.Store(true)
		}
		w.service.metrics.recordStatus(w.set.ID(), status)
	}
}

// runTailProtections is separate from runPolls, because one attempt can take tailProtectionTimeout.
func (w *setWorker) runTailProtections(ctx context.Context) {
	protections := map[record.ExtentID]tailProtection{}
	for {
		select {
		case statuses := <-w.polledStatuses:
			w.logFailure(ctx, "protect kept pieces", w.protectRetainedTail(ctx, statuses, protections))
		case <-ctx.Done():
			return
		}
	}
}

// getDriveStatuses keeps the counts of reads, which a drive reports only once.
func (w *setWorker) getDriveStatuses(ctx context.Context) []extent.DriveStatus {
	statuses := w.drives.GetStatuses(ctx)
	for _, status := range statuses {
		w.readCount.Add(status.ReadCount)
	}
	return statuses
}

// pollDrives returns the drives' reports, and notes which drives are online or have restarted.
func (w *setWorker) pollDrives(ctx context.Context, timeout time.Duration) []extent.DriveStatus {
	pollContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	statuses := w.getDriveStatuses(pollContext)
	if ctx.Err() != nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var offline extent.MemberSet
	hardDiskCount, hasReturned := 0, false
	for member, status := range statuses {
		state := &w.members[member]
		wasOnline := state.isOnline
		state.isOnline, state.drive = status.Incarnation != 0, status.Drive
		if !state.isOnline {
			offline.Add(member)
			continue
		}
		if state.incarnation != status.Incarnation {
			state.incarnation, wasOnline = status.Incarnation, false
			state.changeCount++
			select {
			case w.driveRestarted <- struct{}{}:
			default:
			}
		}
		hasReturned = hasReturned || !wasOnline
		if status.IsHardDisk {
			hardDiskCount++
		}
	}
	w.hasFullDrive.Store(slices.ContainsFunc(statuses, func(status extent.DriveStatus) bool { return status.IsFull }))
	w.hasHardDisks.Store(2*hardDiskCount >= len(statuses))
	if hasReturned {
		w.queue.retryAll(offline)
	}
	return statuses
}

// queueReports queues the reported extents that are closed or damaged, and returns those that do not exist.
func (w *setWorker) queueReports(statuses []extent.DriveStatus) (unknown []record.ExtentID, err error) {
	reported, absent := map[record.ExtentID]damage{}, map[record.ExtentID]extent.MemberSet{}
	addReports := func(ids []record.ExtentID, found damage) {
		for _, id := range ids {
			merged := reported[id]
			merged.merge(found)
			reported[id] = merged
		}
	}
	for member, status := range statuses {
		members := extent.NewMemberSet([]int{member})
		addReports(slices.DeleteFunc(slices.Clone(status.Unfinished), w.isTailRetained), damage{hasTail: true})
		addReports(status.Absent, damage{})
		addReports(status.Damaged, damage{scope: extent.RepairAll, members: members})
		for _, id := range status.Absent {
			absent[id] |= members
		}
	}
	for id, found := range reported {
		descriptor, exists, err := findExtent(w.set, id)
		if err != nil {
			return nil, err
		}
		if !exists {
			unknown = append(unknown, id)
		} else if descriptor.Closed && descriptor.LiveBytes > 0 || found.members != 0 {
			// No shard has a tail's bytes before the extent's first repair, which also checks the ends of all shards.
			if !found.hasTail || w.queue.isRetryDelayed(id) {
				found.members |= absent[id]
			}
			w.queue.addDamage(descriptor, found)
		}
	}
	return unknown, nil
}

// handleReports also deletes the files of reported extents that were dropped.
func (w *setWorker) handleReports(ctx context.Context, statuses []extent.DriveStatus) error {
	unknown, err := w.queueReports(statuses)
	if err == nil {
		err = w.deleteOrphans(ctx, unknown, false)
	}
	return err
}

// refreshStatus lets a status reflect what the drives know now.
func (w *setWorker) refreshStatus(ctx context.Context) {
	_, err := w.queueReports(w.pollDrives(ctx, refreshTimeout))
	w.logFailure(ctx, "handle drive reports", err)
}
