package repair

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// maxListedExtents keeps a status small.
	maxListedExtents = 100
	// The delay of a failed repair doubles from minRetryDelay. A returning drive cancels it.
	minRetryDelay = 2 * time.Second
	maxRetryDelay = 30 * time.Minute
	// stuckTailDelay is how long the repairs of a tail may fail. It outlasts the reboot of a node. Meanwhile
	// the journals protect the tail with room of its own.
	stuckTailDelay = 4 * time.Minute
	// retryTimeSteps rounds a retry time up by at most an eighth of its delay, so that extents share their state.
	retryTimeSteps = 8
)

// damage is what is known to be wrong with an extent.
type damage struct {
	scope extent.RepairScope
	// members are those whose shard or tail is not known to be complete.
	members extent.MemberSet
	// hasTail means that journals hold some of its bytes, which a repair protects even while members are down.
	hasTail bool
}

func (d *damage) merge(other damage) {
	d.scope, d.members, d.hasTail = max(d.scope, other.scope), d.members|other.members, d.hasTail || other.hasTail
}

// repairState is all that the queue knows about an extent. Times count from the queue's creation.
type repairState struct {
	damage
	layout       extent.MemberSet
	parityShards int

	isUnrecoverable bool
	// isSalvaged means that a rewrite has left only references to ranges that have lost more than the parity.
	isSalvaged bool
	// isRestagingRefused is from the last attempt, as in extent.RepairResult.
	isRestagingRefused bool
	// isUnreferenced extents count as damaged until they are dropped, because a record may still be committed.
	isUnreferenced bool
	// forcedCloseTime, if not 0, is when an open extent is closed without its writer, or an unreferenced one is repaired.
	forcedCloseTime       time.Duration
	retryTime, retryDelay time.Duration
	// stuckTime, if not 0, is stuckTailDelay after the first failed repair of a tail. A drive that returns does not postpone it.
	stuckTime time.Duration
}

// addDamage does not let new damage wait for the retry of the old, which may be half an hour away.
func (s *repairState) addDamage(found damage) {
	if found.members&^s.members != 0 {
		s.retryTime, s.retryDelay = 0, 0
	}
	s.merge(found)
}

// countLostShards counts the shards that are incomplete or unreachable.
func (s *repairState) countLostShards(offline extent.MemberSet) int {
	return ((s.members | offline) & s.layout).CountMembers()
}

// countSpareShards returns how many more shards the extent can lose.
func (s *repairState) countSpareShards(offline extent.MemberSet) int {
	return s.parityShards - s.countLostShards(offline)
}

func (s *repairState) getClass(offline extent.MemberSet) admission.Class {
	return admission.GetRepairClass(s.countLostShards(offline), s.parityShards)
}

// lacksOnlyOfflineShards reports whether a repair has completed the extent on all members that are online.
func (s *repairState) lacksOnlyOfflineShards(offline extent.MemberSet) bool {
	return s.retryDelay > 0 && s.members != 0 && s.members&^offline == 0
}

// isDue is false for an extent that only the return of a member can improve.
func (s *repairState) isDue(now time.Duration, offline extent.MemberSet) bool {
	return s.retryTime <= now && (s.hasTail || !s.lacksOnlyOfflineShards(offline))
}

// repairAttempt is an extent that has left the queue for a repair.
type repairAttempt struct {
	id record.ExtentID
	repairState
}

type runningRepair struct {
	repairState
	// added is the damage found since the repair began. Its result does not cover that.
	added damage
}

// repairQueue holds every extent that is known to need repair. It has no capacity, so no report is
// ever dropped: extents with equal states share a bitmap, in which each takes at most a few bytes.
// There are few distinct states, because drives fail whole and retry times are rounded.
type repairQueue struct {
	startTime time.Time

	mutex   sync.Mutex
	waiting map[repairState]*roaring64.Bitmap // none is empty
	running map[record.ExtentID]*runningRepair
	// drainEnd is above the extents that a drain waits for. Their tails are stuck after one failed repair.
	drainEnd record.ExtentID
}

func newRepairQueue() *repairQueue {
	return &repairQueue{
		startTime: time.Now(),
		waiting:   map[repairState]*roaring64.Bitmap{},
		running:   map[record.ExtentID]*runningRepair{},
	}
}

func (q *repairQueue) getNow() time.Duration { return time.Since(q.startTime) }

// getTimeAfter returns a time at least delay from now.
func (q *repairQueue) getTimeAfter(delay time.Duration) time.Duration {
	step := delay / retryTimeSteps
	return (q.getNow() + delay + step - 1).Truncate(step)
}

func (q *repairQueue) insertExtent(id record.ExtentID, state repairState) {
	if q.waiting[state] == nil {
		q.waiting[state] = roaring64.New()
	}
	q.waiting[state].Add(uint64(id))
}

func (q *repairQueue) removeExtent(id record.ExtentID, state repairState) {
	ids := q.waiting[state]
	ids.Remove(uint64(id))
	if ids.IsEmpty() {
		delete(q.waiting, state)
	}
}

