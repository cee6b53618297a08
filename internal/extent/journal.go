package extent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// segmentBytes is the size after which the next batch starts a new segment.
	segmentBytes = 4 << 20
	// maxSpareSegments files are kept for reuse: syncing an overwrite needs no metadata commit.
	maxSpareSegments = 2
	// maxUnlinkedSegments files may be waiting to be freed gradually.
	maxUnlinkedSegments = 16
	// The journal is compacted when it exceeds both this size and maxJournalAmplification times its live bytes.
	minCompactedJournalBytes = 8 * segmentBytes
	maxJournalAmplification  = 4
)

type journalAppend struct {
	fragments []fragment
	done      func(error)
}

// journal holds plain copies of the bytes that shared extents have acknowledged
// but not yet written as stripes. All extents share it, so a batch costs one sync.
type journal struct {
	store   *store
	index   journalIndex
	wake    chan struct{}
	stopped chan struct{}

	mutex sync.Mutex
	queue []journalAppend

	// The remaining fields belong to the commit goroutine.
	segments   []*journalSegment // the last one takes appends if file is set
	file       drive.File
	sparePaths []string
	unlinked   chan unlinkedFile
	nextNumber uint64
}

func openJournal(owner *store) (*journal, error) {
	j := &journal{store: owner, wake: make(chan struct{}, 1), stopped: make(chan struct{}), unlinked: make(chan unlinkedFile, maxUnlinkedSegments)}
	j.index.tails = map[record.ExtentID][]tailReference{}
	numbers, err := listNumberedNames[uint64](owner.fs, journalDirectory)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		segment := &journalSegment{path: getSegmentPath(number)}
		content, err := readFile(owner.fs, segment.path)
		if err != nil {
			return nil, fmt.Errorf("read journal segment %s: %w", segment.path, err)
		}
		var entries []journalEntry
		entries, segment.salt = decodeSegment(content)
		segment.size = int64(len(content))
		j.index.addEntries(entries, segment, 0)
		rpc.ReleaseBuffer(content)
		j.segments, j.nextNumber = append(j.segments, segment), number+1
	}
	notify(j.wake)
	go j.runCommits()
	return j, nil
}

func getSegmentPath(number uint64) string { return fmt.Sprintf("%s/%d", journalDirectory, number) }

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

// notify wakes the receiver of a channel of capacity 1.
func notify(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

// close must follow the completion of all appends and releases.
func (j *journal) close() {
	close(j.wake)
	<-j.stopped
}

// appendFragments calls done when the fragments are durable. It does not block.
func (j *journal) appendFragments(fragments []fragment, done func(error)) {
	j.mutex.Lock()
	j.queue = append(j.queue, journalAppend{fragments, done})
	j.mutex.Unlock()
	notify(j.wake)
}

// releaseTail is not durable. Fragments that a restart brings back are released again by repair.
func (j *journal) releaseTail(id record.ExtentID, end int64) {
	j.index.releaseTail(id, end)
	notify(j.wake)
}

// readFragments returns the intact fragments that overlap a logical span, in offset order.
func (j *journal) readFragments(id record.ExtentID, start, end int64) (fragments []fragment, _ error) {
	files := map[*journalSegment]drive.File{}
	defer func() {
		for _, file := range files {
			_ = file.Close() // Nothing was written.
		}
	}()
	for _, reference := range j.index.findReferences(id, start, end) {
		file := files[reference.segment]
		if file == nil {
			var err error
			file, err = j.store.fs.Open(reference.segment.path, 0)
			if err := filterInconclusive(err); err != nil {
				return nil, err
			}
			if err != nil {
				continue // The segment was released meanwhile.
			}
			files[reference.segment] = file
		}
		encoded := make([]byte, reference.length+entryOverheadBytes)
		length, err := file.ReadAt(encoded, reference.position) // A short read fails the checksum.
		if err := filterInconclusive(err); err != nil {
			return nil, err
		}
		decoded, _, isIntact := decodeEntry(encoded[:length], reference.segment.salt)
		if isIntact && decoded.extent == id && decoded.offset == reference.offset {
			fragments = append(fragments, decoded)
		}
	}
	return fragments, nil
}

func (j *journal) startFreeing() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var freeing sync.WaitGroup
	freeing.Go(func() {
		for file := range j.unlinked {
			file.free(ctx, true)
		}
	})
	return func() {
		cancel()
		close(j.unlinked)
		freeing.Wait()
	}
}

