package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// cursor is a position in one traversal of a runner's stored records.
type cursor struct {
	queues []catalog.OutboxQueue // that remain
	after  record.Key            // within the first
}

// scanState is the traversal that feeds unclaimed records to the batches. It continues after a failed batch.
type scanState struct {
	cursor
	isRequested bool // an unclaimed record may be behind the cursor
	isReading   bool
	// hasEvicted means that more records have failed since the last traversal than the retries can hold.
	hasEvicted bool
	beginTime  time.Time // of the present traversal
	// failedDelayEnd postpones the next traversal after one with evictions, until an old record is delivered.
	failedDelayEnd time.Time
	// backoff spaces the traversals that deliver nothing.
	backoff   wait.Backoff
	startTime time.Time // the earliest of the next traversal
}

// getDueTime returns the time of the scan's next batch, or zero if it has none.
func (s *scanState) getDueTime(now time.Time) time.Time {
	switch {
	case s.isReading || len(s.queues) == 0 && !s.isRequested:
		return time.Time{}
	case len(s.queues) > 0:
		return now
	}
	return getLater(now, getLater(s.startTime, s.failedDelayEnd))
}

func (s *scanState) endFailedDelay() { s.hasEvicted, s.failedDelayEnd = false, time.Time{} }

// countStored returns the number of stored records of each of the runner's queues.
func (r *runner) countStored() map[catalog.OutboxQueue]int64 {
	return r.set.CountTargetRecords(r.kind, r.target)
}

// countClaimed returns the number of claims for each bucket. The caller holds the mutex.
func (r *runner) countClaimed() map[clustermap.BucketID]int64 {
	counts := map[clustermap.BucketID]int64{}
	for _, claimed := range r.claims {
		counts[claimed.bucket]++
	}
	return counts
}

func (r *runner) newCursor() cursor {
	return cursor{queues: slices.SortedFunc(maps.Keys(r.countStored()), func(a, b catalog.OutboxQueue) int {
		return cmp.Compare(a.Bucket, b.Bucket)
	})}
}

// readUnclaimed advances c by up to limit unclaimed records, and claims them if shouldClaim is set.
func (r *runner) readUnclaimed(c *cursor, limit int, shouldClaim bool) (records []catalog.OutboxRecord, err error) {
	r.viewLock <- struct{}{}
	defer func() { <-r.viewLock }()
	for len(c.queues) > 0 && len(records) < limit && err == nil {
		err = r.set.ScanOutbox(c.queues[0], c.after, func(stored catalog.OutboxRecord) bool {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if _, isClaimed := r.claims[xxh3.Hash(stored.Key)]; !isClaimed && (!shouldClaim || r.claimRecord(&stored)) {
				records = append(records, stored)
			}
			c.after = stored.Key
			return len(records) < limit
		})
		if len(records) < limit {
			c.queues, c.after = c.queues[1:], nil
		}
	}
	return records, err
}

