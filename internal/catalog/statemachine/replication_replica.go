package statemachine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// A replica stores the primary's versions as imported ones: each has a local sequence, and an alias from its ID.
//
// Messages arrive late, repeated and in any order. A key's fence record has the highest position among those that were applied,
// and refuses the versions of an earlier read, which could restore a deleted version or old tags. Each message replaces that record
// by one with its own sequence, so the fence moves, and needs a tombstone, like any record. It is removed after catalog.FenceLifetime,
// when the messages that it would refuse have expired. models/secondsite searches this protocol.

// mirrorWrite is one message's change of a key.
type mirrorWrite struct {
	*keyContext
	// These are as in catalog.MirrorVersions.
	isUpdate, isLocal bool
	usedCount         int // of the sequences from k.sequence on
}

func (k *keyContext) beginMirrorWrite(link uint64, mayWriteQuarantine bool) (*mirrorWrite, error) {
	if replication := k.bucket.Replication; replication == nil || replication.Role != clustermap.RoleReplica || replication.Link != link ||
		replication.PeerCluster == "" && !mayWriteQuarantine {
		return nil, catalog.ErrOtherLink
	}
	return &mirrorWrite{keyContext: k}, nil
}

// takeSequence returns a sequence that no other record has.
func (w *mirrorWrite) takeSequence() record.Sequence {
	w.extraPositions = w.usedCount
	w.usedCount++
	return record.Sequence{Epoch: w.sequence.Epoch, Position: w.sequence.Position + uint64(w.extraPositions)}
}

// raiseFence stores the higher of position and the key's fence, and reports whether the fence was higher.
func (w *mirrorWrite) raiseFence(position record.Sequence) (wasHigher bool, err error) {
	fence, err := w.findFirstRecord(w.encodeKey(record.KindFence, record.Sequence{}))
	if err != nil {
		return false, err
	}
	link := w.bucket.Replication.Link
	if fence != nil {
		if !fence.value.IsIntact() {
			return false, record.ErrCorrupt
		}
		_, payload := fence.value.DecodeOutbox()
		fields := codec.NewReader(payload)
		if fenceLink, highest := fields.Uint64(), record.ReadSequence(fields); fenceLink == link && highest.Compare(position) > 0 {
			position, wasHigher = highest, true
		}
		w.remove(fence)
	}
	w.writes = append(w.writes, stagedWrite{
		key:   w.encodeKey(record.KindFence, w.sequence),
		value: record.NewOutboxValue(w.slot, w.now, record.AppendSequence(codec.AppendUint64(nil, link), position)),
	})
	return wasHigher, nil
}

// findVersionByID returns the live version whose S3 version ID is id, or nil. A bucket that has been a replica can
// hold one of its own IDs under an alias: the other site has sent it back, or it was stored again to correct the order.
func (k *keyContext) findVersionByID(id string) (*mergedRecord, error) {
	if id == record.NullVersionID {
		return k.findNullVersion()
	}
	if sequence, isValid := record.ParseID(id); isValid && sequence.Position-k.bucket.SequenceBase < clustermap.ImportSequenceSpan {
		version, err := k.getRecord(k.encodeKey(record.KindVersion, sequence))
		if err != nil || version != nil && !version.value.IsNull() && !version.value.IsImported() {
			return version, err
		}
	}
	return k.findExternalVersion(id)
}

