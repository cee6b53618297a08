package control

import (
	"context"
	"errors"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

// coordinator runs on the control leader. Commands only log the desired state and
// wait; one worker per node and one per set make the cluster match that state.
// A new leader therefore needs no recovery beyond starting the same workers.
//
// Each part below does the I/O of one job, and uses only the parts above it.
type coordinator struct {
	*leaderTerm
	workers sync.WaitGroup

	monitor   *healthMonitor
	publisher *nodePublisher
	maps      *mapChanger
	settings  *settingsChanger
	updater   *setUpdater
	diverter  *slotDiverter
	runs      *runSupervisor
	commands  *commandTracker
}

func newCoordinator(ctx context.Context, a *Agent, v *voter) *coordinator {
	term := &leaderTerm{agent: a, machine: v.machine, group: v.group, catalogs: a.services.Catalog,
		logger: a.config.Logger, token: controlstate.NewOperationID(), deltaLock: newChannelLock()}
	term.ctx, term.cancel = context.WithCancel(ctx)
	monitor := &healthMonitor{leaderTerm: term, nodes: map[clustermap.NodeID]clusterhealth.NodeObservation{},
		setObservations: map[clustermap.SetID]clusterhealth.SetObservation{}, setChecks: map[clustermap.SetID]clusterhealth.SetCheck{}}
	c := &coordinator{leaderTerm: term, monitor: monitor}
	c.publisher = &nodePublisher{leaderTerm: term, monitor: monitor}
	c.maps = &mapChanger{leaderTerm: term, monitor: monitor, mapLock: newChannelLock()}
	c.settings = &settingsChanger{leaderTerm: term, monitor: monitor, settingsLock: newChannelLock(),
		decider: policy.NewSettingsDecider(), bucketWrites: sdkattempt.NewHistory(a.config.Now())}
	c.updater = &setUpdater{leaderTerm: term, monitor: monitor, maps: c.maps, settings: c.settings}
	c.diverter = &slotDiverter{leaderTerm: term, monitor: monitor, maps: c.maps}
	c.runs = &runSupervisor{leaderTerm: term, monitor: monitor, maps: c.maps, diverter: c.diverter,
		progressLock: newChannelLock()}
	c.maps.closeLastRun = c.runs.closeLastRun
	c.commands = &commandTracker{leaderTerm: term, lock: newChannelLock()}
	return c
}

// leadControlGroup runs coordinators until the term ends.
func (h *voterHost) leadControlGroup(ctx context.Context, v *voter) {
	for {
		c := newCoordinator(ctx, h.agent, v)
		if err := c.coordinateCluster(); err != nil && !errors.Is(err, errInterrupted) {
			c.logger.Error("control coordinator stopped", "error", err)
		}
		h.coordinator.Store(nil)
		c.cancel()
		c.workers.Wait()
		if !waitForSignal(ctx, nil, coordinatorRestartDelay) {
			return
		}
	}
}

func (c *coordinator) coordinateCluster() error {
	if err := c.commitCommand(controlstate.Command{TakeOver: true}); err != nil {
		return err
	}
	if err := c.restoreLostState(); err != nil {
		return err
	}
	if c.getState().Map == nil {
		if err := c.commitCommand(c.agent.enrollment.buildFirstCommand()); err != nil {
			return err
		}
	}
	if err := c.recordGeneration(); err != nil {
		return err
	}
	if err := c.revokeScheduledKeys(); err != nil {
		return err
	}
	c.logger.Info("leading the control group", "epoch", c.getState().Map.Epoch)
	c.publisher.view.Store(&viewState{})
	changed := c.machine.changed.getChannel()
	if err := c.distributeState(); err != nil {
		return err
	}
	// The predecessor's unfinished changes are decided before any new command.
	c.maps.mapLock.lock()
	c.settings.settingsLock.lock()
	c.workers.Go(c.maps.resumePendingChange)
	c.workers.Go(c.settings.unfreezeAbandonedBuckets)
	c.workers.Go(c.settings.recordAppliedChanges)
	c.workers.Go(c.settings.watchForOverriddenSets)
	c.workers.Go(c.settings.maintainEncryption)
	c.workers.Go(c.runMaintenanceLoop)
	c.workers.Go(c.maintainTrafficCopy)
	c.workers.Go(c.runs.runProgressLoop)
	c.agent.voterHost.coordinator.Store(c)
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
	if previous := c.publisher.view.Load(); previous.stateVersion.Version != s.Version {
		view, err := previous.deriveFromState(s)
		if err != nil {
			return err
		}
		c.publisher.view.Store(view)
		nodes, sets := c.monitor.addPeers(s.Map)
		for _, node := range nodes {
			c.workers.Go(func() { c.publisher.runNodeWorker(node) })
		}
		for _, set := range sets {
			c.workers.Go(func() { c.updater.runSetWorker(set) })
			c.workers.Go(func() { c.monitor.runSetChecks(set) })
		}
		c.monitor.nodeWakeup.notifyAll()
	}
	c.updater.setWakeup.notifyAll()
	c.monitor.observed.notifyAll()
	return nil
}
