package replica

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/reserve"
)

const (
	// The log is truncated to targetSegmentCount segments, which hold LogBytes.
	targetSegmentCount = 8
	// A leader keeps more for a follower that lags, and still more while one
	// restores a snapshot, which it would otherwise have to do again.
	laggingSegmentCount   = 4 * targetSegmentCount
	restoringSegmentCount = 64 * targetSegmentCount
	// maxSpareSegments bounds the released segments that are kept for recycling.
	maxSpareSegments = 4
	// laggingFollowerTimeout outlasts the reboot of a machine, which then needs no snapshot.
	laggingFollowerTimeout = 10 * time.Minute
	// After idleLogTimeout without a write, the log is truncated to one segment.
	idleLogTimeout = 30 * time.Second
)

type truncation struct {
	flushedIndex  uint64 // the state machine is durable up to here
	flushing      bool
	lastWriteTime time.Time
	nextCheckTime time.Time
}

func (l *raftLoop) recordLogWrite(isNewSegment bool) {
	l.truncation.lastWriteTime = l.now
	if isNewSegment {
		l.truncation.nextCheckTime = l.now
		select {
		case l.group.segmentStarted <- struct{}{}:
		default:
		}
	}
}

// advanceTruncation evicts cached entries and releases old segments. A release needs no other
// copy: this replica's state machine holds the segment's entries durably.
func (l *raftLoop) advanceTruncation() time.Time {
	storage, t := l.storage, &l.truncation
	storage.EvictEntries(l.followers.getReplicatedIndex(l.storage, l.now.Add(-checkQuorumInterval)))
	if storage.CountSegments() <= 1 && !storage.HasReadWindows() {
		return time.Time{}
	}
	if l.now.Before(t.nextCheckTime) {
		return t.nextCheckTime
	}
	t.nextCheckTime = l.now.Add(idleLogTimeout / 4)
	if l.followers.getReplicatedIndex(l.storage, l.now.Add(-checkQuorumInterval)) >= storage.GetEvictedIndex() {
		storage.DropReadWindows()
	}
	limit, spareLimit, level := targetSegmentCount, maxSpareSegments, l.group.getLocalSpace().Level
	switch {
	case l.recovery.polling && level < reserve.LevelFull: // Its terms may be the evidence of a rollback.
		return t.nextCheckTime
	case l.now.Sub(t.lastWriteTime) >= idleLogTimeout:
		limit, spareLimit = 1, 0
	case level >= reserve.LevelFull:
		limit, spareLimit = fullSegmentCount, 0
	}
	// The segments of a discarded log stay until a leader has supplied what replaces them.
	for storage.CountSegments() > limit && storage.GetLast().Index > 0 {
		count, end := storage.CountSegments(), storage.GetOldestSegmentEnd()
		isNeededByFollower := count <= laggingSegmentCount && end > l.followers.getReplicatedIndex(l.storage, l.now.Add(-laggingFollowerTimeout)) ||
			count <= l.group.getRestoringSegmentLimit() &&
				(l.followers.isNeededAfterSnapshot(end, l.now) || l.group.isRetained(l.state.Membership.Generation, end, count))
		if end > storage.AppliedIndex || isNeededByFollower && level < reserve.LevelDepleted {
			break
		}
		if end > max(t.flushedIndex, bootstrapIndex) {
			l.startFlush()
			break
		}
		write := l.appender.pending
		write.released, write.spareLimit = append(write.released, storage.DropOldestSegment()), spareLimit
		l.saveState() // as DropOldestSegment requires
	}
	return t.nextCheckTime
}

// getRestoringSegmentLimit leaves two thirds of a low filesystem's room to its other users, such as the staging of uploads.
func (g *Group) getRestoringSegmentLimit() int {
	space := g.getLocalSpace()
	if space.Level == reserve.LevelNormal {
		return restoringSegmentCount
	}
	return int(min(max(space.AvailableBytes/2/g.getSegmentBytes(), laggingSegmentCount), restoringSegmentCount))
}

func (l *raftLoop) startFlush() {
	g, t := l.group, &l.truncation
	if t.flushing || l.restoring {
		return
	}
	t.flushing = true
	node := l.raft
	g.goroutines.Go(func() {
		index, err := g.config.StateMachine.Flush()
		if err != nil {
			g.Fail(fmt.Errorf("flush the state machine: %w", err))
			return
		}
		g.events.push(func() {
			t.flushing = false
			if node == l.raft && index > t.flushedIndex {
				t.flushedIndex, t.nextCheckTime = index, l.now
			}
		})
	})
}