func evaluateMirrorVersions(k *keyContext, message catalog.MirrorVersions) ([]byte, error) {
	w, err := k.beginMirrorWrite(message.Link, message.IsLocal)
	if err == nil {
		err = k.checkBodySize(message.CountBodyBytes())
	}
	if err != nil {
		return nil, err
	}
	if isStale, err := w.raiseFence(message.Position); err != nil {
		return nil, err
	} else if isStale || message.ReadTime < k.now-int64(catalog.MaxMessageAge) || message.ReadTime > k.now+int64(catalog.MaxClockLead) {
		return nil, catalog.ErrStaleMessage
	}
	var previous record.Sequence // the local one of the version that must precede the next
	if message.Anchor != "" {
		anchor, err := k.findVersionByID(message.Anchor)
		if anchor == nil {
			return nil, cmp.Or(err, catalog.ErrAnchorMissing)
		}
		previous = anchor.key.Sequence()
	}
	var offset int64
	w.isUpdate, w.isLocal = message.IsUpdate, message.IsLocal
	for index := range message.Versions {
		version := &message.Versions[index]
		var location record.Location
		if version.HasBody {
			location, offset = k.location.Slice(offset, version.Value.StoredSize()), offset+version.Value.StoredSize()
		}
		if previous, err = w.mirrorVersion(version, location, previous); err != nil || previous.IsZero() {
			later := message.Versions[index+1:]
			return codec.AppendUvarint(nil, index), k.addSourceQueries(err, len(later), func(index int) string { return later[index].GetID() })
		}
	}
	return codec.AppendUvarint(nil, len(message.Versions)), nil
}

// addSourceQueries returns err. If that asks for source records, it adds what the lookups of idCount further IDs will need.
// A message would otherwise take one or two rounds of source reads for each of its versions.
func (k *keyContext) addSourceQueries(err error, idCount int, getID func(index int) string) error {
	missing, isMissing := errors.AsType[*missingSourceError](err)
	if !isMissing || missing.isNullLookup || k.reader.batch != nil {
		return err
	}
	for index := range idCount {
		_, lookupErr := k.findVersionByID(getID(index))
		if further, isMissing := errors.AsType[*missingSourceError](lookupErr); isMissing && !further.isNullLookup {
			missing.further = append(missing.further, SourceQuery(*further))
		}
	}
	return err
}

// mirrorVersion returns the version's local sequence, which is at least previous, or zero if it needs the body.
func (w *mirrorWrite) mirrorVersion(version *catalog.MirroredVersion, location record.Location, previous record.Sequence) (record.Sequence, error) {
	value, summary := version.Value, version.Value.DecodeSummary()
	existing, err := w.findVersionByID(cmp.Or(summary.External.ID, record.NullVersionID))
	if err != nil {
		return record.Sequence{}, err
	}
	if existing != nil {
		stored, err := existing.value.DecodeMutable()
		if err != nil {
			return record.Sequence{}, err
		}
		next, err := w.mergeMutable(stored, value)
		if err != nil {
			return record.Sequence{}, fmt.Errorf("version %s: %w", version.GetID(), err)
		}
		isPlaceholder := existing.value.IsPlaceholder()
		if held := existing.value.DecodeSummary(); !isPlaceholder && (held.ModTime != summary.ModTime || held.Size != summary.Size || held.MD5 != summary.MD5) {
			return record.Sequence{}, fmt.Errorf("%w: %s", catalog.ErrVersionDiffers, version.GetID())
		}
		isSentLost := value.StoredSize() > 0 && !value.NeedsBody()
		// A log entry carries a source's records without their locations.
		isHeldLost := existing.value.StoredSize() > 0 && !existing.value.HasLocation() && !stored.IsTiered() &&
			(stored.IsBodyLost || !w.mayBeOnSource(existing.key.Sequence()))
		// A body that the primary has lost stays. Before format version 6, it does so even out of order.
		isInOrder := existing.key.Sequence().Compare(previous) > 0
		if isSentLost && (isInOrder || isPlaceholder || w.formatVersion < clustermap.FormatVersion6) || isInOrder && !isPlaceholder && !isHeldLost {
			if !hasSameTagsAndLock(&stored, &next) {
				w.replaceMutable(existing, &next, nil)
			}
			return slices.MaxFunc([]record.Sequence{previous, existing.key.Sequence()}, record.Sequence.Compare), nil
		}
		if !isPlaceholder && !hasSameImmutable(existing.value, value) {
			return record.Sequence{}, fmt.Errorf("%w: %s", catalog.ErrVersionDiffers, version.GetID())
		}
		// The checksum of a sent body detects damage, but no forgery.
		if value.NeedsBody() && !isPlaceholder && !isHeldLost && !w.isLocal && w.checkRetentionChange(&stored, catalog.Retention{}, true) != nil {
			return record.Sequence{}, nil
		}
		if isSentLost && !isHeldLost { // only the replica's own site has the body with which it can move up
			return record.Sequence{}, nil
		}
		next.IsBodyLost = isSentLost
		next.Revision, next.Remote, next.RestoreOngoing, next.RestoreExpiry = record.Sequence{}, record.Remote{}, false, 0
		value = value.WithMutable(&next)
	}
	if w.isUpdate || value.NeedsBody() && !version.HasBody {
		return record.Sequence{}, nil
	}
	if existing != nil {
		w.removeVersion(existing)
	}
	sequence := w.takeSequence()
	w.writes = append(w.writes, stagedWrite{
		key: w.encodeKey(record.KindVersion, sequence), value: value.WithOwnerFields(w.slot, summary.ModTime, value.IsNull(), location),
	})
	if id := summary.External.ID; id != "" {
		w.insert(&record.Record{Identity: w.getAliasIdentity(id, sequence), Immutable: record.Immutable{Marker: true}})
	}
	return sequence, nil
}

