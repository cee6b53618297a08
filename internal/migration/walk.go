package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/throttle"
)

var (
	errRunEnded         = errors.New("run was stopped")
	errOwnershipChanged = errors.New("slot ownership changed")
)

// walk is the work of a source's leader on all sealed slots. It keeps nothing durable, so it can be
// abandoned at any time. Each target has its own dispatch and limits, and cannot hold up another.
type walk struct {
	*Service
	set           *catalogserver.Set
	plannedMap    *clustermap.Map // has set and every target; a later map lacks those that are abandoned
	gate          pauseGate       // for set
	ctx           context.Context
	cancel        context.CancelCauseFunc
	startTime     time.Time
	capacityBytes int64 // of the set
	needsSpace    bool  // see lowFreeFraction
	goroutines    sync.WaitGroup

	groupSlots        int  // see batchHeader
	hasFormat5        bool // every worker understands a batchExtension
	targets           []*target
	activeTargetCount atomic.Int64 // those with an unfinished range
	limiter           *throttle.Limiter
	workers           *workerPool
	tasks             taskTracker
	sourceQueue       sourceQueue
	copyBudget        *semaphore.Weighted // of maxCopiedAheadRecords
	pauseCount        atomic.Int64
	busySpans         busySpans // at the start of the walk
	compactor         *repair.SourceCompactor
	// borders counts the unfinished ranges that may share extents with slots that stay.
	borders sync.WaitGroup
}

// slotRange is the state of one result of planRanges.
type slotRange struct {
	catalog.Fence
	target   *target
	isBorder bool
	batches  sync.WaitGroup
	// isInPositionOrder is hasLargeBodies when its dispatch began.
	isInPositionOrder bool
	// precedingCount is the number of records in the earlier ranges of its target.
	precedingCount int64
	copies         *savedCopies // nil unless its bodies are copied ahead
	failedCount    atomic.Int64
	isOpened       atomic.Bool // its dispatch has begun
	isFinished     atomic.Bool // released, or left with only failed records
}

func (s *Service) runWalk(ctx context.Context, set *catalogserver.Set, run clustermap.RunID) error {
	// BeginWalk comes first: after it, a new leader has applied its predecessor's entries.
	if err := set.BeginWalk(ctx, run); err != nil {
		return err
	}
	ctx = admission.WithClass(ctx, admission.ClassMove)
	clusterMap := s.config.View.GetMap()
	if clusterMap.GetSet(set.ID()) == nil {
		return errOwnershipChanged
	}
	// The map names the kept slots before the set's log does.
	states := catalog.SlotTable(set.GetSlotStates()).MarkDivertedSlots(clusterMap.ListDivertedSlots(set.ID()))
	fences, err := planRanges(clusterMap, set.ID(), run, states)
	if err != nil {
		s.config.View.RequestRefresh()
		return err
	}
	// Only archived records move. A pending delete could otherwise destroy the body of a version that a restore brings back.
	if err := set.WaitUntilArchived(ctx); err != nil {
		return err
	}
	w := &walk{Service: s, set: set, plannedMap: clusterMap, gate: s.gate.forSet(set), startTime: time.Now(), workers: newWorkerPool()}
	w.sourceQueue.countWaitingRuns = func() (int, bool) { return s.config.CountWaitingRuns(set.ID(), admission.ClassMove) }
	w.copyBudget = semaphore.NewWeighted(maxCopiedAheadRecords)
	w.hasFormat5 = clusterMap.GetFormatVersion() >= clustermap.FormatVersion5
	w.capacityBytes = clusterMap.ComputeSetSpace(nil)[set.ID()].CapacityBytes
	w.needsSpace = w.computeFreeFraction() < lowFreeFraction
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	defer w.cancel(nil)
	w.compactor = &repair.SourceCompactor{
		Set: set, Extents: s.config.Extents, HasClients: w.hasClients, RewrittenBytes: s.metrics.rewrittenBytes,
		AdmitStep: w.admitScanStep,
	}
	if len(fences) > 0 {
		var formerStreams []streamReport
		if slices.ContainsFunc(fences, func(fence catalog.Fence) bool { return w.hasLargeBodies(fence.Slots) }) {
			formerStreams = w.fetchFormerStreams()
		}
		w.addRanges(fences, states)
		w.adoptFormerStreams(formerStreams)
		go w.watchState(run, clusterMap.Assignments)
		go w.watchPauses()
		w.moveRanges()
	}
	if err := context.Cause(w.ctx); err != nil {
		return err
	}
	return w.finishWalk(ctx, run)
}

