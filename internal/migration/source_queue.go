package migration

import (
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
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
	// requests has the last refused call of tryStartStream for each target.
	requests map[clustermap.SetID]streamRequest
}

// streamRequest describes a flow that waits for the source's disks.
type streamRequest struct {
	// sharePerStream is the flow's share of the walk's remaining work, divided by the streams that it asks for.
	sharePerStream float64
	time           time.Time
}

// tryStartStream reports whether the flow to target, which has streamCount streams and sourceShare of the remaining
// work, may start another. Its first always may. The others start in proportion to the shares, so that the flows
// end together: a target's disks cannot make up for the time in which the source has served only other targets.
func (q *sourceQueue) tryStartStream(target clustermap.SetID, streamCount int, sourceShare float64) bool {
	count, isHardDisk := q.countWaitingRuns()
	request := streamRequest{sourceShare / float64(streamCount+1), time.Now()}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.requests, target)
	if isHardDisk && streamCount > 0 &&
		(count >= maxWaitingRuns || time.Since(q.startTime) < streamStartInterval || q.hasPrecedingRequest(request)) {
		if q.requests == nil {
			q.requests = map[clustermap.SetID]streamRequest{}
		}
		q.requests[target] = request
		return false
	}
	q.startTime = time.Now()
	return true
}

// hasPrecedingRequest reports whether another flow precedes request. One that has stopped asking waits for something else.
func (q *sourceQueue) hasPrecedingRequest(request streamRequest) bool {
	for _, other := range q.requests {
		if other.sharePerStream > request.sharePerStream && time.Since(other.time) <= 2*admissionInterval {
			return true
		}
	}
	return false
}

// limitFirstStreams raises the limit of paced streams to streamLimit over pacedStartDuration.
// On hard disks, tryStartStream spaces them instead.
func (q *sourceQueue) limitFirstStreams(streamLimit int, walkDuration time.Duration) int {
	if _, isHardDisk := q.countWaitingRuns(); isHardDisk || walkDuration >= pacedStartDuration {
		return streamLimit
	}
	return 1 + int(time.Duration(streamLimit)*walkDuration/pacedStartDuration)
}
