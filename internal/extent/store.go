package extent

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	rootDirectory    = "extents"
	versionName      = "v1"
	shardsDirectory  = rootDirectory + "/" + versionName + "/shards"
	journalDirectory = rootDirectory + "/" + versionName + "/journal"
	syncedDirectory  = rootDirectory + "/" + versionName + "/synced"
	checkpointPath   = rootDirectory + "/" + versionName + "/scrub"

	// extentsPerDirectory bounds the size of a directory.
	extentsPerDirectory = 4096

	maxQueuedBytes = 256 << 20
	// requestOverheadBytes is charged to each queued request for its goroutine.
	requestOverheadBytes = 8 << 10
	maxReadBufferBytes   = 64 << 20
	maxDamageReports     = 4096

	// The reserve keeps room for the catalog, so that a full set can still delete.
	reserveDivisor  = 50
	minReserveBytes = 64 << 20
	maxReserveBytes = 2 << 30
	usageCacheTime  = 100 * time.Millisecond

	tableSyncInterval = 5 * time.Second
)

// store is one drive's shard files and tail journal.
type store struct {
	server *Server
	set    clustermap.SetID
	fs     drive.FS
	// incarnation changes on every attach, which tells repair to check the drive's files.
	incarnation uint64
	files       *fileCache
	journal     *journal
	synced      *syncTable
	readBuffers *semaphore.Weighted
	largeIOTurn chan struct{} // held during a large transfer

	ctx         context.Context
	cancel      context.CancelFunc
	requests    sync.WaitGroup
	queuedBytes atomic.Int64
	readCount   atomic.Uint64
	failure     atomic.Pointer[error]
	// nameRevision orders file creations and directory syncs. See syncName.
	nameRevision atomic.Uint64
	nameSyncTurn chan struct{}

	mutex sync.Mutex
	// appends has the shards that accept appends. It is not persistent, so a file
	// without an entry is fenced, also after a restart.
	appends     map[record.ExtentID]*appendState
	repairs     map[record.ExtentID]*repairState
	locks       map[record.ExtentID]chan struct{}
	damaged     map[record.ExtentID]struct{}
	absent      map[record.ExtentID]struct{}
	directories map[string]bool   // directories known to be durable
	syncedNames map[string]uint64 // by directory, nameRevision at the start of its last sync
	writeTimes  list.List         // start times of the writes in progress, oldest first
	usage       drive.Usage
	usageTime   time.Time
}

func openStore(server *Server, set clustermap.SetID, fs drive.FS) (*store, error) {
	if err := prepareDirectories(fs); err != nil {
		return nil, err
	}
	s := &store{
		server: server, set: set, fs: fs,
		incarnation:  rand.Uint64() | 1,
		files:        newFileCache(fs),
		synced:       newSyncTable(fs),
		readBuffers:  semaphore.NewWeighted(maxReadBufferBytes),
		largeIOTurn:  make(chan struct{}, 1),
		appends:      map[record.ExtentID]*appendState{},
		repairs:      map[record.ExtentID]*repairState{},
		locks:        map[record.ExtentID]chan struct{}{},
		damaged:      map[record.ExtentID]struct{}{},
		absent:       map[record.ExtentID]struct{}{},
		syncedNames:  map[string]uint64{},
		nameSyncTurn: make(chan struct{}, 1),
		directories:  map[string]bool{},
	}
	var err error
	if s.journal, err = openJournal(s); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.requests.Go(s.runTableSyncs)
	return s, nil
}

func (s *store) runTableSyncs() {
	for wait.Sleep(s.ctx, tableSyncInterval) == nil && s.failure.Load() == nil {
		_ = s.runWrite(s.synced.syncDirtyFiles) // runWrite reports a drive failure.
	}
}

func prepareDirectories(fs drive.FS) error {
	if err := fs.MkdirAll(rootDirectory); err != nil {
		return err
	}
	versions, err := fs.List(rootDirectory)
	if err != nil {
		return err
	}
	for _, version := range versions {
		if version != versionName && version[0] == 'v' {
			return fmt.Errorf("extent format %q is not supported; this build reads %q", version, versionName)
		}
	}
	return errors.Join(fs.MkdirAll(shardsDirectory), fs.MkdirAll(journalDirectory), fs.MkdirAll(syncedDirectory))
}

