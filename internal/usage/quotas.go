package usage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// A write claims its bytes before its commit, and releases them when the sets' counters have them.
//
//   - Far below the quota, a gateway grants the claim itself, within its share of the room in its last reading.
//   - Any other claim goes to the bucket's arbiter, a node that every gateway chooses alike. It decides
//     from a new reading and the claims that it has granted, so concurrent writes cannot all pass one check.
//
// The arbiter does not see the gateways' own claims until they are applied, and those bound the excess: the
// shares sum to 1/shareDivisor of the room of a few seconds ago. Nothing is stored: the successor of a failed arbiter polls the gateways.

const (
	methodClaim = rpc.MethodBaseUsage + iota
	methodRelease
	methodFlushTraffic
	methodReadReplicaCounters
	methodListClaims
)

const (
	shareDivisor = 8
	// claimLifetime ends the claim of a gateway that has died. It exceeds the retries of a commit.
	claimLifetime = 15 * time.Second
	// settleTimeout is how long a claim that fits only without other claims waits for their outcome.
	settleTimeout = 2 * time.Second
	// arbiterTimeout covers that and one more reading, with its poll, its calls to replicas and its count of superseded bytes.
	// A node that exceeds it is avoided for arbiterPenalty.
	arbiterTimeout, arbiterPenalty = settleTimeout + 6*setTimeout, 10 * time.Second
)

// ErrQuotaExceeded refuses a write.
var ErrQuotaExceeded = rpc.NewError("usage.quota_exceeded", "the bucket's quota would be exceeded")

// ErrRoomUnknown refuses a write that may fit. It is final, unlike catalog.ErrUnavailable, after which each gateway would decide by itself.
var ErrRoomUnknown = rpc.NewError("usage.room_unknown", "the room in the bucket's quota is not known yet")

// QuotaConfig configures Quotas.
type QuotaConfig struct {
	Transport *rpc.Transport
	View      clustermap.View
	// ListBucketUsage reads a set's counters linearizably.
	ListBucketUsage func(context.Context, clustermap.SetID, ...clustermap.BucketID) (catalog.SetUsageReport, error)
	// ListReplicaUsage reads the counters that this node's replica of a set has applied. It fails if the node has none.
	ListReplicaUsage func(clustermap.SetID) (catalog.SetUsageReport, error)
	// CountSupersededBytes returns what a set's sources still count of the versions that it has deleted or copied.
	CountSupersededBytes func(context.Context, clustermap.SetID, clustermap.BucketID) (catalog.SupersededBytes, error)
}

// Quotas admits a node's writes to buckets with a quota, and is the arbiter of some buckets. It works only while such writes arrive.
type Quotas struct {
	config    QuotaConfig
	startTime time.Time
	readings  wait.SharedCall[struct{}]
	// These belong to readCounters.
	lastReadingTime   time.Time
	lastCountDuration time.Duration

	mutex        sync.Mutex
	ledgers      map[clustermap.BucketID]*ledger
	sets         map[clustermap.SetID]*setCounters
	isRefreshing bool
	// lastFailureTime is when a call to an arbiter last failed.
	lastFailureTime time.Time

	arbiterFailures, pollFailures peer.Tracker[clustermap.NodeID]
}

// NewQuotas returns Quotas, and registers its handlers.
func NewQuotas(config QuotaConfig) *Quotas {
	q := &Quotas{config: config, startTime: time.Now(), ledgers: map[clustermap.BucketID]*ledger{}}
	rpc.HandleJSON(config.Transport, methodClaim, func(ctx context.Context, _ clustermap.NodeID, request claimRequest) (struct{}, error) {
		return struct{}{}, q.arbitrate(ctx, request)
	})
	rpc.HandleJSON(config.Transport, methodRelease, func(_ context.Context, _ clustermap.NodeID, request releaseRequest) (struct{}, error) {
		q.releaseClaim(request)
		return struct{}{}, nil
	})
	rpc.HandleJSON(config.Transport, methodReadReplicaCounters, q.handleReadReplicaCounters)
	rpc.HandleJSON(config.Transport, methodListClaims, q.handleListClaims)
	return q
}

