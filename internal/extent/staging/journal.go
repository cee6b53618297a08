package staging

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// maxSegmentBytes is the size after which the next batch starts a new segment. Compacting one delays appends by
	// milliseconds.
	maxSegmentBytes = 4 << 20
	// segmentsPerCapacity gives a journal on a small filesystem smaller segments, so that its files stay within a few
	// times its capacity.
	segmentsPerCapacity = 8
	// maxConcurrentReads bounds the journal's descriptors, and is enough to keep an SSD busy.
	maxConcurrentReads = 8
	// maxBackgroundReads are further ones. They read megabytes each, so two keep an SSD busy.
	maxBackgroundReads = 2
	// A batch of up to maxExtendingBatchBytes that grows its file is followed by up to maxExtensionBytes of zeros,
	// which an SSD writes in a millisecond. The syncs of the next 16 or more batches then commit no metadata.
	maxExtendingBatchBytes = 64 << 10
	maxExtensionBytes      = 1 << 20
	// presenceCheckInterval is how soon the journal notices that its files were removed while it runs.
	presenceCheckInterval = 5 * time.Second
)

// Config connects a Journal to the store that owns it. The functions must be safe for concurrent use.
type Config struct {
	FS        drive.FS
	Directory string
	// GetCapacity returns the live bytes beyond which AdmitBatch refuses.
	GetCapacity func() int64
	// AdmitBatch may refuse a batch of size bytes. With isRetained, all of its extents are retained.
	AdmitBatch func(size int, isRetained bool) error
	// RunWrite runs an operation that modifies FS, and returns the error that appenders get.
	RunWrite func(operation func() error) error
	// FilterError returns nil for an error that shows a file to be absent, short or damaged.
	FilterError func(error) error
	// RemoveFile removes a segment.
	RemoveFile func(path string)
	// OnCommit is told the size of each synced batch.
	OnCommit func(size int)
	// OnDamage is told each extent of which a piece turns out to be lost or corrupt.
	OnDamage func(record.ExtentID)
}

type queuedAppend struct {
	pieces []Piece
	done   func(error)
}

type queuedRelease struct {
	extent record.ExtentID
	end    int64
}

// Journal holds one member's pieces. All extents share it, so a batch costs one sync.
//
// A piece is indexed only after its batch and the name of its segment are synced. A segment is reused or
// removed only while no piece is indexed in it. Releases are not durable: a restart may bring pieces back.
type Journal struct {
	config Config
	index  index
	// These bound the reads in progress. Clients never wait for background work.
	clientReads, backgroundReads *semaphore.Weighted

	wake    chan struct{}
	closing chan struct{}
	running sync.WaitGroup

	mutex sync.Mutex
	queue []queuedAppend
	// releases are repeated after the appends that preceded them.
	releases []queuedRelease

	// The remaining fields belong to the commit goroutine.
	segments  []*segment // the last one takes appends if file is set
	file      drive.File
	fileBytes int64    // its size
	spares    []string // names of segments without pieces
	// isNameSynced has the files whose names this process has synced.
	isNameSynced map[string]bool
	removals     chan string
	needsReclaim bool
}

// Open recovers the pieces in config.Directory. It skips what is damaged, and writes nothing.
func Open(config Config) (*Journal, error) {
	j := &Journal{
		config: config, wake: make(chan struct{}, 1),
		clientReads: semaphore.NewWeighted(maxConcurrentReads), backgroundReads: semaphore.NewWeighted(maxBackgroundReads),
		closing: make(chan struct{}), isNameSynced: map[string]bool{}, removals: make(chan string, maxQueuedRemovals),
	}
	j.index.tails, j.index.retainTimes = map[record.ExtentID][]reference{}, map[record.ExtentID]time.Time{}
	if err := j.recoverSegments(); err != nil {
		return nil, err
	}
	j.Release(0, 0)
	j.running.Go(j.runCommits)
	j.running.Go(j.runRemovals)
	return j, nil
}

// Close must follow the completion of all other calls.
func (j *Journal) Close() {
	close(j.closing)
	j.running.Wait()
}

func (j *Journal) getPath(name string) string { return j.config.Directory + "/" + name }

func (j *Journal) getSegmentBytes() int64 {
	return min(maxSegmentBytes, max(j.config.GetCapacity()/segmentsPerCapacity, drive.BlockSize))
}

func (j *Journal) wakeCommitter() {
	select {
	case j.wake <- struct{}{}:
	default:
	}
}

// Append calls done when the pieces are durable. It does not block.
func (j *Journal) Append(pieces []Piece, done func(error)) {
	j.mutex.Lock()
	j.queue = append(j.queue, queuedAppend{pieces, done})
	j.mutex.Unlock()
	j.wakeCommitter()
}

// Release forgets the pieces of an extent that end at or below end. The caller must know that their
// stripes are synced on every drive of the extent, or that the catalog has dropped it.
func (j *Journal) Release(id record.ExtentID, end int64) {
	j.index.releaseTail(id, end)
	j.mutex.Lock()
	j.releases = append(j.releases, queuedRelease{id, end})
	j.mutex.Unlock()
	j.wakeCommitter()
}

