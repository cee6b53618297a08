package statemachine

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// emitEvent stages one record for each target with a matching rule and one for the other site, so they commit with the change or not at all.
// Only the operations of clients and of lifecycle rules call it, at most once each. value is the version after the change,
// or the zero Value if it is deleted.
func (k *keyContext) emitEvent(eventType clustermap.EventType, version catalog.WriteResult, value record.Value) {
	if k.reader.batch == nil { // a dry run discards its writes
		return
	}
	if k.logChange(eventType, version); k.bucket.Events == nil {
		return
	}
	var event catalog.Event
	var targetArray [4]string
	targets, identity := targetArray[:0], k.getIdentity(record.KindEvent, k.sequence)
	for index := range k.bucket.Events.Rules {
		rule := &k.bucket.Events.Rules[index]
		if !rule.Matches(eventType, k.Key) || slices.Contains(targets, rule.Target) {
			continue
		}
		if targets = append(targets, rule.Target); len(targets) == 1 {
			event = k.describeEvent(eventType, version, value)
		}
		event.RuleID = rule.ID
		var buffer [256]byte
		k.writes = append(k.writes, stagedWrite{
			key: identity.EncodeOutboxKey(rule.Target), value: record.NewOutboxValue(k.slot, k.now, event.AppendTo(buffer[:0])),
		})
	}
}

func (k *keyContext) describeEvent(eventType clustermap.EventType, version catalog.WriteResult, value record.Value) catalog.Event {
	event := catalog.Event{
		SettingsRevision: k.reader.state.settings.Revision, Type: eventType, BucketName: k.bucket.Events.BucketName, Era: k.bucket.Events.Era,
		AccessKey: k.AccessKey, ClientAddress: k.origin.ClientAddress, RequestID: k.origin.RequestID,
	}
	if k.bucket.Versioning != clustermap.VersioningOff {
		event.VersionID = version.VersionID()
	}
	if !value.Exists() || value.IsMarker() {
		return event
	}
	var buffer [40]byte
	summary := value.DecodeSummary()
	event.ETag, event.Size = string(summary.AppendETag(buffer[:0])), summary.Size
	if value.IsTiered() {
		mutable, _ := value.DecodeMutable() // the operation has just encoded it
		event.Tier, event.RestoreExpiry = mutable.Remote.Tier, mutable.RestoreExpiry
	}
	return event
}

// emitWriteEvent is emitEvent for the last version that the operation has inserted or changed.
func (k *keyContext) emitWriteEvent(eventType clustermap.EventType) {
	if k.bucket.Events == nil && k.bucket.Replication == nil {
		return
	}
	for _, write := range slices.Backward(k.writes) {
		if write.key.Kind() == record.KindVersion && write.value.IsLive() {
			k.emitEvent(eventType, describeRecord(write.key, write.value, k.bucket.Versioning), write.value)
			return
		}
	}
}

// emitDeleteEvent follows a delete that has added a marker, or has removed the version of result, if any.
func (k *keyContext) emitDeleteEvent(result catalog.WriteResult, hasAddedMarker bool) {
	eventType := clustermap.EventDelete
	switch {
	case result.Sequence.IsZero():
		return
	case k.isLifecycleAction && hasAddedMarker:
		eventType = clustermap.EventExpirationMarker
	case k.isLifecycleAction:
		eventType = clustermap.EventExpiration
	case hasAddedMarker:
		eventType = clustermap.EventDeleteMarker
	}
	k.emitEvent(eventType, result, record.Value{})
}

func getPutEventType(origin *catalog.Origin) clustermap.EventType {
	if origin.EventType == clustermap.EventPost || origin.EventType == clustermap.EventCopy {
		return origin.EventType
	}
	return clustermap.EventPut
}

// getEventType returns zero for the change of a legal hold, which has no event.
func (u *updateRequest) getEventType(origin *catalog.Origin) clustermap.EventType {
	switch {
	case u.Tags != nil && origin.EventType == clustermap.EventDeleteTagging:
		return clustermap.EventDeleteTagging
	case u.Tags != nil:
		return clustermap.EventPutTagging
	case u.Retention != nil:
		return clustermap.EventPutRetention
	}
	return 0
}

// predictLimitedEvent returns the type of the event that q would add, or zero if a full backlog does not refuse q.
// Permanent deletes free space, and the number of lifecycle actions is bounded by that of the versions.
func (q *KeyOperation) predictLimitedEvent(versioning clustermap.Versioning) clustermap.EventType {
	switch q.Op {
	case catalog.OpPutVersion, catalog.OpPutSelfCopy:
		return getPutEventType(&q.Origin)
	case catalog.OpCompleteUpload:
		return clustermap.EventCompleteUpload
	case catalog.OpRequestRestore:
		return clustermap.EventRestoreRequested
	case catalog.OpUpdateVersion:
		update, _ := decodeUpdate(q.Header.Payload) // CheckAdmission has decoded it
		return update.getEventType(&q.Origin)
	case catalog.OpDeleteVersion:
		if versioning != clustermap.VersioningOff && catalog.ReadSelector(codec.NewReader(q.Header.Payload)).IsLatest() {
			return clustermap.EventDeleteMarker
		}
	}
	return 0
}

// CheckBacklogs returns ErrBacklogFull if a write that has passed CheckAdmission would add an event to a full queue.
// getAvailableBytes returns the free space of the set's catalog.
func (s *Store) CheckBacklogs(q *KeyOperation, getAvailableBytes func() int64) error {
	if s.outbox.totalCount.Load() == 0 {
		return nil
	}
	bucket := s.state.Load().settings.GetBucketSummary(q.Header.Bucket)
	if bucket.Replication != nil {
		if err := s.checkChangeBacklog(q, &bucket, getAvailableBytes); err != nil {
			return err
		}
	}
	if bucket.Events == nil {
		return nil
	}
	eventType := q.predictLimitedEvent(bucket.Versioning)
	for index := range bucket.Events.Rules {
		rule := &bucket.Events.Rules[index]
		queue := catalog.OutboxQueue{Kind: record.KindEvent, Bucket: q.Header.Bucket, Target: rule.Target}
		if rule.Matches(eventType, q.Header.Key) && s.IsBacklogFull(queue, getAvailableBytes) {
			return fmt.Errorf("%w: set %d holds %d undelivered events for target %s", catalog.ErrBacklogFull,
				s.set, s.outbox.getCount(queue), rule.Target)
		}
	}
	return nil
}
