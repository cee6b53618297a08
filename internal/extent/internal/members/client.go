package members

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (

	// mapRefreshTimeout covers an election of the control group.
	mapRefreshTimeout = 2 * time.Second
	// OperationTimeout bounds one request to a drive or to the registry.
	OperationTimeout = 30 * time.Second
	// backgroundOperationTimeout replaces it for a transfer that waits for its share of a link at the floor.
	backgroundOperationTimeout = 80 * time.Second
	// ShutdownTimeout bounds the wait for extents to be closed. Repair closes the rest.
	ShutdownTimeout = time.Second
)

// ClientConfig configures a Client.
type ClientConfig struct {
	Transport *rpc.Transport
	View      clustermap.View
	Registry  base.Registry
	// SSD is set if this node's drives have their journals on it, and so presumably its peers' on theirs.
	SSD        drive.FS
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Client holds a node's Set for each set, and runs their background tasks. A node has one.
type Client struct {
	Config  ClientConfig
	Metrics Metrics
	leaders clustermap.LeaderCache
	sets    sync.Map // clustermap.SetID to *Set

	Context context.Context
	cancel  context.CancelFunc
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
		Config:  config,
		Metrics: newClientMetrics(config.Registerer),
		closing: make(chan struct{}),
	}
	c.Context, c.cancel = context.WithCancel(context.Background())
	config.Transport.HandleMessage(protocol.MethodReportSlowMember, c.handleReportSlowMember)
	return c
}

// Close ends the background work. Close the Packer and all Writers first.
func (c *Client) Close() {
	c.mutex.Lock()
	if !base.IsDone(c.closing) {
		close(c.closing)
	}
	c.mutex.Unlock()
	defer c.cancel()
	defer time.AfterFunc(ShutdownTimeout, c.cancel).Stop()
	c.tasks.Wait()
}

// GetOperationTimeout returns the timeout of one request in the class of ctx.
func GetOperationTimeout(ctx context.Context) time.Duration {
	if admission.GetClass(ctx) != admission.ClassClient {
		return backgroundOperationTimeout
	}
	return OperationTimeout
}

// StartTask runs task in the background and reports true, unless the Client is closed.
func (c *Client) StartTask(task func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if base.IsDone(c.closing) {
		return false
	}
	c.tasks.Go(task)
	return true
}

// FindSet returns the client of a set that is in this node's map.
func (c *Client) FindSet(id clustermap.SetID) (*Set, error) {
	if found, exists := c.sets.Load(id); exists {
		return found.(*Set), nil
	}
	if clusterMap := c.Config.View.GetMap(); clusterMap != nil {
		if set := clusterMap.GetSet(id); set != nil {
			created, _ := c.sets.LoadOrStore(id, newSetClient(c, set, clusterMap.GetPool(set.Pool)))
			return created.(*Set), nil
		}
	}
	c.Config.View.RequestRefresh()
	return nil, fmt.Errorf("%w: set %d is not in this node's cluster map", base.ErrUnavailable, id)
}

// AwaitSet is FindSet, but gives a stale map time to be refreshed.
func (c *Client) AwaitSet(ctx context.Context, id clustermap.SetID) (*Set, error) {
	if set, err := c.FindSet(id); err == nil {
		return set, nil
	}
	ctx, cancel := context.WithTimeout(ctx, mapRefreshTimeout)
	defer cancel()
	for {
		changed := c.Config.View.Changed()
		set, err := c.FindSet(id)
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
