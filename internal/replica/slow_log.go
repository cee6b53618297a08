package replica

import "time"

const (
	// A leader's log write is slow if it takes minSlowWrite, and slowWriteFactor times as long as the followers need to commit it.
	// Overload slows all voters alike, so it makes no write slow.
	minSlowWrite    = 50 * time.Millisecond
	slowWriteFactor = 5
	// A log is slow after minSlowWriteCount such writes in a row, which together have taken minSlowPeriod.
	minSlowWriteCount = 2
	minSlowPeriod     = 400 * time.Millisecond
	// It is no longer slow after minQuickWriteCount writes in a row that would not have been.
	minQuickWriteCount = 8
)

// slowLogDetector notices that a leader's device is much slower than those of its followers, although no write stalls.
type slowLogDetector struct {
	// These describe the write in progress. lastIndex is zero unless it has entries of a leader.
	lastIndex  uint64
	commitTime time.Time

	slowCount, quickCount int
	slowPeriod            time.Duration
	// limit is the duration above which a write is slow. It is zero unless the log is.
	limit time.Duration
}

func (d *slowLogDetector) startWrite(lastIndex uint64) {
	d.lastIndex, d.commitTime = lastIndex, time.Time{}
}

// observeCommit may count the write's own acknowledgement only after finishWrite.
func (d *slowLogDetector) observeCommit(commitIndex uint64, now time.Time) {
	if d.lastIndex != 0 && commitIndex >= d.lastIndex && d.commitTime.IsZero() {
		d.commitTime = now
	}
}

func (d *slowLogDetector) finishWrite(startTime, now time.Time) {
	duration := now.Sub(startTime)
	switch limit := max(minSlowWrite, slowWriteFactor*d.commitTime.Sub(startTime)); {
	case d.isSlow() && duration >= d.limit:
		d.quickCount = 0
	case d.isSlow():
		if d.quickCount++; d.quickCount >= minQuickWriteCount {
			*d = slowLogDetector{}
		}
	case d.lastIndex == 0:
	case d.commitTime.IsZero() || duration < limit:
		d.slowCount, d.slowPeriod = 0, 0
	default:
		if d.slowCount, d.slowPeriod = d.slowCount+1, d.slowPeriod+duration; d.slowCount >= minSlowWriteCount && d.slowPeriod >= minSlowPeriod {
			d.limit = limit
		}
	}
	d.lastIndex = 0
}

func (d *slowLogDetector) isSlow() bool { return d.limit != 0 }
