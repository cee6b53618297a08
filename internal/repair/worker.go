package repair

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	pollInterval   = 2 * time.Second
	extentPageSize = 4096
)

// setWorker maintains one set for one term of leadership.
type setWorker struct {
	service *Service
	set     *catalogserver.Set
	drives  *extent.Maintainer
	logger  *slog.Logger

	queue          *repairQueue
	limiter        *throttle.RepairLimiter
	scrubber       *scrubber
	compactor      *compactor
	driveRestarted chan struct{}

	isBusy        atomic.Bool
	repairedBytes atomic.Int64

	mutex   sync.Mutex
	members []memberState
	totals  ExtentTotals
	// unqueued has the members that lack shards for which the queue had no room.
	unqueued extent.MemberSet
}

type memberState struct {
	isOnline    bool
	incarnation uint64
	// changeCount counts the changes of incarnation. checkedCount is its value when the last complete inventory began.
	changeCount, checkedCount int
}

func (m memberState) needsInventory() bool {
	return m.isOnline && m.checkedCount != m.changeCount
}

func newSetWorker(service *Service, set *catalogserver.Set, drives *extent.Maintainer) *setWorker {
	w := &setWorker{service: service, set: set, drives: drives, logger: service.config.Logger.With("set", set.ID())}
	w.limiter = throttle.NewRepairLimiter(throttle.Config{Transport: service.config.Transport, View: service.config.View})
	w.driveRestarted = make(chan struct{}, 1)
	w.members = make([]memberState, drives.CountMembers())
	w.queue, w.scrubber, w.compactor = newRepairQueue(cmp.Or(service.config.MaxQueuedExtents, maxQueuedExtents)), newScrubber(w), newCompactor(w)
	return w
}

func (w *setWorker) run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		w.runPolls, w.runCollections, w.runInventories, w.runQueuedRepairs, w.limiter.Run, w.scrubber.run, w.compactor.run,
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
	status := Status{RepairedBytes: w.repairedBytes.Load(), Scrub: w.scrubber.getCheckpoint().ScrubStatus}
	// Damage passes between an inventory, the queue and unqueued, so all are read under one lock.
	w.mutex.Lock()
	queued := w.queue.summarize()
	incomplete := queued.incomplete | w.unqueued
	status.Extents, status.IsChecking = w.totals, w.unqueued != 0
	for member, state := range w.members {
		if !state.isOnline {
			status.OfflineMembers = append(status.OfflineMembers, member)
		}
		status.IsChecking = status.IsChecking || state.needsInventory()
		if !state.isOnline || state.needsInventory() {
			incomplete.Add(member)
		}
	}
	w.mutex.Unlock()
	status.PendingExtents, status.UnrecoverableExtents = queued.pendingCount, queued.unrecoverable
	for id, members := range queued.unreferenced {
		if descriptor, _, err := findExtent(w.set, id); err != nil || descriptor.LiveBytes > 0 {
			status.PendingExtents++
			incomplete |= members
		}
	}
	status.IncompleteMembers = incomplete.ListMembers()
	return status
}

// listMembers returns the indexes of the members whose state matches.
func (w *setWorker) listMembers(matches func(memberState) bool) (members []int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for member, state := range w.members {
		if matches(state) {
			members = append(members, member)
		}
	}
	return members
}

func (w *setWorker) listOnlineMembers() []int {
	return w.listMembers(func(state memberState) bool { return state.isOnline })
}

// runPolls collects the drives' reports.
func (w *setWorker) runPolls(ctx context.Context) {
	appliedIndex := w.set.GetSummary().AppliedIndex
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, pollInterval) == nil {
		statuses := w.pollDrives(ctx)
		operationCount := w.set.GetSummary().AppliedIndex - appliedIndex
		appliedIndex += operationCount
		for _, status := range statuses {
			operationCount += status.ReadCount
		}
		w.isBusy.Store(float64(operationCount) >= minBusyRate*pollInterval.Seconds())
		w.logFailure(ctx, "handle drive reports", w.handleReports(ctx, statuses))
		w.service.metrics.recordStatus(w.set.ID(), w.getStatus())
	}
}

// pollDrives returns the drives' reports, and notes which drives are online or have restarted.
func (w *setWorker) pollDrives(ctx context.Context) []extent.DriveStatus {
	statuses := w.drives.GetStatuses(ctx)
	if ctx.Err() != nil {
		return nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for member, status := range statuses {
		state := &w.members[member]
		wasOnline := state.isOnline
		if state.isOnline = status.Incarnation != 0; !state.isOnline {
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
		if !wasOnline {
			w.queue.retryAll()
		}
	}
	return statuses
}

// queueReports queues the reported extents that are closed or damaged, and returns those that do not exist.
func (w *setWorker) queueReports(statuses []extent.DriveStatus) (unknown []record.ExtentID, err error) {
	reported := map[record.ExtentID]damage{}
	for member, status := range statuses {
		for _, id := range status.Unfinished {
			if _, exists := reported[id]; !exists {
				reported[id] = damage{}
			}
		}
		for _, id := range status.Damaged {
			reported[id] = damage{extent.RepairAll, reported[id].members | extent.NewMemberSet([]int{member})}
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
			w.queue.add(descriptor, found, false)
		}
	}
	return unknown, nil
}

// handleReports also deletes the files of reported extents that were dropped.
func (w *setWorker) handleReports(ctx context.Context, statuses []extent.DriveStatus) error {
	unknown, err := w.queueReports(statuses)
	if err == nil {
		_, err = dropExtents(ctx, w.set, w.drives, unknown, false)
	}
	return err
}

// refreshStatus lets a status reflect what the drives know now.
func (w *setWorker) refreshStatus(ctx context.Context) {
	_, err := w.queueReports(w.pollDrives(ctx))
	w.logFailure(ctx, "handle drive reports", err)
}

// findExtent looks an extent up in the locally applied state.
func findExtent(set *catalogserver.Set, id record.ExtentID) (descriptor extent.Descriptor, exists bool, err error) {
	page, err := set.ListExtents(id-1, 1)
	if err != nil || len(page) == 0 || page[0].ID != id {
		return extent.Descriptor{}, false, err
	}
	return page[0], true, nil
}

// scanExtents visits the locally applied extent table in ID order.
func scanExtents(set *catalogserver.Set, visit func(extent.Descriptor)) error {
	for after := record.ExtentID(0); ; {
		page, err := set.ListExtents(after, extentPageSize)
		if err != nil {
			return err
		}
		for _, descriptor := range page {
			visit(descriptor)
			after = descriptor.ID
		}
		if len(page) < extentPageSize {
			return nil
		}
	}
}