// finishWalk makes the run wait for the space of the moved versions only if the set needs it.
func (w *walk) finishWalk(ctx context.Context, run clustermap.RunID) error {
	moveTime := time.Since(w.startTime)
	if w.needsSpace {
		err := w.compactor.Finish(ctx, true)
		if errors.Is(err, errLongPause) {
			return err
		}
		w.logCompactionFailure(err)
	}
	if len(w.targets) > 0 {
		w.config.Logger.Info("walk has ended", "set", w.set.ID(), "run", run, "move_time", moveTime,
			"compaction_time", time.Since(w.startTime)-moveTime)
	}
	err := w.set.FinishWalk(ctx, run, w.countFailedSlots())
	if err == nil && !w.needsSpace {
		w.logCompactionFailure(w.compactor.Finish(ctx, false))
	}
	return err
}

// addRanges puts the borders first, because the extents that they share can be rewritten only afterwards.
func (w *walk) addRanges(fences []catalog.Fence, states []catalog.SlotState) {
	targets := map[clustermap.SetID]*target{}
	w.groupSlots = computeRangeWidth(states)
	for _, fence := range joinRanges(fences, w.hasLargeBodies) {
		if targets[fence.Target] == nil {
			targets[fence.Target] = newTarget(fence.Target)
			targets[fence.Target].pacer = w.newCopyPacer(targets[fence.Target])
			w.targets = append(w.targets, targets[fence.Target])
		}
		r := &slotRange{Fence: fence, target: targets[fence.Target], isBorder: adjoinsOwnedSlot(fence.Slots, states)}
		if r.isBorder {
			w.borders.Add(1)
			r.target.ranges = slices.Insert(r.target.ranges, 0, r)
		} else {
			r.target.ranges = append(r.target.ranges, r)
		}
		r.target.undispatched.Add(throttle.Work{Bytes: w.set.CountBytes(r.Slots), Records: w.set.CountRecords(r.Slots)})
	}
	w.activeTargetCount.Store(int64(len(w.targets)))
}

func (w *walk) moveRanges() {
	limiterCtx, stopLimiter := context.WithCancel(w.ctx)
	defer stopLimiter()
	w.limiter = w.config.Throttle.NewLimiter(limiterCtx, w.set.ID(), w.updateDemand)
	defer w.set.SetWalkObserver(w)()
	w.walks.Store(w.set, w)
	defer w.walks.CompareAndDelete(w.set, w)
	defer w.goroutines.Wait()
	hasBorder := false
	for _, t := range w.targets {
		hasBorder = hasBorder || t.ranges[0].isBorder
		w.goroutines.Go(func() { w.runFlow(t) })
	}
	if w.borders.Wait(); hasBorder && w.needsSpace && w.ctx.Err() == nil {
		w.logCompactionFailure(w.compactor.CompactReleased(w.ctx))
	}
}

// updateDemand weighs the targets against each other, and returns this source's weight against the others for each target.
// In proportion to the remaining work, all flows would finish together. Dividing by the free space lets the fullest source go first.
func (w *walk) updateDemand() throttle.Demand {
	demand, freeFraction := throttle.Demand{}, w.computeFreeFraction()
	for _, t := range w.targets {
		if remaining := w.measureRemainingWork(t); remaining.Records > 0 {
			demand[t.id] = remaining.GetCost() / freeFraction
			if w.tasks.isTargetStalled(t.id) { // It would not use its share. Its retries keep a part of the even one.
				demand[t.id] = 0
			}
		}
	}
	for _, t := range w.targets {
		t.setSourceShare(demand.ComputeShare(t.id))
	}
	return demand
}

