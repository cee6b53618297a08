package usage

import (
	"context"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// During a move, a source counts a version until it removes it, although the owner has deleted it or counts its copy. For a bucket
// without room, a reading therefore asks the owners for those bytes, and then reads the counters again. Versions move meanwhile, so
// the result is a range. A write is granted if it fits beside the upper bound, and gets ErrQuotaExceeded only beside the lower one.

// byteRange bounds the size of a bucket.
type byteRange struct{ minBytes, maxBytes int64 }

// counterSample is one set's counter of one bucket.
type counterSample struct {
	byteCount      int64
	changePosition uint64
	hasSources     bool
	// isLate also marks every counter of a reading that overlaps a handoff.
	isLate bool
}

// overlapsHandoff reports whether all sets have answered, and a slot had no owner or two. No owner then reports that slot's sources. It needs q.mutex.
func (q *Quotas) overlapsHandoff() bool {
	ownedShare := 0.0 // Multiples of 1/clustermap.SlotCount add exactly.
	for _, counters := range q.sets {
		if counters.isLate || counters.isCalled {
			return false
		}
		ownedShare += counters.ownedShare
	}
	return ownedShare != 1
}

// sampleCounters ends the calls to the sets, and returns the counters of buckets.
func (q *Quotas) sampleCounters(buckets []clustermap.BucketID) map[clustermap.BucketID]map[clustermap.SetID]counterSample {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	samples, overlapsHandoff := map[clustermap.BucketID]map[clustermap.SetID]counterSample{}, q.overlapsHandoff()
	for _, bucket := range buckets {
		samples[bucket] = map[clustermap.SetID]counterSample{}
		for set, counters := range q.sets {
			samples[bucket][set] = counterSample{byteCount: counters.bytes[bucket], changePosition: counters.changePositions[bucket],
				hasSources: counters.hasSources, isLate: counters.isLate || counters.isCalled || overlapsHandoff}
		}
	}
	return samples
}

// boundSizes follows a reading of readBuckets, and returns the sizes of fullBuckets.
func (q *Quotas) boundSizes(sets []clustermap.SetID, readBuckets, fullBuckets []clustermap.BucketID) map[clustermap.BucketID]byteRange {
	before := q.sampleCounters(fullBuckets)
	superseded := q.countSupersededBytes(before)
	q.callSets(sets, readBuckets)
	sizes := map[clustermap.BucketID]byteRange{}
	for bucket, after := range q.sampleCounters(fullBuckets) {
		sizes[bucket] = boundSize(before[bucket], after, superseded[bucket])
	}
	return sizes
}

// countSupersededBytes omits the owners that fail or are late.
func (q *Quotas) countSupersededBytes(
	samples map[clustermap.BucketID]map[clustermap.SetID]counterSample,
) map[clustermap.BucketID]map[clustermap.SetID]catalog.SupersededBytes {
	ctx, cancel := context.WithTimeout(context.Background(), setTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	superseded := map[clustermap.BucketID]map[clustermap.SetID]catalog.SupersededBytes{}
	bucketsByOwner := map[clustermap.SetID][]clustermap.BucketID{}
	for bucket, sets := range samples { // The random order lets no bucket always miss the timeout.
		superseded[bucket] = map[clustermap.SetID]catalog.SupersededBytes{}
		for set, sample := range sets {
			if sample.hasSources && !sample.isLate {
				bucketsByOwner[set] = append(bucketsByOwner[set], bucket)
			}
		}
	}
	for owner, buckets := range bucketsByOwner {
		calls.Go(func() {
			for _, bucket := range buckets {
				if counted, err := q.config.CountSupersededBytes(ctx, owner, bucket); err == nil {
					mutex.Lock()
					superseded[bucket][owner] = counted
					mutex.Unlock()
				}
			}
		})
	}
	calls.Wait()
	return superseded
}

// boundSize takes the counters from before and after the count of superseded. A source gains no record, so the first include
// all that was found at the sources. An owner loses a copy only by its delete, so the second include all that was found there.
func boundSize(before, after map[clustermap.SetID]counterSample, superseded map[clustermap.SetID]catalog.SupersededBytes) (size byteRange) {
	isPartial := false
	for set, first := range before {
		second := after[set]
		counted, isCounted := superseded[set]
		// The counter of a set that is a source too can hide its imports behind its removals.
		if second.isLate || counted.IsSource && second.changePosition != first.changePosition {
			counted.IsPartial, counted.CopiedBytes = counted.IsPartial || counted.CopiedBytes > 0, 0
		}
		// The old counter of a late source includes what it has removed since.
		isPartial = isPartial || counted.IsPartial || first.isLate || second.isLate || (first.hasSources || second.hasSources) && !isCounted
		size.minBytes += min(first.byteCount, second.byteCount) - counted.DeletedBytes - counted.CopiedBytes
		size.maxBytes += max(first.byteCount, second.byteCount) - counted.DeletedBytes - counted.CopiedBytes
	}
	if isPartial {
		size.minBytes = 0
	}
	return byteRange{max(size.minBytes, 0), max(size.maxBytes, 0)}
}
