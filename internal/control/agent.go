package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

// Agent is one node's part of the control plane. It implements settings.View.
//
// The Agent itself holds the node's identity and its view. Each other job has a part of its own.
type Agent struct {
	config  Config
	ctx     context.Context // ends on Close
	cancel  context.CancelFunc
	workers sync.WaitGroup

	// adoptLock serializes changes of the identity and the view, and the writes of the state file.
	adoptLock      channelLock
	store          viewStore
	undecidedTimer *time.Timer

	nodeID        atomic.Uint32
	view          atomic.Pointer[viewState]
	undecided     atomic.Pointer[undecidedSlots]
	undecidedTime atomic.Pointer[time.Time]            // at which undecidedTimer is due
	activations   atomic.Pointer[[]activationSighting] // oldest first
	leaderAddress atomic.Pointer[string]
	isClusterFull atomic.Bool // as the leader last reported
	isStopping    atomic.Bool
	changed       broadcaster
	services      Services      // set before joined is closed
	joined        chan struct{} // closed once OnJoin has succeeded

	plaintextLease plaintextLease
	diversionCalls singleflight.Group
	driveCalls     singleflight.Group

	enrollment    enrollment
	refresher     refresher
	receiver      settingsReceiver
	addresses     addressBook
	addressChange addressChange
	reporter      nodeReporter
	voterHost     voterHost
	recoverer     groupRecoverer
}

// agentPart is what each part of an Agent shares with it.
type agentPart struct {
	agent  *Agent
	config *Config
	ctx    context.Context
}

// undecidedSlots lists the slots that an overdue pending map would move.
type undecidedSlots struct {
	epoch clustermap.Epoch
	lost  map[clustermap.SetID][]clustermap.Assignment
}

// NewAgent returns an agent that does nothing until Start.
func NewAgent(config Config) (*Agent, error) {
	if err := clustermap.ValidateName("node", config.Name); err != nil {
		return nil, err
	}
	config.Rack = clustermap.NormalizeRackName(config.Rack)
	config.Address = cmp.Or(config.Address, config.Transport.GetAddress())
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	a := &Agent{config: config, adoptLock: newChannelLock(), joined: make(chan struct{})}
	a.ctx, a.cancel = context.WithCancel(context.Background())
	a.view.Store(&viewState{})
	a.receiver.pullLock = newChannelLock()
	part := agentPart{a, &a.config, a.ctx}
	a.enrollment = enrollment{agentPart: part}
	a.refresher = refresher{agentPart: part, wakeup: make(chan struct{}, 1)}
	a.addresses = addressBook{agentPart: part}
	a.addressChange = addressChange{agentPart: part}
	a.reporter = nodeReporter{agentPart: part, incarnation: controlstate.NewOperationID()}
	a.voterHost = voterHost{agentPart: part, scrubCursors: map[string]scrubCursor{}}
	a.recoverer = groupRecoverer{part}
	if config.Registerer != nil {
		if err := config.Registerer.Register(metricsCollector{a}); err != nil {
			return nil, err
		}
	}
	return a, nil
}

// Start loads the node's identity, map and settings from its drives, if they hold
// any, and begins to serve. It does not wait for other nodes.
func (a *Agent) Start() error {
	stored, err := a.loadPublication()
	if err != nil {
		return err
	}
	if stored != nil {
		if err := a.adoptStored(stored); err != nil {
			return err
		}
	}
	a.registerHandlers()
	a.workers.Go(func() {
		if a.enrollment.announceUntilJoined() {
			a.workers.Go(a.voterHost.runVoterLoop)
			a.workers.Go(a.addresses.runAddressLoop)
			a.refresher.runRefreshLoop()
		}
	})
	return nil
}

