package extent

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxStreamBufferBytes bounds the full-size buffers of all Writers and Readers.
	// Beyond it a stream continues with small buffers, so slow clients never block others.
	maxStreamBufferBytes = 192 << 20
	// maxBackgroundBufferBytes is a further budget of that kind, for background work. It holds four Writers of 12+4.
	maxBackgroundBufferBytes = 128 << 20
	smallBufferBytes         = 128 << 10

	// mapRefreshTimeout covers an election of the control group.
	mapRefreshTimeout = 2 * time.Second
	// operationTimeout bounds one request to a drive or to the registry.
	operationTimeout = 30 * time.Second
	// backgroundOperationTimeout replaces it for a transfer that waits for its share of a link at the floor.
	backgroundOperationTimeout = 80 * time.Second
	// shutdownTimeout bounds the wait for extents to be closed. Repair closes the rest.
	shutdownTimeout = time.Second
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Transport *rpc.Transport
	View      clustermap.View
	Registry  Registry
	// SSD is set if this node's drives have their journals on it, and so presumably its peers' on theirs.
	SSD        drive.FS
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Client reads and writes the extents of any set. A node has one.
type Client struct {
	config            ClientConfig
	metrics           clientMetrics
	streamBuffers     *semaphore.Weighted
	backgroundBuffers *semaphore.Weighted
	repairBuffers     *semaphore.Weighted
	replayBuffers     *semaphore.Weighted
	spool             spool
	leaders           clustermap.LeaderCache
	sets              sync.Map // clustermap.SetID to *setClient

	ctx    context.Context
	cancel context.CancelFunc
	// closing is closed under mutex, after which no task starts.
	closing chan struct{}
	mutex   sync.Mutex
	tasks   sync.WaitGroup
}

// NewClient returns a Client. It starts goroutines only while it has work.
func NewClient(config ClientConfig) *Client {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	c := &Client{
		config:            config,
		metrics:           newClientMetrics(config.Registerer),
		streamBuffers:     semaphore.NewWeighted(maxStreamBufferBytes),
		backgroundBuffers: semaphore.NewWeighted(maxBackgroundBufferBytes),
		repairBuffers:     semaphore.NewWeighted(maxRepairBufferBytes),
		replayBuffers:     semaphore.NewWeighted(maxReplayBytes),
		spool:             spool{fs: config.SSD},
		closing:           make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	config.Transport.HandleMessage(protocol.MethodReportSlowMember, c.handleReportSlowMember)
	return c
}

// Close ends the background work. Close the Packer and all Writers first.
func (c *Client) Close() {
	c.mutex.Lock()
	if !isDone(c.closing) {
		close(c.closing)
	}
	c.mutex.Unlock()
	defer c.cancel()
	defer time.AfterFunc(shutdownTimeout, c.cancel).Stop()
	c.tasks.Wait()
}

// getStreamBuffers returns the budget of a Writer or Reader in the class of ctx.
func (c *Client) getStreamBuffers(ctx context.Context) *semaphore.Weighted {
	if protocol.IsBackground(ctx) {
		return c.backgroundBuffers
	}
	return c.streamBuffers
}

// hasSpareBuffers reports whether half of the stream buffers would be free after taking size bytes.
func (c *Client) hasSpareBuffers(size int64) bool {
	size += maxStreamBufferBytes / 2
	if !c.streamBuffers.TryAcquire(size) {
		return false
	}
	c.streamBuffers.Release(size)
	return true
}

func getOperationTimeout(ctx context.Context) time.Duration {
	if admission.GetClass(ctx) != admission.ClassClient {
		return backgroundOperationTimeout
	}
	return operationTimeout
}

func isDone(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// startTask runs task in the background and reports true, unless the Client is closed.
func (c *Client) startTask(task func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isDone(c.closing) {
		return false
	}
	c.tasks.Go(task)
	return true
}

// findSet returns the client of a set that is in this node's map.
func (c *Client) findSet(id clustermap.SetID) (*setClient, error) {
	if found, exists := c.sets.Load(id); exists {
		return found.(*setClient), nil
	}
	if clusterMap := c.config.View.GetMap(); clusterMap != nil {
		if set := clusterMap.GetSet(id); set != nil {
			created, _ := c.sets.LoadOrStore(id, newSetClient(c, set, clusterMap.GetPool(set.Pool)))
			return created.(*setClient), nil
		}
	}
	c.config.View.RequestRefresh()
	return nil, fmt.Errorf("%w: set %d is not in this node's cluster map", ErrUnavailable, id)
}

// awaitSet is findSet, but gives a stale map time to be refreshed.
func (c *Client) awaitSet(ctx context.Context, id clustermap.SetID) (*setClient, error) {
	if set, err := c.findSet(id); err == nil {
		return set, nil
	}
	ctx, cancel := context.WithTimeout(ctx, mapRefreshTimeout)
	defer cancel()
	for {
		changed := c.config.View.Changed()
		set, err := c.findSet(id)
		if err == nil {
			return set, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, err
		}
	}
}