func (j *Journal) runCommits() {
	defer close(j.removals)
	defer j.closeSegment()
	presenceCheck := time.NewTicker(presenceCheckInterval)
	defer presenceCheck.Stop()
	var entries []entry
	for {
		select {
		case <-j.wake:
		case <-j.closing:
			return
		case <-presenceCheck.C:
			j.dropMissingSegments()
			j.index.forgetUnusedRetentions()
		}
		j.mutex.Lock()
		queue, releases := j.queue, j.releases
		j.queue, j.releases = nil, nil
		j.mutex.Unlock()
		queue, retained := j.index.splitRetained(j.refuseConflicts(queue))
		entries = j.commitQueue(queue, entries, false)
		entries = j.commitQueue(retained, entries, true)
		for _, release := range releases {
			j.index.releaseTail(release.extent, release.end)
		}
		if j.needsReclaim || len(releases) > 0 {
			j.needsReclaim = false
			j.reclaimSegments()
		}
	}
}

// commitQueue uses entries as scratch space, and returns it empty.
func (j *Journal) commitQueue(queue []queuedAppend, entries []entry, isRetained bool) []entry {
	if len(queue) == 0 {
		return entries
	}
	size := 0
	for _, queued := range queue {
		for _, piece := range queued.pieces {
			entries, size = append(entries, entry{Piece: piece}), size+len(piece.Data)
		}
	}
	err := j.config.AdmitBatch(size, isRetained)
	if err == nil {
		err = j.commitBatch(entries)
	}
	for _, queued := range queue {
		queued.done(err)
	}
	clear(entries)
	return entries[:0]
}

// commitBatch never appends to a segment again after an error, because a failed sync leaves its end unknown.
func (j *Journal) commitBatch(entries []entry) error {
	err := j.config.RunWrite(func() error { return j.writeBatch(entries) })
	if err != nil || j.segments[len(j.segments)-1].size >= j.getSegmentBytes() {
		j.closeSegment()
		j.needsReclaim = true
	}
	return err
}

func (j *Journal) writeBatch(entries []entry) error {
	if j.file == nil {
		if err := j.startSegment(); err != nil {
			return err
		}
	}
	current := j.segments[len(j.segments)-1]
	batch := encodeBatch(entries, current.salt)
	defer drive.ReleaseBuffer(batch)
	if _, err := j.file.WriteAt(batch, current.size); err != nil {
		return err
	}
	if len(entries) > 0 && entries[0].DataPieces == 1 { // Coded pieces are most of the bytes, and of the SSD's wear.
		j.extendFile(current.size, len(batch))
	}
	if err := j.file.Sync(); err != nil {
		return err
	}
	j.config.OnCommit(len(batch))
	j.index.addEntries(entries, current, current.size)
	current.size += int64(len(batch))
	return nil
}

// extendFile writes zeros after a small batch that has grown the file, in proportion to what the segment had before.
func (j *Journal) extendFile(batchStart int64, batchBytes int) {
	const growthFactor = 4
	end := batchStart + int64(batchBytes)
	count := drive.AlignDown(min(growthFactor*batchStart, maxExtensionBytes, j.getSegmentBytes()-end))
	if end <= j.fileBytes || batchBytes > maxExtendingBatchBytes || count <= 0 {
		return
	}
	zeros := drive.GetBuffer(int(count))
	defer drive.ReleaseBuffer(zeros)
	clear(zeros)
	_, _ = j.file.WriteAt(zeros, end) // The batch does not need them. Its sync, or the next write, reports a fault.
	j.fileBytes = end + count
}

// startSegment prefers a spare file, because syncing an overwrite needs no metadata commit.
// A new name is random, so that it cannot be that of a file which recovery was unable to list.
func (j *Journal) startSegment() error {
	started := &segment{name: strconv.FormatUint(rand.Uint64(), 10)}
	if count := len(j.spares); count > 0 {
		started.name, j.spares = j.spares[count-1], j.spares[:count-1]
	}
	started.segmentFormat = newSegmentFormat(started.name)
	flags := drive.Direct
	if !j.isNameSynced[started.name] {
		flags |= drive.Create
	}
	if len(j.isNameSynced) == 0 {
		if err := j.config.FS.MkdirAll(j.config.Directory); err != nil {
			return err
		}
	}
	j.segments = append(j.segments, started)
	file, err := j.config.FS.Open(j.getPath(started.name), flags)
	if err != nil {
		clear(j.isNameSynced) // The directory may have been removed.
		return fmt.Errorf("start a journal segment: %w", err)
	}
	j.file = file
	j.fileBytes, err = file.Size()
	if err == nil && flags&drive.Create != 0 {
		err = j.config.FS.SyncDirectory(j.config.Directory)
	}
	if err == nil {
		j.isNameSynced[started.name] = true
	}
	return err
}

func (j *Journal) closeSegment() {
	if j.file != nil {
		_ = j.file.Close() // Every acknowledged batch was synced.
		j.file = nil
	}
}
