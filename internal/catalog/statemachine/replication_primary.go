package statemachine

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// maxResyncBacklog makes a scan wait for its deliveries. It is a few seconds of a set's work.
	maxResyncBacklog = 20_000
	// maxListedChanges bounds the reply of OpReadPending.
	maxListedChanges = 1000
)

func getReplicationOperation(op catalog.Opcode) operation {
	found := operation{minFormat: clustermap.FormatVersion5}
	switch op {
	case catalog.OpReadHistory:
		found.keyRead = evaluateReadHistory
	case catalog.OpReadPending:
		found.keyRead = evaluateReadPending
	case catalog.OpQueueResync:
		found.keyWrite = newEntryHandler(decodeResync, evaluateQueueResync)
	case catalog.OpMirrorVersions:
		found.keyWrite = newEntryHandler(catalog.DecodeMirrorVersions, evaluateMirrorVersions)
	case catalog.OpMirrorDeletes:
		found.keyWrite = newEntryHandler(catalog.DecodeMirrorDeletes, evaluateMirrorDeletes)
	case catalog.OpDropMirroredBody:
		found.keyWrite = newEntryHandler(decodeDroppedBody, evaluateDropMirroredBody)
	case catalog.OpDeleteQuarantined:
		found.keyWrite, found.minFormat = newEntryHandler(decodeDroppedBody, evaluateDeleteQuarantined), clustermap.FormatVersion6
	}
	return found
}

// worksWithoutPrimary reports whether a key write may run in a replicated bucket that takes no writes.
// Each site has its own tiers, open uploads and damaged bodies. Any other write is refused there, a future one too.
func worksWithoutPrimary(op catalog.Opcode) bool {
	switch catalog.GetUnguardedOpcode(op) {
	case catalog.OpAbortUpload, catalog.OpBeginTransition, catalog.OpCommitTransition, catalog.OpAbandonTransition,
		catalog.OpRequestRestore, catalog.OpCommitRestore, catalog.OpFinishTask,
		catalog.OpQueueResync, catalog.OpMirrorVersions, catalog.OpMirrorDeletes, catalog.OpDropMirroredBody, catalog.OpMarkBodyLost,
		catalog.OpDropLostPart, catalog.OpPurgeUnreachable, catalog.OpRenewLostCopy, catalog.OpDeleteQuarantined:
		return true
	}
	return false
}

func newReadOnlyError(role clustermap.ReplicationRole) error {
	reason := "it is a replica or a quarantine"
	switch role {
	case clustermap.RoleStopped:
		reason = "its writes are stopped for the promotion of the other site"
	case clustermap.RoleFenced:
		reason = "the other site has been promoted"
	}
	return fmt.Errorf("%w: %s", catalog.ErrBucketReadOnly, reason)
}

func isLoggingChanges(replication *settings.ReplicationSummary) bool {
	return replication != nil && replication.Role == clustermap.RolePrimary && !replication.IsDetached
}

// logChange stages the record that replicates the change behind an event, so that it commits with the change.
// The change of a legal hold has the event type 0.
func (k *keyContext) logChange(eventType clustermap.EventType, version catalog.WriteResult) {
	if !isLoggingChanges(k.bucket.Replication) {
		return
	}
	change := catalog.Change{Type: catalog.ChangeUpdated, Version: version.Sequence}
	switch eventType {
	case clustermap.EventRestoreRequested, clustermap.EventRestoreCompleted, clustermap.EventRestoreExpired, clustermap.EventTransition:
		return
	case clustermap.EventDelete, clustermap.EventExpiration:
		change.Type, change.VersionID = catalog.ChangeDeleted, version.VersionID()
	}
	if version.Sequence == k.sequence {
		change.Type = catalog.ChangeCreated
	}
	k.insertChange(record.KindChange, change)
}