func getShardDirectory(id record.ExtentID) string {
	return fmt.Sprintf("%s/%d", shardsDirectory, id/extentsPerDirectory)
}

func getShardPath(id record.ExtentID) string { return fmt.Sprintf("%s/%d", getShardDirectory(id), id) }

func (s *store) close() {
	s.cancel()
	s.requests.Wait()
	s.journal.close()
	s.files.closeAll()
}

func (s *store) beginRequest(request []byte) error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	cost := int64(len(request) + requestOverheadBytes)
	if s.queuedBytes.Add(cost) > maxQueuedBytes {
		s.queuedBytes.Add(-cost)
		return fmt.Errorf("drive of set %d: %w", s.set, rpc.ErrOverloaded)
	}
	s.requests.Add(1)
	return nil
}

func (s *store) finishRequest(request []byte) {
	s.queuedBytes.Add(-int64(len(request) + requestOverheadBytes))
	rpc.ReleaseBuffer(request)
	s.requests.Done()
}

// runWrite runs an operation that modifies the drive. An I/O error takes the drive
// out of service, because a failed sync leaves the contents of its files unknown.
func (s *store) runWrite(operation func() error) error {
	s.mutex.Lock()
	element := s.writeTimes.PushBack(time.Now())
	s.mutex.Unlock()
	err := operation()
	s.mutex.Lock()
	s.writeTimes.Remove(element)
	s.mutex.Unlock()
	if err == nil {
		return nil
	}
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, err)
	}
	failure := fmt.Errorf("%w: %w", errNoDrive, err)
	if s.failure.CompareAndSwap(nil, &failure) {
		s.server.config.Logger.Error("drive failed", "set", s.set, "error", err)
		if notify := s.server.config.OnDriveFailure; notify != nil {
			notify(s.set, err)
		}
	}
	return failure
}

// handleProbe returns the age of the oldest write in progress.
func (s *store) handleProbe(context.Context, []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var age time.Duration
	if oldest := s.writeTimes.Front(); oldest != nil {
		age = time.Since(oldest.Value.(time.Time))
	}
	return encodeIntegers(int64(age)), nil
}

// claimSpace fails if writing size bytes would cut into the reserve.
func (s *store) claimSpace(size int, mayUseReserve bool) error {
	s.mutex.Lock()
	isStale := time.Since(s.usageTime) > usageCacheTime
	s.mutex.Unlock()
	var usage drive.Usage
	if isStale {
		if err := s.runWrite(func() (err error) { usage, err = s.fs.GetUsage(); return err }); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isStale {
		s.usage, s.usageTime = usage, time.Now()
	}
	reserve := GetReservedBytes(s.usage.TotalBytes)
	if mayUseReserve {
		reserve /= 2
	}
	if size > 0 && s.usage.AvailableBytes-int64(size) < reserve {
		return fmt.Errorf("%w: set %d has %d bytes available on it, of which %d are reserved", ErrNoSpace, s.set, s.usage.AvailableBytes, reserve)
	}
	s.usage.AvailableBytes -= int64(size)
	return nil
}

// GetReservedBytes returns the space that new bodies leave free on a filesystem of totalBytes.
func GetReservedBytes(totalBytes int64) int64 {
	return min(max(totalBytes/reserveDivisor, minReserveBytes), maxReserveBytes, totalBytes/4)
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

// reportDamage queues a shard for repair. The scrubber finds what does not fit in the queue.
func (s *store) reportDamage(id record.ExtentID) {
	s.server.metrics.corruptReads.Inc()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isKnown := s.damaged[id]; !isKnown && len(s.damaged) < maxDamageReports {
		s.damaged[id] = struct{}{}
		s.server.config.Logger.Warn("shard is corrupt or unreadable", "set", s.set, "extent", id)
	}
}
