package replica

import (
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/poolstore/poolstore/internal/drive"
)

const (
	segmentSuffix = ".raft"
	// maxSpareSegments bounds the released segments that are kept for recycling.
	maxSpareSegments = 4
	// maxRetainedBufferBytes holds a few full entries, and keeps one huge proposal from pinning its buffer.
	maxRetainedBufferBytes = 4 << 20
	// maxFillBytes takes an SSD half a millisecond, and holds about 60 frames of a busy set.
	maxFillBytes = 512 << 10
)

var zeroFill = drive.AllocateAligned(maxFillBytes)

// logDirectory holds the segments of one log, numbered from 1.
type logDirectory struct {
	fs   drive.FS
	name string
}

func (d logDirectory) getPath(segment uint64) string {
	return path.Join(d.name, fmt.Sprintf("%016x%s", segment, segmentSuffix))
}

func (d logDirectory) listSegments() ([]uint64, error) {
	names, err := d.fs.List(d.name)
	var segments []uint64
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if segment, parseErr := strconv.ParseUint(digits, 16, 64); isSegment && parseErr == nil {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments, err
}

// readRange reads up to length bytes at an aligned offset. A negative length reads the whole file.
func (d logDirectory) readRange(segment uint64, offset int64, length int) (data []byte, err error) {
	file, err := d.fs.Open(d.getPath(segment), drive.Direct)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if length < 0 {
		size, err := file.Size()
		if err != nil || size == 0 {
			return nil, err
		}
		length = int(size)
	}
	data = drive.AllocateAligned(drive.AlignUp(length))
	count, err := file.ReadAt(data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:min(count, length)], err
}

// logWriter appends frames with direct I/O. A frame is padded to whole blocks,
// so a torn write cannot damage an earlier one. Released segments are renamed
// and overwritten, because an fsync is cheapest when it changes no metadata. A
// writer never continues a segment of an earlier process.
type logWriter struct {
	directory       logDirectory
	segmentBytes    int64
	segment         uint64
	file            drive.File // nil until the first write
	offset          int64
	fileBytes       int64 // as opened or last filled
	isSpaceCritical bool
	spares          []uint64
	buffer          []byte
}

func (w *logWriter) writeFrame(f *frame) ([]entryLocation, error) {
	if w.file == nil || w.offset >= w.segmentBytes {
		if err := w.startSegment(); err != nil {
			return nil, err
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
		return nil, err
	}
	w.offset += int64(len(encoded))
	if err := w.fillAhead(); err != nil {
		return nil, err
	}
	return locations, w.file.Sync()
}

// fillAhead follows a frame that has grown the file with zeros, so that the fsyncs of the next frames
// change no metadata. A new set would otherwise commit slowly until it has segments to recycle.
func (w *logWriter) fillAhead() error {
	if w.offset <= w.fileBytes {
		return nil
	}
	fillBytes := drive.AlignDown(min(w.offset, w.segmentBytes-w.offset, maxFillBytes))
	if w.isSpaceCritical || fillBytes <= 0 {
		return nil
	}
	w.fileBytes = w.offset + fillBytes
	_, err := w.file.WriteAt(zeroFill[:fillBytes], w.offset)
	return err
}

func (w *logWriter) startSegment() error {
	if err := w.close(); err != nil {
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

// releaseSegments keeps up to spareLimit segments for recycling and removes the others.
func (w *logWriter) releaseSegments(segments []uint64, spareLimit int) error {
	for w.spares = append(w.spares, segments...); len(w.spares) > spareLimit; w.spares = w.spares[1:] {
		if err := w.directory.fs.Remove(w.directory.getPath(w.spares[0])); err != nil {
			return err
		}
	}
	return nil
}

func (w *logWriter) close() error {
	file := w.file
	w.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