// assertChangeLogged panics, in a test, if an operation has changed what a primary replicates and has not called logChange.
func (k *keyContext) assertChangeLogged() {
	if !isLoggingChanges(k.bucket.Replication) || !testing.Testing() ||
		slices.ContainsFunc(k.writes, func(write stagedWrite) bool { return write.key.Kind() == record.KindChange }) {
		return
	}
	for _, write := range k.writes {
		if write.key.Kind() != record.KindVersion {
			continue
		}
		isChanged := !write.value.IsLive() || write.key.Sequence() == k.sequence
		if !isChanged && write.previous.IsLive() {
			previous, previousErr := write.previous.DecodeMutable()
			next, nextErr := write.value.DecodeMutable()
			isChanged = previousErr == nil && nextErr == nil && !hasSameTagsAndLock(&previous, &next)
		}
		if isChanged {
			panic(fmt.Sprintf("version %s of key %q has changed at a primary without a change record", write.key.Sequence().FormatID(), k.Key))
		}
	}
}

func (k *keyContext) insertChange(kind record.Kind, change catalog.Change) {
	change.Link, change.SettingsRevision = k.bucket.Replication.Link, k.reader.state.settings.Revision
	var buffer [96]byte
	k.writes = append(k.writes, stagedWrite{
		key: k.encodeChangeKey(kind, k.sequence), value: record.NewOutboxValue(k.slot, k.now, change.AppendTo(buffer[:0])),
	})
}

// encodeChangeKey uses the bucket's name as the target, so each bucket has a queue and a budget of its own.
func (k *keyContext) encodeChangeKey(kind record.Kind, sequence record.Sequence) record.Key {
	identity := k.getIdentity(kind, sequence)
	return identity.EncodeOutboxKey(k.bucket.Replication.BucketName)
}

// decodeResync returns the payload of OpQueueResync as the change that it adds.
func decodeResync(payload []byte) (catalog.Change, error) {
	r := codec.NewReader(payload)
	change := catalog.Change{Type: catalog.ChangeResync, Link: r.Uint64()}
	if r.Len() > 0 {
		if change.Version = record.ReadSequence(r); change.Version.IsZero() {
			r.Failf("a resync ends with a zero sequence")
		}
	}
	return change, r.Finish()
}

func evaluateQueueResync(k *keyContext, change catalog.Change) ([]byte, error) {
	if replication := k.bucket.Replication; replication == nil || !replication.Role.IsSending() || replication.Link != change.Link {
		return nil, catalog.ErrOtherLink
	}
	k.insertChange(record.KindResync, change)
	return nil, nil
}

// scanChanges visits the key's undelivered records of one kind and the present link, newest first, until visit returns false.
func (k *keyContext) scanChanges(kind record.Kind, visit func(record.Sequence, catalog.Change) bool) error {
	prefix := k.encodeChangeKey(kind, record.Sequence{}).Prefix()
	return k.scanRecords(prefix, record.GetPrefixEnd(prefix), 1, func(stored *mergedRecord) bool {
		change, isCurrent := k.decodeChange(stored)
		return !isCurrent || visit(stored.key.Sequence(), change)
	})
}

// decodeChange takes a corrupt record for one of the present link.
func (k *keyContext) decodeChange(stored *mergedRecord) (_ catalog.Change, isCurrent bool) {
	_, payload := stored.value.DecodeOutbox()
	change, err := catalog.DecodeChange(payload)
	return change, err != nil || change.Link == k.bucket.Replication.Link
}

// isCreationPending reports whether a record that would copy version to the replica is undelivered.
func (k *keyContext) isCreationPending(version *mergedRecord) (isPending bool, err error) {
	created, err := k.getRecord(k.encodeChangeKey(record.KindChange, version.key.Sequence()))
	if created != nil {
		_, isPending = k.decodeChange(created)
	}
	if isPending || err != nil {
		return isPending, err
	}
	err = k.scanChanges(record.KindResync, func(sequence record.Sequence, _ catalog.Change) bool {
		isPending = sequence.Compare(version.key.Sequence()) > 0
		return false
	})
	return isPending, err
}

// getReplicationStatus returns the x-amz-replication-status of version, or "".
func (k *keyContext) getReplicationStatus(version *mergedRecord) (string, error) {
	switch replication := k.bucket.Replication; {
	case replication == nil:
		return "", nil
	case replication.Role == clustermap.RoleReplica:
		return "REPLICA", nil
	case replication.IsDetached || replication.IsScanning: // nothing tells whether the version's creation was logged
		return "PENDING", nil
	}
	isPending, err := k.isCreationPending(version)
	if isPending {
		return "PENDING", err
	}
	return "COMPLETED", err
}

