package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/wait"
)

// maintenanceInterval is well below the shortest lease of an extent.
const maintenanceInterval = time.Second

// obsoleteTableDivisor gives an eighth of a store's descriptors to obsolete tables: usually 512, or ten large compactions.
const obsoleteTableDivisor = 8

// SetConfig configures the local replica of one set. Every member opens one; it
// stays idle on a node that is not a voter.
type SetConfig struct {
	ID        clustermap.SetID
	Node      clustermap.NodeID
	FS        drive.FS
	Directory string // holds the log and the database
	// MayBootstrap, Witness and LogBytes are passed to replica.GroupConfig.
	MayBootstrap bool
	Witness      replica.Witness
	LogBytes     int64
	// KeepsSuperseded means that the caller handles replica.ErrSuperseded.
	KeepsSuperseded bool
	// Lead, if set, runs for each term in which this replica leads. ctx ends with the term.
	Lead func(ctx context.Context, set *Set)
}

// Set is the local replica of one set's catalog.
type Set struct {
	statemachine.LocalReader
	server    *Server
	node      clustermap.NodeID
	store     *statemachine.Store
	group     *replica.Group
	reserve   *reserve.Reserve
	reclaimer *drive.Reclaimer // of the store's obsolete tables
	logger    *slog.Logger
	leases    leaseTable
	pins      pinTable
	nonces    nonceFilter
	writes    writeSequencer
	load      loadMeter
	bodyReads bodyReadQueue
	scans     scanQueue
	idCheck   extentIDCheck
	override  *overrideMarker
	archive   archiveState

	settingsLock     chan struct{} // held while this replica logs its node's settings
	isServingCatchUp atomic.Bool
	isStopping       atomic.Bool // ends the pacing of a flush that the group waits for

	caughtUpTime atomic.Pointer[time.Time] // the replica has applied all that was committed before it
	comparison   atomic.Pointer[voterComparison]

	walkObserver     atomic.Pointer[WalkObserver]
	backlogObserver  atomic.Pointer[func() []catalog.Backlog]
	damageObserver   atomic.Pointer[func() catalog.ExtentDamage]
	movePriority     atomic.Pointer[float64]
	isStagingBlocked atomic.Bool
	isStagingFull    atomic.Bool
	// fullRecordCount is the number of records and tombstones when the catalog last had room, or when it was opened.
	fullRecordCount atomic.Int64
	liveBytes       atomic.Int64 // the last result of EstimateLiveBytes
	// manyTombstonesTime is when the tombstones last exceeded 1/tombstoneDivisor of the records, or nil.
	manyTombstonesTime atomic.Pointer[time.Time]
	// purgeCursor is where purgeAbsentSlots continues.
	purgeCursor atomic.Pointer[catalog.PurgeAbsentCommand]

	ctx        context.Context // ends when Close begins
	requests   *wait.Gate
	supervisor sync.WaitGroup
	close      func() error
}

// GetLogDirectory returns the directory of the Raft log within SetConfig.Directory.
func GetLogDirectory(directory string) string { return path.Join(directory, replica.LogDirectoryName) }

// GetReserveDirectory returns the directory of the space reserve within SetConfig.Directory.
func GetReserveDirectory(directory string) string { return path.Join(directory, "reserve") }

