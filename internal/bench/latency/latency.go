// Package latency records request latencies in per-second histograms that can
// be merged across processes and machines.
package latency

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"
)

// subBucketBits gives 64 buckets per power of two: a relative error below 1.6%.
const subBucketBits = 6

// Histogram counts requests by latency. Failed requests are counted in Buckets too.
type Histogram struct {
	Buckets    map[int32]int64 `json:"buckets"`
	Count      int64           `json:"count"`
	ErrorCount int64           `json:"errors,omitempty"`
	// Units is the number of body bytes transferred, or of entries listed.
	Units int64 `json:"units,omitempty"`
}

func getBucket(latency time.Duration) int32 {
	microseconds := uint64(max(latency.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	return int32(shift<<subBucketBits) + int32(microseconds>>shift)
}

func getUpperBound(bucket int32) time.Duration {
	shift := max(bucket>>subBucketBits-1, 0)
	return time.Duration(bucket-shift<<subBucketBits+1) << shift * time.Microsecond
}

// Merge adds the requests of other.
func (h *Histogram) Merge(other *Histogram) {
	if h.Buckets == nil {
		h.Buckets = map[int32]int64{}
	}
	for bucket, count := range other.Buckets {
		h.Buckets[bucket] += count
	}
	h.Count += other.Count
	h.ErrorCount += other.ErrorCount
	h.Units += other.Units
}

// GetQuantile returns an upper bound of the given quantile, or 0 without requests.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	remaining := int64(math.Ceil(quantile * float64(h.Count)))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		remaining -= h.Buckets[bucket]
		if remaining <= 0 {
			return getUpperBound(bucket)
		}
	}
	return 0
}

// Summary holds one histogram per operation name.
type Summary map[string]*Histogram

func (s Summary) getOrCreate(operation string) *Histogram {
	histogram := s[operation]
	if histogram == nil {
		histogram = &Histogram{Buckets: map[int32]int64{}}
		s[operation] = histogram
	}
	return histogram
}

// Merge adds the requests of other.
func (s Summary) Merge(other Summary) {
	for operation, histogram := range other {
		s.getOrCreate(operation).Merge(histogram)
	}
}

// GetTotal merges the histograms of all operations.
func (s Summary) GetTotal() *Histogram {
	total := &Histogram{}
	for _, histogram := range s {
		total.Merge(histogram)
	}
	return total
}

// Timeline maps a Unix second to the requests that were due in it.
type Timeline map[int64]Summary

func (t Timeline) getOrCreate(second int64) Summary {
	summary := t[second]
	if summary == nil {
		summary = Summary{}
		t[second] = summary
	}
	return summary
}

// Merge adds the requests of other.
func (t Timeline) Merge(other Timeline) {
	for second, summary := range other {
		t.getOrCreate(second).Merge(summary)
	}
}

// Summarize merges the seconds that include accepts, or all if include is nil.
func (t Timeline) Summarize(include func(second int64) bool) Summary {
	result := Summary{}
	for second, summary := range t {
		if include == nil || include(second) {
			result.Merge(summary)
		}
	}
	return result
}

// Recorder builds a Timeline. The zero value is ready and safe for concurrent use.
type Recorder struct {
	mutex    sync.Mutex
	timeline Timeline
}

// Record adds one request that was due at the given time.
func (r *Recorder) Record(operation string, due time.Time, latency time.Duration, units int64, failed bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timeline == nil {
		r.timeline = Timeline{}
	}
	histogram := r.timeline.getOrCreate(due.Unix()).getOrCreate(operation)
	histogram.Buckets[getBucket(latency)]++
	histogram.Count++
	histogram.Units += units
	if failed {
		histogram.ErrorCount++
	}
}

// GetTimeline returns a copy of what has been recorded. Record blocks meanwhile.
func (r *Recorder) GetTimeline() Timeline {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	timeline := Timeline{}
	timeline.Merge(r.timeline)
	return timeline
}