// checkExpirable keeps a lifecycle rule from deleting a version that the replica may lack. The next scan tries again.
func (k *keyContext) checkExpirable(version *mergedRecord) (err error) {
	replication := k.bucket.Replication
	if replication == nil || !k.isLifecycleAction {
		return nil
	}
	isPending := replication.IsDetached || replication.IsScanning
	if !isPending {
		isPending, err = k.isCreationPending(version)
	}
	if isPending {
		return fmt.Errorf("%w: the version is not replicated yet", catalog.ErrPreconditionFailed)
	}
	return err
}

func evaluateReadPending(k *keyContext, _ []byte) ([]byte, error) {
	var pending catalog.PendingChanges
	for _, kind := range [...]record.Kind{record.KindChange, record.KindResync} {
		if k.bucket.Replication == nil {
			break
		}
		visitedCount := 0
		if err := k.scanChanges(kind, func(_ record.Sequence, change catalog.Change) bool {
			if pending.Exists = true; change.Type == catalog.ChangeDeleted {
				pending.DeletedIDs = append(pending.DeletedIDs, change.VersionID)
			} else if change.Type == catalog.ChangeCreated && !change.Version.IsZero() { // a corrupt record has no version
				pending.CreatedVersions = append(pending.CreatedVersions, change.Version)
			}
			visitedCount, pending.HasResync = visitedCount+1, pending.HasResync || kind == record.KindResync
			pending.IsTruncated = pending.IsTruncated || visitedCount == maxListedChanges
			return visitedCount < maxListedChanges
		}); err != nil {
			return nil, err
		}
	}
	return json.Marshal(pending)
}

// evaluateReadHistory replies with position is-end(1) count {sequence body-set value}..., which the first version's body may follow.
// Evaluate samples the position before it opens the view.
func evaluateReadHistory(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	from, limit, withBody := record.ReadSequence(r), int(min(r.Size(), catalog.MaxMirroredVersions+1)), r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	lower := k.getVersionPrefix()
	if !from.IsZero() {
		lower = k.encodeKey(record.KindVersion, from)
	}
	var entries []byte
	count, isEnd, isIntact := 0, true, true
	err := k.scanRecords(lower, record.GetPrefixEnd(k.getVersionPrefix()), limit, func(version *mergedRecord) bool {
		if count == 0 && withBody && version.value.StoredSize() <= catalog.MaxInlineBodyBytes {
			k.attachedBody = catalog.Body{Set: version.bodySet, Location: version.value.Location()}
		}
		entries = codec.AppendBytes(codec.AppendUvarint(record.AppendSequence(entries, version.key.Sequence()), version.bodySet), version.value.Bytes())
		count, isIntact = count+1, isIntact && version.value.IsIntact()
		isEnd = count < limit && (count < 2 || len(entries) < catalog.MaxReadRecordsBytes)
		return isEnd
	})
	if err == nil && !isIntact {
		err = record.ErrCorrupt
	}
	if err != nil {
		return nil, err
	}
	reply := codec.AppendUvarint(codec.AppendBool(record.AppendSequence(make([]byte, 0, 48+len(entries)), k.sequence), isEnd), count)
	return append(reply, entries...), nil
}

// checkChangeBacklog is the part of CheckBacklogs for a replicated bucket.
func (s *Store) checkChangeBacklog(q *KeyOperation, bucket *settings.BucketSummary, getAvailableBytes func() int64) error {
	queue := catalog.OutboxQueue{Kind: record.KindChange, Bucket: q.Header.Bucket, Target: bucket.Replication.BucketName}
	var isFull bool
	if q.Op == catalog.OpQueueResync {
		queue.Kind = record.KindResync
		isFull = s.outbox.getCount(queue) >= maxResyncBacklog
	} else if eventType := q.predictLimitedEvent(bucket.Versioning); eventType != 0 && eventType != clustermap.EventRestoreRequested ||
		q.Op == catalog.OpUpdateVersion { // the change of a legal hold has no event
		isFull = isLoggingChanges(bucket.Replication) && s.IsBacklogFull(queue, getAvailableBytes)
	}
	if isFull {
		return fmt.Errorf("%w: set %d holds %d changes that the other site lacks", catalog.ErrBacklogFull, s.set, s.outbox.getCount(queue))
	}
	return nil
}
