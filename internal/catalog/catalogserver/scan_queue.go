package catalogserver

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/queuewait"
)

const (
	// maxRunningScans keep a replica's processors and its SSD busy. Each holds up to 64 iterators, about 1 MB.
	maxRunningScans = 32
	// maxWaitingScans take about 50 MB, and are two seconds of the listings of 1,000 busy nodes.
	maxWaitingScans = 4096
	// scanWaitTimeout is below the time after which a gateway sends a read again.
	scanWaitTimeout = 2 * time.Second
	// scanRankPeriod is how long a gateway keeps its rank. It is far longer than clocks differ.
	scanRankPeriod = 2 * time.Second
)

var listAdmissionQueue = queuewait.NewQueue("list_admission")

// scanQueue admits the scans of one replica's listings. The zero value is ready.
//
// A page needs an answer from every set. If each of 125 overloaded sets refused other listings, none would succeed. So
// all sets serve the gateways in the same pseudo-random order, which changes with the time, and refuse the same ones.
type scanQueue struct {
	mutex        sync.Mutex
	runningCount int
	waiters      []*scanWaiter // by rank, and then by arrival
}

type scanWaiter struct {
	rank       uint64
	isAdmitted chan bool // gets one value when another goroutine removes the waiter
}

func computeScanRank(gateway clustermap.NodeID, now time.Time) uint64 {
	var buffer [16]byte
	return xxh3.Hash(codec.AppendUint64(codec.AppendUint64(buffer[:0], uint64(gateway)), uint64(now.UnixNano()/int64(scanRankPeriod))))
}

// acquireSlot reports whether a scan may run. If so, the caller must call releaseSlot. A low rank goes first.
func (q *scanQueue) acquireSlot(ctx context.Context, rank uint64) bool {
	q.mutex.Lock()
	if q.runningCount < maxRunningScans {
		q.runningCount++
		q.mutex.Unlock()
		listAdmissionQueue.Observe(0)
		return true
	}
	defer listAdmissionQueue.ObserveSince(time.Now())
	waiter := &scanWaiter{rank, make(chan bool, 1)}
	q.waiters = slices.Insert(q.waiters, sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].rank > rank }), waiter)
	if len(q.waiters) > maxWaitingScans {
		q.waiters[maxWaitingScans].isAdmitted <- false
		q.waiters = q.waiters[:maxWaitingScans]
	}
	q.mutex.Unlock()
	select {
	case isAdmitted := <-waiter.isAdmitted:
		return isAdmitted
	case <-ctx.Done():
	case <-time.After(scanWaitTimeout):
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.waiters, waiter); index >= 0 {
		q.waiters = slices.Delete(q.waiters, index, index+1)
		return false
	}
	return <-waiter.isAdmitted
}

func (q *scanQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiters) == 0 {
		q.runningCount--
		return
	}
	q.waiters[0].isAdmitted <- true
	q.waiters = q.waiters[1:]
}

// listQuery is one gateway's request for a page. All of its scans go through runScan.
type listQuery struct {
	set     *Set
	gateway clustermap.NodeID
	payload []byte
	reply   []byte
	refusal error // of an earlier scan, which a second one must not wait for again
}

// runScan calls scan once the replica's scanQueue has admitted it, unless the gateway's earlier replies wait for the network.
func (q *listQuery) runScan(ctx context.Context, scan func() error) error {
	if q.refusal != nil {
		return q.refusal
	}
	if q.set.scans.acquireSlot(ctx, computeScanRank(q.gateway, time.Now())) {
		defer q.set.scans.releaseSlot()
		config := &q.set.server.config
		if config.StartWindow.WaitForStart(ctx, admission.StartScan) == nil && config.Transport.FindFullReplyQueue(q.gateway) == nil {
			return scan()
		}
	}
	if q.refusal = ctx.Err(); q.refusal == nil {
		q.set.server.refusedRequests.Inc()
		q.refusal = fmt.Errorf("%w: too many listings wait for set %d", catalog.ErrOverloaded, q.set.ID())
	}
	return q.refusal
}

// scanPages stores the reply, and returns its scope.
func (q *listQuery) scanPages(ctx context.Context) (scope []byte, err error) {
	err = q.runScan(ctx, func() (err error) {
		q.reply, scope, err = q.set.store.ScanListPages(q.payload)
		return err
	})
	return scope, err
}
