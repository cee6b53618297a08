package outbox

import (
	"math/bits"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

// retryQueue holds the claimed records of failed batches, each with its own delay. So their failures delay no first attempt.
type retryQueue struct {
	// levels has one queue for each of retryDelays. A record moves to the next when it fails by itself.
	levels [len(retryDelays)][]retriedRecord
	count  int
	// debtTime advances by failureInterval with each failed request below the last level, and goes back with each acknowledged record.
	debtTime time.Time
	// lastLevelTime spaces the requests of the last level, until one of them succeeds.
	lastLevelTime time.Time
	// successCount is the number of retries since one has failed. It enlarges the batches that were split.
	successCount int
}

const lastLevel = len(retryDelays) - 1

type retriedRecord struct {
	catalog.OutboxRecord
	dueTime   time.Time
	batchSize int // the most records with which it may be sent
}

// addRecords returns the records that it has evicted for lack of room. Those have failed most often.
func (q *retryQueue) addRecords(records []catalog.OutboxRecord, level, batchSize int, now time.Time) (evicted []catalog.OutboxRecord) {
	for _, stored := range records {
		q.levels[level] = append(q.levels[level], retriedRecord{stored, now.Add(retryDelays[level]), batchSize})
	}
	q.count += len(records)
	for level := lastLevel; q.count > maxRetriedRecords; level-- {
		evicted = append(evicted, q.takeRecords(level, min(len(q.levels[level]), q.count-maxRetriedRecords))...)
	}
	return evicted
}

func (q *retryQueue) takeRecords(level, count int) []catalog.OutboxRecord {
	records := make([]catalog.OutboxRecord, count)
	for index := range records {
		records[index] = q.levels[level][index].OutboxRecord
	}
	clear(q.levels[level][:count])
	q.levels[level], q.count = q.levels[level][count:], q.count-count
	return records
}

// findNextLevel returns the lowest level that is due, or else the one that will be first. dueTime is zero if the queue is empty.
func (q *retryQueue) findNextLevel(now time.Time) (next int, dueTime time.Time) {
	for level, queued := range q.levels {
		if len(queued) == 0 {
			continue
		}
		permittedTime := q.debtTime.Add(-failureBurst * failureInterval)
		if level == lastLevel {
			permittedTime = q.lastLevelTime
		}
		levelTime := getLater(queued[0].dueTime, permittedTime)
		if !levelTime.After(now) {
			return level, levelTime
		} else if dueTime.IsZero() || levelTime.Before(dueTime) {
			next, dueTime = level, levelTime
		}
	}
	return next, dueTime
}

// takeBatch removes up to size records of a level that is due.
func (q *retryQueue) takeBatch(level, size int, now time.Time) []catalog.OutboxRecord {
	count, growth := 0, min(q.successCount/growthSuccessCount, bits.Len(maxWindow))
	for _, queued := range q.levels[level] {
		if size = min(size, queued.batchSize<<growth); count >= size || queued.dueTime.After(now) {
			break
		}
		count++
	}
	if level == lastLevel {
		q.lastLevelTime = now.Add(min(time.Duration(count)*failureInterval, maxRetryDelay))
	}
	return q.takeRecords(level, count)
}

// removeRecords removes each record for which isRemoved returns true.
func (q *retryQueue) removeRecords(isRemoved func(catalog.OutboxRecord) bool) {
	q.count = 0
	for level := range q.levels {
		q.levels[level] = slices.DeleteFunc(q.levels[level], func(queued retriedRecord) bool { return isRemoved(queued.OutboxRecord) })
		q.count += len(q.levels[level])
	}
}

// addDebt takes a number of failed requests, or a negative one of acknowledged records.
func (q *retryQueue) addDebt(count int, now time.Time) {
	q.debtTime = getLater(q.debtTime, now).Add(time.Duration(count) * failureInterval)
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
