package usage

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A failed arbiter loses its claims, but their gateways still hold them. For claimLifetime after a change of
// the arbiter or its start, each reading is therefore preceded by a poll of the members' claims. It needs format version 6.
// A claim that has ended before the poll is in the reading. The claims of a node that does not answer stay unknown.

// claimList has the bytes of each claim by its ID.
type claimList map[uint64]int64

// handleListClaims returns the claims that this node has granted or holds.
func (q *Quotas) handleListClaims(_ context.Context, _ clustermap.NodeID, buckets []clustermap.BucketID) (map[clustermap.BucketID]claimList, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	lists := map[clustermap.BucketID]claimList{}
	for _, bucket := range buckets {
		if l := q.ledgers[bucket]; l != nil {
			lists[bucket] = claimList{}
			for _, claims := range []map[uint64]claim{l.claims, l.heldClaims} {
				for id, listed := range claims {
					if time.Now().Before(listed.deadline) {
						lists[bucket][id] = listed.bytes
					}
				}
			}
		}
	}
	return lists, nil
}

// pollClaims returns the members' claims of the buckets whose arbiter may have changed.
func (q *Quotas) pollClaims() map[clustermap.BucketID]claimList {
	m, lists := q.config.View.GetMap(), map[clustermap.BucketID]claimList{}
	q.mutex.Lock()
	for bucket, l := range q.ledgers {
		if time.Since(l.arbiterChangeTime) < claimLifetime {
			lists[bucket] = claimList{}
		}
	}
	q.mutex.Unlock()
	if len(lists) == 0 || m.GetFormatVersion() < clustermap.FormatVersion6 {
		return nil
	}
	buckets := slices.Sorted(maps.Keys(lists))
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, node := range m.ListMemberNodes() {
		if q.pollFailures.GetRemainingPenalty(node.ID, time.Now()) > 0 {
			continue
		}
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), setTimeout)
			defer cancel()
			reply, err := rpc.CallJSON[map[clustermap.BucketID]claimList](ctx, q.config.Transport, node.ID, rpc.ClassInteractive, methodListClaims, buckets)
			if err != nil && ctx.Err() != nil { // A node that refuses connections costs no time.
				q.pollFailures.RecordFailure(node.ID, arbiterPenalty)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, bucket := range buckets {
				maps.Copy(lists[bucket], reply[bucket])
			}
		})
	}
	calls.Wait()
	return lists
}

// sumForeignClaims omits the claims that the ledgers count by themselves.
func (q *Quotas) sumForeignClaims(lists map[clustermap.BucketID]claimList) map[clustermap.BucketID]int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	foreignBytes := map[clustermap.BucketID]int64{}
	for bucket, claims := range lists {
		for id, byteCount := range claims {
			if _, isCounted := q.ledgers[bucket].claims[id]; !isCounted {
				foreignBytes[bucket] += byteCount
			}
		}
	}
	return foreignBytes
}
