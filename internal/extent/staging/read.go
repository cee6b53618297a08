package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/queuewait"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxGapBytes is the longest unrequested gap that is read to save a system call.
	maxGapBytes = 16 << 10
	// minDirectBytes is the size from which a read bypasses the page cache. Smaller
	// pieces share their blocks with those of other extents, which are read later.
	minDirectBytes = 64 << 10
)

func (j *Journal) recoverSegments() error {
	names, err := j.config.FS.List(j.config.Directory)
	if err := j.config.FilterError(err); err != nil {
		return err
	}
	for _, name := range names {
		content, readErr := j.readSegment(name)
		if err := j.config.FilterError(readErr); err != nil {
			return err
		}
		entries, format, err := decodeSegment(name, content)
		if err != nil {
			return fmt.Errorf("%s: %w", j.getPath(name), err)
		}
		recovered := &segment{segmentFormat: format, name: name, size: int64(len(content))}
		j.index.addRecovered(entries, recovered)
		// The rest of an unreadable segment may be intact after the next restart, so it is never reused or removed.
		if readErr == nil {
			j.segments = append(j.segments, recovered)
		}
		drive.ReleaseBuffer(content)
	}
	j.index.finishRecovery()
	return nil
}

// readSegment returns as much of a segment as is readable, in a pooled buffer. An absent one is empty.
func (j *Journal) readSegment(name string) (content []byte, err error) {
	file, err := j.config.FS.Open(j.getPath(name), drive.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // Nothing was written.
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	content = drive.GetBuffer(int(drive.AlignUp(size)))
	length, err := j.readAt(file, content, 0)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:length], err
}

// readAt continues past unreadable blocks, and then still returns their error.
func (j *Journal) readAt(file drive.File, destination []byte, offset int64) (int, error) {
	isBadBlock := func(err error) bool { return err != nil && !errors.Is(err, io.EOF) && j.config.FilterError(err) == nil }
	length, err := file.ReadAt(destination, offset)
	if !isBadBlock(err) {
		return length, err
	}
	readBlock := func(block []byte, position int) (int, error) { return file.ReadAt(block, offset+int64(position)) }
	length, otherErr := drive.ReadPastBadBlocks(destination, length, readBlock, isBadBlock)
	return length, cmp.Or(otherErr, err)
}

// ReadPieces returns the intact pieces that overlap a logical span, in wire encoding, in a pooled
// buffer that has room for spareBytes more. With isDataOnly it omits parity and further copies.
func (j *Journal) ReadPieces(
	ctx context.Context,
	id record.ExtentID,
	start, end int64,
	isDataOnly bool,
	spareBytes int,
) ([]byte, error) {
	references := j.index.findReferences(id, start, end, isDataOnly)
	var encoded []byte
	if err := j.visitReferences(ctx, id, references, func(piece Piece) {
		if encoded == nil { // A read that waits for admission holds no buffer.
			encoded = rpc.GetBuffer(spareBytes + int(sumEntryBytes(references)))[:0]
		}
		encoded = AppendPiece(encoded, piece)
	}); err != nil {
		return nil, err
	}
	if encoded == nil {
		return rpc.GetBuffer(spareBytes)[:0], nil
	}
	return encoded, nil
}

// MeasurePieces returns a bound for the length of the result of ReadPieces.
func (j *Journal) MeasurePieces(id record.ExtentID, start, end int64, isDataOnly bool) int64 {
	return sumEntryBytes(j.index.findReferences(id, start, end, isDataOnly))
}

func sumEntryBytes(references []reference) (byteCount int64) {
	for _, found := range references {
		byteCount += found.getEntryBytes()
	}
	return byteCount
}

// VisitPiece passes the data of one piece to visit, once. It fails if that piece is absent or damaged.
func (j *Journal) VisitPiece(ctx context.Context, header Header, visit func(data []byte)) error {
	isFound := false
	err := j.visitReferences(ctx, header.Extent, j.index.findExact(header), func(piece Piece) {
		isFound = true
		visit(piece.Data)
	})
	if err == nil && !isFound {
		return fmt.Errorf("the journal has no intact piece %+v", header)
	}
	return err
}

