package statemachine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

// maxMemTableRangeDeletes delay a read by at most 0.3 ms, and take the fastest walk ten seconds.
const maxMemTableRangeDeletes = 512

// applyContext is the state machine while it applies a batch. Its reads see the
// writes of earlier commands in the batch.
type applyContext struct {
	reader
	progress
	changes          counterChanges
	requests         []byte            // this batch's entry of the request journal
	cancelled        map[uint64]uint64 // the last valid position of each cancelled request, by nonce
	deletedRanges    *deletedRangeCache
	retries          *retryFilter // nil until it is used
	tierChanges      []tierChange
	usage            usageCounters
	outbox           outboxChanges
	walkReport       cachedWalkReport
	extentTotals     extentTotals // equal to the stored ones
	spanChanges      []spanChange // by ascending position
	entryIndex       uint64       // of the present command
	rangeDeleteCount int          // since the last call of flushRangeDeletes that flushed
	// isBulk is set by a command that writes many records in key order. It changes only the command's cost.
	isBulk bool

	// Buffers that are reused between commands.
	commandReader   codec.Reader
	key             keyContext
	carriedPrefetch prefetch
	ranges          record.Location
	span            spanBuffer
}

// commandResult is what a proposer receives.
type commandResult struct {
	reply []byte
	err   error
}

func newApplyContext(s *Store, loaded progress, cancelled map[uint64]uint64) applyContext {
	return applyContext{
		reader:        reader{store: s, writes: &writeTracker{loadedPosition: loaded.position}},
		progress:      loaded,
		changes:       newCounterChanges(),
		cancelled:     cancelled,
		deletedRanges: &deletedRangeCache{},
		usage:         usageCounters{buckets: map[clustermap.BucketID]*usageEntry{}},
	}
}

// Apply implements replica.StateMachine.
func (s *Store) Apply(commands []replica.Command, lastIndex uint64) (err error) {
	if s.health.Err() != nil {
		return context.Cause(s.health)
	}
	a := &s.applier
	a.beginBatch()
	defer func() { err = errors.Join(err, a.batch.close()) }()
	var yielder wait.Yielder
	mayYield := !isUrgent(commands)
	for i := range commands {
		if mayYield {
			yielder.YieldIfDue()
		}
		a.entryIndex = commands[i].Index
		reply, err := a.applyCommand(commands[i].Data)
		if a.err != nil {
			return fmt.Errorf("apply log entry %d: %w", commands[i].Index, a.err)
		}
		if commands[i].Local {
			commands[i].Result = commandResult{reply, err}
		}
		if i+1 == len(commands) || commands[i+1].Index != a.entryIndex {
			s.positions.addEntry(a.entryIndex, a.position)
		}
	}
	a.appliedIndex = lastIndex
	a.writeRequestJournal()
	a.writeTierCounts()
	a.writeUsage()
	a.writeWalkReport()
	a.writeOutboxCounts()
	a.writeExtentIndex()
	isCheckpoint := a.writeCounters()
	a.set([]byte{prefixProgress}, a.encode())
	switch {
	case a.err != nil:
		return a.err
	case a.state != s.state.Load():
		return s.changeState(func() error { return a.commit(isCheckpoint) })
	}
	return a.commit(isCheckpoint)
}

func (a *applyContext) beginBatch() {
	a.batch = &writeBatch{db: a.store.db, indexed: a.store.db.NewIndexedBatch(), spans: &a.writes.spans}
	a.state = a.store.state.Load()
}

// isUrgent reports whether a proposer waits for commands, or they are a backlog.
func isUrgent(commands []replica.Command) bool {
	const backlogBytes = 512 << 10
	byteCount := 0
	return slices.ContainsFunc(commands, func(command replica.Command) bool {
		byteCount += len(command.Data)
		return command.Local || byteCount > backlogBytes
	})
}

func (a *applyContext) applyCommand(data []byte) (reply []byte, err error) {
	a.commandReader = *codec.NewReader(data)
	r := &a.commandReader
	operation, err := readEntryHeader(r, a.formatVersion)
	if err != nil {
		a.check(err)
		return nil, err
	}
	a.advancePosition()
	a.isBulk = false
	if operation.keyWrite != nil {
		a.store.keyWriteIndex.Store(a.entryIndex)
		reply, err = a.applyKeyWrite(operation, r)
	} else {
		reply, err = operation.command.apply(a, r.Rest())
	}
	if _, isUndecodable := errors.AsType[undecodableError](err); isUndecodable {
		a.check(err)
	}
	return reply, err
}

func (a *applyContext) advancePosition() {
	a.position++
	if a.position%requestPruneInterval == 0 {
		a.pruneRequests()
	}
}

func (a *applyContext) commit(isCheckpoint bool) error {
	a.store.history.Store(a.history)
	a.store.pacer.recordBatch(a.batch.indexed)
	a.store.pacer.recordBatch(a.batch.unindexed)
	if err := a.batch.commit(); err != nil {
		return err
	}
	a.store.spaceWatch.recordCommit(a.store.pacer.committedBytes.Load())
	a.store.counters.publish(&a.changes, isCheckpoint)
	a.store.position.Store(a.position)
	a.store.positionSkips.Store(&a.state.PositionSkips)
	a.store.appliedIndex.Store(a.appliedIndex)
	a.store.state.Store(a.state)
	a.store.formatVersion.Store(uint32(a.formatVersion)) // after the state, which a new version may have added to
	a.store.outbox.publishChanges(&a.outbox)
	return a.flushRangeDeletes()
}

