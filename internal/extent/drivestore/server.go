package drivestore

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ServerConfig configures a Server.
type ServerConfig struct {
	Transport *rpc.Transport
	// DriveCount is how many drives share the node's descriptors. Zero counts as one.
	DriveCount int
	// FindDetachedDrive, if set, returns the working drive with a UUID, without its set. It must
	// not return one from before its Attach begins until it is detached. It must not block.
	FindDetachedDrive func(uuid string) (DriveConfig, bool)
	Faults            *fault.Registry
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// DriveConfig describes a drive to a Server.
type DriveConfig struct {
	Set  clustermap.SetID
	UUID string
	// Path names the drive in fault reports.
	Path string
	FS   drive.FS
	// Limit, if set, also says that the drive is not a hard disk.
	Limit drive.VolumeLimit
	// IsHung, if set, makes the drive refuse all requests while it returns true.
	IsHung func() bool
	// OnFailure, if set, is called once after the drive's first write error. It must not block.
	OnFailure func(err error)
	// Staging, if set, holds the drive's journal instead of FS.
	Staging *StagingDirectory

	isFormer bool // A replaced drive reports neither faults nor its usage.
}

// Server serves the shard files and tail journals of a node's drives.
type Server struct {
	config       ServerConfig
	metrics      serverMetrics
	maxOpenFiles int // of each drive

	mutex  sync.RWMutex
	stores map[clustermap.SetID]*store

	formerDrives sync.Map // a UUID to its *formerDrive
}

// storeHandler serves one request. Both request and reply are recycled afterwards.
type storeHandler func(s *store, ctx context.Context, request []byte) (reply []byte, err error)

// NewServer registers the extent handlers on the transport.
func NewServer(config ServerConfig) *Server {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	s := &Server{config: config, metrics: newServerMetrics(config.Registerer), stores: map[clustermap.SetID]*store{}}
	s.registerStagedBytes()
	if config.Registerer != nil {
		config.Registerer.MustRegister(schedulerCollector{s})
	}
	s.maxOpenFiles = getDescriptorShare(max(config.DriveCount, 1))
	for method, handler := range map[rpc.Method]storeHandler{
		protocol.MethodWrite:           (*store).handleWrite,
		protocol.MethodWriteCells:      (*store).handleWriteCells,
		protocol.MethodClaimShard:      (*store).handleClaimShard,
		protocol.MethodReadPieces:      (*store).handleReadPieces,
		protocol.MethodReadWindow:      (*store).handleReadWindow,
		protocol.MethodVerify:          (*store).handleVerify,
		protocol.MethodProbe:           (*store).handleProbe,
		protocol.MethodGetLoad:         (*store).handleGetLoad,
		protocol.MethodFence:           (*store).handleFence,
		protocol.MethodRewrite:         (*store).handleRewrite,
		protocol.MethodCommitRepair:    (*store).handleCommitRepair,
		protocol.MethodDelete:          (*store).handleDelete,
		protocol.MethodGetStatus:       (*store).handleGetStatus,
		protocol.MethodListShards:      (*store).handleListShards,
		protocol.MethodGetInventory:    (*store).handleGetInventory,
		protocol.MethodGetHighestID:    (*store).handleGetHighestID,
		protocol.MethodMarkPage:        (*store).handleMarkPage,
		protocol.MethodStoreCheckpoint: (*store).handleStoreCheckpoint,
		protocol.MethodLoadCheckpoint:  (*store).handleLoadCheckpoint,
	} {
		config.Transport.HandlePooled(method, func(from clustermap.NodeID, request []byte, respond func([]byte, error)) {
			s.dispatchRequest(handler, from, request, respond)
		})
	}
	config.Transport.Handle(protocol.MethodReadFormerWindow, s.handleReadFormerWindow)
	config.Transport.HandleAsync(protocol.MethodQueueWrite, s.handleQueueWrite)
	config.Transport.HandleAsync(protocol.MethodAppendTails, s.handleAppendTails)
	config.Transport.HandleMessage(protocol.MethodReleaseTail, s.handleReleaseTail)
	return s
}

// AttachDrive is Attach for a drive that has only a set and a filesystem.
func (s *Server) AttachDrive(set clustermap.SetID, fs drive.FS) error {
	return s.Attach(DriveConfig{Set: set, FS: fs})
}

// Attach recovers a drive's tail journal and serves the drive as a member of
// its set. It replaces a drive that is already attached for that set.
func (s *Server) Attach(config DriveConfig) error {
	s.DetachDrive(config.Set)
	_, err := s.AttachUnlessAbandoned(context.Background(), config)
	return err
}

// AttachUnlessAbandoned is Attach for a set without a drive. It fails if ctx ends before the drive is open.
// detach waits for this drive's requests, and leaves any later drive of the set attached.
func (s *Server) AttachUnlessAbandoned(ctx context.Context, config DriveConfig) (detach func(), err error) {
	if former, exists := s.formerDrives.Load(config.UUID); exists {
		former.(*formerDrive).closeStore()
	}
	opened, err := openStore(s, config)
	if err != nil {
		return nil, fmt.Errorf("open the extents of set %d: %w", config.Set, err)
	}
	s.mutex.Lock()
	if err = ctx.Err(); err == nil {
		s.stores[config.Set] = opened
	}
	s.mutex.Unlock()
	if err != nil {
		opened.close()
		return nil, fmt.Errorf("the drive of set %d was replaced while it opened: %w", config.Set, err)
	}
	return func() {
		s.mutex.Lock()
		if s.stores[config.Set] == opened {
			delete(s.stores, config.Set)
		}
		s.mutex.Unlock()
		opened.close()
	}, nil
}

// AbandonDrive stops serving the drive of set without waiting for its I/O. The
// ctx of its AttachUnlessAbandoned must have ended, and its detach must follow.
func (s *Server) AbandonDrive(set clustermap.SetID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if abandoned := s.stores[set]; abandoned != nil {
		abandoned.cancel()
		delete(s.stores, set)
	}
}

// DetachDrive stops serving the drive of set and waits for its requests.
func (s *Server) DetachDrive(set clustermap.SetID) {
	s.mutex.Lock()
	detached := s.stores[set]
	delete(s.stores, set)
	s.mutex.Unlock()
	if detached != nil {
		detached.close()
	}
}

// Close detaches every drive.
func (s *Server) Close() {
	s.mutex.Lock()
	stores := s.stores
	s.stores = map[clustermap.SetID]*store{}
	s.mutex.Unlock()
	for _, detached := range stores {
		detached.close()
	}
	for _, former := range s.formerDrives.Range {
		former.(*formerDrive).closeStore()
	}
}

// admitRequest finds the store that request addresses. The caller must pass request to its finishRequest.
func (s *Server) admitRequest(request []byte) (target *store, body []byte, err error) {
	body, set, _, err := protocol.DecodeRequestSuffix(request)
	if err != nil {
		return nil, nil, err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if target = s.stores[set]; target == nil {
		return nil, nil, fmt.Errorf("%w: none is attached for set %d", protocol.ErrNoDrive, set)
	}
	return target, body, target.beginRequest(request)
}

// getRequestClass takes a request that admitRequest has accepted.
func getRequestClass(request []byte) admission.Class { return admission.Class(request[len(request)-1]) }

func (s *Server) dispatchRequest(handler storeHandler, from clustermap.NodeID, request []byte, respond func([]byte, error)) {
	target, body, err := s.admitRequest(request)
	if err != nil {
		respond(nil, err)
		return
	}
	go func() {
		defer target.finishRequest(request)
		ctx := target.ctx
		if class := getRequestClass(request); class != admission.ClassClient {
			ctx = admission.WithClass(ctx, class)
		} else {
			ctx = context.WithValue(ctx, callerKey{}, from)
		}
		respond(handler(target, ctx, body))
	}()
}

func (s *Server) handleAppendTails(_ clustermap.NodeID, request []byte, respond func([]byte, error)) {
	target, body, err := s.admitRequest(request)
	if err != nil {
		respond(nil, err)
		return
	}
	if getRequestClass(request) == admission.ClassClient {
		s.config.Transport.GetLink().RecordClient()
	}
	target.journal.appendPieces(body, func(err error) {
		respond(nil, err)
		target.finishRequest(request)
	})
}

func (s *Server) handleReleaseTail(_ clustermap.NodeID, request []byte) {
	target, body, err := s.admitRequest(request)
	if err != nil {
		return // Releases are cumulative, and repair repeats the last one.
	}
	defer target.finishRequest(request)
	reader := codec.NewReader(body)
	if id, end := protocol.ReadExtentID(reader), reader.Size(); reader.Finish() == nil {
		target.journal.releaseTail(id, end)
	}
}
