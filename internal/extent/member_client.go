package extent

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
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (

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

// memberClient holds a node's setClient for each set, and runs their background tasks. A node has one.
type memberClient struct {
	config  ClientConfig
	metrics clientMetrics
	leaders clustermap.LeaderCache
	sets    sync.Map // clustermap.SetID to *setClient

	ctx    context.Context
	cancel context.CancelFunc
	// closing is closed under mutex, after which no task starts.
	closing chan struct{}
	mutex   sync.Mutex
	tasks   sync.WaitGroup
}

// newMemberClient returns a memberClient. It starts goroutines only while it has work.
func newMemberClient(config ClientConfig) *memberClient {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	c := &memberClient{
		config:  config,
		metrics: newClientMetrics(config.Registerer),
		closing: make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	config.Transport.HandleMessage(protocol.MethodReportSlowMember, c.handleReportSlowMember)
	return c
}

// Close ends the background work. Close the Packer and all Writers first.
func (c *memberClient) Close() {
	c.mutex.Lock()
	if !isDone(c.closing) {
		close(c.closing)
	}
	c.mutex.Unlock()
	defer c.cancel()
	defer time.AfterFunc(shutdownTimeout, c.cancel).Stop()
	c.tasks.Wait()
}

// getOperationTimeout returns the timeout of one request in the class of ctx.
func getOperationTimeout(ctx context.Context) time.Duration {
	if admission.GetClass(ctx) != admission.ClassClient {
		return backgroundOperationTimeout
	}
	return operationTimeout
}

// startTask runs task in the background and reports true, unless the Client is closed.
func (c *memberClient) startTask(task func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isDone(c.closing) {
		return false
	}
	c.tasks.Go(task)
	return true
}

// findSet returns the client of a set that is in this node's map.
func (c *memberClient) findSet(id clustermap.SetID) (*setClient, error) {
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
func (c *memberClient) awaitSet(ctx context.Context, id clustermap.SetID) (*setClient, error) {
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