type claimRequest struct {
	Bucket     clustermap.BucketID `json:"bucket"`
	QuotaBytes int64               `json:"quota_bytes"`
	Bytes      int64               `json:"bytes"`
	ID         uint64              `json:"id"` // zero only asks whether the stored bytes leave room
	// FollowsFailure means that another arbiter may have granted claims. It needs format version 6.
	FollowsFailure bool `json:"follows_failure,omitempty"`
}

type releaseRequest struct {
	Bucket       clustermap.BucketID `json:"bucket"`
	ID           uint64              `json:"id"`
	MayBeApplied bool                `json:"may_be_applied"`
}

// Claim holds room for one write. The zero value holds none.
type Claim struct {
	bucket  clustermap.BucketID
	id      uint64
	arbiter clustermap.NodeID // zero if this node has granted it
}

// CheckRoom returns ErrQuotaExceeded if bucket, which has a quota, has no room for byteCount more. It spares a client the transfer of its body.
func (q *Quotas) CheckRoom(ctx context.Context, bucket *clustermap.Bucket, byteCount int64) error {
	_, err := q.decideRequest(ctx, claimRequest{bucket.ID, bucket.Access.QuotaBytes, byteCount, 0, false})
	return err
}

// ClaimRoom is CheckRoom for a write that is about to be committed. Unless it fails, the caller must call ReleaseRoom.
func (q *Quotas) ClaimRoom(ctx context.Context, bucket *clustermap.Bucket, byteCount int64) (Claim, error) {
	return q.decideRequest(ctx, claimRequest{bucket.ID, bucket.Access.QuotaBytes, byteCount, rand.Uint64() | 1, false})
}

// ReleaseRoom ends held, without waiting. mayBeApplied is false only if its write has certainly had no effect.
func (q *Quotas) ReleaseRoom(held Claim, mayBeApplied bool) {
	switch request := (releaseRequest{held.bucket, held.id, mayBeApplied}); {
	case held.id == 0:
	case held.arbiter == 0:
		q.releaseClaim(request)
	default:
		q.mutex.Lock()
		delete(q.getLedger(held.bucket).heldClaims, held.id)
		q.mutex.Unlock()
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), claimLifetime)
			defer cancel()
			_, _ = rpc.CallJSON[struct{}](ctx, q.config.Transport, held.arbiter, rpc.ClassInteractive, methodRelease, request) // or it expires
		}()
	}
}

func (q *Quotas) releaseClaim(request releaseRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if l := q.ledgers[request.Bucket]; l != nil {
		l.releaseClaim(request.ID, request.MayBeApplied)
	}
}

func (q *Quotas) decideRequest(ctx context.Context, request claimRequest) (Claim, error) {
	held := Claim{bucket: request.Bucket, id: request.ID}
	isGranted, needsReading := q.grantLocally(request)
	if needsReading {
		if err := q.waitForReading(ctx); err != nil {
			return Claim{}, err
		}
		isGranted, _ = q.grantLocally(request)
	}
	if isGranted {
		return held, nil
	}
	const maxArbiterAttempts = 3
	for range maxArbiterAttempts {
		if held.arbiter = q.chooseArbiter(request.Bucket); held.arbiter == 0 {
			break
		}
		request.FollowsFailure = q.hasRecentFailure()
		callContext, cancel := context.WithTimeout(ctx, arbiterTimeout)
		_, err := rpc.CallJSON[struct{}](callContext, q.config.Transport, held.arbiter, rpc.ClassInteractive, methodClaim, request)
		if cancel(); err == nil {
			q.holdClaim(request)
			return held, nil
		} else if errors.Is(err, ErrQuotaExceeded) || errors.Is(err, ErrRoomUnknown) {
			return Claim{}, err
		} else if errors.Is(err, catalog.ErrUnavailable) { // This node may have the counters that the arbiter lacks.
			break
		}
		if q.ReleaseRoom(held, false); ctx.Err() != nil {
			return Claim{}, ctx.Err()
		}
		q.arbiterFailures.RecordFailure(held.arbiter, arbiterPenalty)
		q.mutex.Lock()
		q.lastFailureTime = time.Now()
		q.mutex.Unlock()
	}
	held.arbiter, request.FollowsFailure = 0, true
	return held, q.arbitrate(ctx, request)
}

// hasRecentFailure reports whether this node may have had a claim from another arbiter than its present one.
func (q *Quotas) hasRecentFailure() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Since(q.lastFailureTime) < arbiterPenalty+claimLifetime && q.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6
}