func (q *repairQueue) findWaiting(id record.ExtentID) (repairState, bool) {
	for state, ids := range q.waiting {
		if ids.Contains(uint64(id)) {
			return state, true
		}
	}
	return repairState{}, false
}

// isRetryDelayed reports whether the extent waits for another attempt after an incomplete repair.
func (q *repairQueue) isRetryDelayed(id record.ExtentID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state, _ := q.findWaiting(id)
	return state.retryDelay > 0
}

// hasOnlyLostRanges reports whether the last repair of an extent has found too few shards, and its readable bodies are copied out.
func (q *repairQueue) hasOnlyLostRanges(id record.ExtentID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state, _ := q.findWaiting(id)
	return state.isUnrecoverable && state.isSalvaged
}

// markSalvaged sets isSalvaged if the extent is queued.
func (q *repairQueue) markSalvaged(id record.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if running := q.running[id]; running != nil {
		running.isSalvaged = true
	} else if state, isQueued := q.findWaiting(id); isQueued {
		q.removeExtent(id, state)
		state.isSalvaged = true
		q.insertExtent(id, state)
	}
}

func (q *repairQueue) addDamage(descriptor extent.Descriptor, found damage) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if running := q.running[descriptor.ID]; running != nil {
		running.merge(found)
		running.added.merge(found)
		return
	}
	state, isQueued := q.findWaiting(descriptor.ID)
	if isQueued {
		q.removeExtent(descriptor.ID, state)
	} else {
		state.layout, state.parityShards = extent.NewMemberSet(descriptor.Layout.Members), descriptor.Layout.ParityShards
		state.isUnreferenced = descriptor.LiveBytes == 0
	}
	state.addDamage(found)
	q.insertExtent(descriptor.ID, state)
}

func (q *repairQueue) startRepair(id record.ExtentID, state repairState) repairAttempt {
	q.removeExtent(id, state)
	q.running[id] = &runningRepair{repairState: state}
	return repairAttempt{id, state}
}

// startNext takes the due extent with the fewest spare shards, if those are at most maxSpareShards. Among
// equals it takes the lowest ID, whose files are near the previous one's. The caller must call finishRepair.
func (q *repairQueue) startNext(offline extent.MemberSet, maxSpareShards int) (attempt repairAttempt, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.getNow()
	for state, ids := range q.waiting {
		spareShards, id := state.countSpareShards(offline), record.ExtentID(ids.Minimum())
		if !state.isDue(now, offline) || spareShards > maxSpareShards {
			continue
		}
		if !isFound || cmp.Or(cmp.Compare(spareShards, attempt.countSpareShards(offline)), cmp.Compare(id, attempt.id)) < 0 {
			attempt, isFound = repairAttempt{id, state}, true
		}
	}
	if isFound {
		q.startRepair(attempt.id, attempt.repairState)
	}
	return attempt, isFound
}

// startExtent takes one extent, whether or not it is due. It fails with errPostponed if its repair is running.
func (q *repairQueue) startExtent(id record.ExtentID) (attempt repairAttempt, isQueued bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.running[id] != nil {
		return attempt, true, errPostponed
	}
	state, isQueued := q.findWaiting(id)
	if isQueued {
		attempt = q.startRepair(id, state)
	}
	return attempt, isQueued, nil
}

// finishRepair takes the updated attempt. It removes the extent after a success, and delays the retry after a failure.
func (q *repairQueue) finishRepair(attempt repairAttempt, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	added, state := q.running[attempt.id].added, attempt.repairState
	state.isSalvaged = q.running[attempt.id].isSalvaged
	delete(q.running, attempt.id)
	switch {
	case err == nil && added.members == 0:
		return
	case err == nil:
		state = repairState{layout: state.layout, parityShards: state.parityShards}
	case errors.Is(err, errPostponed):
		state.retryTime = q.getTimeAfter(postponementDelay)
	default:
		state.isUnrecoverable, state.forcedCloseTime = errors.Is(err, extent.ErrUnrecoverable), 0
		state.retryDelay = wait.DoubleDelay(state.retryDelay, minRetryDelay, maxRetryDelay)
		state.retryTime = q.getTimeAfter(state.retryDelay)
		if state.hasTail && state.stuckTime == 0 {
			state.stuckTime = q.getTimeAfter(stuckTailDelay)
		}
	}
	state.addDamage(added)
	q.insertExtent(attempt.id, state)
}

// retryAll cancels the delays, because a drive has returned.
// Extents that lack only the shards of offline members keep waiting.
func (q *repairQueue) retryAll(offline extent.MemberSet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous := q.waiting
	q.waiting = map[repairState]*roaring64.Bitmap{}
	for state, ids := range previous {
		if state.isDue(state.retryTime, offline) {
			state.retryTime, state.retryDelay = 0, 0
		}
		if merged := q.waiting[state]; merged != nil {
			ids.Or(merged)
		}
		q.waiting[state] = ids
	}
}

