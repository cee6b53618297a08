package outbox

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/wait"
)

// runner delivers one set's records for one target.
//
// A stored record is either claimed or unclaimed. The runner claims a new record when it is applied, and an older one when
// a scan reads it. A claim ends when the record is finished, or is released after any failure. Only claimed records are sent,
// so the runner never has two deliveries of one record in progress.
//
//	applied -> buffer --+
//	                    +-> batch -> filter -> Send -> delivered -> finished at the owner
//	stored  -> scan ----+
type runner struct {
	*setOutbox
	destination
	sender  Sender
	metrics targetMetrics
	// warningLimiter keeps a target that fails every other request from flooding the log.
	warningLimiter *rate.Limiter
	ownerFailures  peer.Tracker[clustermap.SetID]

	// viewLock is held while a view of the database is read, and while the claims of finished
	// records end. Otherwise a scan could claim a record that only its view still has.
	viewLock                     chan struct{}
	dispatchSignal, finishSignal chan struct{}

	mutex  sync.Mutex
	claims map[uint64]claim // by the hash of the key; a collision only postpones a record
	// oldestUnclaimed has, for each bucket, a time at or before that of each unclaimed record that awaits delivery.
	oldestUnclaimed map[clustermap.BucketID]int64
	oldestReleased  map[clustermap.BucketID]int64 // the same, for the records that were released since the last survey began
	hasSurveyed     bool

	buffer          []catalog.OutboxRecord
	bufferTime      time.Time // at which the buffer's first record arrived, or earlier
	delivered       []catalog.OutboxRecord
	unfinishedCount int
	scan            scanState

	requestCount int
	// detachedCount is the number of records in the batches that have called FreeSlot.
	detachedCount int
	// window limits both the batch size and the concurrency. It is 1 after a failure and doubles with each success,
	// so a target that is down gets one request at a time, and a record that it refuses holds up no other.
	window       int
	failureCount int // identifies the current retry delay
	backoff      wait.Backoff
	retryTime    time.Time
	lastError    error
}

type claim struct {
	bucket     clustermap.BucketID
	commitTime int64
}

// plannedBatch is the work of one request.
type plannedBatch struct {
	records      []catalog.OutboxRecord // nil if a scan has to read them
	size         int
	failureCount int
}

func newRunner(o *setOutbox, id destination) *runner {
	return &runner{
		setOutbox: o, destination: id, sender: o.config.Senders[id.kind], metrics: o.metrics.getTargetMetrics(id.getLabel()),
		viewLock: make(chan struct{}, 1), dispatchSignal: make(chan struct{}, 1), finishSignal: make(chan struct{}, 1),
		claims:          map[uint64]claim{},
		oldestUnclaimed: map[clustermap.BucketID]int64{}, oldestReleased: map[clustermap.BucketID]int64{},
		warningLimiter: rate.NewLimiter(rate.Every(time.Minute), 1),
		window:         maxWindow, backoff: wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay},
		scan: scanState{backoff: wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}},
	}
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// claimRecord returns false if the record is claimed already. The caller holds the mutex.
func (r *runner) claimRecord(stored *catalog.OutboxRecord) bool {
	hash := xxh3.Hash(stored.Key)
	_, isClaimed := r.claims[hash]
	if !isClaimed {
		r.claims[hash] = claim{stored.Key.Bucket(), stored.CommitTime}
	}
	return !isClaimed
}

// endClaims is for records that need no further delivery by this set.
func (r *runner) endClaims(records []catalog.OutboxRecord) {
	r.viewLock <- struct{}{}
	defer func() { <-r.viewLock }()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range records {
		delete(r.claims, xxh3.Hash(records[index].Key))
	}
}

// releaseClaims leaves records to a later scan.
func (r *runner) releaseClaims(records []catalog.OutboxRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range records {
		delete(r.claims, xxh3.Hash(records[index].Key))
		r.recordUnclaimed(&records[index])
	}
	sendSignal(r.dispatchSignal)
}

// recordUnclaimed requests a scan for a record. The caller holds the mutex.
func (r *runner) recordUnclaimed(stored *catalog.OutboxRecord) {
	r.scan.isRequested = true
	keepEarliest(r.oldestUnclaimed, stored.Key.Bucket(), stored.CommitTime)
	keepEarliest(r.oldestReleased, stored.Key.Bucket(), stored.CommitTime)
}