func (a *Agent) registerHandlers() {
	transport := a.config.Transport
	handleMethod(transport, methodPublish, a.handlePublish)
	handleMethod(transport, methodDescribe, a.enrollment.handleDescribe)
	handleMethod(transport, methodAnnounce, a.enrollment.handleAnnounce)
	handleMethod(transport, methodListWaiting, func(context.Context, struct{}) ([]string, error) {
		return a.enrollment.waiting.listAddresses(), nil
	})
	handleMethod(transport, methodProbeLeader, a.voterHost.handleProbeLeader)
	handleMethod(transport, methodGetView, a.recoverer.handleGetView)
	handleMethod(transport, methodPrepareRecovery, a.recoverer.handlePrepareRecovery)
	handleMethod(transport, methodExchangeAddresses, a.addresses.handleExchangeAddresses)
	handleMethod(transport, methodGetReplicaStatus, a.recoverer.handleGetReplicaStatus)
	handleMethod(transport, methodScheduleKeyRevocation, a.recoverer.handleScheduleKeyRevocation)
	handleMethod(transport, methodDeleteRetainedReplicas, a.voterHost.handleDeleteRetainedReplicas)
	rpc.HandleJSON(transport, methodProbePeers, a.handleProbePeers)
	handleOnLeader(a, methodSync, (*coordinator).handleSync)
	handleOnLeader(a, methodRegisterWaiting, (*coordinator).handleRegisterWaiting)
	handleOnLeader(a, methodExecute, (*coordinator).handleExecute)
	handleOnLeader(a, methodGetImport, (*coordinator).handleGetImport)
	handleOnLeader(a, methodRecordTraffic, (*coordinator).handleRecordTraffic)
	handleOnLeader(a, methodGetTraffic, (*coordinator).handleGetTraffic)
	handleOnLeader(a, methodPlan, (*coordinator).handlePlan)
	handleOnLeader(a, methodPlanAbandonment, (*coordinator).handlePlanAbandonment)
	handleOnLeader(a, methodPlanPool, (*coordinator).handlePlanPool)
	handleOnLeader(a, methodGetStatus, (*coordinator).handleGetStatus)
	handleOnLeader(a, methodListRuns, (*coordinator).handleListRuns)
	handleOnLeader(a, methodListOperations, (*coordinator).handleListOperations)
	handleOnLeader(a, methodResolveOperation, (*coordinator).handleResolveOperation)
	handleOnLeader(a, methodGetCurrentMark, (*coordinator).handleGetCurrentMark)
	handleOnLeader(a, methodGetWitnessedMark, (*coordinator).handleGetWitnessedMark)
	handleOnLeader(a, methodConfirmChanges, (*coordinator).handleConfirmChanges)
	handleOnLeader(a, methodRecoverKeys, (*coordinator).handleRecoverKeys)
	handleOnLeader(a, methodGetEncryptionStatus, (*coordinator).handleGetEncryptionStatus)
	handleOnLeader(a, methodDivertFullSets, (*coordinator).handleDivertFullSets)
}

// Close stops the agent and its replica. Call it before closing the transport.
func (a *Agent) Close() error {
	a.cancel()
	a.workers.Wait()
	a.adoptLock.lock()
	defer a.adoptLock.unlock()
	if a.undecidedTimer != nil {
		a.undecidedTimer.Stop()
	}
	a.store.writers.Wait()
	return nil
}

// GetNodeID returns the node's ID, or zero before it has joined.
func (a *Agent) GetNodeID() clustermap.NodeID { return clustermap.NodeID(a.nodeID.Load()) }

// GetMap implements settings.View. It returns nil before the node has joined.
func (a *Agent) GetMap() *clustermap.Map { return a.view.Load().active.value }

// GetSettings implements settings.View. It returns nil before the node has joined.
func (a *Agent) GetSettings() *settings.Settings { return a.view.Load().settings.value }

// Changed implements settings.View.
func (a *Agent) Changed() <-chan struct{} { return a.changed.getChannel() }

// IsSlotUndecided reports whether set would lose slot under a pending map whose
// outcome is overdue. That map may be active elsewhere, so the set must not take the write.
func (a *Agent) IsSlotUndecided(set clustermap.SetID, slot clustermap.Slot) bool {
	view := a.view.Load()
	if view.stateVersion.PendingEpoch == 0 {
		return false
	}
	undecided := a.undecided.Load()
	if undecided == nil || undecided.epoch != view.stateVersion.PendingEpoch {
		// After a pause of the process, a request can come before the timer.
		if dueTime := a.undecidedTime.Load(); dueTime == nil || time.Now().Before(*dueTime) {
			return false
		}
		undecided = &undecidedSlots{lost: view.active.value.ListLostSlots(view.pending.value)}
	}
	return slices.ContainsFunc(undecided.lost[set], func(lost clustermap.Assignment) bool {
		return lost.Slots.Contains(slot)
	})
}

// IsRunEnding reports whether the node has acknowledged a map, pending or active, that ends run.
// The walk halts on that alone, because a partition may keep the stop out of its set's log.
func (a *Agent) IsRunEnding(run clustermap.RunID) bool {
	view := a.view.Load()
	m := cmp.Or(view.pending.value, view.active.value)
	return m.LastIDs.Run >= run && (m.Run == nil || m.Run.ID != run)
}

