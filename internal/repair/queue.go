package repair

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// maxQueuedExtents bounds memory. Inventories and scrubs find the rest again.
	maxQueuedExtents = 1 << 16
	maxListedExtents = 100
	minRetryDelay    = 2 * time.Second
	maxRetryDelay    = 30 * time.Minute
)

type queuedRepair struct {
	scope           extent.RepairScope
	retryTime       time.Time
	retryDelay      time.Duration
	isUnrecoverable bool
}

// repairQueue holds the extents that are known to need repair.
type repairQueue struct {
	mutex   sync.Mutex
	entries map[record.ExtentID]queuedRepair
}

func newRepairQueue() *repairQueue { return &repairQueue{entries: map[record.ExtentID]queuedRepair{}} }

func (q *repairQueue) add(id record.ExtentID, scope extent.RepairScope) {
	q.update(id, func(entry *queuedRepair) { entry.scope = max(entry.scope, scope) })
}

func (q *repairQueue) update(id record.ExtentID, change func(*queuedRepair)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if entry, exists := q.entries[id]; exists || len(q.entries) < maxQueuedExtents {
		change(&entry)
		q.entries[id] = entry
	}
}

// recordResult removes an extent after a repair that covered its scope, or schedules a retry after a failure.
func (q *repairQueue) recordResult(id record.ExtentID, scope extent.RepairScope, err error) {
	if errors.Is(err, extent.ErrUnrecoverable) {
		scope = extent.RepairAll // The lost stripes may now be holes in files of the full size.
	}
	if err != nil {
		q.update(id, func(entry *queuedRepair) {
			entry.scope, entry.isUnrecoverable = max(entry.scope, scope), errors.Is(err, extent.ErrUnrecoverable)
			entry.retryDelay = min(max(2*entry.retryDelay, minRetryDelay), maxRetryDelay)
			entry.retryTime = time.Now().Add(entry.retryDelay)
		})
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.entries[id].scope <= scope {
		delete(q.entries, id)
	}
}

func (q *repairQueue) retryAll() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for id, entry := range q.entries {
		entry.retryTime, entry.retryDelay = time.Time{}, 0
		q.entries[id] = entry
	}
}

func (q *repairQueue) listDue() map[record.ExtentID]extent.RepairScope {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	due, now := map[record.ExtentID]extent.RepairScope{}, time.Now()
	for id, entry := range q.entries {
		if !entry.retryTime.After(now) {
			due[id] = entry.scope
		}
	}
	return due
}

func (q *repairQueue) summarize() (pendingCount int, unrecoverable []record.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for id, entry := range q.entries {
		if entry.isUnrecoverable {
			unrecoverable = append(unrecoverable, id)
		}
	}
	slices.Sort(unrecoverable)
	return len(q.entries), unrecoverable[:min(len(unrecoverable), maxListedExtents)]
}
