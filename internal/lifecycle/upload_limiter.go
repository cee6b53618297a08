package lifecycle

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// uploadLimiter adapts the transitions of one set to the bandwidth of one route. An upload's timeout is fixed by its
// intent, so too many uploads on one link would all be cancelled. The limiter lowers their concurrency and,
// if a single one is still too slow, raises the timeout of the next.
type uploadLimiter struct {
	mutex         sync.Mutex
	activeWeight  int64
	maxWeight     int64
	timeoutFactor time.Duration
	changeTime    time.Time // of maxWeight or timeoutFactor
	decreaseTime  time.Time // of the last decreaseLoad
	failedSize    int64     // of the upload that caused it
	// fastStartTimes has the start of the latest fast upload, by bits.Len64 of its size.
	fastStartTimes [64]time.Time
	// archiveDelay extends each intent while the archive is too slow for maxIntentAge.
	archiveDelay time.Duration
}

type uploadLimiterKey struct {
	set   clustermap.SetID
	route transitionRoute
}

// getUploadLimiter returns the same limiter for every scan of a set.
func (s *Service) getUploadLimiter(set clustermap.SetID, route transitionRoute) *uploadLimiter {
	limiter, _ := s.uploadLimiters.LoadOrStore(uploadLimiterKey{set, route}, newUploadLimiter())
	return limiter.(*uploadLimiter)
}

func newUploadLimiter() *uploadLimiter {
	return &uploadLimiter{maxWeight: maxTotalWeight, timeoutFactor: 1}
}

// getMaxWeight returns the limit for the weight of the running jobs. A nil limiter never lowers it.
func (l *uploadLimiter) getMaxWeight() int64 {
	if l == nil {
		return maxTotalWeight
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.maxWeight
}

// addWeight records the start of an upload or, with a negative weight, its end.
func (l *uploadLimiter) addWeight(weight int64) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.activeWeight += weight
}

// getTimeout returns the timeout for the upload and the read-back of size bytes.
func (l *uploadLimiter) getTimeout(size int64) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uploadBaseTimeout + l.timeoutFactor*time.Duration(size/minUploadBytesPerSecond)*time.Second
}

func (l *uploadLimiter) getArchiveDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiveDelay
}

// recordArchiveWait takes the age of an intent at the end of its wait for the archive, whether or not that has succeeded.
func (l *uploadLimiter) recordArchiveWait(intentAge time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if intentAge > maxIntentAge {
		l.archiveDelay = min(max(l.archiveDelay, 2*intentAge), maxArchiveDelay)
	} else {
		l.archiveDelay -= l.archiveDelay / archiveDelayDecayDivisor
	}
}

// recordUpload adapts the limits to an upload of size bytes that has just ended with err.
func (l *uploadLimiter) recordUpload(size int64, startTime time.Time, timeout time.Duration, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if startTime.Before(l.decreaseTime) { // it has measured the previous limits
		return
	}
	duration, sizeClass := time.Since(startTime), bits.Len64(uint64(size))
	isFast := err == nil && duration < timeout/4
	increaseInterval := slowUploadIncreaseRatio * duration
	if isFast {
		l.fastStartTimes[sizeClass], increaseInterval = startTime, uploadIncreaseInterval
	}
	fastWeight := l.estimateFastWeight(size, duration, timeout)
	switch {
	case err != nil && duration > timeout/2:
		// If a later upload of a similar or larger size was fast, the link is not the cause.
		if !slices.ContainsFunc(l.fastStartTimes[sizeClass:], startTime.Before) {
			l.decreaseLoad(computeWeight(size), duration >= timeout)
			l.failedSize = size
		}
	// Uploads like the failed one would stay fast at a much higher concurrency, so the link was not the cause.
	case isFast && !startTime.Before(l.changeTime) && fastWeight >= 2*l.maxWeight:
		l.maxWeight, l.changeTime = fastWeight, time.Now()
	case err == nil && time.Since(l.changeTime) >= increaseInterval:
		l.changeTime = time.Now()
		// A body whose timeout is mostly uploadBaseTimeout is too small to measure the bandwidth.
		if isFast && l.timeoutFactor > 1 && timeout >= 2*uploadBaseTimeout {
			l.timeoutFactor /= 2
		} else {
			l.maxWeight = min(l.maxWeight+max(l.maxWeight/4, computeWeight(size)), maxTotalWeight)
		}
	}
}

// estimateFastWeight returns the weight at which an upload of size bytes that took duration, or a larger
// one of failedSize, would take a quarter of timeout if only the bandwidth limits it. The caller holds mutex.
func (l *uploadLimiter) estimateFastWeight(size int64, duration, timeout time.Duration) int64 {
	weight := l.activeWeight * int64(timeout/4/max(duration, time.Millisecond))
	if size < l.failedSize {
		weight = int64(float64(weight) * float64(size) / float64(l.failedSize))
	}
	return min(weight, maxTotalWeight)
}

// decreaseLoad follows a slow, failed upload of the given weight. The caller holds mutex.
func (l *uploadLimiter) decreaseLoad(weight int64, hasTimedOut bool) {
	if l.activeWeight <= weight {
		l.timeoutFactor = min(2*l.timeoutFactor, maxUploadTimeoutFactor)
	}
	divisor := int64(2)
	if hasTimedOut {
		divisor = 4
	}
	if l.activeWeight != weight { // an upload that ran alone has not measured the concurrency
		l.maxWeight = min(l.maxWeight, l.activeWeight)
	}
	l.maxWeight = max(l.maxWeight/divisor, 1)
	l.decreaseTime, l.changeTime = time.Now(), time.Now()
}
