package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// OpDeleteByID occurs only in logs that the release with format version 3 has written to. Where nothing in the
// record could refuse the delete, its entry writes a tombstone without the source's record.
//
// Such tombstones outlive the log. A tiered version needs a pending delete, so the import that discards its record for
// a tombstone writes that, and no source removes a tiered record that it has not imported: see WalkClient.ReadReceipts.

// deleteByIDReply is stored with its request ID, so its encoding is part of the state.
type deleteByIDReply struct {
	catalog.WriteResult
	unreadSequence record.Sequence // of the entry, if it has not read the source
}

func (r deleteByIDReply) encode() []byte {
	return r.AppendTo(record.AppendSequence(nil, r.unreadSequence))
}

type deleteByIDRequest struct {
	version          record.Sequence
	bypassGovernance bool
}

func decodeDeleteByID(payload []byte) (deleteByIDRequest, error) {
	r := codec.NewReader(payload)
	request := deleteByIDRequest{record.ReadSequence(r), r.Bool()}
	if request.version.IsZero() {
		r.Failf("the sequence of the deleted version is zero")
	}
	return request, r.Finish()
}

// mayDeleteUnread excludes imported buckets, whose versions have aliases, and whose Object Lock an import can switch off.
// With a second source, a tombstone could move from it between the delete and the read.
func (k *keyContext) mayDeleteUnread(version record.Sequence) bool {
	return k.mayBeOnSource(version) && len(k.slotState.Sources) == 1 && !k.bucket.ObjectLock.Enabled &&
		k.bucket.SequenceBase == 0 && !k.reader.state.settings.IsAppendOnlyKey(k.AccessKey)
}

func evaluateDeleteByID(k *keyContext, request deleteByIDRequest) ([]byte, error) {
	if k.mayDeleteUnread(request.version) {
		key := k.encodeKey(record.KindVersion, request.version)
		if stored := k.reader.getStored(key); !stored.Exists() || stored.IsTombstone() || stored.IsIntact() {
			reply, err := k.deleteUnread(key, stored)
			return reply.encode(), err
		}
	}
	result, err := k.deleteVersion(catalog.Selector{Sequence: request.version}, request.bypassGovernance)
	return deleteByIDReply{WriteResult: result}.encode(), err
}

// deleteUnread replaces stored, which may be the zero Value, by a tombstone.
func (k *keyContext) deleteUnread(key record.Key, stored record.Value) (reply deleteByIDReply, err error) {
	reply.Versioning = k.bucket.Versioning
	switch {
	case stored.IsTombstone():
		return reply, nil
	case stored.Exists():
		reply.WriteResult, err = k.deleteRecord(&mergedRecord{key: key, value: stored, stored: stored}, false)
	default:
		k.writes = append(k.writes, stagedWrite{key: key, value: record.NewTombstone(k.slot)})
	}
	reply.unreadSequence = k.sequence
	return reply, err
}

// queueRemoteDelete follows an import's merge of two copies of a record, if the result is a tombstone. The entry that
// wrote the tombstone may have queued the remote object too. Deleting it twice is harmless: names are never reused.
func (a *applyContext) queueRemoteDelete(key record.Key, imported, stored record.Value) {
	discarded, mayBeTiered := imported, catalog.IsTieredVersion(key, imported)
	if imported.IsTombstone() {
		discarded, mayBeTiered = stored, key.Kind() == record.KindVersion && stored.IsLive()
	}
	if a.formatVersion < clustermap.FormatVersion3 || !mayBeTiered {
		return
	}
	// Each pending delete of one object key needs a sequence of its own. The position must not depend on
	// the contents of stored, which may be corrupt on one replica.
	a.advancePosition()
	mutable, err := discarded.DecodeMutable()
	if err != nil || !mutable.IsTiered() {
		return
	}
	pending := record.Record{Identity: key.DecodeIdentity(discarded.Slot()), Mutable: record.Mutable{Remote: mutable.Remote}}
	pending.Kind, pending.Immutable = record.KindPendingDelete, newPendingDeleteFields(a.formatVersion, a.lastTime, key.Sequence())
	pending.Sequence = record.Sequence{Epoch: a.state.Slots.GetState(pending.Slot).Epoch, Position: a.position}
	a.putRecord(pending.AppendKey(nil), record.Value{}, pending.Encode())
}