func (j *journal) runCommits() {
	defer close(j.stopped)
	defer j.closeSegment()
	defer j.startFreeing()()
	var entries []journalEntry
	for range j.wake {
		j.mutex.Lock()
		queue := j.queue
		j.queue = nil
		j.mutex.Unlock()
		size := 0
		for _, queued := range queue {
			for _, appended := range queued.fragments {
				entries, size = append(entries, journalEntry{fragment: appended}), size+len(appended.data)
			}
		}
		if len(queue) > 0 {
			err := j.store.claimSpace(size, false)
			if err == nil {
				err = j.store.runWrite(func() error { return j.commitBatch(entries) })
			}
			for _, queued := range queue {
				queued.done(err)
			}
		}
		clear(entries)
		entries = entries[:0]
		if j.store.failure.Load() == nil {
			_ = j.store.runWrite(j.reclaimSegments) // runWrite reports a drive failure; a full drive is retried.
		}
	}
}

func (j *journal) commitBatch(entries []journalEntry) error {
	if j.file == nil {
		if err := j.startSegment(); err != nil {
			return err
		}
	}
	segment := j.segments[len(j.segments)-1]
	batch := encodeBatch(entries, segment.salt)
	defer drive.ReleaseBuffer(batch)
	_, err := j.file.WriteAt(batch, segment.size)
	if err == nil {
		err = j.file.Sync()
	}
	if err != nil {
		j.closeSegment()
		return err
	}
	j.store.server.metrics.syncs.Inc()
	j.store.server.metrics.journalBytes.Add(float64(len(batch)))
	j.index.addEntries(entries, segment, segment.size)
	if segment.size += int64(len(batch)); segment.size >= segmentBytes {
		j.closeSegment()
	}
	return nil
}

func (j *journal) startSegment() (err error) {
	segment := &journalSegment{salt: rand.Uint64()}
	isNew := len(j.sparePaths) == 0
	if isNew {
		segment.path = getSegmentPath(j.nextNumber)
		j.nextNumber++
	} else {
		segment.path, j.sparePaths = j.sparePaths[0], j.sparePaths[1:]
	}
	if j.file, err = j.store.fs.Open(segment.path, drive.Create|drive.Direct); err != nil {
		j.file = nil
		return err
	}
	j.segments = append(j.segments, segment)
	// A spare file may date from a process that crashed before syncing its name.
	if err = j.store.fs.SyncDirectory(journalDirectory); err != nil {
		j.closeSegment()
	}
	return err
}

func (j *journal) closeSegment() {
	if j.file != nil {
		_ = j.file.Close() // Every acknowledged batch was synced.
		j.file = nil
	}
}

// reclaimSegments recycles the segments without live fragments, and compacts one
// if slowly growing extents keep too many others in use.
func (j *journal) reclaimSegments() error {
	var liveBytes, totalBytes int64
	for _, segment := range j.segments {
		liveBytes += segment.liveBytes.Load()
	}
	spareLimit := maxSpareSegments
	if liveBytes == 0 {
		spareLimit = 0
		j.closeSegment()
	}
	var sparsest *journalSegment
	remaining := j.segments[:0]
	for index, segment := range j.segments {
		isCurrent := j.file != nil && index == len(j.segments)-1
		if !isCurrent && segment.liveBytes.Load() == 0 {
			j.sparePaths = append(j.sparePaths, segment.path)
			continue
		}
		remaining, totalBytes = append(remaining, segment), totalBytes+segment.size
		if !isCurrent && (sparsest == nil || segment.liveBytes.Load() < sparsest.liveBytes.Load()) {
			sparsest = segment
		}
	}
	j.segments = remaining
	if err := j.removeSpares(spareLimit); err != nil {
		return err
	}
	if sparsest != nil && totalBytes > max(minCompactedJournalBytes, maxJournalAmplification*liveBytes) {
		return j.compactSegment(sparsest)
	}
	return nil
}

// removeSpares frees the files in the background, because appends wait for the caller.
func (j *journal) removeSpares(limit int) error {
	for ; len(j.sparePaths) > limit; j.sparePaths = j.sparePaths[1:] {
		file, err := j.store.unlinkFile(j.sparePaths[0])
		if err != nil {
			return err
		}
		select {
		case j.unlinked <- file:
		default:
			file.free(context.Background(), false)
		}
	}
	return nil
}

// compactSegment appends the live fragments of segment again.
func (j *journal) compactSegment(segment *journalSegment) error {
	content, err := readFile(j.store.fs, segment.path)
	if err != nil {
		return err
	}
	defer rpc.ReleaseBuffer(content)
	entries, _ := decodeSegment(content)
	if err := j.commitBatch(slices.DeleteFunc(entries, j.index.isReleased)); err != nil {
		return err
	}
	j.index.releaseSegment(segment) // Only corrupt fragments remain in it.
	return nil
}