func keepEarliest(times map[clustermap.BucketID]int64, bucket clustermap.BucketID, commitTime int64) {
	if earliest, exists := times[bucket]; !exists || commitTime < earliest {
		times[bucket] = commitTime
	}
}

func (r *runner) bufferRecords(records []catalog.OutboxRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.buffer) == 0 {
		r.bufferTime = time.Now()
	}
	for index := range records {
		if len(r.buffer) >= maxBufferedRecords {
			r.recordUnclaimed(&records[index])
		} else if r.claimRecord(&records[index]) {
			r.buffer = append(r.buffer, records[index])
		}
	}
	sendSignal(r.dispatchSignal)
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

// takeBatch returns a batch, or else the time at which one is due, or else zero values. New and old records take turns.
func (r *runner) takeBatch(limits Limits) (_ *plannedBatch, dueTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if r.requestCount >= min(limits.Concurrency, r.window) || r.unfinishedCount >= maxUnfinishedRecords {
		return nil, time.Time{}
	}
	if now.Before(r.retryTime) {
		return nil, r.retryTime
	}
	next := &plannedBatch{size: min(limits.BatchSize, r.window), failureCount: r.failureCount}
	if len(r.buffer) > 0 {
		dueTime = r.bufferTime.Add(batchDelay)
	}
	isBufferDue := len(r.buffer) >= next.size || len(r.buffer) > 0 && !now.Before(dueTime)
	scanTime := r.scan.getDueTime(now)
	switch isScanDue := !scanTime.IsZero() && !now.Before(scanTime); {
	case isScanDue && (!isBufferDue || !r.scan.hadLastTurn):
		r.scan.isReading, r.scan.hadLastTurn = true, true
	case isBufferDue:
		count := min(next.size, len(r.buffer))
		next.records, r.scan.hadLastTurn = slices.Clone(r.buffer[:count]), false
		clear(r.buffer[:count])
		r.buffer = r.buffer[count:]
	case !scanTime.IsZero() && (dueTime.IsZero() || scanTime.Before(dueTime)):
		return nil, scanTime
	default:
		return nil, dueTime
	}
	r.requestCount++
	return next, time.Time{}
}

func (r *runner) deliverBatch(b *plannedBatch) {
	isScanned := b.records == nil
	if isScanned {
		b.records = r.readScanBatch(b.size)
	}
	sorted := r.sortRecords(b.records)
	r.releaseClaims(sorted.unknown)
	if len(sorted.elsewhere) > 0 {
		r.endClaims(sorted.elsewhere)
	}
	r.queueFinish(sorted.dropped)
	r.metrics.dropped.Add(float64(len(sorted.dropped)))
	sent := &Batch{Target: r.target, Records: sorted.pending, runner: r, isSettled: make([]atomic.Bool, len(sorted.pending))}
	defer sent.endBatch()
	if len(sent.Records) == 0 {
		return
	}
	err := r.sender.Send(r.ctx, sent)
	remaining := sent.listRemaining()
	if hasProgress := sent.hasProgress.Load(); hasProgress || len(remaining) > 0 { // A postponed batch says nothing about the target.
		r.recordResult(b, isScanned, hasProgress, err)
	}
	if err == nil {
		r.finishAcknowledged(remaining)
	} else {
		r.releaseClaims(remaining)
	}
}

func (r *runner) finishAcknowledged(records []catalog.OutboxRecord) {
	r.metrics.recordDelivery(records, r.config.Now())
	r.queueFinish(records)
}

// recordResult starts no retry delay if the target has acknowledged a part of the batch.
func (r *runner) recordResult(b *plannedBatch, isScanned, hasProgress bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.ctx.Err() != nil:
		return
	case err == nil || hasProgress:
		r.window = min(2*r.window, maxWindow)
		if r.backoff.Reset(); isScanned {
			r.scan.backoff.Reset()
		}
	case b.failureCount == r.failureCount: // requests that fail together count once
		r.failureCount++
		r.window, r.retryTime = 1, time.Now().Add(r.backoff.NextDelay())
	}
	if err != nil && r.lastError == nil && r.warningLimiter.Allow() {
		r.config.Logger.Warn("delivery failed, and will be retried", "set", r.set.ID(), "target", r.getLabel(), "error", err)
	}
	if r.lastError = err; err != nil {
		r.metrics.failedRequests.Inc()
	}
}
