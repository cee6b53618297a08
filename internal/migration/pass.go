package migration

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/throttle"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// maxSpansPerCommand bounds the size of a log entry of failures.
	maxSpansPerCommand = 256
)

var (
	errRunEnded         = errors.New("run was stopped")
	errOwnershipChanged = errors.New("slot ownership changed")
)

// pass is one attempt of a source's leader to walk all sealed slots.
type pass struct {
	*Service
	id        uint64
	set       *catalogserver.Set
	ctx       context.Context
	cancel    context.CancelCauseFunc
	limiter   *throttle.Limiter
	workers   *workerPool
	retries   *retryTracker
	compactor *repair.SourceCompactor
	tasks     sync.WaitGroup

	dispatchedBytes   atomic.Int64 // of bodies
	undispatchedBytes atomic.Int64 // of bodies
	failedSlotCount   atomic.Int64
}

func (s *Service) runPass(ctx context.Context, set *catalogserver.Set, run clustermap.RunID) error {
	// BeginPass comes first: after it, a new leader has applied its predecessor's entries.
	if err := set.BeginPass(ctx, run); err != nil {
		return err
	}
	clusterMap := s.config.View.GetMap()
	units, err := planUnits(clusterMap, set.ID(), run, set.GetSlotStates())
	if err != nil {
		s.config.View.RequestRefresh()
		return err
	}
	p := &pass{Service: s, id: rand.Uint64(), set: set, retries: newRetryTracker()}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	defer p.cancel(nil)
	p.compactor = &repair.SourceCompactor{Set: set, Extents: s.config.Extents, IsThrottled: p.isThrottled, RewrittenBytes: s.metrics.rewrittenBytes}
	if len(units) > 0 {
		p.limiter = s.config.Throttle.NewLimiter(p.ctx, run, set.ID())
		p.workers = newWorkerPool(s.config.View, set.ID(), units, p.limiter)
		s.passes.Store(p.id, p)
		defer s.passes.Delete(p.id)
		go p.watchState(run, clusterMap.Assignments)
		p.walkUnits(units)
	}
	if err := context.Cause(p.ctx); err != nil {
		return err
	}
	p.logCompactionFailure(p.compactor.Finish(ctx))
	return set.FinishWalk(ctx, run, int(p.failedSlotCount.Load()))
}

func (p *pass) isThrottled() bool {
	return p.limiter != nil && p.limiter.IsLimited()
}

func (p *pass) logCompactionFailure(err error) {
	if err != nil {
		p.config.Logger.Info("space of the moved versions is not yet free", "set", p.set.ID(), "error", err)
	}
}

// watchState publishes the stall reason, and ends the pass when its plan is outdated.
func (p *pass) watchState(run clustermap.RunID, assignments []clustermap.Assignment) {
	defer p.set.SetWalkStallReason("")
	for p.ctx.Err() == nil {
		stateChanged, viewChanged := p.set.StateChanged(), p.config.View.Changed()
		if p.set.GetRun() != run || p.config.IsRunEnding(run) {
			p.cancel(errRunEnded)
		} else if !slices.Equal(p.config.View.GetMap().Assignments, assignments) {
			p.cancel(errOwnershipChanged)
		}
		p.set.SetWalkStallReason(p.retries.describeStall())
		select {
		case <-stateChanged:
		case <-viewChanged:
		case <-time.After(time.Second):
		case <-p.ctx.Done():
		}
	}
}

// startTask runs task in the background. Its error ends the pass.
func (p *pass) startTask(task func() error) {
	p.tasks.Go(func() {
		if err := task(); err != nil {
			p.cancel(err)
		}
	})
}

// moveBatch dispatches what is left of a batch until each record is removed or failed.
func (p *pass) moveBatch(b *batch) error {
	retry := p.retries.newRetry(b.fence.Target)
	defer retry.close()
	for b != nil {
		if cause := retry.getFinalError(); cause != nil {
			return p.recordFailures(b.fence, b.listFailedSpans(cause))
		}
		failures, moveErr := p.callWorker(b)
		if moveErr == nil {
			retry.recordSuccess()
			return p.recordFailures(b.fence, failures)
		}
		p.metrics.retries.Inc()
		if err := p.waitForRetry(retry, moveErr); err != nil {
			return err
		}
		var err error
		if b, err = b.readRemainder(p.set); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) waitForRetry(retry *retry, cause error) error {
	if p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	if errors.Is(cause, catalog.ErrFenced) {
		p.config.View.RequestRefresh()
	}
	delay := retry.recordFailure(cause)
	if delay == minRetryDelay {
		p.config.Logger.Info("step of the walk failed and will be retried", "set", p.set.ID(), "error", cause)
	}
	return wait.Sleep(p.ctx, delay)
}

func (p *pass) recordFailures(fence catalog.Fence, failures []catalog.FailedSpan) error {
	for spans := range slices.Chunk(failures, maxSpansPerCommand) {
		p.config.Logger.Error("versions stay on their source", "source", fence.Source.Set, "target", fence.Target,
			"first_key", spans[0].First.ObjectKey(), "cause", spans[0].Cause)
		p.retries.markFailed(fence)
		if err := p.set.RecordFailures(p.ctx, fence.Run, spans); err != nil {
			return err
		}
	}
	return nil
}

// releaseUnit has no deadline: a run must not end while an owner still reads an empty source.
func (p *pass) releaseUnit(unit catalog.Fence) error {
	if err := p.set.Group().ReadBarrier(p.ctx); err != nil {
		return err
	}
	if count := p.set.CountRecords(unit.Slots); count > 0 {
		if !p.retries.hasFailed(unit) {
			return fmt.Errorf("slots %v hold %d records that are neither moved nor failed", unit.Slots, count)
		}
		p.failedSlotCount.Add(int64(unit.Slots.Len()))
		return nil
	}
	retry := p.retries.newRetry(unit.Target)
	defer retry.close()
	for {
		err := p.set.ReleaseSlots(p.ctx, unit)
		if err == nil {
			return nil
		}
		if err := p.waitForRetry(retry, err); err != nil {
			return err
		}
	}
}
