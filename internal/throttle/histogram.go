package throttle

import (
	"math"
	"time"
)

// Bucket i starts at minLatency * 2^(i/bucketsPerOctave), so neighbours differ by 4.4%.
const (
	minLatency       = 32 * time.Microsecond
	bucketsPerOctave = 16
	bucketCount      = 21 * bucketsPerOctave // up to 67 s
)

// histogram counts requests by latency.
type histogram [bucketCount]int64

func getBucketIndex(latency time.Duration) int {
	return min(int(bucketsPerOctave*math.Log2(float64(max(latency, minLatency))/float64(minLatency))), bucketCount-1)
}

// countFrom returns the number of requests in the buckets from index on.
func (h *histogram) countFrom(index int) (count int64) {
	for _, bucket := range h[min(index, bucketCount):] {
		count += bucket
	}
	return count
}

// findTailIndex returns the bucket above which at most tailFraction of the requests lie.
func (h *histogram) findTailIndex(tailFraction float64) int {
	remaining := int64(tailFraction * float64(h.countFrom(0)))
	for index := bucketCount - 1; index > 0; index-- {
		if remaining -= h[index]; remaining < 0 {
			return index
		}
	}
	return 0
}

// getP99 returns the upper bound of the bucket that holds the 99th percentile.
func (h *histogram) getP99() time.Duration {
	return time.Duration(float64(minLatency) * math.Exp2(float64(h.findTailIndex(0.01)+1)/bucketsPerOctave))
}
