package drivestore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

// A drive acknowledges queued writes up to maxDriveWriteQueueBytes, which is half of its share of the node's memory. With
// n streams and a full queue, a run has about 2/n of it: 32 MiB for 4 streams, for which a hard disk seeks 3% of the time.
const (
	maxDriveWriteQueueBytes = 64 << 20
	// maxNodeUploadQueueBytes is divided among the drives' queues for uploads.
	maxNodeUploadQueueBytes = 256 << 20
	// Paced streams never fill the queue, so background writes wait up to maxCollectionTime for a sync or for most of it.
	// They do not wait for an idle drive of a node without clients, whose seeks delay nobody.
	maxCollectionTime = time.Second
)

// writeQueue holds the appends of long streams in memory, and writes those of one file at a time.
// A stream sends each drive one cell per stripe. Written at once, each cell would cost a seek,
// and every stripe would wait for the drive that happens to be busiest.
//
// Only a write without WriteSync is acknowledged early, and it promises nothing. Each one passes the
// checks of handleWrite when its turn comes, so a synced write succeeds only if all before it have.
type writeQueue struct {
	store      *store
	limitBytes int
	arrived    chan struct{} // signals a new write

	mutex      sync.Mutex
	files      map[record.ExtentID]*queuedFile
	isFlushing bool
	// acknowledgedBytes counts the writes that are acknowledged and not yet written.
	acknowledgedBytes int
	unacknowledged    []*queuedWrite // those that wait for room, oldest first
}

type queuedFile struct {
	id        record.ExtentID
	writes    []*queuedWrite
	byteCount int
	// err fails the writes that follow a failed one, until the extent is dropped.
	err error
}

type queuedWrite struct {
	protocol.WriteRequest
	class   admission.Class
	encoded []byte
	respond func([]byte, error) // nil once it is acknowledged
}

func newWriteQueue(s *store, limitBytes int) *writeQueue {
	return &writeQueue{store: s, limitBytes: limitBytes, arrived: make(chan struct{}, 1), files: map[record.ExtentID]*queuedFile{}}
}

// handleQueueWrite does not block.
func (s *Server) handleQueueWrite(_ clustermap.NodeID, encoded []byte, respond func([]byte, error)) {
	target, body, err := s.admitRequest(encoded)
	if err != nil {
		respond(nil, err)
		return
	}
	request, err := protocol.DecodeWriteRequest(body)
	if err == nil {
		// Uploads have a queue of their own, because a background run may pause for long.
		queue, class := target.clientWrites, getRequestClass(encoded)
		if class != admission.ClassClient {
			queue = target.backgroundWrites
		} else {
			s.config.Transport.GetLink().RecordClient()
		}
		err = queue.addWrite(&queuedWrite{request, class, encoded, respond})
	}
	if err != nil {
		respond(nil, err)
		target.finishRequest(encoded)
	}
}

func (q *writeQueue) addWrite(write *queuedWrite) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	file := q.files[write.Extent]
	switch {
	case file != nil && file.err != nil:
		return file.err
	case write.Offset > 0 && (file == nil || len(file.writes) == 0) && !q.store.isAppending(write.Extent):
		// After a restart. Once acknowledged, the bytes would be neither with their writer nor in the file.
		return fmt.Errorf("%w: extent %d, offset %d", protocol.ErrFenced, write.Extent, write.Offset)
	case file == nil:
		file = &queuedFile{id: write.Extent}
		q.files[write.Extent] = file
	}
	file.writes, file.byteCount = append(file.writes, write), file.byteCount+len(write.Frames)
	if write.Flags&protocol.WriteSync == 0 {
		q.unacknowledged = append(q.unacknowledged, write)
		q.acknowledgeLocked()
	}
	select {
	case q.arrived <- struct{}{}:
	default:
	}
	if !q.isFlushing {
		q.isFlushing = true
		q.store.requests.Go(q.flushFiles)
	}
	return nil
}

func (q *writeQueue) acknowledgeLocked() {
	for len(q.unacknowledged) > 0 && q.acknowledgedBytes < q.limitBytes {
		write := q.unacknowledged[0]
		q.unacknowledged = slices.Delete(q.unacknowledged, 0, 1)
		q.acknowledgedBytes += len(write.Frames)
		write.respond(nil, nil)
		write.respond = nil
	}
}

