package throttle

import (
	"maps"
	"math"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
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
	return time.Duration(float64(minLatency) * math.Exp2(float64(h.findTailIndex(tailFraction)+1)/bucketsPerOctave))
}

// latencies holds a histogram for each S3 operation.
type latencies map[string]*histogram

func (l latencies) getHistogram(operation string) *histogram {
	if l[operation] == nil {
		l[operation] = new(histogram)
	}
	return l[operation]
}

func (l latencies) add(other latencies) {
	for operation, source := range other {
		sum := l.getHistogram(operation)
		for index, count := range source {
			sum[index] += count
		}
	}
}

func (l latencies) countRequests() (count int64) {
	for _, h := range l {
		count += h.countFrom(0)
	}
	return count
}

// withoutDriveOperations leaves out the operations that wait for the drives, unless they are nearly all
// there is. Each drive schedules its own work, and what remains shows the queues of the CPUs and the network.
func (l latencies) withoutDriveOperations() latencies {
	const minShare = 0.1
	others := maps.Clone(l)
	for _, operation := range []string{"GetObject", "CopyObject", "UploadPartCopy"} {
		delete(others, operation)
	}
	if float64(others.countRequests()) < minShare*float64(l.countRequests()) {
		return l
	}
	return others
}

// appendTo encodes the buckets that are not empty.
func (l latencies) appendTo(dst []byte) []byte {
	dst = codec.AppendUvarint(dst, len(l))
	for operation, h := range l {
		dst = codec.AppendString(dst, operation)
		for index, count := range h {
			if count > 0 {
				dst = codec.AppendUvarint(codec.AppendUvarint(dst, count), index)
			}
		}
		dst = append(dst, 0)
	}
	return dst
}

// addEncoded adds what appendTo wrote.
func (l latencies) addEncoded(r *codec.Reader) {
	for range r.Count() {
		h := l.getHistogram(r.String())
		for count := r.Size(); count > 0; count = r.Size() {
			h[min(r.Size(), bucketCount-1)] += count
		}
	}
}
