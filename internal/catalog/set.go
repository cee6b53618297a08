package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
)

const maintenanceInterval = time.Second

// SetConfig configures the local replica of one set. Every member opens one; it
// stays idle on a node that is not a voter.
type SetConfig struct {
	ID        clustermap.SetID
	Node      clustermap.NodeID
	FS        drive.FS
	Directory string // holds the log and the database
	// MayBootstrap, GetWitnessedCommit and LogBytes are passed to replica.GroupConfig.
	MayBootstrap       bool
	GetWitnessedCommit func(ctx context.Context) (uint64, error)
	LogBytes           int64
	// Lead, if set, runs for each term in which this replica leads. ctx ends with the term.
	Lead func(ctx context.Context, set *Set)
}

// Set is the local replica of one set's catalog.
type Set struct {
	server    *Server
	store     *store
	group     *replica.Group
	logger    *slog.Logger
	leases    leaseTable
	pins      pinTable
	nonces    nonceFilter
	bodyReads bodyReadQueue

	walkStallReason atomic.Pointer[string]

	ctx        context.Context // ends when Close begins
	requests   *gate
	supervisor sync.WaitGroup
	close      func() error
}

// OpenSet opens and starts the local replica of a set.
func (s *Server) OpenSet(config SetConfig) (*Set, error) {
	directory := path.Join(config.Directory, "db")
	if err := config.FS.MkdirAll(directory); err != nil {
		return nil, fmt.Errorf("create the catalog directory of set %d: %w", config.ID, err)
	}
	set := &Set{server: s, logger: s.config.Logger.With("set", config.ID), requests: newGate()}
	fs, directory := config.FS.GetPebbleFS(directory)
	var err error
	if set.store, err = openStore(config.ID, fs, directory, s.cache, set.logger); err != nil {
		return nil, err
	}
	started := make(chan struct{})
	defer close(started)
	set.group, err = s.config.Host.StartGroup(replica.GroupConfig{
		ID:                 replica.GroupID(config.ID),
		Node:               config.Node,
		FS:                 config.FS,
		Directory:          path.Join(config.Directory, "log"),
		StateMachine:       set.store,
		GetVoters:          func() []clustermap.NodeID { return getVoters(s.config.View.GetMap(), config.ID) },
		MayBootstrap:       config.MayBootstrap,
		GetWitnessedCommit: config.GetWitnessedCommit,
		LogBytes:           config.LogBytes,
		AfterReads:         set.startBodyReads,
		Lead: func(ctx context.Context) {
			<-started
			set.lead(ctx, config.Lead)
		},
	})
	if err != nil {
		return nil, errors.Join(err, set.store.close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	set.ctx, set.close = ctx, sync.OnceValue(func() error { cancel(); return set.stop() })
	set.supervisor.Go(set.superviseStore)
	set.supervisor.Go(set.repairCorruptRecords)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sets[config.ID] = set
	return set, nil
}

// getVoters returns the nodes that should vote in a set's catalog, the preferred leader first.
func getVoters(clusterMap *clustermap.Map, set clustermap.SetID) (nodes []clustermap.NodeID) {
	if clusterMap == nil {
		return nil
	}
	for _, member := range clusterMap.GetVoters(set) {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// ID returns the set's ID.
func (s *Set) ID() clustermap.SetID { return s.store.set }

// Group returns the Raft replica, for its status, failure and resignation.
func (s *Set) Group() *replica.Group { return s.group }

// StateChanged returns a channel that is closed when the applied epoch, run, slot
// states or settings next change.
func (s *Set) StateChanged() <-chan struct{} { return *s.store.stateChanged.Load() }

// Close stops the replica and detaches it from its Server.
func (s *Set) Close() error { return s.close() }

func (s *Set) stop() error {
	s.server.mu.Lock()
	if s.server.sets[s.ID()] == s {
		delete(s.server.sets, s.ID())
	}
	s.server.mu.Unlock()
	err := s.group.Close()
	s.supervisor.Wait()
	s.requests.closeAndWait()
	return errors.Join(err, s.store.close())
}

// propose replicates a command and returns its result. The replica must be the leader.
func (s *Set) propose(ctx context.Context, op opcode, payload []byte) ([]byte, error) {
	return unpackResult(s.group.Propose(ctx, append(encodeCommandHeader(op, len(payload)), payload...)))
}

func unpackResult(result any, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	applied := result.(commandResult)
	return applied.reply, applied.err
}

func proposeJSON[Reply any](ctx context.Context, s *Set, op opcode, request any) (Reply, error) {
	return exchangeJSON[Reply](request, func(payload []byte) ([]byte, error) { return s.propose(ctx, op, payload) })
}

// lead runs the set's maintenance and the node's services for one term.
func (s *Set) lead(ctx context.Context, runServices func(context.Context, *Set)) {
	var services sync.WaitGroup
	defer services.Wait()
	if runServices != nil {
		services.Go(func() { runServices(ctx, s) })
	}
	defer s.store.results.clear()
	s.leases.findExpired(nil, false)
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
			s.store.results.clear()
		}
	}
}

func (s *Set) runMaintenance(ctx context.Context) error {
	// A set that had no quorum during a settings change catches up by itself.
	if settings := s.server.config.View.GetSettings(); settings != nil && settings.Revision > s.store.state.Load().settings.Revision {
		if _, err := proposeJSON[struct{}](ctx, s, opApplySettings, newSetSettings(settings)); err != nil {
			return err
		}
	}
	return errors.Join(s.closeExpiredExtents(ctx), s.purgeTombstones(ctx, maintenanceInterval))
}