// OpenSet opens and starts the local replica of a set.
func (s *Server) OpenSet(config SetConfig) (*Set, error) {
	s.storeIdentity(config)
	held, err := openReserve(&config)
	if err != nil {
		return nil, fmt.Errorf("open the reserve of set %d: %w", config.ID, err)
	}
	directory := path.Join(config.Directory, databaseDirectoryName)
	if err := config.FS.MkdirAll(directory); err != nil {
		return nil, fmt.Errorf("create the catalog directory of set %d: %w", config.ID, err)
	}
	set := &Set{server: s, reserve: held, logger: s.config.Logger.With("set", config.ID), requests: wait.NewGate()}
	if err := set.openStore(config, directory); err != nil {
		return nil, err
	}
	if err := held.Refill(set.store.GetSpaceDemand()); err != nil {
		return nil, errors.Join(fmt.Errorf("fill the reserve of set %d: %w", config.ID, err), set.closeStore())
	}
	set.idCheck.lock, set.override = make(chan struct{}, 1), loadOverrideMarker(config)
	set.LocalReader = set.store.GetLocalReader()
	set.fullRecordCount.Store(set.CountRecords(catalog.GetAllSlots()))
	set.node, set.writes.set, set.settingsLock = config.Node, set, make(chan struct{}, 1)
	set.comparison.Store(&voterComparison{replaced: make(chan struct{})})
	started := make(chan struct{})
	defer close(started)
	set.group, err = s.config.Host.StartGroup(replica.GroupConfig{
		ID:                  replica.GroupID(config.ID),
		Node:                config.Node,
		FS:                  config.FS,
		Directory:           GetLogDirectory(config.Directory),
		StateMachine:        set.store,
		IsMembershipFrozen:  set.needsEveryVoter,
		CheckSnapshotSource: set.checkUndisputed,
		GetVoters:           func() []clustermap.NodeID { return catalog.GetVoters(s.config.View.GetMap(), config.ID) },
		GetFormat:           func() clustermap.FormatVersion { return s.config.View.GetMap().GetFormatVersion() },
		MayBootstrap:        config.MayBootstrap,
		Witness:             config.Witness,
		RecordOverride:      set.override.recordOverride,
		GetRetainedIndex:    set.getRetainedIndex,
		LogBytes:            config.LogBytes,
		KeepsSuperseded:     config.KeepsSuperseded,
		GetRequestShare: func() float64 {
			return catalog.SlotTable(set.GetSlotStates()).ComputeShare(catalog.SlotOwned)
		},
		GetSpace:    held.GetSpace,
		AfterReads:  set.startBodyReads,
		HasConflict: statemachine.HasListConflict,
		Lead: func(ctx context.Context) {
			<-started
			set.leadWhileVotersMatch(ctx, config.Lead)
		},
	})
	if err != nil {
		return nil, errors.Join(err, set.closeStore())
	}
	ctx, cancel := context.WithCancel(context.Background())
	set.ctx, set.close = ctx, wait.OnceError(func() error { cancel(); return set.stop() })
	set.supervisor.Go(set.superviseStore)
	set.supervisor.Go(set.superviseSpace)
	set.supervisor.Go(set.reclaimSpace)
	set.supervisor.Go(set.repairCorruptRecords)
	set.supervisor.Go(set.checkFollowerLag)
	set.supervisor.Go(set.watchOverride)
	set.supervisor.Go(set.watchDivergence)
	set.supervisor.Go(set.runLeaseCollections)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sets[config.ID] = set
	return set, nil
}

// Group returns the Raft replica, for its status, failure and resignation.
func (s *Set) Group() *replica.Group { return s.group }

// Close stops the replica and detaches it from its Server.
func (s *Set) Close() error { return s.close() }

// Abandon stops the replica without waiting for its I/O, so that the node can open one on another drive. Close must follow.
func (s *Set) Abandon() {
	s.unregisterSet()
	s.group.Abandon()
}

func (s *Set) unregisterSet() {
	s.server.mu.Lock()
	defer s.server.mu.Unlock()
	if s.server.sets[s.ID()] == s {
		delete(s.server.sets, s.ID())
	}
}

func (s *Set) stop() error {
	s.isStopping.Store(true)
	s.unregisterSet()
	err := s.group.Close()
	s.supervisor.Wait()
	s.writes.updateTerm()
	s.requests.CloseAndWait()
	return errors.Join(err, s.closeStore())
}

func (s *Set) openStore(config SetConfig, directory string) (err error) {
	resources := s.server.getStoreResources()
	obsoleteFileCount := resources.MaxOpenFiles / obsoleteTableDivisor
	s.reclaimer = drive.NewReclaimer(drive.ReclaimerConfig{
		FS: config.FS, NodeGate: s.server.config.Transport.GetLink().Gate, MaxOpenFiles: obsoleteFileCount,
	})
	resources.MaxOpenFiles -= obsoleteFileCount
	resources.RemoveTable = func(name string) error { return s.reclaimer.Remove(path.Join(directory, name)) }
	resources.GetSpace = s.reserve.GetSpace
	resources.HasClients = func() bool { return s.server.config.Transport.GetLink().HasClients() && !s.isStopping.Load() }
	fs, pebbleDirectory := config.FS.GetPebbleFS(directory)
	if s.store, err = statemachine.Open(config.ID, fs, pebbleDirectory, resources, s.logger); err != nil {
		s.reclaimer.Close()
	}
	return err
}

