package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	methodMessage = rpc.MethodBaseReplica + iota
	methodPoll
	methodOpenSnapshot
	methodReadSnapshot
	methodCachePayload
	methodConfirmRead
	methodReadTail
	methodOverride
	methodResume
	methodReportMissingMark
	methodChoose
)

// Host routes the Raft traffic of one node to its groups.
type Host struct {
	transport  *rpc.Transport
	logger     *slog.Logger
	metrics    metrics
	starvation starvationMonitor

	logResource    admission.Resource
	getStealShares func() (recent, peak float64) // may be nil
	ledSetCount    atomic.Int32

	mutex  sync.RWMutex
	groups map[GroupID]*Group
	forks  map[GroupID]recovery.Fork

	stoppedReplies sync.Map // of stoppedReply by GroupID
	isDriveLost    func(GroupID) bool
	// supersedingGenerations has, by GroupID, the generation for which the last replica has stopped with ErrSuperseded.
	supersedingGenerations sync.Map
}

type metrics struct {
	proposals, elections, restores, rejoins prometheus.Counter
	writeSeconds                            prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "poolstore_raft_" + name + "_total", Help: help})
	}
	return metrics{
		proposals: newCounter("proposals", "Commands appended as leader."),
		elections: newCounter("elections_won", "Terms in which a replica on this node became leader."),
		restores:  newCounter("snapshots_restored", "Snapshots fetched from a leader."),
		rejoins:   newCounter("rejoins", "Times a replica took a new ID after it lost state or was removed."),
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "poolstore_raft_log_write_seconds", Help: "Duration of a log write with its fsync.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 8),
		}),
	}
}

// NewHost registers the package's handlers on the transport.
func NewHost(config HostConfig) *Host {
	h := &Host{
		transport:      config.Transport,
		logger:         config.Logger,
		metrics:        newMetrics(config.Registerer),
		groups:         make(map[GroupID]*Group),
		forks:          make(map[GroupID]recovery.Fork),
		logResource:    newLogResource(config.ProcessorCount, config.SharesMachine),
		getStealShares: config.GetStealShares, isDriveLost: config.IsDriveLost,
	}
	if h.logger == nil {
		h.logger = slog.New(slog.DiscardHandler)
	}
	h.transport.HandleMessage(methodMessage, h.receiveMessage)
	registerHandler(h, methodPoll, (*Group).servePoll)
	registerHandler(h, methodOverride, (*Group).serveOverride)
	registerHandler(h, methodChoose, (*Group).serveChoice)
	registerHandler(h, methodOpenSnapshot, (*Group).serveOpenSnapshot)
	registerHandler(h, methodReadSnapshot, (*Group).serveReadSnapshot)
	registerHandler(h, methodConfirmRead, (*Group).serveConfirmRead)
	registerHandler(h, methodResume, (*Group).serveResume)
	registerHandler(h, methodReportMissingMark, (*Group).serveMissingMark)
	h.transport.Handle(methodCachePayload, h.handleCachePayload)
	h.transport.Handle(methodReadTail, h.handleReadTail)
	h.registerGateMetrics(config.Registerer)
	return h
}

// StartGroup opens the log and starts the replica. It does not wait for peers.
func (h *Host) StartGroup(config GroupConfig) (*Group, error) {
	g, err := newGroup(h, config)
	if err != nil {
		return nil, fmt.Errorf("open the Raft log of group %d: %w", config.ID, err)
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.groups[config.ID] != nil {
		return nil, fmt.Errorf("group %d already has a replica on this node", config.ID)
	}
	if config.MayStart != nil && !config.MayStart() {
		return nil, fmt.Errorf("the replica of group %d was given up while its log was read", config.ID)
	}
	h.groups[config.ID] = g
	h.ClearMark(config.ID)
	g.start()
	return g, nil
}

func (h *Host) getGroup(id GroupID) *Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.groups[id]
}

func (h *Host) removeGroup(g *Group) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.groups[g.config.ID] == g {
		delete(h.groups, g.config.ID)
	}
}

func (h *Host) receiveMessage(from clustermap.NodeID, data []byte) {
	id, message, err := decodeMessage(data)
	if err != nil {
		h.logger.Warn("dropped a Raft message", "from", from, "error", err)
	} else if g := h.getGroup(id); g != nil {
		g.enqueueMessage(message, len(data))
	}
}

// decodeRequest reads a version, a group ID and a JSON value.
func decodeRequest[Request any](data []byte) (id GroupID, request Request, err error) {
	reader := codec.NewReader(data)
	reader.ExpectVersion("Raft request", wireFormatVersion)
	id = GroupID(reader.Uint32())
	if err = reader.Err(); err == nil {
		err = codec.DecodeJSON(reader.Rest(), &request)
	}
	return id, request, err
}

// registerHandler serves a method of a running replica.
func registerHandler[Request any](
	h *Host, method rpc.Method, serve func(*Group, context.Context, Request) ([]byte, error),
) {
	h.transport.Handle(method, func(ctx context.Context, from clustermap.NodeID, data []byte) ([]byte, error) {
		id, request, err := decodeRequest[Request](data)
		if err != nil {
			return nil, err
		}
		if g := h.getGroup(id); g != nil && g.Err() == nil {
			if poll, isPoll := any(request).(pollRequest); isPoll {
				g.fetchFork(ctx, from, poll.Generation)
			}
			return serve(g, ctx, request)
		} else if method == methodPoll {
			return h.servePollWithoutReplica(id)
		}
		return nil, fmt.Errorf("group %d: %w", id, errNotRunning)
	})
}

// peer addresses the replica of a group on a node.
type peer struct {
	transport *rpc.Transport
	group     GroupID
	node      clustermap.NodeID
}

func (p peer) encodeRequest(request any) ([]byte, error) {
	body, err := json.Marshal(request)
	return append(codec.AppendUint32([]byte{wireFormatVersion}, uint32(p.group)), body...), err
}

func (p peer) call(ctx context.Context, class rpc.Class, method rpc.Method, request any) ([]byte, error) {
	data, err := p.encodeRequest(request)
	if err != nil {
		return nil, err
	}
	return p.transport.Call(ctx, p.node, class, method, data)
}

func (p peer) callAsync(method rpc.Method, request any, callback rpc.Callback) {
	if data, err := p.encodeRequest(request); err != nil {
		callback(nil, err)
	} else {
		p.transport.CallAsync(p.node, rpc.ClassInteractive, method, callback, data)
	}
}

func (p peer) callJSON(ctx context.Context, method rpc.Method, request, reply any) error {
	data, err := p.call(ctx, rpc.ClassInteractive, method, request)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, reply)
}
