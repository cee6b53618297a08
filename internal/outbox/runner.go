package outbox

import (
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/wait"
)

// runner delivers one set's records for one target.
//
// A stored record is either claimed or unclaimed. The runner claims a new record when it is applied, and an older one when
// a scan reads it. A claim ends when the record is finished, or is released for lack of memory or of an owner's answer. Only claimed records are sent,
// so the runner never has two deliveries of one record in progress.
//
//	applied -> buffer ---+
//	stored  -> scan -----+-> batch -> filter -> Send -> delivered -> finished at the owner
//	failed  -> retries --+
type runner struct {
	*setOutbox
	destination
	sender  Sender
	metrics targetMetrics
	// warningLimiter keeps a target that fails every other request from flooding the log.
	warningLimiter *rate.Limiter
	ownerFailures  peer.Tracker[clustermap.SetID]

	// viewLock is held while a view of the database is read, and while the claims of finished
	// records end. Otherwise a scan could claim a record that only its view still has.
	viewLock                     chan struct{}
	dispatchSignal, finishSignal chan struct{}

	mutex  sync.Mutex
	claims map[uint64]claim // by the hash of the key; a collision only postpones a record
	// oldestUnclaimed has, for each bucket, a time at or before that of each unclaimed record that awaits delivery.
	oldestUnclaimed map[clustermap.BucketID]int64
	oldestReleased  map[clustermap.BucketID]int64 // the same, for the records that were released since the last survey began
	hasSurveyed     bool

	buffer          []catalog.OutboxRecord
	bufferTime      time.Time // at which the buffer's first record arrived, or earlier
	delivered       []catalog.OutboxRecord
	unfinishedCount int
	scan            scanState
	retries         retryQueue

	firstPacer, retryPacer pacer
	lastSource             batchSource
	// detachedCount is the number of records in the batches that have called FreeSlot.
	detachedCount int
	lastError     error
}

type claim struct {
	bucket     clustermap.BucketID
	commitTime int64
}

func newRunner(o *setOutbox, id destination) *runner {
	return &runner{
		setOutbox: o, destination: id, sender: o.config.Senders[id.kind], metrics: o.metrics.getTargetMetrics(id.getLabel()),
		viewLock: make(chan struct{}, 1), dispatchSignal: make(chan struct{}, 1), finishSignal: make(chan struct{}, 1),
		claims:          map[uint64]claim{},
		oldestUnclaimed: map[clustermap.BucketID]int64{}, oldestReleased: map[clustermap.BucketID]int64{},
		warningLimiter: rate.NewLimiter(rate.Every(time.Minute), 1),
		firstPacer:     newPacer(), retryPacer: newPacer(),
		scan: scanState{backoff: wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}},
	}
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// claimRecord returns false if the record is claimed already. The caller holds the mutex.
func (r *runner) claimRecord(stored *catalog.OutboxRecord) bool {
	hash := xxh3.Hash(stored.Key)
	_, isClaimed := r.claims[hash]
	if !isClaimed {
		r.claims[hash] = claim{stored.Key.Bucket(), stored.CommitTime}
	}
	return !isClaimed
}

// endClaims is for records that need no further delivery by this set.
func (r *runner) endClaims(records []catalog.OutboxRecord) {
	r.viewLock <- struct{}{}
	defer func() { <-r.viewLock }()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range records {
		delete(r.claims, xxh3.Hash(records[index].Key))
	}
}

// releaseClaims leaves records to a later scan.
func (r *runner) releaseClaims(records []catalog.OutboxRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.releaseClaimsLocked(records)
}

func (r *runner) releaseClaimsLocked(records []catalog.OutboxRecord) {
	for index := range records {
		delete(r.claims, xxh3.Hash(records[index].Key))
		r.recordUnclaimed(&records[index])
	}
	sendSignal(r.dispatchSignal)
}

// recordUnclaimed requests a scan for a record. The caller holds the mutex.
func (r *runner) recordUnclaimed(stored *catalog.OutboxRecord) {
	r.scan.isRequested = true
	keepEarliest(r.oldestUnclaimed, stored.Key.Bucket(), stored.CommitTime)
	keepEarliest(r.oldestReleased, stored.Key.Bucket(), stored.CommitTime)
}

func keepEarliest(times map[clustermap.BucketID]int64, bucket clustermap.BucketID, commitTime int64) {
	if earliest, exists := times[bucket]; !exists || commitTime < earliest {
		times[bucket] = commitTime
	}
}

func (r *runner) bufferRecords(records []catalog.OutboxRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.buffer) == 0 {
		r.bufferTime = time.Now()
	}
	for index := range records {
		if len(r.buffer) >= maxBufferedRecords {
			r.recordUnclaimed(&records[index])
		} else if r.claimRecord(&records[index]) {
			r.buffer = append(r.buffer, records[index])
		}
	}
	sendSignal(r.dispatchSignal)
}