// mergeMutable returns stored with the tags and the lock of sent, except that no message shortens a compliance retention.
// From format version 6 it refuses sent if that retention may have ended by the primary's clock, so the primary sends it again.
func (w *mirrorWrite) mergeMutable(stored record.Mutable, sent record.Value) (record.Mutable, error) {
	next, _ := sent.DecodeMutable() // the decoder has checked it
	stored.Tags, stored.LegalHold, stored.IsLegalHoldReleased = next.Tags, next.LegalHold, next.IsLegalHoldReleased
	if err := w.checkRetentionChange(&stored, catalog.Retention{Mode: next.RetentionMode, RetainUntil: next.RetainUntil}, true); err == nil {
		stored.RetentionMode, stored.RetainUntil = next.RetentionMode, next.RetainUntil
	} else if w.formatVersion >= clustermap.FormatVersion6 && stored.RetainUntil <= time.Unix(0, w.now).Add(catalog.MaxClockLead).UnixMilli() {
		return stored, err
	}
	return stored, nil
}

// hasSameImmutable ignores the fields in which a version differs from its copy at the other site.
func hasSameImmutable(a, b record.Value) bool {
	encode := func(value record.Value) []byte {
		decoded, err := value.Decode()
		if err != nil {
			return nil
		}
		decoded.RemoveTransform()
		decoded.Origin, decoded.External.Pass, decoded.External.ID = record.Sequence{}, record.NativePass, ""
		return (&record.Record{Immutable: decoded.Immutable}).AppendValue(nil)
	}
	return bytes.Equal(encode(a), encode(b))
}

func hasSameTagsAndLock(a, b *record.Mutable) bool {
	return slices.Equal(a.Tags, b.Tags) && a.RetentionMode == b.RetentionMode && a.RetainUntil == b.RetainUntil &&
		a.LegalHold == b.LegalHold && a.IsLegalHoldReleased == b.IsLegalHoldReleased
}

// removeVersion takes a version whose mutable part decodes.
func (w *mirrorWrite) removeVersion(version *mergedRecord) {
	w.remove(version)
	if mutable, _ := version.value.DecodeMutable(); mutable.IsTiered() {
		w.insert(&record.Record{
			Identity:  w.getIdentity(record.KindPendingDelete, w.takeSequence()),
			Immutable: record.Immutable{ModTime: w.now}, Mutable: record.Mutable{Remote: mutable.Remote},
		})
	}
}

// evaluateMirrorDeletes enforces only compliance retention. The primary has decided about legal holds and governance retention,
// and the message that released one may be overtaken by this one.
func evaluateMirrorDeletes(k *keyContext, message catalog.MirrorDeletes) ([]byte, error) {
	w, err := k.beginMirrorWrite(message.Link, false)
	if err == nil {
		_, err = w.raiseFence(message.Position)
	}
	if err != nil {
		return nil, err
	}
	var removed []record.Sequence // two IDs can lead to one placeholder
	for index, id := range message.IDs {
		version, err := k.findVersionByID(id)
		if err != nil {
			later := message.IDs[index+1:]
			return nil, k.addSourceQueries(err, len(later), func(index int) string { return later[index] })
		}
		if version == nil || slices.Contains(removed, version.key.Sequence()) {
			continue
		}
		mutable, err := version.value.DecodeMutable()
		if err == nil && !message.IsQuarantined {
			err = k.checkRetentionChange(&mutable, catalog.Retention{}, true)
		}
		if err != nil {
			return nil, fmt.Errorf("version %s: %w", id, err)
		}
		w.removeVersion(version)
		removed = append(removed, version.key.Sequence())
	}
	return nil, nil
}