// readScanBatch runs while scanState.isReading is set. So only one batch waits for the background budget, which new records never pass.
func (r *runner) readScanBatch(size int, recordCost int64) []catalog.OutboxRecord {
	r.mutex.Lock()
	if len(r.scan.queues) == 0 {
		r.scan.cursor, r.scan.isRequested, r.scan.beginTime = r.newCursor(), false, time.Now()
	}
	position := r.scan.cursor
	r.mutex.Unlock()
	records, err := r.readUnclaimed(&position, size, true)
	if err == nil {
		err = r.set.AdmitBacklog(r.ctx, int64(len(records))*recordCost)
	}
	if err != nil { // the replica has stopped, so the term ends
		r.releaseClaims(records)
		records, position = nil, cursor{}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.scan.cursor, r.scan.isReading = position, false; len(position.queues) == 0 {
		now := time.Now()
		if r.scan.hasEvicted { // The next traversal would mostly repeat the failures of this one.
			r.scan.failedDelayEnd = now.Add(min(failedScanIdleRatio*now.Sub(r.scan.beginTime), maxFailedScanDelay))
		}
		r.scan.startTime, r.scan.hasEvicted = now.Add(r.scan.backoff.NextDelay()), false
	}
	sendSignal(r.dispatchSignal)
	return records
}

// surveyPeriodically surveys the stored records whenever some are unclaimed, which they all are at the start of a term.
func (r *runner) surveyPeriodically() {
	for {
		startTime := time.Now()
		if r.beginSurvey() {
			r.surveyRecords()
		}
		r.mutex.Lock()
		r.hasSurveyed = true
		r.mutex.Unlock()
		if wait.Sleep(r.ctx, max(minSurveyInterval, min(surveyIdleRatio*time.Since(startTime), time.Minute))) != nil {
			return
		}
	}
}

// beginSurvey reports whether the set stores an unclaimed record. It first releases the dropped records
// in the buffer and among the retries, which no batch takes while the target is down.
func (r *runner) beginSurvey() (hasUnclaimed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	releaseDropped := func(stored catalog.OutboxRecord) bool {
		isDropped := r.sender.IsDropped(&stored)
		if isDropped {
			delete(r.claims, xxh3.Hash(stored.Key))
		}
		return isDropped
	}
	r.buffer = slices.DeleteFunc(r.buffer, releaseDropped)
	r.retries.removeRecords(releaseDropped)
	clear(r.oldestReleased)
	claimedCounts := r.countClaimed()
	for queue, storedCount := range r.countStored() {
		hasUnclaimed = hasUnclaimed || storedCount > claimedCounts[queue.Bucket]
	}
	if !hasUnclaimed && !r.scan.isRequested && len(r.scan.queues) == 0 {
		clear(r.oldestUnclaimed)
	}
	return hasUnclaimed
}

// surveyRecords reads all unclaimed records without waiting for the target. It finishes the dropped ones,
// finds the age of the others, and requests a scan for them.
func (r *runner) surveyRecords() {
	oldest := map[clustermap.BucketID]int64{}
	for position := r.newCursor(); len(position.queues) > 0 && r.ctx.Err() == nil; {
		records, err := r.readUnclaimed(&position, catalog.MaxOutboxReferences, false)
		if err != nil {
			return
		}
		sorted := r.sortRecords(records)
		for _, group := range r.groupByOwner(sorted.dropped) {
			if r.finishGroup(group) != nil {
				return
			}
			r.metrics.dropped.Add(float64(len(group.records)))
		}
		r.mutex.Lock()
		for _, stored := range slices.Concat(sorted.pending, sorted.unknown) {
			keepEarliest(oldest, stored.Key.Bucket(), stored.CommitTime)
			keepEarliest(r.oldestUnclaimed, stored.Key.Bucket(), stored.CommitTime)
			r.scan.isRequested = true
		}
		r.mutex.Unlock()
		sendSignal(r.dispatchSignal)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for bucket, commitTime := range r.oldestReleased {
		keepEarliest(oldest, bucket, commitTime)
	}
	r.oldestUnclaimed = oldest
}

// listBacklogs omits the queues whose stored records are all known to be finished at another owner.
func (r *runner) listBacklogs() (backlogs []catalog.Backlog) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	claimedCounts, oldest, now := r.countClaimed(), map[clustermap.BucketID]int64{}, r.config.Now()
	for _, claimed := range r.claims {
		keepEarliest(oldest, claimed.bucket, claimed.commitTime)
	}
	for queue, storedCount := range r.countStored() {
		backlog := catalog.Backlog{OutboxQueue: queue, Count: min(storedCount, claimedCounts[queue.Bucket]), IsFull: r.set.IsBacklogFull(queue)}
		if commitTime, hasUnclaimed := r.oldestUnclaimed[queue.Bucket]; storedCount > backlog.Count && (hasUnclaimed || !r.hasSurveyed) {
			if backlog.Count = storedCount; hasUnclaimed {
				keepEarliest(oldest, queue.Bucket, commitTime)
			}
		}
		if commitTime, isKnown := oldest[queue.Bucket]; isKnown {
			backlog.Age = max(0, now.Sub(time.Unix(0, commitTime)))
		}
		if r.lastError != nil {
			backlog.LastError = r.lastError.Error()
		}
		if backlog.Count > 0 {
			backlogs = append(backlogs, backlog)
		}
	}
	return backlogs
}
