// Package usage enforces the quotas of buckets, and counts the requests and bytes of each bucket and principal.
package usage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// A node reads the counters in the background when its reading is refreshAge old, and uses none that is older than maxReadingAge.
	refreshAge, maxReadingAge = 2 * time.Second, 5 * time.Second
	// setTimeout is how long a reading waits for a set. It then takes that set's previous counters.
	setTimeout = time.Second
	// minReadingInterval, plus a millisecond for each set, separates the readings of a node while a bucket is nearly full.
	minReadingInterval = 10 * time.Millisecond
	// idleTimeout is how long a bucket stays in the readings after its last write.
	idleTimeout = time.Minute
)

// ledger is what a node knows of one bucket with a quota.
type ledger struct {
	lastUseTime time.Time
	// readBytes is the sum of the sets' counters in a reading that began at readTime, which is zero before the first.
	readBytes int64
	readTime  time.Time
	// During a move, a source counts the versions that were deleted at their owner until it removes them. A reading
	// subtracts those only within maxReadingAge of lastFullTime, when a write last lacked room, because that takes a scan.
	lastFullTime                     time.Time
	hasSources, hasSubtractedDeleted bool // as of the last reading
	// uncountedSet, unless zero, is missing from readBytes.
	uncountedSet clustermap.SetID
	// claims has the writes that are being committed. claimedBytes is their sum.
	claims       map[uint64]claim
	claimedBytes int64
	// releasedBytes sums all finished claims that may have been applied. The reading includes the first includedBytes of them.
	releasedBytes, includedBytes int64
}

type claim struct {
	bytes    int64
	deadline time.Time
}

// countPendingBytes returns what the reading may lack of this ledger's claims. It may also include any of it.
func (l *ledger) countPendingBytes() int64 { return l.claimedBytes + l.releasedBytes - l.includedBytes }

func (l *ledger) addClaim(id uint64, byteCount int64) {
	l.releaseClaim(id, false)
	l.claims[id] = claim{byteCount, time.Now().Add(claimLifetime)}
	l.claimedBytes += byteCount
}

func (l *ledger) releaseClaim(id uint64, mayBeApplied bool) {
	byteCount := l.claims[id].bytes
	delete(l.claims, id)
	if l.claimedBytes -= byteCount; mayBeApplied {
		l.releasedBytes += byteCount
	}
}

// setCounters are the last that a set has reported.
type setCounters struct {
	bytes      map[clustermap.BucketID]int64
	hasSources bool
	// isCalled means that a call is in progress. isLate means that the last one has failed or exceeded setTimeout.
	isCalled, isLate   bool
	endTime            time.Time // of the last call
	readTime           time.Time // at which the last successful call to the set or its replicas began
	replicaFailureTime time.Time // belongs to readCounters
}

// getLedger needs q.mutex.
func (q *Quotas) getLedger(bucket clustermap.BucketID) *ledger {
	found := q.ledgers[bucket]
	if found == nil {
		found = &ledger{claims: map[uint64]claim{}}
		q.ledgers[bucket] = found
	}
	found.lastUseTime = time.Now()
	return found
}

// waitForReading returns once every ledger that existed before the call has a reading that began after it.
func (q *Quotas) waitForReading(ctx context.Context) error {
	_, err := q.readings.Do(ctx, func() (struct{}, error) {
		q.readCounters()
		return struct{}{}, nil
	})
	return err
}

// readCounters runs one call at a time.
func (q *Quotas) readCounters() {
	sets := q.config.View.GetMap().ListLiveSets()
	// The sets scan for deleted versions for at most half of the time.
	time.Sleep(time.Until(q.lastReadingTime.Add(minReadingInterval + time.Duration(len(sets))*time.Millisecond + 2*q.lastCountDuration)))
	q.lastReadingTime = time.Now()
	releasedBytes, answered := q.beginReading(sets)
	select {
	case <-answered:
	case <-time.After(setTimeout):
	}
	q.readMissingCounters(slices.Sorted(maps.Keys(releasedBytes)))
	storedBytes, uncountedSets, owners, fullBuckets := q.sumCounters(releasedBytes)
	countStartTime := time.Now()
	deletedBytes := q.countDeletedBytes(owners, fullBuckets)
	q.lastCountDuration = time.Since(countStartTime)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for bucket, includedBytes := range releasedBytes {
		l := q.ledgers[bucket]
		l.readBytes, l.readTime, l.includedBytes = max(storedBytes[bucket]-deletedBytes[bucket], 0), q.lastReadingTime, includedBytes
		l.uncountedSet = uncountedSets[bucket]
		l.hasSources, l.hasSubtractedDeleted = len(owners) > 0, slices.Contains(fullBuckets, bucket)
	}
	q.isRefreshing = false
}