func (q *Quotas) holdClaim(request claimRequest) {
	if request.ID != 0 {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.getLedger(request.Bucket).heldClaims[request.ID] = claim{request.Bytes, time.Now().Add(claimLifetime)}
	}
}

// grantLocally grants a request that is within the node's share, or that only asks and has room.
func (q *Quotas) grantLocally(request claimRequest) (isGranted, needsReading bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	l := q.getLedger(request.Bucket)
	age := time.Since(l.readTime)
	if age > maxReadingAge {
		return false, true
	}
	if age > refreshAge && !q.isRefreshing {
		q.isRefreshing = true
		go func() { _ = q.waitForReading(context.Background()) }() // only its context can fail
	}
	if l.uncountedSet != 0 {
		return false, false
	}
	roomBytes := request.QuotaBytes - l.readBytes
	if request.ID == 0 {
		return l.countPendingBytes()+request.Bytes <= roomBytes, false
	}
	shareBytes := roomBytes / int64(shareDivisor*len(q.config.View.GetMap().Nodes))
	if roomBytes < 0 || l.countPendingBytes()+request.Bytes > shareBytes {
		return false, false
	}
	l.addClaim(request.ID, request.Bytes)
	return true, false
}

// chooseArbiter returns the member with the highest hash for bucket that has not failed lately, or zero.
func (q *Quotas) chooseArbiter(bucket clustermap.BucketID) clustermap.NodeID {
	m, now := q.config.View.GetMap(), time.Now()
	candidates := slices.DeleteFunc(m.ListMemberNodes(), func(node clustermap.Node) bool {
		return q.arbiterFailures.GetRemainingPenalty(node.ID, now) > 0
	})
	if len(candidates) == 0 {
		return 0
	}
	hashNode := func(node clustermap.Node) uint64 {
		return xxh3.HashSeed(codec.AppendUvarint(nil, node.ID), uint64(bucket))
	}
	return slices.MaxFunc(candidates, func(a, b clustermap.Node) int { return cmp.Compare(hashNode(a), hashNode(b)) }).ID
}

// arbitrate decides from readings that begin after the call, so a delete that has returned makes room.
func (q *Quotas) arbitrate(ctx context.Context, request claimRequest) error {
	q.mutex.Lock()
	l := q.getLedger(request.Bucket)
	if request.FollowsFailure {
		l.arbiterChangeTime = time.Now()
	} else if l.arbiterChangeTime.IsZero() {
		l.arbiterChangeTime = q.startTime
	}
	q.mutex.Unlock()
	for deadline := time.Now().Add(settleTimeout); ; {
		if err := q.waitForReading(ctx); err != nil {
			return err
		}
		q.mutex.Lock()
		minBytes, maxBytes, pendingBytes, foreignBytes := l.minBytes, l.readBytes, l.countPendingBytes(), l.foreignBytes
		roomBytes := request.QuotaBytes - maxBytes
		isGranted := request.Bytes <= roomBytes && (request.ID == 0 || pendingBytes+request.Bytes <= roomBytes)
		if set := l.uncountedSet; isGranted && set != 0 {
			q.mutex.Unlock()
			return newUnknownSizeError(set)
		}
		if isGranted && request.ID != 0 {
			l.addClaim(request.ID, request.Bytes)
		}
		if !isGranted {
			l.lastFullTime = time.Now()
		}
		q.mutex.Unlock()
		if isGranted {
			return nil
		}
		maxRoomBytes, isExpired := request.QuotaBytes-minBytes, time.Now().After(deadline)
		// A polled claim may have ended, or be an earlier attempt of this write.
		if isExpired && (minBytes < maxBytes || foreignBytes > 0) && request.Bytes <= maxRoomBytes {
			return fmt.Errorf("%w: it is %d bytes, the versions and open uploads have %d to %d, other writes up to %d, and this write has %d",
				ErrRoomUnknown, request.QuotaBytes, minBytes, maxBytes, pendingBytes, request.Bytes)
		}
		if request.Bytes > maxRoomBytes || isExpired {
			return fmt.Errorf("%w: it is %s (%d bytes), the versions and open uploads have %d, and this write has %d",
				ErrQuotaExceeded, humanize.IBytes(uint64(request.QuotaBytes)), request.QuotaBytes, maxBytes, request.Bytes)
		}
	}
}
