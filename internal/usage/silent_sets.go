package usage

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A set that does not answer accepts no writes, so the counters that a node has followed until its silence stand in.
// Those miss the last writes of other nodes, so it also asks the set's replicas. If it has no such counters, and no replica
// answers, the bucket's size is unknown, and no write is granted.

// replicaRequest needs format version 6.
type replicaRequest struct {
	Set     clustermap.SetID      `json:"set"`
	Buckets []clustermap.BucketID `json:"buckets"` // ascending
}

func (q *Quotas) handleReadReplicaCounters(_ context.Context, _ clustermap.NodeID, request replicaRequest) (map[clustermap.BucketID]int64, error) {
	report, err := q.config.ListReplicaUsage(request.Set)
	storedBytes := map[clustermap.BucketID]int64{}
	for _, counted := range report.Buckets {
		if _, isRequested := slices.BinarySearch(request.Buckets, counted.Bucket); isRequested {
			storedBytes[counted.Bucket] = counted.CountBytes()
		}
	}
	return storedBytes, err
}

// expireCounters forgets what is too old to say anything about the set. It needs q.mutex.
func (c *setCounters) expireCounters() {
	if age := time.Since(c.endTime); !c.isCalled && age > maxReadingAge {
		if !c.isLate || age > idleTimeout {
			c.bytes = nil
		}
		c.isLate = false
	}
}

// lacksCounters reports whether a reading cannot count bucket in set. It needs q.mutex.
func (q *Quotas) lacksCounters(set clustermap.SetID, bucket clustermap.BucketID) bool {
	_, isKnown := q.sets[set].bytes[bucket]
	return !isKnown && q.needsCounters(set)
}

// needsCounters reports whether set may hold versions, and its replicas can be asked. It needs q.mutex.
func (q *Quotas) needsCounters(set clustermap.SetID) bool {
	m := q.config.View.GetMap()
	if m.GetFormatVersion() < clustermap.FormatVersion6 || m.FindAbandonment(set) != nil {
		return false
	}
	for _, counters := range q.sets {
		if counters.hasSources { // set may be one of them
			return true
		}
	}
	return slices.ContainsFunc(m.Assignments, func(assignment clustermap.Assignment) bool { return assignment.Owner == set })
}

// readMissingCounters asks the replicas of each set for those of buckets that it has not reported, or not within maxReadingAge.
func (q *Quotas) readMissingCounters(buckets []clustermap.BucketID) {
	var calls sync.WaitGroup
	q.mutex.Lock()
	for set, counters := range q.sets {
		missing := slices.DeleteFunc(slices.Clone(buckets), func(bucket clustermap.BucketID) bool { return !q.lacksCounters(set, bucket) })
		if time.Since(counters.readTime) > maxReadingAge && q.needsCounters(set) {
			missing = buckets
		}
		if len(missing) > 0 && time.Since(counters.replicaFailureTime) > maxReadingAge {
			calls.Go(func() { q.readReplicas(replicaRequest{set, missing}, counters) })
		}
	}
	q.mutex.Unlock()
	calls.Wait()
}

// readReplicas takes the highest counter of each bucket, because a replica may lag or be empty.
func (q *Quotas) readReplicas(request replicaRequest, counters *setCounters) {
	ctx, cancel := context.WithTimeout(context.Background(), setTimeout)
	defer cancel()
	var calls sync.WaitGroup
	isAnswered, startTime := false, time.Now()
	for _, voter := range q.config.View.GetMap().GetVoters(request.Set) {
		calls.Go(func() {
			storedBytes, err := rpc.CallJSON[map[clustermap.BucketID]int64](
				ctx, q.config.Transport, voter.Node, rpc.ClassInteractive, methodReadReplicaCounters, request)
			if err != nil {
				return
			}
			q.mutex.Lock()
			defer q.mutex.Unlock()
			isAnswered, counters.readTime = true, startTime
			for _, bucket := range request.Buckets {
				counters.storeBytes(bucket, max(counters.bytes[bucket], storedBytes[bucket]))
			}
		})
	}
	if calls.Wait(); !isAnswered {
		counters.replicaFailureTime = time.Now()
	}
}

func (c *setCounters) storeBytes(bucket clustermap.BucketID, byteCount int64) {
	if c.bytes == nil {
		c.bytes = map[clustermap.BucketID]int64{}
	}
	c.bytes[bucket] = byteCount
}

func newUnknownSizeError(set clustermap.SetID) error {
	return fmt.Errorf("%w: the bucket's quota cannot be checked, because no replica of set %d answers", catalog.ErrUnavailable, set)
}