// droppedBody is the payload of catalog.OpDropMirroredBody and catalog.OpDeleteQuarantined.
type droppedBody struct {
	link    uint64
	version record.Sequence
}

func decodeDroppedBody(payload []byte) (droppedBody, error) {
	r := codec.NewReader(payload)
	dropped := droppedBody{r.Uint64(), record.ReadSequence(r)}
	return dropped, r.Finish()
}

// evaluateDropMirroredBody names the version by its local sequence, which a copy that was sent again does not have.
func evaluateDropMirroredBody(k *keyContext, dropped droppedBody) ([]byte, error) {
	if _, err := k.beginMirrorWrite(dropped.link, false); err != nil {
		return nil, err
	}
	version, err := k.requireVersion(catalog.Selector{Sequence: dropped.version})
	if err != nil {
		return nil, err
	}
	isDropped := version.value.NeedsBody()
	if version.value.IsTiered() {
		isDropped = k.formatVersion >= clustermap.FormatVersion6 && !isDropped && version.value.StoredSize() > 0 // a restored copy is readable
	}
	if !isDropped {
		return nil, nil
	}
	mutable, err := version.value.DecodeMutable()
	if err != nil {
		return nil, err
	}
	if mutable.IsTiered() {
		k.insertPendingDelete(version.key.Sequence(), mutable.Remote)
		mutable.Remote, mutable.RestoreOngoing, mutable.RestoreExpiry = record.Remote{}, false, 0
	}
	mutable.IsBodyLost = true
	k.replaceMutable(version, &mutable, nil)
	return nil, nil
}

// evaluateDeleteQuarantined deletes no other version with the same ID, such as a later null version.
func evaluateDeleteQuarantined(k *keyContext, copied droppedBody) ([]byte, error) {
	w, err := k.beginMirrorWrite(copied.link, false)
	if err != nil {
		return nil, err
	}
	version, err := k.getRecord(k.encodeKey(record.KindVersion, copied.version))
	if version == nil {
		return nil, err
	}
	if _, err = version.value.DecodeMutable(); err == nil {
		w.removeVersion(version)
	}
	return nil, err
}

// ScanExpiredFences returns fence records of owned slots that may be removed at now, from after the key after (nil for all).
// It reads a bounded number of records, and returns the key after which to resume, or nil.
func (s LocalReader) ScanExpiredFences(after record.Key, now time.Time) (expired []catalog.OutboxRecord, resume record.Key, err error) {
	visitedCount := 0
	err = s.store.readView(func(view *reader) error {
		for partition := byte(0); partition < record.PartitionCount && resume == nil; partition++ {
			lower := []byte{partition, byte(record.KindFence)}
			upper := record.GetPrefixEnd(lower)
			if bytes.Compare(after, upper) >= 0 {
				continue
			}
			if bytes.Compare(after, lower) >= 0 {
				lower = record.GetSuccessor(after)
			}
			view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
				if value.IsLive() && value.IsIntact() && view.state.Slots.GetState(value.Slot()).Status == catalog.SlotOwned {
					if writeTime, _ := value.DecodeOutbox(); now.Sub(time.Unix(0, writeTime)) > catalog.FenceLifetime {
						expired = append(expired, copyOutboxRecord(key, value))
					}
				}
				if visitedCount++; visitedCount == maxSkippedRecords || len(expired) == catalog.MaxOutboxReferences {
					resume = bytes.Clone(key)
				}
				return resume == nil
			})
		}
		return nil
	})
	return expired, resume, err
}
