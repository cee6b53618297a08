package raftlog

import (
	"errors"

	"github.com/poolstore/poolstore/internal/drive"
)

const (
	// maxRetainedBufferBytes holds a few full entries, and keeps one huge proposal from pinning its buffer.
	maxRetainedBufferBytes = 4 << 20
	// maxFillBytes takes an SSD half a millisecond, and holds about 60 frames of a busy set.
	maxFillBytes = 512 << 10
)

var zeroFill = drive.AllocateAligned(maxFillBytes)

// Writer appends frames with direct I/O. Released segments are renamed and overwritten,
// because an fsync is cheapest when it changes no metadata.
type Writer struct {
	directory segmentDirectory
	segment   uint64
	file      drive.File // nil until the first write
	offset    int64
	fileBytes int64 // as opened or last filled
	spares    []uint64
	buffer    []byte
}

// Limits bounds the space that a write takes.
type Limits struct {
	// SegmentBytes is the offset from which a frame starts the next segment.
	SegmentBytes int64
	// IsSpaceCritical keeps a write from growing the file beyond its frame.
	IsSpaceCritical bool
}

// Receipt says where a frame is durable.
type Receipt struct {
	segment   uint64
	locations []entryLocation
}

// NewWriter returns the log's only writer. Its first frame starts a segment.
func (l *Log) NewWriter() *Writer {
	w := &Writer{directory: l.directory}
	if count := len(l.segments); count > 0 {
		w.segment = l.segments[count-1]
	}
	return w
}

// Replace deletes the log in directory, and writes one that consists of f. No replica may be using it.
func Replace(filesystem drive.FS, directory string, f *Frame) error {
	if err := errors.Join(filesystem.RemoveAll(directory), filesystem.MkdirAll(directory)); err != nil {
		return err
	}
	w := Writer{directory: segmentDirectory{filesystem, directory}}
	_, err := w.WriteFrame(f, Limits{})
	return errors.Join(err, w.Close())
}

// WriteFrame returns once f is durable. After an error, the writer may only be closed.
func (w *Writer) WriteFrame(f *Frame, limits Limits) (Receipt, error) {
	if w.file == nil || w.offset >= limits.SegmentBytes {
		if err := w.startSegment(); err != nil {
			return Receipt{}, err
		}
	}
	buffer := w.buffer
	if size := f.getMaxSize(); size > maxRetainedBufferBytes {
		buffer = drive.AllocateAligned(size)
	} else if size > len(buffer) {
		w.buffer = drive.AllocateAligned(min(2*size, maxRetainedBufferBytes))
		buffer = w.buffer
	}
	encoded, locations := f.encode(buffer, w.segment, w.offset)
	if _, err := w.file.WriteAt(encoded, w.offset); err != nil {
		return Receipt{}, err
	}
	w.offset += int64(len(encoded))
	if err := w.fillAhead(limits); err != nil {
		return Receipt{}, err
	}
	return Receipt{w.segment, locations}, w.file.Sync()
}

// fillAhead follows a frame that has grown the file with zeros, so that the fsyncs of the next frames
// change no metadata. A new set would otherwise commit slowly until it has segments to recycle.
func (w *Writer) fillAhead(limits Limits) error {
	if w.offset <= w.fileBytes {
		return nil
	}
	fillBytes := drive.AlignDown(min(w.offset, limits.SegmentBytes-w.offset, maxFillBytes))
	if limits.IsSpaceCritical || fillBytes <= 0 {
		return nil
	}
	w.fileBytes = w.offset + fillBytes
	_, err := w.file.WriteAt(zeroFill[:fillBytes], w.offset)
	return err
}

func (w *Writer) startSegment() error {
	if err := w.Close(); err != nil {
		return err
	}
	w.segment, w.offset = w.segment+1, 0
	name := w.directory.getPath(w.segment)
	if len(w.spares) > 0 {
		if err := w.directory.fs.Rename(w.directory.getPath(w.spares[0]), name); err != nil {
			return err
		}
		w.spares = w.spares[1:]
	}
	file, err := w.directory.fs.Open(name, drive.Create|drive.Direct)
	if err != nil {
		return err
	}
	w.file = file
	if w.fileBytes, err = file.Size(); err != nil {
		return err
	}
	return w.directory.fs.SyncDirectory(w.directory.name)
}

// ReleaseSegments keeps up to spareLimit segments for recycling and removes the others.
func (w *Writer) ReleaseSegments(segments []uint64, spareLimit int) error {
	for w.spares = append(w.spares, segments...); len(w.spares) > spareLimit; w.spares = w.spares[1:] {
		if err := w.directory.fs.Remove(w.directory.getPath(w.spares[0])); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the current segment.
func (w *Writer) Close() error {
	file := w.file
	w.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
