package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

const (
	// maxCachedBytes bounds the data of written entries that stays in memory.
	maxCachedBytes = 32 << 20
	// RetainedEntryCount and retainedBytes bound the last entries that stay in memory, for the majority reads of a follower
	// that lags. That lag is package replica's maxAppendDelay plus followerApplyDelay, or 70 entries of an unpaced leader.
	RetainedEntryCount = 256
	retainedBytes      = 2 << 20
)

type entrySlot struct {
	term     uint64
	kind     raftpb.EntryType
	length   int
	location entryLocation
	cached   *raftpb.Entry // set at least until the entry is written
}

type loggedMembership struct {
	index   uint64
	members recovery.Membership
}

// Log is the in-memory index of a log. Its zero value is empty and has no files.
type Log struct {
	// State is that of the last replayed frame. The owner changes it, and copies it into each frame.
	State State
	// AppliedIndex is set by the owner. Entries does not wait for the disk to read an entry up to this index.
	AppliedIndex uint64

	directory segmentDirectory
	base      recovery.Position // the entry before slots[0]
	slots     []entrySlot
	segments  []uint64 // written and not released, ascending
	// memberships has the entries of slots that hold one, in log order.
	memberships []loggedMembership

	evictedIndex uint64 // no entry up to this index is cached, and all later ones are
	cachedBytes  int

	windows         []readWindow // oldest first
	missingWindow   readWindow
	isReadDeferred  bool
	isLoadingWindow bool
}

// Open replays the log in directory, which it creates if necessary. All that it has replayed is durable.
func Open(filesystem drive.FS, directory string) (*Log, error) {
	if err := filesystem.MkdirAll(directory); err != nil {
		return nil, err
	}
	l, err := OpenReadOnly(filesystem, directory)
	if err != nil {
		return nil, err
	}
	return l, l.syncLastSegment()
}

// syncLastSegment covers the frame that a killed process has written and not synced. The
// replica acknowledges it without writing it again, and its next frame goes to another file.
func (l *Log) syncLastSegment() error {
	if len(l.segments) == 0 {
		return nil
	}
	file, err := l.directory.fs.Open(l.directory.getPath(l.segments[len(l.segments)-1]), 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// OpenReadOnly is Open for a directory that exists. It writes nothing.
func OpenReadOnly(filesystem drive.FS, directory string) (*Log, error) {
	l := &Log{directory: segmentDirectory{filesystem, directory}}
	var err error
	if l.segments, err = l.directory.listSegments(); err != nil {
		return nil, err
	}
	for _, segment := range l.segments {
		if err := l.replaySegment(segment); err != nil {
			return nil, fmt.Errorf("replay %s: %w", l.directory.getPath(segment), err)
		}
	}
	return l, nil
}

func (l *Log) replaySegment(segment uint64) error {
	contents, err := l.directory.readRange(segment, 0, -1)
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
		l.State = f.State
		l.Append(f.Previous, f.Entries)
		l.setLocations(f.Entries, locations)
		l.evictEntries(l.GetLast().Index, 0)
		offset += drive.AlignUp(frameHeaderBytes + len(body))
	}
}

func (l *Log) getSlot(index uint64) *entrySlot { return &l.slots[index-l.base.Index-1] }

// GetBase returns the position before the first entry. The log contains it, but not its data.
func (l *Log) GetBase() recovery.Position { return l.base }

// GetLast returns the position of the last entry, or the base if there is none.
func (l *Log) GetLast() recovery.Position { return l.GetPosition(l.base.Index + uint64(len(l.slots))) }

// GetPosition returns a position with term zero if the log does not contain index.
func (l *Log) GetPosition(index uint64) recovery.Position {
	switch {
	case index == l.base.Index:
		return l.base
	case index < l.base.Index || index > l.base.Index+uint64(len(l.slots)):
		return recovery.Position{Index: index}
	}
	return recovery.Position{Term: l.getSlot(index).term, Index: index}
}

// Contains reports whether p is the position of an entry or the base.
func (l *Log) Contains(p recovery.Position) bool { return p.Term != 0 && l.GetPosition(p.Index) == p }

// IsWritePending reports whether the log has an entry at index for which RecordWrite has not been called.
func (l *Log) IsWritePending(index uint64) bool {
	return index > l.base.Index && index <= l.GetLast().Index && l.getSlot(index).location.segment == 0
}

// GetEntryType requires an index after the base, up to the last entry.
func (l *Log) GetEntryType(index uint64) raftpb.EntryType { return l.getSlot(index).kind }

// ListTermStarts returns the first retained entry of each of the last maxCount terms, in log order.
func (l *Log) ListTermStarts(maxCount int) (starts []recovery.Position) {
	for last := l.GetLast(); last.Term != 0 && len(starts) < maxCount; last = l.GetPosition(starts[0].Index - 1) {
		offset := sort.Search(int(last.Index-l.base.Index), func(offset int) bool {
			return l.GetPosition(l.base.Index+uint64(offset)).Term == last.Term
		})
		starts = slices.Insert(starts, 0, recovery.Position{Term: last.Term, Index: l.base.Index + uint64(offset)})
	}
	return starts
}

// ListMemberships returns the memberships of the entries after index, in log order.
func (l *Log) ListMemberships(index uint64) (logged []recovery.Membership) {
	for _, entry := range l.memberships {
		if entry.index > index {
			logged = append(logged, entry.members)
		}
	}
	return logged
}

// FindLoggedChange returns recovery.Report.LoggedVersion and recovery.Report.LoggedPromotion.
func (l *Log) FindLoggedChange() (version, promotedID uint64) {
	previous := l.State.Membership
	for _, entry := range l.memberships {
		next := entry.members
		if !next.IsNewerThan(l.State.Membership) {
			continue
		}
		if next.Generation != previous.Generation || !slices.Equal(next.Voters, previous.Voters) {
			version, promotedID = next.Version, 0
			index := slices.IndexFunc(next.Voters, func(id uint64) bool { return !previous.IsVoter(id) })
			if index >= 0 && next.Generation == previous.Generation && len(next.Voters) == len(previous.Voters)+1 {
				promotedID = next.Voters[index]
			}
		}
		previous = next
	}
	return version, promotedID
}

// Append has the effect of a frame with the same previous and entries.
func (l *Log) Append(previous recovery.Position, entries []*raftpb.Entry) {
	if !l.Contains(previous) {
		l.base, l.evictedIndex = previous, previous.Index
	}
	prefixLength := previous.Index - l.base.Index
	l.clearSlots(l.slots[prefixLength:])
	l.slots = l.slots[:prefixLength]
	l.evictedIndex = min(l.evictedIndex, previous.Index)
	l.memberships = slices.DeleteFunc(l.memberships, func(m loggedMembership) bool { return m.index <= l.base.Index || m.index > previous.Index })
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			if members, err := DecodeMembershipEntry(entry); err == nil { // Applying it reports the error.
				l.memberships = append(l.memberships, loggedMembership{entry.GetIndex(), members})
			}
		}
		l.slots = append(l.slots, entrySlot{
			term: entry.GetTerm(), kind: entry.GetType(), length: len(entry.Data), cached: entry,
		})
		l.cachedBytes += len(entry.Data)
	}
}