func (w *walk) computeFreeFraction() float64 {
	return max(1-float64(w.set.CountBytes(catalog.GetAllSlots()))/float64(max(w.capacityBytes, 1)), minFreeFraction)
}

// hasClients reports whether the walk has to yield to clients.
func (w *walk) hasClients() bool { return w.config.Transport.GetLink().IsLimited(admission.ClassMove) }

// isThrottled reports whether the walk should avoid bursts.
func (w *walk) isThrottled() bool {
	return w.hasClients() || w.config.View.GetSettings().GetMigration().Throttle.BytesPerSecond > 0
}

// admitScanStep returns when the next step of a scan or a rewrite may start.
func (w *walk) admitScanStep(ctx context.Context) error {
	if err := w.gate.waitUntilResumed(ctx); err != nil {
		return err
	}
	return repair.NewScanPace(w.config.Transport.GetLink())(ctx)
}

func (w *walk) logCompactionFailure(err error) {
	if err != nil {
		w.config.Logger.Info("space of the moved versions is not yet free", "set", w.set.ID(), "error", err)
	}
}

// watchState ends the walk when its plan is outdated, and cancels the attempts that hang.
func (w *walk) watchState(run clustermap.RunID, assignments []clustermap.Assignment) {
	for w.ctx.Err() == nil {
		stateChanged, viewChanged := w.set.StateChanged(), w.config.View.Changed()
		if w.set.GetRun() != run || w.config.IsRunEnding(run) {
			w.cancel(errRunEnded)
		} else if !slices.Equal(w.config.View.GetMap().Assignments, assignments) {
			w.cancel(errOwnershipChanged)
		}
		w.tasks.cancelInactiveAttempts()
		select {
		case <-stateChanged:
		case <-viewChanged:
		case <-time.After(time.Second):
		case <-w.ctx.Done():
		}
	}
}

// runInGroup runs function in the background, as a member of group. Its error ends the walk.
func (w *walk) runInGroup(group *sync.WaitGroup, function func() error) {
	group.Go(func() {
		if err := function(); err != nil {
			w.cancel(err)
		}
	})
}

func (w *walk) recordFailures(r *slotRange, failures []catalog.FailedSpan) error {
	for spans := range slices.Chunk(failures, maxEntrySpans) {
		w.config.Logger.Error("versions stay on their source", "source", r.Source.Set, "target", r.Target,
			"first_key", spans[0].First.ObjectKey(), "cause", spans[0].Cause)
		if err := w.set.RecordFailures(w.ctx, r.Run, spans); err != nil {
			return err
		}
		for _, span := range spans {
			r.failedCount.Add(int64(span.RecordCount))
		}
	}
	return nil
}

// finishRange releases a range whose batches have ended, unless it keeps failed records.
func (w *walk) finishRange(r *slotRange) error {
	err := w.set.Group().ReadBarrier(w.ctx)
	if err == nil && r.copies != nil {
		err = w.dropSavedCopies(r)
	}
	if err != nil {
		return err
	}
	if count := w.set.CountRecords(r.Slots); count == 0 {
		err = w.runTask(&task{slotRange: r}, func(a *attempt) error {
			defer w.tasks.recordRequest(a, 0)() // its scan of a partition may outlast attemptTimeout
			return w.set.ReleaseSlots(a.ctx, r.Fence)
		})
		r.failedCount.Store(0)
	} else if r.failedCount.Load() == 0 {
		err = fmt.Errorf("slots %v hold %d records that are neither moved nor failed", r.Slots, count)
	}
	r.isFinished.Store(err == nil)
	return err
}

func (w *walk) countFailedSlots() (count int) {
	for _, t := range w.targets {
		for _, r := range t.ranges {
			if r.failedCount.Load() > 0 {
				count += r.Slots.Len()
			}
		}
	}
	return count
}