func (a *Agent) adoptStored(stored *publication) error {
	a.adoptLock.lock()
	defer a.adoptLock.unlock()
	view, err := a.view.Load().deriveFromPublication(stored)
	if err != nil {
		return fmt.Errorf("load %s: %w", nodeStateFile, err)
	}
	if node := view.active.value.GetNode(stored.Recipient); node != nil &&
		!strings.EqualFold(node.Name, a.config.Name) {
		return fmt.Errorf("these drives belong to node %s, but the server is named %s; restart it with --name %[1]s",
			node.Name, a.config.Name)
	}
	a.addressChange.loadPermission()
	if err := a.addressChange.checkAddress(view.active.value, stored.Recipient); err != nil {
		return err
	}
	if view.active.value.HasOutdatedFormat() {
		if view, err = a.storeRaisedView(view, stored.Recipient); err != nil {
			return err
		}
	}
	a.installView(view)
	if view.stateVersion.PendingEpoch != 0 { // undecidedTimeout may have passed before the restart
		a.markUndecided(view)
	}
	return a.assumeIdentity(stored.Recipient)
}

// adoptPublication installs p if it is newer than the node's view, and makes the
// view durable. After a disk error the node still uses the view, but the error
// withholds its acknowledgement.
func (a *Agent) adoptPublication(p *publication) error {
	if err := a.resolveSettings(p); err != nil {
		return fmt.Errorf("the server at %s: %w", a.config.Address, err)
	}
	a.adoptLock.lock()
	defer a.adoptLock.unlock()
	if err := a.ctx.Err(); err != nil {
		return err
	}
	current, id := a.view.Load(), a.GetNodeID()
	if id == 0 && !a.enrollment.reservation.allowsIdentity(p.Recipient) {
		return fmt.Errorf("the server at %s is being added as a new node", a.config.Address)
	}
	next, err := current.decideAdoption(id, a.config.Name, p)
	if err != nil {
		return fmt.Errorf("the server at %s: %w", a.config.Address, err)
	}
	a.installView(next)
	if p.LeaderAddress != "" {
		a.leaderAddress.Store(&p.LeaderAddress)
		a.refresher.isContacted.Store(true)
		a.refresher.wasContacted.Store(true)
		a.refresher.hasFailed.Store(false)
		a.isClusterFull.Store(p.IsClusterFull)
	}
	if p.VotersSettled && a.voterHost.settledEpoch.Swap(uint32(p.StateVersion.MapEpoch)) != uint32(p.StateVersion.MapEpoch) {
		a.voterHost.voterWakeup.notifyAll()
	}
	if err := a.persistView(p.Recipient); err != nil || id != 0 {
		return err
	}
	return a.assumeIdentity(p.Recipient)
}

func (a *Agent) installView(next *viewState) {
	a.unwrapSecrets(next)
	previous := a.view.Swap(next)
	if next.stateVersion.PendingEpoch != previous.stateVersion.PendingEpoch {
		if a.undecidedTimer != nil {
			a.undecidedTimer.Stop()
		}
		a.undecided.Store(nil)
		if a.undecidedTime.Store(nil); next.stateVersion.PendingEpoch != 0 {
			a.undecidedTime.Store(new(time.Now().Add(undecidedTimeout)))
			a.undecidedTimer = time.AfterFunc(undecidedTimeout, func() {
				a.markUndecided(next)
				a.RequestRefresh()
			})
		}
	}
	if next.settings.value != previous.settings.value {
		a.receiver.incoming.Store(nil)
		if next.settings.value != nil && next.settings.value.HasActivatingKey() {
			a.RequestRefresh() // for MayUsePreviousKey
		}
	}
	if next.active.value != previous.active.value || next.settings.value != previous.settings.value {
		a.changed.notifyAll()
		a.voterHost.voterWakeup.notifyAll()
	}
}

func (a *Agent) markUndecided(view *viewState) {
	a.undecided.Store(&undecidedSlots{view.stateVersion.PendingEpoch, view.active.value.ListLostSlots(view.pending.value)})
}

func (a *Agent) assumeIdentity(id clustermap.NodeID) error {
	a.nodeID.Store(uint32(id))
	a.config.Transport.SetIdentity(a.GetMap().ClusterID, id, directory{a})
	services, err := a.config.OnJoin(id)
	if err != nil {
		a.config.Logger.Error("cannot start the node's services", "error", err)
		return fmt.Errorf("start the services of node %s: %w", a.config.Name, err)
	}
	a.services = services
	close(a.joined)
	return nil
}

func (a *Agent) hasJoined() bool {
	select {
	case <-a.joined:
		return true
	default:
		return false
	}
}

func (a *Agent) handlePublish(_ context.Context, p *publication) (clusterhealth.NodeReport, error) {
	err := a.adoptPublication(p)
	if err == nil && !a.hasJoined() {
		err = errors.New("the node's services failed to start; see its log")
	}
	report := a.reporter.buildReport()
	if unsupported := checkFormatSupported(a.view.Load().pending.value); err == nil && unsupported != nil {
		report.Problem = unsupported.Error()
	}
	if errors.Is(err, errDocumentMissing) || errors.Is(err, errNotPersisted) {
		report.Problem, err = err.Error(), nil
	}
	return report, err
}