func (l *Log) clearSlots(slots []entrySlot) {
	for i := range slots {
		l.cachedBytes -= len(slots[i].cached.GetData())
	}
	clear(slots)
}

// RecordWrite takes the result of Writer.WriteFrame for f. It ignores the entries that Append has replaced since.
func (l *Log) RecordWrite(f *Frame, receipt Receipt) (isNewSegment bool) {
	l.setLocations(f.Entries, receipt.locations)
	isNewSegment = len(l.segments) == 0 || l.segments[len(l.segments)-1] != receipt.segment
	if isNewSegment {
		l.segments = append(l.segments, receipt.segment)
	}
	return isNewSegment
}

func (l *Log) setLocations(entries []*raftpb.Entry, locations []entryLocation) {
	for i, entry := range entries {
		if entry.GetIndex() > l.base.Index && l.Contains(recovery.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}) {
			l.getSlot(entry.GetIndex()).location = locations[i]
		}
	}
}

// GetEvictedIndex returns the index after which all entries are in memory. It is not below the base.
func (l *Log) GetEvictedIndex() uint64 { return l.evictedIndex }

// ListCachedEntries returns the entries that follow afterIndex, up to lastIndex. afterIndex must not be below GetEvictedIndex.
func (l *Log) ListCachedEntries(afterIndex, lastIndex uint64) (entries []*raftpb.Entry) {
	for index := afterIndex; index < lastIndex; index++ {
		entries = append(entries, l.getSlot(index+1).cached)
	}
	return entries
}

// EvictEntries drops the data of written entries up to index, except for the last few, and further while the cache is too large.
func (l *Log) EvictEntries(index uint64) { l.evictEntries(index, RetainedEntryCount) }

// evictEntries keeps the last retainedCount entries of the log, as far as they fit into retainedBytes.
func (l *Log) evictEntries(index, retainedCount uint64) {
	for last := l.GetLast().Index; l.evictedIndex < last; {
		isRetained := last-l.evictedIndex <= retainedCount && l.cachedBytes <= retainedBytes
		if (l.evictedIndex >= index || isRetained) && l.cachedBytes <= maxCachedBytes {
			return
		}
		slot := l.getSlot(l.evictedIndex + 1)
		if slot.location.segment == 0 {
			return
		}
		l.cachedBytes -= slot.length
		slot.cached = nil
		l.evictedIndex++
	}
}

// CountSegments returns the number of segments that are written and not dropped.
func (l *Log) CountSegments() int { return len(l.segments) }

// GetOldestSegmentEnd returns the base that the log would have after DropOldestSegment.
func (l *Log) GetOldestSegmentEnd() uint64 { return l.getSegmentEnd(l.segments[0]) }

// DropOldestSegment forgets that segment and its entries. The caller passes the result to Writer.ReleaseSegments,
// after it has written another frame: the segments that remain from an earlier process may hold no intact one.
func (l *Log) DropOldestSegment() (segment uint64) {
	l.truncatePrefix(l.GetOldestSegmentEnd())
	segment, l.segments = l.segments[0], l.segments[1:]
	return segment
}

// getSegmentEnd returns the highest index that is stored in segment or an older one.
func (l *Log) getSegmentEnd(segment uint64) uint64 {
	return l.base.Index + uint64(sort.Search(len(l.slots), func(i int) bool {
		location := l.slots[i].location
		return location.segment == 0 || location.segment > segment
	}))
}

// truncatePrefix forgets the entries up to index.
func (l *Log) truncatePrefix(index uint64) {
	count, base := index-l.base.Index, l.GetPosition(index)
	l.clearSlots(l.slots[:count])
	l.base, l.slots, l.evictedIndex = base, l.slots[count:], max(l.evictedIndex, index)
}
