package raftlog

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// InitialState implements raft.Storage.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := l.State
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		&raftpb.ConfState{
			Voters: state.Membership.Voters, Learners: state.Membership.Learners, AutoLeave: new(false),
		}, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	l.isReadDeferred = false
	var entries []*raftpb.Entry
	for index, size := low, uint64(0); index < high; index++ {
		slot := l.getSlot(index)
		size += uint64(slot.length)
		if size > maxBytes && index > low {
			break
		}
		entry := slot.cached
		if entry == nil {
			var err error
			entry, err = l.readEntry(index)
			if l.isReadDeferred && index > low {
				l.isReadDeferred, l.missingWindow = false, readWindow{}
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
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.GetLast().Index:
		return 0, raft.ErrUnavailable
	}
	return l.GetPosition(index).Term, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.GetLast().Index, nil }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements raft.Storage. It only names the start of the log: a
// follower that is behind it fetches a snapshot by itself.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	if l.isReadDeferred {
		l.isReadDeferred = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(l.base.Index), Term: new(l.base.Term)}}, nil
}
