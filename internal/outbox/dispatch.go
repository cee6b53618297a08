package outbox

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/wait"
)

// pacer slows down one kind of a runner's requests while the target fails: either the first attempts or the retries.
type pacer struct {
	requestCount int
	// window limits both the batch size and the concurrency. It is 1 after a failure of the target, and doubles with each success.
	window       int
	failureCount int // identifies the current retry delay
	backoff      wait.Backoff
	retryTime    time.Time
}

func newPacer() pacer {
	return pacer{window: maxWindow, backoff: wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}}
}

// batchSource is where the records of a batch come from. The sources take turns.
type batchSource int

const (
	fromBuffer batchSource = iota
	fromScan
	fromRetries
	sourceCount
)

// plannedBatch is the work of one request.
type plannedBatch struct {
	source       batchSource
	records      []catalog.OutboxRecord // a scan has yet to read its own
	size         int
	level        int // of a retry
	limits       Limits
	pacer        *pacer
	failureCount int // of pacer
}

// dispatchBatches starts each batch when the target's budget allows it.
func (r *runner) dispatchBatches() {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for r.ctx.Err() == nil {
		next, dueTime := r.takeBatch(r.sender.GetLimits(r.target))
		if next != nil {
			r.workers.Go(func() { r.deliverBatch(next) })
			continue
		}
		if timer.Stop(); !dueTime.IsZero() {
			timer.Reset(time.Until(dueTime))
		}
		select {
		case <-r.dispatchSignal:
		case <-timer.C:
		case <-r.ctx.Done():
		}
	}
}

// takeBatch returns a batch, or else the time at which one is due, or else zero values.
func (r *runner) takeBatch(limits Limits) (_ *plannedBatch, dueTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.firstPacer.requestCount+r.retryPacer.requestCount >= limits.Concurrency || r.unfinishedCount >= maxUnfinishedRecords {
		return nil, time.Time{}
	}
	now := time.Now()
	for offset := range sourceCount {
		next := plannedBatch{source: (r.lastSource + 1 + offset) % sourceCount, pacer: &r.firstPacer, limits: limits}
		concurrency := limits.Concurrency
		if next.source == fromRetries { // A retry may hang like the attempt before it.
			next.pacer, concurrency = &r.retryPacer, max(1, concurrency/2)
		}
		next.size, next.failureCount = min(limits.BatchSize, next.pacer.window), next.pacer.failureCount
		sourceTime := r.getDueTime(&next, now)
		if sourceTime.IsZero() || next.pacer.requestCount >= min(concurrency, next.pacer.window) {
			continue
		}
		if sourceTime = getLater(sourceTime, next.pacer.retryTime); !sourceTime.After(now) {
			return r.startBatch(next, now), time.Time{}
		} else if dueTime.IsZero() || sourceTime.Before(dueTime) {
			dueTime = sourceTime
		}
	}
	return nil, dueTime
}

// getDueTime returns zero if the source of b has no records. It sets b.level. The caller holds the mutex.
func (r *runner) getDueTime(b *plannedBatch, now time.Time) (dueTime time.Time) {
	switch {
	case b.source == fromRetries:
		b.level, dueTime = r.retries.findNextLevel(now)
	case b.source == fromScan:
		dueTime = r.scan.getDueTime(now)
	case len(r.buffer) >= b.size:
		dueTime = now
	case len(r.buffer) > 0:
		dueTime = r.bufferTime.Add(batchDelay)
	}
	return dueTime
}

// startBatch takes the records of b from its source. The caller holds the mutex.
func (r *runner) startBatch(b plannedBatch, now time.Time) *plannedBatch {
	switch count := min(b.size, len(r.buffer)); {
	case b.source == fromRetries:
		b.records = r.retries.takeBatch(b.level, b.size, now)
	case b.source == fromScan:
		r.scan.isReading = true
	case b.pacer.window < maxWindow: // The oldest records are the most like those that have just failed, and may be the cause.
		remainingCount := len(r.buffer) - count
		b.records, r.buffer = slices.Clone(r.buffer[remainingCount:]), slices.Delete(r.buffer, remainingCount, len(r.buffer))
	default:
		b.records = slices.Clone(r.buffer[:count])
		clear(r.buffer[:count])
		r.buffer = r.buffer[count:]
	}
	r.lastSource = b.source
	b.pacer.requestCount++
	return &b
}