// flushRangeDeletes bounds the range deletes in the memtable. The first read after each one sorts them
// all again, and the memtable of a draining set would take 10,000 before it is full.
func (a *applyContext) flushRangeDeletes() (err error) {
	if a.rangeDeleteCount >= maxMemTableRangeDeletes {
		a.rangeDeleteCount = 0
		_, err = a.store.forceFlush()
	}
	return err
}

// updateState changes a copy of the state, makes it current and stores it.
func (a *applyContext) updateState(update func(*setState)) {
	state := *a.state
	update(&state)
	a.state = &state
	a.setJSON([]byte{prefixOwnership}, a.state)
}

// set, setJSON, delete and deleteRange write keys without any accounting.
func (a *applyContext) set(key, value []byte) {
	a.check(a.beginWrite(key).Set(key, value, nil))
}

// beginWrite records a write of key, and returns the batch that takes it.
func (a *applyContext) beginWrite(key []byte) *pebble.Batch {
	delete(a.outbox.recent, string(key))
	if a.isBulk && key[0] < record.PartitionCount {
		return a.batch.getBulkBatch(key, a.position)
	}
	a.writes.recordWrite(key, a.position)
	a.check(a.batch.indexSpan(key, key))
	return a.batch.indexed
}

func (a *applyContext) delete(key []byte) {
	a.check(a.beginWrite(key).Delete(key, nil))
}

func (a *applyContext) deleteRange(lower, upper []byte) {
	a.check(a.batch.indexSpan(lower, upper))
	a.writes.recordRangeDelete(lower, upper, a.position)
	a.rangeDeleteCount++
	if len(lower) == 0 || lower[0] < record.PartitionCount {
		a.outbox.recent = nil
	}
	a.check(a.batch.indexed.DeleteRange(lower, upper, nil))
}

func (a *applyContext) setJSON(key []byte, value any) {
	data, err := json.Marshal(value)
	a.check(err)
	a.set(key, data)
}

// putRecord stores a record or a tombstone. previous is what the set stores under key
// now, or the zero Value. A new location must have passed checkLocation.
func (a *applyContext) putRecord(key record.Key, previous, value record.Value) {
	a.recordKeyChange(value.Slot(), key)
	a.accountRecord(key, previous, value)
	_, wasRecent := a.outbox.recent[string(key)] // a caller that stages a new record does not read previous
	a.set(key, value.Bytes())
	if !previous.Exists() && !wasRecent && key.Kind().IsOutbox() {
		a.addRecentRecord(key, value)
	}
}

// deleteRecord removes previous, which the set stores under key, without a trace.
func (a *applyContext) deleteRecord(key record.Key, previous record.Value) {
	if previous.Exists() {
		a.recordKeyChange(previous.Slot(), key)
	}
	a.accountRecord(key, previous, record.Value{})
	a.delete(key)
}

// accountRecord maintains the counters, extent references and indexes for a record
// that changes from previous to value. Either may be the zero Value. A caller other
// than putRecord and deleteRecord writes the record's key itself, as in a range delete.
func (a *applyContext) accountRecord(key record.Key, previous, value record.Value) {
	a.countRecord(key, previous, -1)
	a.countRecord(key, value, 1)
	if key.Kind().IsOutbox() {
		a.countOutboxRecord(key, previous, value)
	}
	if !value.IsLive() && a.isUncounted(key, previous) {
		a.delete(encodeUncountedKey(key))
	}
	switch {
	case value.IsTombstone() && !previous.IsTombstone() && isTombstoneIndexed(key, a.formatVersion):
		a.set(encodeTombstoneIndexKey(value.Slot(), key), nil)
	case previous.IsTombstone() && !value.IsTombstone():
		a.delete(encodeTombstoneIndexKey(previous.Slot(), key))
	}
	if value.IsNull() != previous.IsNull() && key.Kind() == record.KindVersion {
		a.updateNullIndex(key, value.IsNull())
	}
}

// updateNullIndex tracks the newest null version that this set stores for a key.
// Each null version deletes its predecessor, so only the newest one in all sets can
// be live, and an older one that awaits its tombstone needs no entry. For the
// exception, see listOrphanedNullVersions.
func (a *applyContext) updateNullIndex(key record.Key, isStored bool) {
	order := key.Sequence().Compare(a.getNullSequence(key.Prefix()))
	switch {
	case isStored && order > 0:
		a.set(encodeNullIndexKey(key.Prefix()), record.AppendSequence(nil, key.Sequence()))
	case !isStored && order == 0:
		a.delete(encodeNullIndexKey(key.Prefix()))
	}
}

// getNullSequence returns the entry of the null index, or the zero sequence.
func (r *reader) getNullSequence(versionPrefix []byte) (sequence record.Sequence) {
	if data := r.get(encodeNullIndexKey(versionPrefix)); data != nil {
		fields := codec.NewReader(data)
		sequence = record.ReadSequence(fields)
		r.check(fields.Finish())
	}
	return sequence
}
