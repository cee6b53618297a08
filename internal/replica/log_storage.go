package replica

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/drive"
)

// maxCachedBytes bounds the data of written entries that stays in memory.
const maxCachedBytes = 32 << 20

type entrySlot struct {
	term     uint64
	kind     raftpb.EntryType
	length   int
	location entryLocation
	cached   *raftpb.Entry // set at least until the entry is written
}

type loggedMembership struct {
	index   uint64
	members membership
}

// logStorage is the in-memory index of the log. It implements raft.Storage and
// belongs to the Raft loop. It includes entries whose write is still in flight.
type logStorage struct {
	directory logDirectory
	state     durableState
	base      position // the entry before slots[0]
	slots     []entrySlot
	segments  []uint64 // written and not released, ascending
	// memberships has the entries of slots that hold one, in log order.
	memberships []loggedMembership

	appliedIndex uint64
	evictedIndex uint64 // no entry up to this index is cached
	cachedBytes  int

	windows         []readWindow // oldest first
	missingWindow   readWindow
	isReadDeferred  bool
	isLoadingWindow bool
}

// openLogStorage replays the directory. A segment ends at its first damaged
// frame. Damage therefore looks like a rollback, which every start assumes, or
// like a truncation, which the caller checks against the state machine.
func openLogStorage(directory logDirectory) (*logStorage, error) {
	if err := directory.fs.MkdirAll(directory.name); err != nil {
		return nil, err
	}
	return readLogStorage(directory)
}

// readLogStorage is openLogStorage for a directory that exists. It writes nothing.
func readLogStorage(directory logDirectory) (*logStorage, error) {
	segments, err := directory.listSegments()
	if err != nil {
		return nil, err
	}
	s := &logStorage{directory: directory, segments: segments}
	for _, segment := range segments {
		if err := s.replaySegment(segment); err != nil {
			return nil, fmt.Errorf("replay %s: %w", directory.getPath(segment), err)
		}
	}
	return s, nil
}

func (s *logStorage) replaySegment(segment uint64) error {
	contents, err := s.directory.readRange(segment, 0, -1)
	if err != nil {
		return err
	}
	for offset := 0; ; {
		body := findFrameBody(contents, segment, offset)
		if body == nil {
			return nil
		}
		f, locations, err := decodeFrame(body, segment, offset)
		if err != nil {
			return err
		}
		s.state = f.state
		s.appendEntries(f.previous, f.entries)
		s.setLocations(f.entries, locations)
		s.evictEntries(s.getLast().Index, 0)
		offset += drive.AlignUp(frameHeaderBytes + len(body))
	}
}

func (s *logStorage) getSlot(index uint64) *entrySlot { return &s.slots[index-s.base.Index-1] }

// getPosition returns a position with term zero if the log does not contain index.
func (s *logStorage) getPosition(index uint64) position {
	switch {
	case index == s.base.Index:
		return s.base
	case index < s.base.Index || index > s.base.Index+uint64(len(s.slots)):
		return position{Index: index}
	}
	return position{Term: s.getSlot(index).term, Index: index}
}

func (s *logStorage) getLast() position { return s.getPosition(s.base.Index + uint64(len(s.slots))) }

// listTermStarts returns the first retained entry of each of the last maxCount terms, in log order.
func (s *logStorage) listTermStarts(maxCount int) (starts []position) {
	for last := s.getLast(); last.Term != 0 && len(starts) < maxCount; last = s.getPosition(starts[0].Index - 1) {
		offset := sort.Search(int(last.Index-s.base.Index), func(offset int) bool {
			return s.getPosition(s.base.Index+uint64(offset)).Term == last.Term
		})
		starts = slices.Insert(starts, 0, position{Term: last.Term, Index: s.base.Index + uint64(offset)})
	}
	return starts
}

func (s *logStorage) contains(p position) bool { return p.Term != 0 && s.getPosition(p.Index) == p }

// appendEntries has the effect of a frame with the same previous and entries.
func (s *logStorage) appendEntries(previous position, entries []*raftpb.Entry) {
	if !s.contains(previous) {
		s.base, s.evictedIndex = previous, previous.Index
	}
	keptCount := previous.Index - s.base.Index
	s.clearSlots(s.slots[keptCount:])
	s.slots = s.slots[:keptCount]
	s.evictedIndex = min(s.evictedIndex, previous.Index)
	s.memberships = slices.DeleteFunc(s.memberships, func(m loggedMembership) bool { return m.index <= s.base.Index || m.index > previous.Index })
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			if members, err := decodeMembershipEntry(entry); err == nil { // Applying it reports the error.
				s.memberships = append(s.memberships, loggedMembership{entry.GetIndex(), members})
			}
		}
		s.slots = append(s.slots, entrySlot{
			term: entry.GetTerm(), kind: entry.GetType(), length: len(entry.Data), cached: entry,
		})
		s.cachedBytes += len(entry.Data)
	}
}

