package raftlog

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

const (
	// readWindowBytes is the size of Raft's largest append.
	readWindowBytes = 2 << 20
	maxReadWindows  = 16 // one for each follower
)

// readWindow is a range of a segment that was read for entries that are no longer cached.
type readWindow struct {
	segment uint64
	offset  int64
	length  int
	data    []byte
}

func (w *readWindow) load(directory segmentDirectory) (err error) {
	w.data, err = directory.readRange(w.segment, w.offset, w.length)
	return err
}

func (l *Log) addWindow(window readWindow) {
	l.windows = append(slices.Delete(l.windows, 0, max(0, len(l.windows)+1-maxReadWindows)), window)
}

// readEntry returns an entry that is not cached. An applied entry is needed only
// by a lagging follower, for which the Raft loop must not wait for the disk. Raft
// accepts no error but ErrCompacted here and then asks for a snapshot, which
// Snapshot refuses while isReadDeferred is set.
func (l *Log) readEntry(index uint64) (*raftpb.Entry, error) {
	slot := *l.getSlot(index)
	location := slot.location
	i := slices.IndexFunc(l.windows, func(w readWindow) bool {
		return w.segment == location.segment && w.offset <= location.offset &&
			int(location.offset-w.offset)+slot.length <= w.length
	})
	if i < 0 {
		window := readWindow{
			segment: location.segment,
			offset:  drive.AlignDown(location.offset),
		}
		last := l.getSlot(l.getSegmentEnd(location.segment))
		window.length = min(int(last.location.offset-window.offset)+last.length, readWindowBytes+slot.length)
		if index <= l.AppliedIndex {
			l.missingWindow, l.isReadDeferred = window, true
			return nil, raft.ErrCompacted
		}
		if err := window.load(l.directory); err != nil {
			return nil, err
		}
		l.addWindow(window)
		i = len(l.windows) - 1
	}
	data := l.windows[i].data
	data = data[min(len(data), int(location.offset-l.windows[i].offset)):]
	switch {
	case len(data) >= slot.length && xxh3.Hash(data[:slot.length]) == location.checksum:
		return &raftpb.Entry{Term: &slot.term, Index: &index, Type: &slot.kind, Data: data[:slot.length]}, nil
	case index <= l.AppliedIndex:
		l.truncatePrefix(index) // the follower gets a snapshot
		return nil, raft.ErrCompacted
	}
	return nil, fmt.Errorf("entry %d in %s fails its checksum", index, l.directory.getPath(location.segment))
}

// HasReadWindows reports whether the log holds data that it has read from its files.
func (l *Log) HasReadWindows() bool { return l.windows != nil }

// DropReadWindows frees that data.
func (l *Log) DropReadWindows() { l.windows = nil }

// DeferredRead is a read for which Entries has not waited.
type DeferredRead struct {
	directory segmentDirectory
	window    readWindow
	err       error
}

// StartDeferredRead returns the last read that Entries has deferred. It returns nil if there is none, or if one is in progress.
func (l *Log) StartDeferredRead() *DeferredRead {
	window := l.missingWindow
	l.missingWindow = readWindow{}
	if window.segment == 0 || l.isLoadingWindow {
		return nil
	}
	l.isLoadingWindow = true
	return &DeferredRead{directory: l.directory, window: window}
}

// Load may run on any goroutine.
func (r *DeferredRead) Load() { r.err = r.window.load(r.directory) }

// FinishDeferredRead follows Load, and reports whether Entries can now return more. It ignores a segment that was dropped meanwhile.
func (l *Log) FinishDeferredRead(read *DeferredRead) (isLoaded bool, err error) {
	l.isLoadingWindow = false
	if !slices.Contains(l.segments, read.window.segment) {
		return false, nil
	} else if read.err != nil {
		return false, read.err
	}
	l.addWindow(read.window)
	return true, nil
}

// Range is a copy of the index of consecutive entries.
type Range struct {
	directory  segmentDirectory
	afterIndex uint64
	slots      []entrySlot
}

// CopyRange copies the entries that follow afterIndex, up to lastIndex. The log must contain both indexes.
// It stops before an entry that would exceed maxBytes, unless that is the first.
func (l *Log) CopyRange(afterIndex, lastIndex uint64, maxBytes int) Range {
	const entryHeaderBytes = 16
	r := Range{directory: l.directory, afterIndex: afterIndex}
	for index := afterIndex + 1; index <= lastIndex; index++ {
		slot := *l.getSlot(index)
		if maxBytes -= slot.length + entryHeaderBytes; maxBytes < 0 && len(r.slots) > 0 {
			break
		}
		r.slots = append(r.slots, slot)
	}
	return r
}

// Read passes each entry to visit, without the data of those that change the membership. It may run on any goroutine.
// It fails if a segment has been recycled since CopyRange, which the checksums show.
func (r Range) Read(visit func(position recovery.Position, data []byte)) (err error) {
	var window readWindow
	for offset, slot := range r.slots {
		position := recovery.Position{Term: slot.term, Index: r.afterIndex + 1 + uint64(offset)}
		var data []byte
		switch {
		case slot.kind != raftpb.EntryNormal || slot.length == 0:
		case slot.cached != nil:
			data = slot.cached.Data
		default:
			if data, err = window.readSlot(r.directory, slot); err != nil {
				return fmt.Errorf("entry %d: %w", position.Index, err)
			}
		}
		visit(position, data)
	}
	return nil
}

// readSlot returns the data of a written entry, and moves the window if necessary.
func (w *readWindow) readSlot(directory segmentDirectory, slot entrySlot) ([]byte, error) {
	location := slot.location
	if w.segment != location.segment || location.offset < w.offset || int(location.offset-w.offset)+slot.length > len(w.data) {
		*w = readWindow{segment: location.segment, offset: drive.AlignDown(location.offset), length: readWindowBytes + slot.length}
		if err := w.load(directory); err != nil {
			return nil, err
		}
	}
	data := w.data[min(len(w.data), int(location.offset-w.offset)):]
	if len(data) < slot.length || xxh3.Hash(data[:slot.length]) != location.checksum {
		return nil, fmt.Errorf("%s fails its checksum", directory.getPath(location.segment))
	}
	return data[:slot.length], nil
}
