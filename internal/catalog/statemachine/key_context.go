package statemachine

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// authorize checks that a set in this state may run a key operation.
func (s *setState) authorize(
	header *catalog.KeyHeader, op operation,
) (*catalog.SlotState, settings.BucketSummary, error) {
	slot := s.Slots.GetState(header.Slot)
	bucket, bucketExists := s.settings.FindBucketSummary(header.Bucket)
	err := s.checkSettingsRevision(header.SettingsRevision)
	if err == nil {
		err = s.settings.CheckAuthorization(header.AccessKey, header.Grant.Issuer, &bucket, header.SettingsRevision)
	}
	switch {
	case slot.Status != catalog.SlotOwned:
		err = fmt.Errorf("%w: slot %d", catalog.ErrNotOwner, header.Slot)
	case err != nil:
	case op.ignoresBucket:
	case !bucketExists:
		err = catalog.ErrNoSuchBucket
	case bucket.Frozen && op.keyWrite != nil:
		err = catalog.ErrBucketFrozen
	case bucket.IsImporting && op.keyWrite != nil && !op.isImport:
		err = catalog.ErrBucketImporting
	case bucket.Replication != nil && bucket.Replication.Role != clustermap.RolePrimary && op.needsPrimary:
		err = newReadOnlyError(bucket.Replication.Role)
	}
	return slot, bucket, err
}

// keyContext is what a key operation sees: the records of one object key, merged
// over the owner and the slot's sources. Its reads do not see its own writes, and
// it may write each record once.
type keyContext struct {
	catalog.Target
	grant    catalog.Grant
	slot     clustermap.Slot
	bucket   settings.BucketSummary
	sequence record.Sequence // for the records and revisions that this operation creates
	now      int64           // the leader's clock, in Unix nanoseconds
	location record.Location // the request's body, in this set's extents

	formatVersion clustermap.FormatVersion // that the log has reached

	// These decide only the operation's event.
	origin            catalog.Origin
	isLifecycleAction bool

	reader        *reader
	slotState     *catalog.SlotState
	sourceRecords sourceRecords
	writes        []stagedWrite
	// writeArena has the keys and values of the new versions among writes. The next operation overwrites it.
	writeArena []byte

	// extraPositions is how many positions after that of sequence the operation has used, and the log skips.
	extraPositions int

	versionPrefix         []byte
	deletedRanges         deletedRangeList
	hasNewDeletedRange    bool
	hasFixedDeletedRanges bool            // no deleted range may be added, because skippedCount differs between replicas
	skippedCount          int             // deleted records that scans have stepped over
	lastDeleted           record.Sequence // the last of them that was a tombstone

	// endedUpload is the upload whose version a repeated complete has searched for.
	endedUpload record.Sequence

	// attachedBody is a body that the server appends to the reply of a read, if it can.
	attachedBody catalog.Body
	// avoidedBodySet is catalog.GetRequest.AvoidedBodySet, and zero in every write.
	avoidedBodySet clustermap.SetID
}

// stagedWrite replaces previous with value. Either may be the zero Value.
type stagedWrite struct {
	key             record.Key
	previous, value record.Value
}

// bind prepares k to evaluate a request as if its command had the given position.
func (k *keyContext) bind(
	r *reader, header *catalog.KeyHeader, op operation, position uint64, e *sourceRecords,
) (err error) {
	if k.slotState, k.bucket, err = r.state.authorize(header, op); err != nil {
		return err
	}
	k.grant = header.Grant
	k.reader, k.sequence = r, record.Sequence{Epoch: k.slotState.Epoch, Position: k.bucket.SequenceBase + position}
	if e.isValidFor(k.slotState) {
		k.sourceRecords = *e
	}
	return nil
}

// getIdentity returns the identity of one of the key's records.
func (k *keyContext) getIdentity(kind record.Kind, sequence record.Sequence) record.Identity {
	return record.Identity{Slot: k.slot, Kind: kind, Bucket: k.Bucket, Key: k.Key, Sequence: sequence}
}

// encodeKey returns the database key of a record of any kind except KindPart.
func (k *keyContext) encodeKey(kind record.Kind, sequence record.Sequence) record.Key {
	identity := k.getIdentity(kind, sequence)
	return identity.AppendKey(k.allocateKey())
}

// encodePrefix returns the prefix of the database keys of the key's records of one kind.
func (k *keyContext) encodePrefix(kind record.Kind) []byte {
	identity := k.getIdentity(kind, record.Sequence{})
	prefix := identity.AppendObjectPrefix(k.allocateKey())
	return prefix[:len(prefix):len(prefix)]
}

func (k *keyContext) allocateKey() []byte {
	return make([]byte, 0, record.BucketPrefixBytes+len(k.Key)+2+record.SequenceBytes)
}