// listMemberships returns the memberships of the entries after index, in log order.
func (s *logStorage) listMemberships(index uint64) (logged []membership) {
	for _, entry := range s.memberships {
		if entry.index > index {
			logged = append(logged, entry.members)
		}
	}
	return logged
}

// getLoggedVersion returns recovery.Report.LoggedVersion.
func (s *logStorage) getLoggedVersion() uint64 {
	if count := len(s.memberships); count > 0 && s.memberships[count-1].members.IsNewerThan(s.state.membership) {
		return s.memberships[count-1].members.Version
	}
	return 0
}

func (s *logStorage) clearSlots(slots []entrySlot) {
	for i := range slots {
		s.cachedBytes -= len(slots[i].cached.GetData())
	}
	clear(slots)
}

func (s *logStorage) setLocations(entries []*raftpb.Entry, locations []entryLocation) {
	for i, entry := range entries {
		if entry.GetIndex() > s.base.Index && s.contains(position{Term: entry.GetTerm(), Index: entry.GetIndex()}) {
			s.getSlot(entry.GetIndex()).location = locations[i]
		}
	}
}

// evictEntries drops the data of written entries up to index, and further while the cache is too large.
// It keeps the last retainedCount entries of the log, as far as they fit into retainedBytes.
func (s *logStorage) evictEntries(index, retainedCount uint64) {
	for last := s.getLast().Index; s.evictedIndex < last; {
		isRetained := last-s.evictedIndex <= retainedCount && s.cachedBytes <= retainedBytes
		if (s.evictedIndex >= index || isRetained) && s.cachedBytes <= maxCachedBytes {
			return
		}
		slot := s.getSlot(s.evictedIndex + 1)
		if slot.location.segment == 0 {
			return
		}
		s.cachedBytes -= slot.length
		slot.cached = nil
		s.evictedIndex++
	}
}

// getSegmentEnd returns the highest index that is stored in segment or an older one.
func (s *logStorage) getSegmentEnd(segment uint64) uint64 {
	return s.base.Index + uint64(sort.Search(len(s.slots), func(i int) bool {
		location := s.slots[i].location
		return location.segment == 0 || location.segment > segment
	}))
}

// truncatePrefix forgets the entries up to index.
func (s *logStorage) truncatePrefix(index uint64) {
	count, base := index-s.base.Index, s.getPosition(index)
	s.clearSlots(s.slots[:count])
	s.base, s.slots, s.evictedIndex = base, s.slots[count:], max(s.evictedIndex, index)
}

// InitialState implements raft.Storage.
func (s *logStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.state
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit},
		&raftpb.ConfState{
			Voters: state.membership.Voters, Learners: state.membership.Learners, AutoLeave: new(false),
		}, nil
}

// Entries implements raft.Storage.
func (s *logStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	s.isReadDeferred = false
	var entries []*raftpb.Entry
	for index, size := low, uint64(0); index < high; index++ {
		slot := s.getSlot(index)
		size += uint64(slot.length)
		if size > maxBytes && index > low {
			break
		}
		entry := slot.cached
		if entry == nil {
			var err error
			entry, err = s.readEntry(index)
			if s.isReadDeferred && index > low {
				s.isReadDeferred, s.missingWindow = false, readWindow{}
				break
			} else if err != nil {
				return nil, err
			}
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Term implements raft.Storage.
func (s *logStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case index > s.getLast().Index:
		return 0, raft.ErrUnavailable
	}
	return s.getPosition(index).Term, nil
}

// LastIndex implements raft.Storage.
func (s *logStorage) LastIndex() (uint64, error) { return s.getLast().Index, nil }

// FirstIndex implements raft.Storage.
func (s *logStorage) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }

// Snapshot implements raft.Storage. It only names the start of the log: a
// follower that is behind it fetches a snapshot by itself.
func (s *logStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.isReadDeferred {
		s.isReadDeferred = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.base.Index), Term: new(s.base.Term)}}, nil
}
