package repair

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	pollInterval   = 2 * time.Second
	extentPageSize = 4096
)

// setWorker maintains one set for one term of leadership.
type setWorker struct {
	service *Service
	set     *catalog.Set
	drives  *extent.Maintainer
	logger  *slog.Logger

	queue     *repairQueue
	scrubber  *scrubber
	compactor *compactor

	isBusy        atomic.Bool
	repairedBytes atomic.Int64

	mutex   sync.Mutex
	members []memberState
	totals  ExtentTotals
}

type memberState struct {
	isOnline    bool
	incarnation uint64
	// changeCount counts the changes of incarnation. checkedCount is its value when the last complete inventory began.
	changeCount, checkedCount int
	// missingShards lists the referenced extents whose shard the drive lacked when it was last listed.
	missingShards []record.ExtentID
}

func (m memberState) needsInventory() bool {
	return m.isOnline && m.checkedCount != m.changeCount
}

func newSetWorker(service *Service, set *catalog.Set, drives *extent.Maintainer) *setWorker {
	w := &setWorker{service: service, set: set, drives: drives, logger: service.config.Logger.With("set", set.ID())}
	w.members = make([]memberState, drives.CountMembers())
	w.queue, w.scrubber, w.compactor = newRepairQueue(), newScrubber(w), newCompactor(w)
	return w
}

func (w *setWorker) run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		w.runPolls, w.runCollections, w.runInventories, w.runQueuedRepairs, w.scrubber.run, w.compactor.run,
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
	status.PendingExtents, status.UnrecoverableExtents = w.queue.summarize()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	status.Extents = w.totals
	for member, state := range w.members {
		if !state.isOnline {
			status.OfflineMembers = append(status.OfflineMembers, member)
		}
		status.IsChecking = status.IsChecking || state.needsInventory()
		if !state.isOnline || state.needsInventory() || len(state.missingShards) > 0 && status.PendingExtents > 0 {
			status.IncompleteMembers = append(status.IncompleteMembers, member)
		}
	}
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
		reported := map[record.ExtentID]extent.RepairScope{}
		for _, status := range statuses {
			operationCount += status.ReadCount
			for _, id := range status.Unfinished {
				reported[id] = max(reported[id], extent.RepairEnds)
			}
			for _, id := range status.Damaged {
				reported[id] = extent.RepairAll
			}
		}
		w.isBusy.Store(float64(operationCount) >= minBusyRate*pollInterval.Seconds())
		w.logFailure(ctx, "handle drive reports", w.handleReports(ctx, reported))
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
		}
		if !wasOnline {
			w.queue.retryAll()
		}
	}
	return statuses
}

// handleReports queues the reported extents that are closed, and deletes those that were dropped.
func (w *setWorker) handleReports(ctx context.Context, reported map[record.ExtentID]extent.RepairScope) error {
	var unknown []record.ExtentID
	for id, scope := range reported {
		descriptor, exists, err := findExtent(w.set, id)
		if err != nil {
			return err
		}
		if !exists {
			unknown = append(unknown, id)
		} else if descriptor.Closed && descriptor.LiveBytes > 0 {
			w.queue.add(id, scope)
		}
	}
	_, err := dropExtents(ctx, w.set, w.drives, unknown)
	return err
}

// findExtent looks an extent up in the locally applied state.
func findExtent(set *catalog.Set, id record.ExtentID) (descriptor extent.Descriptor, exists bool, err error) {
	page, err := set.ListExtents(id-1, 1)
	if err != nil || len(page) == 0 || page[0].ID != id {
		return extent.Descriptor{}, false, err
	}
	return page[0], true, nil
}

// scanExtents visits the locally applied extent table in ID order.
func scanExtents(set *catalog.Set, visit func(extent.Descriptor)) error {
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
