package migration

import (
	"sync"
	"time"
)

// sourceQueue starts the streams of a source on hard disks no faster than those deliver.
//
// More streams would only share the disks. All would then read at the same time while
// the targets idle, and write and verify at the same time while the source idles.
type sourceQueue struct {
	// countWaitingRuns describes the leader's drive, which stands for all. Each has a cell of nearly every stripe.
	countWaitingRuns func() (count int, isHardDisk bool)

	mutex     sync.Mutex
	startTime time.Time // of the last stream
}

// tryStartStream reports whether a stream may start. If isRequired, it always may.
func (q *sourceQueue) tryStartStream(isRequired bool) bool {
	count, isHardDisk := q.countWaitingRuns()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if isHardDisk && !isRequired && (count >= maxWaitingRuns || time.Since(q.startTime) < streamStartInterval) {
		return false
	}
	q.startTime = time.Now()
	return true
}

// limitFirstStreams raises the limit of paced streams to streamLimit over pacedStartDuration.
// On hard disks, tryStartStream spaces them instead.
func (q *sourceQueue) limitFirstStreams(streamLimit int, walkDuration time.Duration) int {
	if _, isHardDisk := q.countWaitingRuns(); isHardDisk || walkDuration >= pacedStartDuration {
		return streamLimit
	}
	return 1 + int(time.Duration(streamLimit)*walkDuration/pacedStartDuration)
}
