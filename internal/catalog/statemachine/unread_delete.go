package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// Only gateways of the release with format version 3 send OpDeleteByID and OpDescribeDeleted. Later ones send
// OpDeleteVersion, which reads the source first, and so always knows its outcome.
//
// A delete that nothing in the record can refuse does not wait for the source: its entry writes the tombstone,
// and the leader reads the source during the commit. The record matters for two other things.
//
//   - The reply says what was deleted. The source's copy tells, unless the walk has removed it since, which the
//     source's receipts show. The gateway then reports an unknown outcome, unless the owner's copy was no marker.
//   - A tiered version needs a pending delete. The import that discards its record for a tombstone writes that, and
//     no source removes a tiered record that it has not imported: see WalkClient.ReadReceipts.
//
// models/unreaddelete checks both.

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
			return reply.Encode(), err
		}
	}
	result, err := k.deleteVersion(catalog.Selector{Sequence: request.version}, request.bypassGovernance)
	return catalog.DeleteReply{WriteResult: result}.Encode(), err
}

// deleteUnread replaces stored, which may be the zero Value, by a tombstone.
func (k *keyContext) deleteUnread(key record.Key, stored record.Value) (reply catalog.DeleteReply, err error) {
	reply.Versioning = k.bucket.Versioning
	switch {
	case stored.IsTombstone():
		return reply, nil
	case stored.Exists():
		reply.WriteResult, err = k.deleteRecord(&mergedRecord{key: key, value: stored, stored: stored}, false)
	default:
		k.writes = append(k.writes, stagedWrite{key: key, value: record.NewTombstone(k.slot)})
	}
	reply.UnreadSequence, k.deferredQuery = k.sequence, newRecordQuery(key)
	return reply, err
}

// CompleteDeleteReply describes what an unread delete has deleted, from the source read of its deferred query.
// The reply stays unread if that read does not tell.
func (q *KeyOperation) CompleteDeleteReply(reply catalog.DeleteReply) catalog.DeleteReply {
	return q.sourceRecords.completeDeleteReply(q.deferredQuery.lower, reply)
}

func (e *sourceRecords) completeDeleteReply(key record.Key, reply catalog.DeleteReply) catalog.DeleteReply {
	page := e.findPage(key)
	if page == nil || e.epoch != reply.UnreadSequence.Epoch || e.sourceCount != 1 {
		return reply
	}
	switch copies := page.entries[page.findEntry(key):page.findEntry(record.GetSuccessor(key))]; {
	case len(copies) == 0 && e.highestReceipt.Compare(reply.UnreadSequence) < 0:
		return catalog.DeleteReply{WriteResult: reply.WriteResult} // the owner had all that the source has removed
	case len(copies) > 0 && copies[0].value.IsTombstone():
		return catalog.DeleteReply{WriteResult: catalog.WriteResult{Versioning: reply.Versioning}}
	case len(copies) > 0 && copies[0].value.IsIntact():
		return catalog.DeleteReply{WriteResult: describeRecord(key, copies[0].value, reply.Versioning)}
	}
	return reply
}

// evaluateDescribeDeleted completes an unread reply that has reached the gateway, as after a failover.
func evaluateDescribeDeleted(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	key := k.encodeKey(record.KindVersion, record.ReadSequence(r))
	reply, err := catalog.DecodeDeleteReply(r.Rest(), r.Err())
	if err != nil {
		return nil, err
	}
	if len(k.slotState.Sources) > 0 && k.sourceRecords.findPage(key) == nil {
		return nil, (*missingSourceError)(newRecordQuery(key))
	}
	if reply = k.sourceRecords.completeDeleteReply(key, reply); reply.IsUnread() {
		return nil, fmt.Errorf("%w: the source no longer describes the deleted version of key %q",
			catalog.ErrOutcomeUnknown, k.Key)
	}
	return reply.Encode(), nil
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
	pending.Kind, pending.ModTime = record.KindPendingDelete, a.lastTime
	pending.Sequence = record.Sequence{Epoch: a.state.Slots.GetState(pending.Slot).Epoch, Position: a.position}
	a.putRecord(pending.AppendKey(nil), record.Value{}, pending.Encode())
}