// selectFile returns a file whose writer waits for a sync, or else the one with the most bytes, or nil.
func (q *writeQueue) selectFile() (selected *queuedFile, first *queuedWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, file := range q.files {
		if len(file.writes) == 0 {
			continue
		}
		if file.writes[len(file.writes)-1].Flags&protocol.WriteSync != 0 {
			return file, file.writes[0]
		}
		if selected == nil || file.byteCount > selected.byteCount {
			selected, first = file, file.writes[0]
		}
	}
	q.isFlushing = selected != nil
	return selected, first
}

func (q *writeQueue) flushFiles() {
	for {
		if q == q.store.backgroundWrites {
			q.collectWrites()
		}
		file, first := q.selectFile()
		if file == nil {
			return
		}
		q.finishFile(file, q.flushFile(admission.WithClass(q.store.ctx, first.class), file))
	}
}

// collectWrites lets the writes of a long run accumulate.
func (q *writeQueue) collectWrites() {
	ctx, cancel := context.WithTimeout(q.store.ctx, maxCollectionTime)
	defer cancel()
	link := q.store.server.config.Transport.GetLink()
	for ctx.Err() == nil && q.canCollect() && (link.HasClients() || !q.store.scheduler.IsIdle()) {
		select {
		case <-q.arrived:
		case <-ctx.Done():
		}
	}
}

// canCollect reports whether the queue has writes, and no writer waits for them or soon will.
func (q *writeQueue) canCollect() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, file := range q.files {
		if count := len(file.writes); count > 0 && file.writes[count-1].respond != nil {
			return false
		}
	}
	return q.acknowledgedBytes > 0 && q.acknowledgedBytes < q.limitBytes*3/4
}

// flushFile writes in one run what the file has queued, including what arrives meanwhile, up to limitBytes.
func (q *writeQueue) flushFile(ctx context.Context, file *queuedFile) error {
	s := q.store
	defer s.lockExtent(file.id)()
	var refusal error
	err := s.runScheduledWrite(ctx, func(run *drive.Run) error {
		for writtenBytes := 0; writtenBytes < q.limitBytes; {
			write := q.getNextWrite(file)
			if write == nil {
				break
			}
			var state *appendState
			state, refusal = s.admitAppend(write.WriteRequest)
			if refusal != nil {
				break
			}
			if err := s.recordAppend(write.WriteRequest, state,
				s.appendFrames(run, write.WriteRequest, state)); err != nil {
				return err
			}
			writtenBytes += len(write.Frames)
			q.finishWrite(file, nil)
		}
		return nil
	})
	return errors.Join(err, refusal)
}

func (q *writeQueue) getNextWrite(file *queuedFile) *queuedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(file.writes) == 0 || file.err != nil {
		return nil
	}
	return file.writes[0]
}

func (q *writeQueue) finishWrite(file *queuedFile, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.finishWriteLocked(file, err)
}

// finishWriteLocked removes the first write of file.
func (q *writeQueue) finishWriteLocked(file *queuedFile, err error) {
	write := file.writes[0]
	file.writes, file.byteCount = slices.Delete(file.writes, 0, 1), file.byteCount-len(write.Frames)
	if write.respond == nil {
		q.acknowledgedBytes -= len(write.Frames)
	} else {
		q.unacknowledged = slices.DeleteFunc(q.unacknowledged, func(other *queuedWrite) bool { return other == write })
		write.respond(nil, err)
	}
	q.store.finishRequest(write.encoded)
	q.acknowledgeLocked()
}

// finishFile follows a run. After an error it fails the file's other writes, and keeps the error for the next.
func (q *writeQueue) finishFile(file *queuedFile, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isForgotten := file.err != nil
	if errors.Is(err, protocol.ErrNoSpace) {
		file.err = err
	} else if err != nil { // Repeating the current request cannot help, whatever the cause was.
		file.err = fmt.Errorf("%w: a queued write failed: %v", protocol.ErrFenced, err)
	}
	for file.err != nil && len(file.writes) > 0 {
		q.finishWriteLocked(file, file.err)
	}
	if len(file.writes) == 0 && (file.err == nil || isForgotten) {
		maps.DeleteFunc(q.files, func(_ record.ExtentID, other *queuedFile) bool { return other == file })
	}
}

// forgetExtent discards the queued writes of a shard. The caller holds its lock.
func (q *writeQueue) forgetExtent(id record.ExtentID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if file := q.files[id]; file != nil && len(file.writes) > 0 {
		file.err = fmt.Errorf("%w: extent %d", protocol.ErrFenced, id)
	} else {
		delete(q.files, id)
	}
}
