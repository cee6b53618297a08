package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

// The filters and indexes of a catalog take 2.5 bytes for each record. See journal/cache-size.md.
const (
	// DefaultCacheBytes holds those of 300 million records, and 48 MiB of other blocks.
	DefaultCacheBytes = 768 << 20
	// SmallCacheBytes holds those of 80 million. It is for a node that is short of memory.
	SmallCacheBytes = 192 << 20
)

// Packer appends small bodies to shared extents. *extent.Packer implements it.
type Packer interface {
	AppendAsync(set clustermap.SetID, body extent.Body, done func(record.Location, error))
	Abandon(set clustermap.SetID, location record.Location)
	SetAfterBatch(afterBatch func(clustermap.SetID))
}

// BodyReader reads small bodies. *extent.Client implements it.
type BodyReader interface {
	ReadRanges(ctx context.Context, set clustermap.SetID, ranges []record.Range, dst []byte) []error
	GetReadGroup(set clustermap.SetID, requested record.Range) extent.ReadGroup
	LoadLayout(ctx context.Context, set clustermap.SetID, id record.ExtentID)
}

// ServerConfig configures a Server.
type ServerConfig struct {
	Transport *rpc.Transport
	Host      *replica.Host
	View      settings.View
	Client    *catalogclient.PeerClient
	Packer    Packer
	Bodies    BodyReader
	Drives    Drives
	// SyncView, if set, returns once View has every change that the control group had committed.
	// If it fails, View is at least as new as that of every node that answered.
	SyncView func(context.Context) error
	// IsSetFenced, if set, reports whether the node's replica of set must serve no request.
	IsSetFenced func(set clustermap.SetID) bool
	// IsSlotUndecided, if set, reports whether the node holds an undecided map, past its
	// acknowledgement deadline, that takes slot from set. It must not block.
	IsSlotUndecided    func(set clustermap.SetID, slot clustermap.Slot) bool
	CacheBytes         int64                 // cached blocks of all replicas; zero selects SmallCacheBytes
	DriveCount         int                   // the number of replicas that may be open
	QuarantineDuration time.Duration         // zero means DefaultQuarantineDuration
	Now                func() time.Time      // may be nil
	Logger             *slog.Logger          // may be nil
	Registerer         prometheus.Registerer // may be nil
	// StartWindow may be nil.
	StartWindow *admission.StartWindow
}

// Server hosts the catalog replicas of one node.
type Server struct {
	config        ServerConfig
	cache         *pebble.Cache
	releaseCache  sync.Once
	admittedBytes atomic.Int64

	refusedRequests prometheus.Counter
	sourceReads     prometheus.Counter
	queuedWrites    prometheus.Counter
	droppedWrites   prometheus.Counter
	stageSeconds    stageMetrics

	mu   sync.RWMutex
	sets map[clustermap.SetID]*Set

	signedRequestTime atomic.Int64 // Unix seconds of the last key operation with an access key
}

// NewServer registers the package's handlers on the transport.
func NewServer(config ServerConfig) *Server {
	if config.CacheBytes == 0 {
		config.CacheBytes = SmallCacheBytes
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	// Pebble charges memtables, usually two per replica, to the block cache.
	config.CacheBytes += int64(config.DriveCount) * (statemachine.MinMemTableBytes + statemachine.MaxMemTableBytes)
	s := &Server{
		config: config,
		cache:  pebble.NewCache(config.CacheBytes),
		sets:   map[clustermap.SetID]*Set{},
		refusedRequests: catalog.NewCounter(config.Registerer, "refused_requests_total",
			"Key operations and scans of listings refused because of overload."),
		sourceReads: catalog.NewCounter(config.Registerer, "source_reads_total",
			"Reads of a slot's sources for key operations."),
		queuedWrites: catalog.NewCounter(config.Registerer, "queued_writes_total",
			"Writes of recently written keys that had to wait for their gateway's confirmation."),
		droppedWrites: catalog.NewCounter(config.Registerer, "dropped_writes_total",
			"Queued writes that were dropped without effect."),
		stageSeconds: newStageMetrics(config.Registerer),
	}
	s.registerDatabaseMetrics()
	config.Packer.SetAfterBatch(func(id clustermap.SetID) {
		if set := s.GetSet(id); set != nil {
			set.group.EndBurst()
		}
	})
	config.Transport.Handle(catalog.MethodSetOperation, s.handleSetOperation)
	config.Transport.HandleRelayable(catalog.MethodKeyOperation, s.handleKeyOperation)
	config.Transport.Handle(catalog.MethodGetLeader, s.handleGetLeader)
	return s
}

// getStoreResources gives all replicas together an eighth of the limit of open files.
// Clients take half of it and shards a quarter, and peers need the rest.
func (s *Server) getStoreResources() statemachine.Resources {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // cannot fail with these arguments
	const maxOpenFiles = 4096                            // more tables than a catalog of 100 GB has
	return statemachine.Resources{
		Cache: s.cache, MaxOpenFiles: int(min(limit.Cur/8/uint64(max(1, s.config.DriveCount)), maxOpenFiles)),
	}
}

// GetSet returns the local replica of a set, or nil.
func (s *Server) GetSet(id clustermap.SetID) *Set {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.sets[id]
}

// EvictCachedBlocks empties the block cache.
func (s *Server) EvictCachedBlocks() {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.sets) > 0 { // an open replica keeps Close from releasing the cache
		s.cache.Reserve(int(s.config.CacheBytes))()
	}
}