// visitReferences passes the intact pieces to visit. Their data is valid only during the call.
func (j *Journal) visitReferences(ctx context.Context, id record.ExtentID, references []reference, visit func(Piece)) error {
	if len(references) == 0 {
		return nil
	}
	reads, err := j.admitRead(ctx)
	if err != nil {
		return err
	}
	defer reads.Release(1)
	reader := pieceReader{journal: j, id: id, visit: visit}
	defer reader.closeFile()
	return reader.readReferences(references)
}

var readQueue = queuewait.NewQueue("journal_read")

// admitRead takes one unit of the semaphore of the class of ctx, and returns that semaphore.
func (j *Journal) admitRead(ctx context.Context) (*semaphore.Weighted, error) {
	if admission.GetClass(ctx) != admission.ClassClient {
		return j.backgroundReads, j.backgroundReads.Acquire(ctx, 1)
	}
	defer readQueue.ObserveSince(time.Now())
	return j.clientReads, j.clientReads.Acquire(ctx, 1)
}

// An entry is at least as long as its wire encoding, which ReadPieces relies on.
const _ = uint(entryOverheadBytes - MaxWireOverheadBytes)

// pieceReader is one call of visitReferences. It keeps one file open.
type pieceReader struct {
	journal *Journal
	id      record.ExtentID
	visit   func(Piece)

	file    drive.File
	segment *segment
	flags   drive.OpenFlags
}

func (r *pieceReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close() // Nothing was written.
		r.file = nil
	}
}

func (r *pieceReader) readReferences(references []reference) error {
	for len(references) > 0 {
		first, count := references[0], 1
		end := int64(first.position) + first.getEntryBytes()
		for ; count < len(references); count++ {
			next := references[count]
			if gap := int64(next.position) - end; next.segment != first.segment || gap < 0 || gap > maxGapBytes {
				break
			}
			end = int64(next.position) + next.getEntryBytes()
		}
		if err := r.readAdjacent(references[:count], end); err != nil {
			return err
		}
		references = references[count:]
	}
	return nil
}

// readAdjacent reads pieces of one segment, up to the position end, with one call.
func (r *pieceReader) readAdjacent(references []reference, end int64) error {
	stored, start, flags := references[0].segment, int64(references[0].position), drive.OpenFlags(0)
	if end-start >= minDirectBytes {
		start, end, flags = drive.AlignDown(start), drive.AlignUp(end), drive.Direct
	}
	buffer := drive.GetBuffer(int(end - start))
	defer drive.ReleaseBuffer(buffer)
	length, err := r.readBytes(stored, flags, buffer, start)
	if err := r.journal.config.FilterError(err); err != nil {
		return err
	}
	for _, expected := range references {
		piece, _, isIntact := stored.decodeEntry(buffer[min(int64(expected.position)-start, int64(length)):length])
		header := expected.getHeader(r.id)
		if isIntact && piece.Header == header {
			r.visit(piece)
		} else if r.journal.index.isStoredIn(header, stored) {
			r.journal.config.OnDamage(r.id)
		} else if err := r.rereadMoved(header); err != nil {
			return err
		}
	}
	return nil
}

// rereadMoved reads a piece that compaction has moved during this read. A released one is skipped.
func (r *pieceReader) rereadMoved(header Header) error {
	return r.readReferences(r.journal.index.findExact(header))
}

func (r *pieceReader) readBytes(stored *segment, flags drive.OpenFlags, dst []byte, position int64) (int, error) {
	if r.file == nil || r.segment != stored || r.flags != flags {
		r.closeFile()
		file, err := r.journal.config.FS.Open(r.journal.getPath(stored.name), flags)
		if err != nil {
			return 0, err
		}
		r.file, r.segment, r.flags = file, stored, flags
	}
	return r.journal.readAt(r.file, dst, position)
}
