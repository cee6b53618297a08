package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
)

const (
	// maxQueuedMessageBytes exceeds what Raft keeps in flight, so only a stuck loop drops messages.
	maxQueuedMessageBytes = 128 << 20
	// resignTimeout covers a failed transfer and the election after it.
	resignTimeout = 3 * time.Second
)

var errClosed = errors.New("replica is closed")

// Group is the local replica of one Raft group. It is safe for concurrent use.
//
// Four goroutines run it. The Raft loop (loop.go) owns all protocol state. The
// appender (appender.go) writes the log, the applier (applier.go) calls the state
// machine, and the supervisor (supervisor.go) polls peers for bootstrap, recovery
// and membership changes. pipeline.go follows a write through them.
type Group struct {
	host   *Host
	config GroupConfig
	logger *slog.Logger

	ctx        context.Context // ends when the replica fails or is closed
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	loopDone   chan struct{}

	loop               *raftLoop      // only for use by events
	events             *queue[func()] // run on the Raft loop
	queuedMessageBytes atomic.Int64
	proposals          proposalQueue
	gate               *admission.Gate
	costs              costMeter
	payloads           payloadCache
	readers            readerQueue
	callbacks          callbackMonitor
	applier            *applier
	snapshots          snapshot.Server

	published         atomic.Pointer[publishedStatus]
	heartbeatSender   atomic.Uint64                     // the last one while the replica was polling
	isResumed         atomic.Bool                       // as in recovery.Evidence
	missingMark       atomic.Pointer[missingMarkReport] // until the supervisor has taken it
	longWorkCount     atomic.Int32                      // see KeepLeadership
	coldStartIndex    atomic.Uint64
	hasRestoredDrives atomic.Bool
	commitIndex       atomic.Uint64
	appliedIndex      atomic.Uint64
	voterSpace        atomic.Uint64                       // an encoded reserve.Space
	laggingVoters     atomic.Pointer[[]clustermap.NodeID] // nil unless the replica leads
	segmentStarted    chan struct{}
}

type publishedStatus struct {
	Status
	changed chan struct{}
}