func (k *keyContext) getVersionPrefix() []byte {
	if k.versionPrefix == nil {
		k.versionPrefix = k.encodePrefix(record.KindVersion)
	}
	return k.versionPrefix
}

// insert stores a new record, whose sequence must be k.sequence.
func (k *keyContext) insert(created *record.Record) {
	k.writes = append(k.writes, stagedWrite{key: created.AppendKey(k.allocateKey()), value: created.Encode()})
}

// replaceMutable stores a new revision of a record. A body that is on a source stays
// there. A non-empty location, which must be k.location, becomes the record's body.
func (k *keyContext) replaceMutable(existing *mergedRecord, mutable *record.Mutable, location record.Location) {
	mutable.Revision = k.sequence
	value := existing.value.WithMutable(mutable)
	switch {
	case len(location) > 0 && value.NeedsBody():
		value = value.WithLocation(location)
	case existing.bodySet != k.reader.store.set:
		value = value.WithoutLocation()
	}
	k.writes = append(k.writes, stagedWrite{existing.key, existing.stored, value})
}

// remove permanently deletes a record. It leaves a tombstone if a source may hold the record.
func (k *keyContext) remove(existing *mergedRecord) {
	write := stagedWrite{key: existing.key, previous: existing.stored}
	if k.mayBeOnSource(existing.key.Sequence()) {
		write.value = record.NewTombstone(k.slot)
	}
	k.writes = append(k.writes, write)
	if existing.value.IsImported() {
		k.removeAlias(existing)
	}
}

// mayBeOnSource reports whether a source may hold a record with the given sequence.
func (k *keyContext) mayBeOnSource(sequence record.Sequence) bool {
	return len(k.slotState.Sources) > 0 && sequence.Epoch < k.slotState.Epoch
}

func appendKeyWrite(
	dst []byte, op catalog.Opcode, now int64, header *catalog.KeyHeader, location record.Location, e *sourceRecords,
) []byte {
	data := codec.AppendUint64(appendCommandHeader(dst, op), uint64(now))
	return e.appendTo(record.AppendLocation(header.AppendTo(data), location))
}

func (a *applyContext) applyKeyWrite(op operation, r *codec.Reader) ([]byte, error) {
	now, header, location, carried := int64(r.Uint64()), catalog.ReadKeyHeader(r), record.ReadLocation(
		r), readSourceRecords(r)
	if header.Grant != (catalog.Grant{}) && a.formatVersion < clustermap.FormatVersion5 {
		r.Failf("a grant needs format version %d", clustermap.FormatVersion5)
	}
	attempt, origin := readKeyWriteTrailer(r, a.formatVersion)
	if err := r.Finish(); err != nil {
		return nil, undecodableError{err}
	}
	if err := a.checkRequest(header.ID); err != nil {
		return nil, err
	}
	a.carriedPrefetch, a.prefetch = carried.prefetch, &a.carriedPrefetch
	defer func() { a.prefetch = nil }()
	k := &a.key
	*k = keyContext{
		Target: header.Target, slot: header.Slot, now: a.advanceTime(now), location: location, writes: k.writes[:0],
		formatVersion: a.formatVersion, origin: origin, writeArena: k.writeArena[:0],
	}
	if err := k.bind(&a.reader, &header, op, a.position, &carried); err != nil {
		return nil, err
	}
	if err := a.admitAttempt(k, &attempt); err != nil {
		return nil, err
	}
	if err := a.checkLocation(location); err != nil {
		return nil, err
	}
	// With sources, deleted ranges decide whether the source records suffice, so every replica must use
	// the same ones. Without, they change only the cost.
	k.deletedRanges, k.hasFixedDeletedRanges = k.sourceRecords.deletedRanges, len(k.slotState.Sources) > 0
	if !k.hasFixedDeletedRanges && len(a.deletedRanges.lists) > 0 {
		k.deletedRanges = a.deletedRanges.get(k.getVersionPrefix(), a.state.AbandonmentEpoch)
	}
	reply, err := op.keyWrite.apply(k, header.Payload)
	if k.hasNewDeletedRange {
		a.deletedRanges.put(k.getVersionPrefix(), a.state.AbandonmentEpoch, k.deletedRanges)
	}
	if err != nil {
		return nil, err
	}
	k.assertChangeLogged()
	for _, write := range k.writes {
		if write.value.Exists() {
			a.putRecord(write.key, write.previous, write.value)
			a.indexRevision(k, write)
		} else {
			a.deleteRecord(write.key, write.previous)
		}
	}
	a.recordResult(header.ID, reply)
	for range k.extraPositions {
		a.advancePosition()
	}
	return reply, nil
}

// advanceTime makes times follow log order although concurrent proposals are stamped
// in any order. It follows a clock that is set back by more than a second.
func (a *applyContext) advanceTime(now int64) int64 {
	if now > a.lastTime || a.lastTime-now > int64(time.Second) {
		a.lastTime = now
	}
	return a.lastTime
}
