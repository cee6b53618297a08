package drivestore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// maxQueuedBytes is under two seconds of a hard disk's writes.
	maxQueuedBytes = 256 << 20
	// While memory is short, the clients' requests over maxShortRequestBytes get minClientQueueBytes, which fill a write queue.
	minClientQueueBytes  = maxDriveWriteQueueBytes + 32<<20
	maxShortRequestBytes = 64 << 10
	// maxQueuedBackgroundBytes leaves room for clients.
	maxQueuedBackgroundBytes = maxQueuedBytes / 2
	// Only repair may exceed it, by repairReserveBytes: a move repeats a refused write, and a repair fails.
	repairReserveBytes = maxQueuedBytes / 4
	// requestOverheadBytes is charged to each queued request for its goroutine.
	requestOverheadBytes = 8 << 10
	maxReadBufferBytes   = 64 << 20

	// tableSyncInterval makes the table's sync a negligible share of a hard disk's seeks.
	tableSyncInterval = 5 * time.Second
)

// store is one drive's shard files and tail journal.
type store struct {
	server    *Server
	set       clustermap.SetID
	uuid      string
	fs        drive.FS
	space     *spaceAccount
	isHung    func() bool // may be nil
	onFailure func(error) // may be nil
	// reads and writes track the operations that wait for the drive.
	reads, writes ageTracker
	// incarnation changes on every attach, which tells repair to check the drive's files.
	incarnation                    uint64
	files                          *fileCache
	journal                        *stagingArea
	synced                         *syncTable
	inventory                      *inventoryState
	scheduler                      *drive.Scheduler
	reclaimer                      *drive.Reclaimer
	clientWrites, backgroundWrites *writeQueue
	// Each of these bounds the read buffers of the clients or of the background classes.
	readBuffers, backgroundBuffers *semaphore.Weighted
	// cellBuffers bounds the cells on their way from the journal to the shards, at the size of a writeQueue.
	cellBuffers *semaphore.Weighted
	stripeLock  stripeLock

	ctx         context.Context
	cancel      context.CancelFunc
	requests    sync.WaitGroup
	queuedBytes atomic.Int64
	readCount   atomic.Uint64
	failure     atomic.Pointer[error]
	// queuedReadBytes sums the replies of the reads of pieces that are in progress.
	queuedReadBytes atomic.Int64
	// queuedBackgroundBytes is the part of queuedBytes that is not the clients'.
	queuedBackgroundBytes atomic.Int64
	// nameRevision orders file creations and directory syncs. See syncName.
	nameRevision atomic.Uint64
	nameSyncLock chan struct{}

	mutex sync.Mutex
	// appends has the shards that accept appends. It is not persistent, so a file
	// without an entry is fenced, also after a restart.
	appends     map[record.ExtentID]*appendState
	repairs     map[record.ExtentID]*repairState
	locks       map[record.ExtentID]chan struct{}
	absent      map[record.ExtentID]struct{}
	directories map[string]bool   // directories known to be durable
	syncedNames map[string]uint64 // by directory, nameRevision at the start of its last sync
}

func openStore(server *Server, config DriveConfig) (*store, error) {
	fs := config.FS
	if err := prepareDirectories(fs); err != nil {
		return nil, err
	}
	inventory, err := loadInventory(fs)
	if err != nil {
		return nil, err
	}
	s := &store{
		inventory: inventory,
		server:    server, set: config.Set, uuid: config.UUID, fs: fs, isHung: config.IsHung, onFailure: config.OnFailure,
		space:             newDriveAccount(config, server.config.Faults),
		incarnation:       rand.Uint64() | 1,
		files:             newFileCache(fs, server.maxOpenFiles),
		synced:            newSyncTable(fs),
		readBuffers:       semaphore.NewWeighted(maxReadBufferBytes),
		backgroundBuffers: semaphore.NewWeighted(maxReadBufferBytes),
		scheduler:         drive.NewScheduler(server.config.Transport.GetLink().Gate, config.Limit),
		appends:           map[record.ExtentID]*appendState{},
		repairs:           map[record.ExtentID]*repairState{},
		locks:             map[record.ExtentID]chan struct{}{},
		absent:            map[record.ExtentID]struct{}{},
		syncedNames:       map[string]uint64{},
		nameSyncLock:      make(chan struct{}, 1),
		directories:       map[string]bool{},
	}
	s.clientWrites = newWriteQueue(s, min(maxDriveWriteQueueBytes, maxNodeUploadQueueBytes/max(server.config.DriveCount, 1)))
	s.backgroundWrites = newWriteQueue(s, maxDriveWriteQueueBytes)
	if config.isFormer {
		s.space.faults = nil
	} else {
		s.scheduler.ReportUsage(uint32(s.set))
	}
	s.stripeLock.mutex = semaphore.NewWeighted(1)
	s.cellBuffers = semaphore.NewWeighted(int64(s.clientWrites.limitBytes))
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.reclaimer = server.newReclaimer(fs, s.scheduler)
	s.journal, err = openStagingArea(s, config.Staging)
	if err != nil {
		s.cancel()
		s.reclaimer.Close()
		return nil, err
	}
	s.requests.Go(s.runTableSyncs)
	s.requests.Go(s.runInventoryWrites)
	return s, nil
}

