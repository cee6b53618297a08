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
	// During a move, readBytes is an upper bound, and minBytes the lower one. That is zero
	// unless the reading is within maxReadingAge of lastFullTime, when a write last lacked room, because it takes a scan.
	minBytes     int64
	lastFullTime time.Time
	// uncountedSet, unless zero, is missing from readBytes.
	uncountedSet clustermap.SetID
	// claims has the writes that are being committed. claimedBytes is their sum.
	claims       map[uint64]claim
	claimedBytes int64
	// heldClaims are this node's own that an arbiter has granted.
	heldClaims map[uint64]claim
	// foreignBytes is the sum of the other claims that a poll has found before the last reading.
	foreignBytes      int64
	arbiterChangeTime time.Time
	// releasedBytes sums all finished claims that may have been applied. The reading includes the first includedBytes of them.
	releasedBytes, includedBytes int64
}

type claim struct {
	bytes    int64
	deadline time.Time
}

// countPendingBytes returns what the reading may lack of the known claims. It may also include any of it.
func (l *ledger) countPendingBytes() int64 {
	return l.claimedBytes + l.foreignBytes + l.releasedBytes - l.includedBytes
}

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
	bytes                   map[clustermap.BucketID]int64
	changePositions         map[clustermap.BucketID]uint64
	hasSources              bool
	ownedShare, sealedShare float64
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
		found = &ledger{claims: map[uint64]claim{}, heldClaims: map[uint64]claim{}}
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
	// The sets scan for superseded versions for at most half of the time.
	time.Sleep(time.Until(q.lastReadingTime.Add(minReadingInterval + time.Duration(len(sets))*time.Millisecond + 2*q.lastCountDuration)))
	q.lastReadingTime = time.Now()
	releasedBytes := q.beginReading()
	foreignBytes := q.sumForeignClaims(q.pollClaims())
	buckets := slices.Sorted(maps.Keys(releasedBytes))
	q.callSets(sets, buckets)
	q.readMissingCounters(buckets)
	sizes, uncountedSets, fullBuckets := q.sumCounters(buckets)
	countStartTime := time.Now()
	if len(fullBuckets) > 0 {
		maps.Copy(sizes, q.boundSizes(sets, buckets, fullBuckets))
	}
	q.lastCountDuration = time.Since(countStartTime)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for bucket, includedBytes := range releasedBytes {
		l := q.ledgers[bucket]
		l.minBytes, l.readBytes, l.readTime, l.includedBytes = sizes[bucket].minBytes, sizes[bucket].maxBytes, q.lastReadingTime, includedBytes
		l.uncountedSet, l.foreignBytes = uncountedSets[bucket], foreignBytes[bucket]
	}
	q.isRefreshing = false
}

// sumCounters ends the calls of a reading of buckets. fullBuckets have lately lacked room, and a move may have inflated their sums.
func (q *Quotas) sumCounters(buckets []clustermap.BucketID) (
	sizes map[clustermap.BucketID]byteRange, uncountedSets map[clustermap.BucketID]clustermap.SetID, fullBuckets []clustermap.BucketID,
) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sizes, uncountedSets = map[clustermap.BucketID]byteRange{}, map[clustermap.BucketID]clustermap.SetID{}
	storedBytes, hasSources := map[clustermap.BucketID]int64{}, q.overlapsHandoff()
	for set, counters := range q.sets {
		counters.isLate = counters.isLate || counters.isCalled
		// A source can answer before its last removal, and its owner after the end of the move.
		hasSources = hasSources || counters.hasSources || counters.sealedShare > 0 && !counters.isLate
		for _, bucket := range buckets {
			if storedBytes[bucket] += counters.bytes[bucket]; q.lacksCounters(set, bucket) {
				uncountedSets[bucket] = max(uncountedSets[bucket], set)
			}
		}
	}
	for _, bucket := range buckets {
		if !hasSources || q.config.View.GetMap().GetFormatVersion() < clustermap.FormatVersion6 {
			sizes[bucket] = byteRange{storedBytes[bucket], storedBytes[bucket]}
			continue
		}
		if sizes[bucket] = (byteRange{0, storedBytes[bucket]}); time.Since(q.ledgers[bucket].lastFullTime) < maxReadingAge {
			fullBuckets = append(fullBuckets, bucket)
		}
	}
	return sizes, uncountedSets, fullBuckets
}

// beginReading expires claims and ledgers, and returns the releasedBytes of each remaining ledger.
func (q *Quotas) beginReading() map[clustermap.BucketID]int64 {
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
	return releasedBytes
}

// callSets reads the counters of buckets. It waits for up to setTimeout for the sets that are not late.
func (q *Quotas) callSets(sets []clustermap.SetID, buckets []clustermap.BucketID) {
	var calls sync.WaitGroup
	q.mutex.Lock()
	previous := q.sets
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
	q.mutex.Unlock()
	answered := make(chan struct{})
	go func() {
		calls.Wait()
		close(answered)
	}()
	select {
	case <-answered:
	case <-time.After(setTimeout):
	}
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
		counters.ownedShare, counters.sealedShare = report.OwnedShare, report.SealedShare
		for _, bucket := range buckets {
			counters.storeBytes(bucket, 0)
		}
		counters.changePositions = map[clustermap.BucketID]uint64{}
		for _, counted := range report.Buckets {
			counters.changePositions[counted.Bucket] = counted.ChangePosition
			counters.storeBytes(counted.Bucket, counted.CountBytes())
		}
	}
}