func (s *Set) closeStore() error {
	defer s.reclaimer.Close()
	return s.store.Close()
}

// propose replicates a command and returns its result. The replica must be the leader.
func (s *Set) propose(ctx context.Context, op catalog.Opcode, payload []byte) ([]byte, error) {
	if err := s.checkFormatRaised(); err != nil && op != catalog.OpRaiseFormat {
		return nil, err
	}
	if err := s.checkWriteQuorum(); err != nil && needsWriteQuorum(op) {
		return nil, err
	}
	entry, err := s.store.EncodeCommand(op, payload)
	if err != nil {
		return nil, err
	}
	if err := s.admitCommand(op); err != nil {
		return nil, err
	}
	if op == catalog.OpAcquire {
		s.inheritRemoteLeases(payload)
		return statemachine.UnpackResult(s.writes.proposeAcquire(ctx, entry))
	}
	return statemachine.UnpackResult(s.group.Propose(ctx, entry))
}

// proposeBackground is propose for a command that yields to the clients. command.Data is the payload of op.
func (s *Set) proposeBackground(
	ctx context.Context, class admission.Class, op catalog.Opcode, command replica.BackgroundCommand,
) (reply []byte, err error) {
	if err := s.checkWriteQuorum(); err != nil {
		return nil, err
	}
	if command.Data, err = s.store.EncodeCommand(op, command.Data); err != nil {
		return nil, err
	}
	if err := s.admitCommand(op); err != nil {
		return nil, err
	}
	if priority := s.movePriority.Load(); priority != nil && class == admission.ClassMove {
		command.Priority = *priority
	}
	return statemachine.UnpackResult(s.group.ProposeBackground(admission.WithClass(ctx, class), command))
}

func proposeJSON[Reply any](ctx context.Context, s *Set, op catalog.Opcode, request any) (Reply, error) {
	return catalog.ExchangeJSON[Reply](request, func(payload []byte) ([]byte, error) {
		return s.propose(ctx, op, payload)
	})
}

// lead runs the set's maintenance and the node's services for one term.
func (s *Set) lead(ctx context.Context, runServices func(context.Context, *Set)) {
	defer s.store.ClearResultIndex()
	s.writes.updateTerm()
	for err := s.checkExtentIDs(ctx); err != nil; err = s.checkExtentIDs(ctx) {
		if wait.Sleep(ctx, maintenanceInterval) != nil {
			return
		}
		s.logger.Warn("cannot compare the extent IDs with the drives", "error", err)
	}
	var services sync.WaitGroup
	defer services.Wait()
	if runServices != nil {
		services.Go(func() { runServices(ctx, s) })
	}
	services.Go(func() { s.copyRetries(ctx) })
	services.Go(func() { s.purgeTombstonesPeriodically(ctx) })
	services.Go(func() { s.restoreAliasesAfterLosses(ctx) })
	services.Go(func() { s.purgeRetriesPeriodically(ctx) })
	s.leases.findExpired(nil, false, false)
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		viewChanged := s.server.config.View.Changed()
		if err := s.runMaintenance(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("catalog maintenance failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-viewChanged:
		case <-ticker.C:
			s.store.ClearResultIndex()
		}
	}
}

func (s *Set) runMaintenance(ctx context.Context) error {
	if err := s.checkExtentIDs(ctx); err != nil { // for an override that arrived during the election
		return err
	}
	if err := s.raiseFormatVersion(ctx); err != nil {
		return err
	}
	if err := s.catchUpSettings(ctx); err != nil {
		return err
	}
	return errors.Join(s.closeExpiredExtents(ctx), s.purgeAbsentSlots(ctx, maintenanceInterval))
}