func (s *store) runTableSyncs() {
	for wait.Sleep(s.ctx, tableSyncInterval) == nil && s.failure.Load() == nil {
		_ = s.runWrite(s.synced.syncDirtyFiles) // runWrite reports a drive failure.
		_ = s.claimSpace(0, false)              // It notices that a full drive has room again.
		s.journal.checkSSD()
	}
}

func prepareDirectories(fs drive.FS) error {
	if err := fs.MkdirAll(format.RootDirectory); err != nil {
		return err
	}
	versions, err := fs.List(format.RootDirectory)
	if err != nil {
		return err
	}
	for _, version := range versions {
		if version != format.VersionName && version[0] == 'v' {
			return fmt.Errorf("extent format %q is not supported; this build reads %q", version, format.VersionName)
		}
	}
	return errors.Join(fs.MkdirAll(format.ShardsDirectory), fs.MkdirAll(format.SyncedDirectory))
}

func (s *store) close() {
	s.cancel()
	s.requests.Wait()
	s.journal.close()
	s.files.closeAll()
	s.reclaimer.Close()
	s.space.faults.ClearReport(s.space.report.Kind, s.space.report.Subject)
}

// beginRequest always admits a probe, which has no body, so that a drive with a full queue can be found hung.
func (s *store) beginRequest(request []byte) error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	if s.isHung != nil && s.isHung() {
		return fmt.Errorf("%w: its operations do not return", protocol.ErrNoDrive)
	}
	class, cost := getRequestClass(request), int64(len(request)+requestOverheadBytes)
	if !s.addQueuedBytes(class, cost) && len(request) > protocol.RequestSuffixBytes {
		s.addQueuedBytes(class, -cost)
		return fmt.Errorf("drive of set %d: %w", s.set, rpc.ErrOverloaded)
	}
	s.requests.Add(1)
	return nil
}

// addQueuedBytes reports whether the queue is then within the limits for class.
func (s *store) addQueuedBytes(class admission.Class, byteCount int64) bool {
	hasSpace := s.queuedBytes.Add(byteCount) <= maxQueuedBytes
	switch class {
	case admission.ClassClient:
		return hasSpace && (byteCount <= maxShortRequestBytes || !bufferpool.IsMemoryShort() ||
			s.queuedBytes.Load()-s.queuedBackgroundBytes.Load() <= minClientQueueBytes)
	case admission.ClassCriticalRepair, admission.ClassUrgentRepair, admission.ClassRepair:
		return s.queuedBackgroundBytes.Add(byteCount) <= maxQueuedBackgroundBytes+repairReserveBytes && hasSpace
	default:
		return s.queuedBackgroundBytes.Add(byteCount) <= maxQueuedBackgroundBytes && hasSpace
	}
}

func (s *store) finishRequest(request []byte) {
	s.addQueuedBytes(getRequestClass(request), -int64(len(request)+requestOverheadBytes))
	rpc.ReleaseBuffer(request)
	s.requests.Done()
}

// runWrite runs an operation that modifies the drive.
func (s *store) runWrite(operation func() error) error {
	defer s.writes.finishOperation(s.writes.beginOperation())
	return s.classifyWriteError(operation())
}

// classifyWriteError takes the drive out of service after any error but the lack of a
// resource, because a failed sync leaves the contents of its files unknown.
func (s *store) classifyWriteError(err error) error {
	switch {
	case err == nil:
		return nil
	case protocol.MatchesAny(err, syscall.ENOSPC, syscall.EDQUOT):
		return s.space.recordNoSpace(err)
	case isExhaustionError(err):
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, err)
	}
	failure := fmt.Errorf("%w: %w", protocol.ErrNoDrive, err)
	if s.failure.CompareAndSwap(nil, &failure) {
		s.server.config.Logger.Error("drive failed", "set", s.set, "error", err)
		if s.onFailure != nil {
			s.onFailure(err)
		}
	}
	return failure
}

// lockExtent serializes the modifications of one shard file.
func (s *store) lockExtent(id record.ExtentID) (unlock func()) {
	s.mutex.Lock()
	for s.locks[id] != nil {
		released := s.locks[id]
		s.mutex.Unlock()
		<-released
		s.mutex.Lock()
	}
	released := make(chan struct{})
	s.locks[id] = released
	s.mutex.Unlock()
	return func() {
		s.mutex.Lock()
		delete(s.locks, id)
		s.mutex.Unlock()
		close(released)
	}
}

func readFile(fs drive.FS, path string) (content []byte, err error) {
	file, err := fs.Open(path, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content = rpc.GetBuffer(int(size))
	length, err := io.ReadFull(io.NewSectionReader(file, 0, size), content)
	return content[:length], err
}
