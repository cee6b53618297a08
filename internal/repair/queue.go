package repair

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// maxQueuedExtents bounds memory. Inventories and the drives' reports find the rest again.
	maxQueuedExtents = 1 << 16
	maxListedExtents = 100
	minRetryDelay    = 2 * time.Second
	maxRetryDelay    = 30 * time.Minute
)

// damage is what is known to be wrong with an extent.
type damage struct {
	scope extent.RepairScope
	// members are those whose shard or tail is not known to be complete.
	members extent.MemberSet
}

func (d *damage) merge(other damage) {
	d.scope, d.members = max(d.scope, other.scope), d.members|other.members
}

type queuedRepair struct {
	damage
	// added is the damage found since the running repair began. Its result does not cover that.
	added           damage
	isRunning       bool
	isUnrecoverable bool
	// isUnreferenced extents are not repaired, but stay queued because a record may still be committed.
	isUnreferenced bool
	// closeRequestTime is when the writer of a referenced extent was first asked to close it.
	closeRequestTime time.Time
	retryTime        time.Time
	retryDelay       time.Duration
}

func (e *queuedRepair) isDue() bool { return !e.isRunning && !e.retryTime.After(time.Now()) }

// repairQueue holds the extents that are known to need repair.
type repairQueue struct {
	capacity int

	mutex   sync.Mutex
	entries map[record.ExtentID]*queuedRepair
}

func newRepairQueue(capacity int) *repairQueue {
	return &repairQueue{capacity: capacity, entries: map[record.ExtentID]*queuedRepair{}}
}

// add reports whether the extent is queued. With mayExceedCapacity it always is.
func (q *repairQueue) add(descriptor extent.Descriptor, found damage, mayExceedCapacity bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.entries[descriptor.ID]
	if entry == nil {
		if len(q.entries) >= q.capacity && !mayExceedCapacity {
			return false
		}
		entry = &queuedRepair{isUnreferenced: descriptor.LiveBytes == 0}
		q.entries[descriptor.ID] = entry
	}
	entry.merge(found)
	entry.added.merge(found)
	return true
}

// trimExcess removes entries of ids while the queue is above its capacity, and returns their incomplete members.
func (q *repairQueue) trimExcess(ids []record.ExtentID) (members extent.MemberSet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, id := range ids {
		if entry := q.entries[id]; entry != nil && !entry.isRunning && len(q.entries) > q.capacity {
			members |= entry.members
			delete(q.entries, id)
		}
	}
	return members
}

// startRepair returns a copy of an entry that is due. The caller must pass it to finishRepair.
func (q *repairQueue) startRepair(id record.ExtentID) (attempt queuedRepair, isDue bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.entries[id]
	if entry == nil || !entry.isDue() {
		return attempt, false
	}
	entry.isRunning, entry.added = true, damage{}
	return *entry, true
}

// finishRepair stores the updated copy. It removes the extent after a success, and delays the retry after a failure.
func (q *repairQueue) finishRepair(id record.ExtentID, attempt queuedRepair, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.entries[id]
	switch {
	case err == nil && entry.added == damage{}:
		delete(q.entries, id)
	case err == nil:
		attempt = queuedRepair{}
	case errors.Is(err, errPostponed):
		attempt.retryTime = time.Now().Add(postponementDelay)
	default:
		attempt.isUnrecoverable = errors.Is(err, extent.ErrUnrecoverable)
		attempt.retryDelay = min(max(2*entry.retryDelay, minRetryDelay), maxRetryDelay)
		attempt.retryTime = time.Now().Add(attempt.retryDelay)
	}
	attempt.merge(entry.added)
	*entry, entry.isRunning = attempt, false
}

// retryAll cancels the delays, because a drive has returned.
func (q *repairQueue) retryAll() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entry := range q.entries {
		entry.retryTime, entry.retryDelay = time.Time{}, 0
	}
}

// retryNow makes an extent due, and reports whether it is queued.
func (q *repairQueue) retryNow(id record.ExtentID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.entries[id]
	if entry != nil {
		entry.retryTime = time.Time{}
	}
	return entry != nil
}

func (q *repairQueue) isUnrecoverable(id record.ExtentID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.entries[id] != nil && q.entries[id].isUnrecoverable
}

// listDue puts the extents that lack the most shards first.
func (q *repairQueue) listDue() (due []record.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for id, entry := range q.entries {
		if entry.isDue() {
			due = append(due, id)
		}
	}
	slices.SortFunc(due, func(a, b record.ExtentID) int {
		return cmp.Or(q.entries[b].members.CountMembers()-q.entries[a].members.CountMembers(), cmp.Compare(a, b))
	})
	return due
}

type queueSummary struct {
	pendingCount  int
	unrecoverable []record.ExtentID
	// incomplete leaves unrecoverable extents out: their drives hold all that can be
	// restored, and one lost stripe must not block the replacement of drives for good.
	incomplete extent.MemberSet
	// unreferenced has the entries that the other fields do not count.
	unreferenced map[record.ExtentID]extent.MemberSet
}

func (q *repairQueue) summarize() queueSummary {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	summary := queueSummary{unreferenced: map[record.ExtentID]extent.MemberSet{}}
	for id, entry := range q.entries {
		switch {
		case entry.isUnreferenced:
			summary.unreferenced[id] = entry.members
		case entry.isUnrecoverable:
			summary.unrecoverable = append(summary.unrecoverable, id)
			if entry.retryDelay == 0 { // A drive has returned, perhaps empty, since the last attempt.
				summary.incomplete |= entry.members
			}
		default:
			summary.incomplete |= entry.members
		}
	}
	slices.Sort(summary.unrecoverable)
	summary.pendingCount = len(q.entries) - len(summary.unreferenced)
	summary.unrecoverable = summary.unrecoverable[:min(len(summary.unrecoverable), maxListedExtents)]
	return summary
}