func (r *runner) deliverBatch(b *plannedBatch) {
	if b.source == fromScan {
		b.records = r.readScanBatch(b.size, b.limits.RecordCost)
	}
	sorted := r.sortRecords(b.records)
	r.releaseClaims(sorted.unknown)
	if len(sorted.elsewhere) > 0 {
		r.endClaims(sorted.elsewhere)
	}
	r.queueFinish(sorted.dropped)
	r.metrics.dropped.Add(float64(len(sorted.dropped)))
	sent := &Batch{Target: r.target, Records: sorted.pending, runner: r, pacer: b.pacer, isSettled: make([]atomic.Bool, len(sorted.pending))}
	defer sent.endBatch()
	if len(sent.Records) == 0 {
		return
	}
	err := r.sender.Send(r.ctx, sent)
	failed, acknowledgedCount := sent.listRemaining(), int(sent.acknowledgedCount.Load())
	if err == nil {
		r.finishAcknowledged(failed)
		failed, acknowledgedCount = nil, acknowledgedCount+len(failed)
	}
	if r.ctx.Err() == nil && acknowledgedCount+len(failed) > 0 { // A postponed batch says nothing about the target.
		r.recordResult(b, acknowledgedCount, failed, err)
	}
}

func (r *runner) finishAcknowledged(records []catalog.OutboxRecord) {
	r.metrics.recordDelivery(records, r.config.Now())
	r.queueFinish(records)
}

// recordResult delays other records only after an error of the target, and only if that has acknowledged no record of the batch.
func (r *runner) recordResult(b *plannedBatch, acknowledgedCount int, failed []catalog.OutboxRecord, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	switch {
	case acknowledgedCount > 0:
		r.recordSuccess(b, acknowledgedCount, now)
	case errors.As(err, new(RecordError)):
		b.pacer.window = min(2*b.pacer.window, maxWindow)
	case b.failureCount == b.pacer.failureCount: // requests that fail together count once
		b.pacer.failureCount++
		b.pacer.window, b.pacer.retryTime = 1, now.Add(b.pacer.backoff.NextDelay())
	}
	if err == nil {
		if r.retries.count == 0 {
			r.lastError = nil
		}
		return
	}
	if r.lastError == nil && r.warningLimiter.Allow() {
		r.config.Logger.Warn("delivery failed, and will be retried", "set", r.set.ID(), "target", r.getLabel(), "error", err)
	}
	r.lastError = err
	r.metrics.failedRequests.Inc()
	r.queueRetries(b, failed, now)
}

// recordSuccess shortens every delay that the success has shown to be too long. The caller holds the mutex.
func (r *runner) recordSuccess(b *plannedBatch, acknowledgedCount int, now time.Time) {
	for _, p := range []*pacer{&r.firstPacer, &r.retryPacer} {
		p.window = min(2*p.window, maxWindow)
		p.backoff.Reset()
	}
	r.retries.addDebt(-acknowledgedCount, now)
	switch b.source {
	case fromBuffer:
		return
	case fromScan:
		r.scan.backoff.Reset()
	default:
		if r.retries.successCount++; b.level == lastLevel {
			r.retries.lastLevelTime = now
		}
	}
	r.scan.endFailedDelay() // The cause of the evicted records' failures may have ended too.
}

// queueRetries splits an atomic batch until each record that fails is alone. The caller holds the mutex.
func (r *runner) queueRetries(b *plannedBatch, failed []catalog.OutboxRecord, now time.Time) {
	level, batchSize := b.level, maxWindow
	if b.limits.IsAtomic {
		batchSize = (len(failed) + splitCount - 1) / splitCount
	}
	if b.source == fromRetries {
		r.retries.successCount = 0
	}
	if b.source == fromRetries && level < lastLevel {
		if r.retries.addDebt(1, now); !b.limits.IsAtomic || len(failed) == 1 {
			level++
		}
	}
	evicted := r.retries.addRecords(failed, level, batchSize, now)
	r.scan.hasEvicted = r.scan.hasEvicted || len(evicted) > 0
	r.releaseClaimsLocked(evicted)
}