// sumCounters ends the calls of a reading of the keys of buckets. owners are the sets that have sources, and have answered.
func (q *Quotas) sumCounters(buckets map[clustermap.BucketID]int64) (
	storedBytes map[clustermap.BucketID]int64, uncountedSets map[clustermap.BucketID]clustermap.SetID,
	owners []clustermap.SetID, fullBuckets []clustermap.BucketID,
) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	storedBytes, uncountedSets = map[clustermap.BucketID]int64{}, map[clustermap.BucketID]clustermap.SetID{}
	for set, counters := range q.sets {
		counters.isLate = counters.isLate || counters.isCalled
		if counters.hasSources && !counters.isLate && q.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 {
			owners = append(owners, set)
		}
		for bucket := range buckets {
			if storedBytes[bucket] += counters.bytes[bucket]; q.lacksCounters(set, bucket) {
				uncountedSets[bucket] = max(uncountedSets[bucket], set)
			}
		}
	}
	for bucket := range buckets {
		if time.Since(q.ledgers[bucket].lastFullTime) < maxReadingAge {
			fullBuckets = append(fullBuckets, bucket)
		}
	}
	return storedBytes, uncountedSets, owners, fullBuckets
}

// countDeletedBytes must follow the reading of the counters: a source gains no record, so they include all that it finds.
// An owner that fails or is late counts as zero.
func (q *Quotas) countDeletedBytes(owners []clustermap.SetID, buckets []clustermap.BucketID) map[clustermap.BucketID]int64 {
	ctx, cancel := context.WithTimeout(context.Background(), setTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	deletedBytes := map[clustermap.BucketID]int64{}
	for _, owner := range owners {
		calls.Go(func() {
			for _, bucket := range buckets {
				if byteCount, err := q.config.CountDeletedBytes(ctx, owner, bucket); err == nil {
					mutex.Lock()
					deletedBytes[bucket] += byteCount
					mutex.Unlock()
				}
			}
		})
	}
	calls.Wait()
	return deletedBytes
}

// beginReading calls sets, and returns the releasedBytes of each ledger. The channel is closed when those that are not late have answered.
func (q *Quotas) beginReading(sets []clustermap.SetID) (map[clustermap.BucketID]int64, <-chan struct{}) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	releasedBytes := map[clustermap.BucketID]int64{}
	for bucket, l := range q.ledgers {
		for id, abandoned := range l.claims {
			if time.Now().After(abandoned.deadline) {
				l.releaseClaim(id, true)
			}
		}
		if time.Since(l.lastUseTime) > idleTimeout {
			delete(q.ledgers, bucket)
		} else {
			releasedBytes[bucket] = l.releasedBytes
		}
	}
	var calls sync.WaitGroup
	buckets, previous := slices.Sorted(maps.Keys(releasedBytes)), q.sets
	q.sets = map[clustermap.SetID]*setCounters{}
	for _, set := range sets {
		counters := previous[set]
		if counters == nil {
			counters = &setCounters{}
		}
		counters.expireCounters()
		switch q.sets[set] = counters; {
		case counters.isCalled:
		case counters.isLate:
			counters.isCalled = true
			go q.readSet(set, buckets, counters)
		default:
			counters.isCalled = true
			calls.Go(func() { q.readSet(set, buckets, counters) })
		}
	}
	answered := make(chan struct{})
	go func() {
		calls.Wait()
		close(answered)
	}()
	return releasedBytes, answered
}

func (q *Quotas) readSet(set clustermap.SetID, buckets []clustermap.BucketID, counters *setCounters) {
	ctx, cancel := context.WithTimeout(context.Background(), maxReadingAge)
	defer cancel()
	startTime := time.Now()
	report, err := q.config.ListBucketUsage(ctx, set, buckets...)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	counters.endTime = time.Now()
	if counters.isCalled, counters.isLate = false, err != nil || time.Since(startTime) > setTimeout; err == nil {
		// A bucket whose ledger is newer than the call keeps what the replicas have reported.
		maps.DeleteFunc(counters.bytes, func(bucket clustermap.BucketID, _ int64) bool { return q.ledgers[bucket] == nil })
		counters.hasSources, counters.readTime = report.HasSources, startTime
		for _, bucket := range buckets {
			counters.storeBytes(bucket, 0)
		}
		for _, counted := range report.Buckets {
			counters.storeBytes(counted.Bucket, counted.CountBytes())
		}
	}
}