func newGroup(host *Host, config GroupConfig) (*Group, error) {
	config.LogBytes = cmp.Or(config.LogBytes, DefaultLogBytes)
	storage, err := raftlog.Open(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	g := &Group{host: host, config: config, logger: host.logger.With("group", config.ID), events: newQueue[func()]()}
	g.ctx, g.cancel = context.WithCancelCause(context.Background())
	g.loopDone, g.gate = make(chan struct{}), host.transport.GetLink().NewSibling(host.logResource).ReportUsage(uint32(config.ID))
	g.published.Store(&publishedStatus{changed: make(chan struct{})})
	g.segmentStarted = make(chan struct{}, 1)
	g.loop = newRaftLoop(g, storage)
	g.applier = &applier{
		group:      g,
		tasks:      newQueue[applyTask](),
		applied:    storage.GetPosition(storage.AppliedIndex),
		membership: storage.State.Membership,
	}
	g.loop.publishStatus()
	return g, nil
}

func (g *Group) start() {
	g.goroutines.Go(g.loop.appender.run)
	g.goroutines.Go(g.applier.run)
	g.goroutines.Go(g.loop.run)
	g.goroutines.Go((&supervisor{group: g, startTime: time.Now()}).run)
}

// Fail stops the replica because of a disk or state machine error. It does not block.
func (g *Group) Fail(err error) {
	if g.ctx.Err() == nil {
		g.logger.Error("replica stopped", "error", err)
	}
	g.cancel(err)
}

// logIfSlow leaves the cause of a latency spike in the log.
func (g *Group) logIfSlow(step string, startTime time.Time) {
	if duration := time.Since(startTime); duration > slowStepThreshold {
		g.logger.Info("replica is slow", "step", step, "duration", duration, "leader", g.IsLeader())
	}
}

func (g *Group) enqueueMessage(message *raftpb.Message, encodedBytes int) {
	size := int64(encodedBytes) + 256
	if g.queuedMessageBytes.Load() > maxQueuedMessageBytes {
		return
	}
	if message.GetType() == msgAbbreviatedAppend && !g.payloads.expandAppend(message) {
		return
	}
	g.queuedMessageBytes.Add(size)
	g.events.push(func() {
		g.queuedMessageBytes.Add(-size)
		g.loop.receiveMessage(message)
	})
}

// queryLoop runs query on the Raft loop and waits for the value that it passes to reply.
func queryLoop[T any](ctx context.Context, g *Group, query func(l *raftLoop, reply func(T))) (T, error) {
	result := make(chan T, 1)
	g.events.push(func() { query(g.loop, func(value T) { result <- value }) })
	return receiveResult(ctx, g, result)
}

func receiveResult[T any](ctx context.Context, g *Group, result <-chan T) (value T, err error) {
	select {
	case value = <-result:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	case <-g.ctx.Done():
		return value, context.Cause(g.ctx)
	}
}

// GetLeader returns the node that probably leads, or zero.
func (g *Group) GetLeader() clustermap.NodeID { return g.published.Load().Leader }

// IsLeader reports whether this replica leads, and has applied all earlier terms.
// A deposed leader may not know it yet: only ReadBarrier makes a read linearizable.
func (g *Group) IsLeader() bool { return g.published.Load().Role == RoleLeader }

// GetLeaderTerm returns the replica's term if it leads and has applied all earlier terms, and otherwise zero.
func (g *Group) GetLeaderTerm() uint64 {
	if status := g.published.Load(); status.Role == RoleLeader {
		return status.Term
	}
	return 0
}

// HasColdStarted reports whether the replica has recovered by the cold rule, which a rollback of every voter can pass.
func (g *Group) HasColdStarted() bool { return g.GetColdStartIndex() != 0 }

// HasRestoredDrives reports whether a cold start of the replica had recovery.Decision.AreDrivesRestored.
func (g *Group) HasRestoredDrives() bool { return g.hasRestoredDrives.Load() }

// GetColdStartIndex returns the last index of the best log in the replica's first cold start, or zero.
func (g *Group) GetColdStartIndex() uint64 { return g.coldStartIndex.Load() }

// GetStatus returns the replica's status.
func (g *Group) GetStatus() Status {
	status := g.published.Load().Status
	status.AppliedIndex = g.appliedIndex.Load()
	status.CommitIndex = max(g.commitIndex.Load(), status.AppliedIndex)
	if lagging := g.laggingVoters.Load(); lagging != nil {
		status.LaggingVoters = *lagging
	}
	return status
}

// Changed returns a channel that is closed when the role, leader, term or membership next changes.
func (g *Group) Changed() <-chan struct{} { return g.published.Load().changed }

// Done returns a channel that is closed when the replica has failed or is closed.
func (g *Group) Done() <-chan struct{} { return g.ctx.Done() }

// Err returns the disk or state machine error that stopped the replica, or nil.
func (g *Group) Err() error {
	if err := context.Cause(g.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// Resign transfers the leadership, if this replica has it and another voter is
// fit for it, and declines transfers from now on.
func (g *Group) Resign(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, resignTimeout)
	defer cancel()
	transferring, err := queryLoop(ctx, g, func(l *raftLoop, reply func(bool)) {
		l.resigned = true
		reply(l.transferToBestVoter())
	})
	for err == nil && transferring {
		status := g.published.Load()
		if status.Leader != g.config.Node && status.Leader != 0 {
			break
		}
		_, err = receiveResult(ctx, g, status.changed)
	}
	if g.ctx.Err() != nil {
		return nil // a stopped replica does not lead
	}
	return err
}

// Abandon stops the replica without waiting for its I/O, so that the node can start one on another drive. Close must follow.
func (g *Group) Abandon() {
	g.cancel(errClosed)
	g.host.removeGroup(g)
}

// Close stops the replica and waits for its goroutines. It neither transfers the
// leadership nor flushes the state machine; call Resign first for a graceful stop.
func (g *Group) Close() error {
	g.cancel(errClosed)
	g.goroutines.Wait()
	g.host.removeGroup(g)
	return g.loop.appender.closeErr
}
