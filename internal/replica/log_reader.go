package replica

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/drive"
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

func (w *readWindow) load(directory logDirectory) (err error) {
	w.data, err = directory.readRange(w.segment, w.offset, w.length)
	return err
}

func (s *logStorage) addWindow(window readWindow) {
	s.windows = append(slices.Delete(s.windows, 0, max(0, len(s.windows)+1-maxReadWindows)), window)
}

// readEntry returns an entry that is not cached. An applied entry is needed only
// by a lagging follower, for which the Raft loop must not wait for the disk. Raft
// accepts no error but ErrCompacted here and then asks for a snapshot, which
// Snapshot refuses while isReadDeferred is set.
func (s *logStorage) readEntry(index uint64) (*raftpb.Entry, error) {
	slot := *s.getSlot(index)
	location := slot.location
	i := slices.IndexFunc(s.windows, func(w readWindow) bool {
		return w.segment == location.segment && w.offset <= location.offset &&
			int(location.offset-w.offset)+slot.length <= w.length
	})
	if i < 0 {
		window := readWindow{
			segment: location.segment,
			offset:  drive.AlignDown(location.offset),
		}
		last := s.getSlot(s.getSegmentEnd(location.segment))
		window.length = min(int(last.location.offset-window.offset)+last.length, readWindowBytes+slot.length)
		if index <= s.appliedIndex {
			s.missingWindow, s.isReadDeferred = window, true
			return nil, raft.ErrCompacted
		}
		if err := window.load(s.directory); err != nil {
			return nil, err
		}
		s.addWindow(window)
		i = len(s.windows) - 1
	}
	data := s.windows[i].data
	data = data[min(len(data), int(location.offset-s.windows[i].offset)):]
	switch {
	case len(data) >= slot.length && xxh3.Hash(data[:slot.length]) == location.checksum:
		return &raftpb.Entry{Term: &slot.term, Index: &index, Type: &slot.kind, Data: data[:slot.length]}, nil
	case index <= s.appliedIndex:
		s.truncatePrefix(index) // the follower gets a snapshot
		return nil, raft.ErrCompacted
	}
	return nil, fmt.Errorf("entry %d in %s fails its checksum", index, s.directory.getPath(location.segment))
}

// startDeferredRead loads the window that readEntry has missed, then resumes replication.
func (l *raftLoop) startDeferredRead() {
	g, storage := l.group, l.storage
	window := storage.missingWindow
	storage.missingWindow = (readWindow{})
	if window.segment == 0 || storage.isLoadingWindow {
		return
	}
	storage.isLoadingWindow = true
	g.goroutines.Go(func() {
		err := window.load(storage.directory)
		g.events.push(func() {
			storage.isLoadingWindow = false
			if !slices.Contains(storage.segments, window.segment) {
				return
			} else if err != nil {
				g.Fail(fmt.Errorf("read the Raft log: %w", err))
				return
			}
			storage.addWindow(window)
			for _, id := range l.followers.listResponsiveMembers(0, l.now)[1:] {
				l.step(&raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: &id, Term: new(l.state.term)})
			}
		})
	})
}