// listWaiting returns the lowest waiting IDs from first on, at most limit of them.
func (q *repairQueue) listWaiting(first record.ExtentID, limit int) (lowest []record.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, ids := range q.waiting {
		iterator := ids.Iterator()
		iterator.AdvanceIfNeeded(uint64(first))
		for count := 0; iterator.HasNext() && count < limit; count++ {
			lowest = append(lowest, record.ExtentID(iterator.Next()))
		}
	}
	slices.Sort(lowest)
	return lowest[:min(len(lowest), limit)]
}

// removeWaiting takes an extent that has been dropped. A running repair finds that out by itself.
func (q *repairQueue) removeWaiting(id record.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if state, isQueued := q.findWaiting(id); isQueued {
		q.removeExtent(id, state)
	}
}

// hasPage reports whether an extent of page is waiting.
func (q *repairQueue) hasPage(page format.Page) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, ids := range q.waiting {
		iterator := ids.Iterator()
		iterator.AdvanceIfNeeded(uint64(page.GetFirstID()))
		if iterator.HasNext() && iterator.PeekNext() <= uint64(page.GetLastID()) {
			return true
		}
	}
	return false
}

type queueSummary struct {
	pendingCount, unrecoverableCount int
	blockedCount                     int               // as Status.BlockedExtents
	unrecoverable                    []record.ExtentID // at most maxListedExtents
	// unsalvaged has the first of the unsalvagedCount unrecoverable extents without isSalvaged.
	unsalvaged      []record.ExtentID
	unsalvagedCount int
	// stuckTails has extents that keep bytes in the journals because a member cannot take its shard,
	// if that has lasted long or the journals lack the room.
	stuckTails []record.ExtentID
	// incomplete leaves unrecoverable extents out: their drives hold all that can be
	// restored, and one lost stripe must not block the replacement of drives for good.
	incomplete extent.MemberSet
	// unreferenced has the entries that the other fields do not count.
	unreferenced map[record.ExtentID]repairState
}

func (s *queueSummary) addExtents(state repairState, ids *roaring64.Bitmap, offline extent.MemberSet, now time.Duration, drainEnd record.ExtentID) {
	if state.isUnreferenced {
		for id := range roaring64.Values(ids) {
			s.unreferenced[record.ExtentID(id)] = state
		}
		return
	}
	s.pendingCount += int(ids.GetCardinality())
	if state.lacksOnlyOfflineShards(offline) && !state.isUnrecoverable && !state.isRestagingRefused {
		s.blockedCount += int(ids.GetCardinality())
	}
	// Without a delay, a drive has returned, perhaps empty, since the last attempt.
	if !state.isUnrecoverable || state.retryDelay == 0 {
		s.incomplete |= state.members
	}
	if state.isUnrecoverable {
		s.unrecoverableCount += int(ids.GetCardinality())
		s.unrecoverable = appendFirstIDs(s.unrecoverable, ids)
		if !state.isSalvaged {
			s.unsalvagedCount, s.unsalvaged = s.unsalvagedCount+int(ids.GetCardinality()), appendFirstIDs(s.unsalvaged, ids)
		}
	} else if state.isRestagingRefused || state.stuckTime != 0 && state.stuckTime <= now {
		s.stuckTails = appendFirstIDs(s.stuckTails, ids)
	} else if state.stuckTime != 0 && drainEnd != 0 {
		s.stuckTails = append(s.stuckTails, slices.DeleteFunc(appendFirstIDs(nil, ids), func(id record.ExtentID) bool { return id >= drainEnd })...)
	}
}

// expediteTails ends stuckTailDelay for the extents below end.
func (q *repairQueue) expediteTails(end record.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.drainEnd = max(q.drainEnd, end)
}

func appendFirstIDs(dst []record.ExtentID, ids *roaring64.Bitmap) []record.ExtentID {
	for iterator, count := ids.Iterator(), 0; iterator.HasNext() && count < maxListedExtents; count++ {
		dst = append(dst, record.ExtentID(iterator.Next()))
	}
	return dst
}

func (q *repairQueue) summarize(offline extent.MemberSet) queueSummary {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	summary := queueSummary{unreferenced: map[record.ExtentID]repairState{}}
	for state, ids := range q.waiting {
		summary.addExtents(state, ids, offline, q.getNow(), q.drainEnd)
	}
	for id, running := range q.running {
		summary.addExtents(running.repairState, roaring64.BitmapOf(uint64(id)), offline, q.getNow(), q.drainEnd)
	}
	slices.Sort(summary.unrecoverable)
	summary.unrecoverable = summary.unrecoverable[:min(len(summary.unrecoverable), maxListedExtents)]
	return summary
}

// countWaiting includes the extents that are not due.
func (q *repairQueue) countWaiting() (count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, ids := range q.waiting {
		count += int(ids.GetCardinality())
	}
	return count
}
