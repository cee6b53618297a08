package control

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
)

// logTimeout is how long the leader waits for its own replica. A healthy one takes milliseconds.
const logTimeout = 4 * time.Second

// coordinator runs on the control leader. Commands only log the desired state and
// wait; one worker per node and one per set make the cluster match that state.
// A new leader therefore needs no recovery beyond starting the same workers.
type coordinator struct {
	agent          *Agent
	machine        *stateMachine
	group          *replica.Group
	sets           SetClient
	logger         *slog.Logger
	token          string
	ctx            context.Context // ends with the leadership, or when a proposal's outcome is unknown
	cancel         context.CancelFunc
	workers        sync.WaitGroup
	diversionCalls singleflight.Group

	mapLock      channelLock // held from reading the map until its successor is decided
	settingsLock channelLock // likewise for the settings
	progressLock channelLock // keeps logged reports in the order in which they were observed
	// tierRuleRevisions is the last revision that stored a rule naming each tier. settingsLock guards it.
	tierRuleRevisions map[string]uint64

	view          atomic.Pointer[viewState] // what every node should hold
	isClusterFull atomic.Bool
	observed      broadcaster // the state or an observation has changed
	nodeWakeup    broadcaster
	setWakeup     broadcaster

	mutex           sync.Mutex
	nodes           map[clustermap.NodeID]nodeObservation
	setObservations map[clustermap.SetID]setObservation
	// Incrementing nodePollNumber makes every worker contact its node again.
	nodePollNumber uint64
	nodePollTime   time.Time
	progress       progressTracker
	setChecks      map[clustermap.SetID]setCheck
}

// leadControlGroup runs coordinators until the term ends.
func (a *Agent) leadControlGroup(ctx context.Context, v *voter) {
	for {
		c := &coordinator{agent: a, machine: v.machine, group: v.group, sets: a.services.Catalog, logger: a.config.Logger,
			token: NewOperationID(), mapLock: newChannelLock(), settingsLock: newChannelLock(), progressLock: newChannelLock(),
			tierRuleRevisions: map[string]uint64{},
			nodes:             map[clustermap.NodeID]nodeObservation{}, setObservations: map[clustermap.SetID]setObservation{},
			setChecks: map[clustermap.SetID]setCheck{}}
		c.ctx, c.cancel = context.WithCancel(ctx)
		if err := c.coordinateCluster(); err != nil && !errors.Is(err, errInterrupted) {
			c.logger.Error("control coordinator stopped", "error", err)
		}
		a.coordinator.Store(nil)
		c.cancel()
		c.workers.Wait()
		if !waitForSignal(ctx, nil, 100*time.Millisecond) {
			return
		}
	}
}

func (c *coordinator) coordinateCluster() error {
	if err := c.commitCommand(command{TakeOver: true}); err != nil {
		return err
	}
	if err := c.restoreLostState(); err != nil {
		return err
	}
	if c.getState().Map == nil {
		if err := c.commitCommand(c.agent.buildFirstCommand()); err != nil {
			return err
		}
	}
	c.logger.Info("leading the control group", "epoch", c.getState().Map.Epoch)
	c.view.Store(&viewState{})
	changed := c.machine.changed.getChannel()
	if err := c.distributeState(); err != nil {
		return err
	}
	// The predecessor's unfinished changes are decided before any new command.
	c.mapLock.lock()
	c.settingsLock.lock()
	c.workers.Go(c.resumePendingChange)
	c.workers.Go(c.unfreezeAbandonedBuckets)
	c.workers.Go(c.runMaintenanceLoop)
	c.workers.Go(c.runProgressLoop)
	c.agent.coordinator.Store(c)
	for {
		select {
		case <-changed:
		case <-c.ctx.Done():
			return nil
		}
		changed = c.machine.changed.getChannel()
		if err := c.distributeState(); err != nil {
			return err
		}
	}
}

// distributeState wakes the workers after a state change, and starts those of new nodes and sets.
func (c *coordinator) distributeState() error {
	s := c.getState()
	if previous := c.view.Load(); previous.stamp.Version != s.Version {
		view, err := previous.deriveFromState(s)
		if err != nil {
			return err
		}
		c.view.Store(view)
		c.startMissingWorkers(s.Map)
		c.nodeWakeup.notifyAll()
	}
	c.setWakeup.notifyAll()
	c.observed.notifyAll()
	return nil
}

func (c *coordinator) startMissingWorkers(m *clustermap.Map) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	initial := newContact()
	for _, node := range m.Nodes {
		if _, exists := c.nodes[node.ID]; !exists {
			c.nodes[node.ID] = nodeObservation{contact: initial}
			c.workers.Go(func() { c.runNodeWorker(node.ID) })
		}
	}
	for _, set := range m.ListLiveSets() {
		if _, exists := c.setObservations[set]; !exists {
			c.setObservations[set] = setObservation{contact: initial}
			c.workers.Go(func() { c.runSetWorker(set) })
			c.workers.Go(func() { c.runSetChecks(set) })
		}
	}
}

func (c *coordinator) getState() *state { return c.machine.getState() }

func (c *coordinator) getTime() time.Time { return c.agent.config.Now().UTC() }

// commitCommand logs entry and waits until it is applied. If that fails, the entry
// might still be applied later, so the coordinator ends and its successor fences it.
func (c *coordinator) commitCommand(entry command) error {
	entry.Coordinator = c.token
	encoded, err := c.getState().encodeCommand(&entry)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, logTimeout)
	defer cancel()
	if ctx.Err() == nil {
		isApplied, err := c.group.Propose(ctx, encoded)
		if err == nil && isApplied == true {
			return nil
		}
	}
	c.endTerm(ctx)
	return errInterrupted
}

// confirmLeadership returns once the local state includes everything that any leader has committed.
func (c *coordinator) confirmLeadership(ctx context.Context) bool {
	barrierCtx, cancel := context.WithTimeout(ctx, logTimeout)
	defer cancel()
	err := c.group.ReadBarrier(barrierCtx)
	if barrierCtx.Err() != nil && ctx.Err() == nil {
		c.endTerm(barrierCtx)
	}
	return err == nil && c.getState().Coordinator == c.token
}

// endTerm ends the coordinator after a failed call to its replica. If the call's ctx
// timed out, that replica is stuck, as on a hung drive, and another voter must lead.
func (c *coordinator) endTerm(ctx context.Context) {
	if c.cancel(); !errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return
	}
	ctx, cancel := context.WithTimeout(c.agent.ctx, logTimeout)
	defer cancel()
	c.logger.Warn("resigning, because the control log does not advance", "timeout", logTimeout, "error", c.group.Resign(ctx))
}

// areVotersSettled reports whether the Raft membership equals m's control voters.
func (c *coordinator) areVotersSettled(m *clustermap.Map) bool {
	status := c.group.GetStatus()
	return len(status.Learners) == 0 && slices.Equal(status.Voters, slices.Sorted(slices.Values(listVoterNodes(m))))
}