// Close closes every replica. OpenSet must not be called afterwards.
func (s *Server) Close() (err error) {
	s.mu.RLock()
	sets := slices.Collect(maps.Values(s.sets))
	s.mu.RUnlock()
	for _, set := range sets {
		err = errors.Join(err, set.Close())
	}
	s.releaseCache.Do(s.cache.Unref)
	return err
}

// enterSet reads a request's header. On success, the caller must leave the set's requests gate.
func (s *Server) enterSet(r *codec.Reader, version byte) (*Set, catalog.Opcode, error) {
	r.ExpectVersion("catalog request", version)
	op, id := catalog.Opcode(r.Byte()), clustermap.SetID(r.Uvarint())
	if r.Err() != nil {
		return nil, 0, r.Err()
	}
	set := s.GetSet(id)
	if set == nil || set.store.Err() != nil || s.config.IsSetFenced != nil && s.config.IsSetFenced(id) || !set.requests.Enter() {
		return nil, 0, fmt.Errorf("%w: set %d", catalog.ErrNoReplica, id)
	}
	return set, op, nil
}

func (s *Server) handleSetOperation(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
	r := codec.NewReader(request)
	set, op, err := s.enterSet(r, catalog.RequestVersion)
	if err != nil {
		return nil, err
	}
	defer set.requests.Leave()
	payload := r.Rest()
	// Leases do not depend on the state, so a follower that has yet to apply the raise takes them too.
	if op == catalog.OpLeaseExtents {
		return catalog.ServeJSON(payload, func(lease catalog.ReadLease) (struct{}, error) {
			set.pins.storeLease(lease, from)
			return struct{}{}, nil
		})
	}
	if op == catalog.OpListLeases {
		return catalog.ServeJSON(payload, func(struct{}) ([]listedLease, error) { return set.pins.listLeases(), nil })
	}
	if err := set.checkFormatRaised(); err != nil && op != catalog.OpReadCopy { // voters compare their copies before the raise
		return nil, err
	}
	if op == catalog.OpReadSource {
		if err := set.delayIfLagging(ctx); err != nil {
			return nil, fmt.Errorf("%w: %w", catalog.ErrNoReplica, err)
		}
	}
	if op == catalog.OpListWithMajority {
		return set.serveListWithMajority(ctx, from, payload)
	}
	if statemachine.GetOperationKind(op) == statemachine.KindReplicaQuery {
		if err := set.checkVotersMatch(); err != nil && op != catalog.OpReadCopy {
			return nil, err
		}
		if op == catalog.OpListSealed {
			return set.serveListSealed(ctx, from, payload)
		}
		return set.store.RunQuery(op, payload)
	}
	if err := set.checkVotersMatch(); err != nil && set.group.IsLeader() { // A follower names its leader instead.
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(set.ctx, cancel)()
	reply, err := set.serveAsLeader(ctx, from, op, payload)
	if set.ctx.Err() != nil && errors.Is(err, context.Canceled) {
		err = fmt.Errorf("%w: %w", catalog.ErrNoReplica, err)
	}
	return reply, err
}

func (s *Server) handleGetLeader(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	set, _, err := s.enterSet(codec.NewReader(request), catalog.RequestVersion)
	if err != nil {
		return nil, err
	}
	defer set.requests.Leave()
	reply := codec.AppendUvarint(codec.AppendBool(nil, set.group.IsLeader()), set.group.GetLeader())
	return codec.AppendUvarint(codec.AppendUvarint(reply, set.store.GetPosition()), set.store.GetSettingsRevision()), nil
}
