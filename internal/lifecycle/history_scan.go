package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// historyScan applies a bucket's rules to a stream of version records.
type historyScan struct {
	*setScan
	bucket *clustermap.Bucket
	policy *policy

	key       string
	isSkipped bool          // the key's remaining records need no visit
	pending   *versionState // the key's last version so far, which may be its oldest
	// oldestSurvivingVersion is the oldest version of the key so far that this scan does not delete. The age of a
	// noncurrent version rests on it, and not on the direct successor, which the scan may delete first.
	oldestSurvivingVersion record.Sequence
	// isPartial means that other sets may hold records of the key. One set's part can make a
	// marker look alone and an old version current, so an action that is due only sets needsMerge.
	isPartial, needsMerge bool
	// countingWrites is nil except during the scan of a merged history.
	countingWrites serialQueue
}

func (h *historyScan) visitRecord(stored storedRecord) error {
	if key := stored.key.ObjectKey(); key != h.key {
		if err := h.finishKey(); err != nil {
			return err
		}
		h.key, h.isSkipped = key, false
	}
	if !stored.isAtRest {
		h.policy.lowerNextDueTime(h.policy.now) // the history can change in another set
		h.isPartial, h.needsMerge = true, h.needsMerge || !h.canWaitForRun(stored)
	}
	if h.isSkipped || h.needsMerge {
		return nil
	}
	mutable, err := stored.value.DecodeMutable()
	if stored.value.IsPlaceholder() {
		err = record.ErrCorrupt
	}
	if err == nil {
		h.addVersion(&versionState{
			sequence: stored.key.Sequence(), modTime: stored.value.DecodeSummary().ModTime,
			size: stored.value.PlainSize(), isMarker: stored.value.IsMarker(), isNull: stored.value.IsNull(), Mutable: mutable,
		})
	}
	return h.skipCorruptKey(err)
}

// canWaitForRun reports whether a record that is not at rest needs no merged read unless it
// is due by itself. Reading every moving key from its owner would take longer than the run,
// and the owner scans again afterwards. A key that has changed since its handoff does not wait.
func (h *historyScan) canWaitForRun(stored storedRecord) bool {
	clusterMap := h.config.View.GetMap()
	changeEpoch := max(stored.key.Sequence().Epoch, stored.value.Revision().Epoch)
	return clusterMap.Run != nil && changeEpoch < clusterMap.GetAssignment(stored.value.Slot()).Epoch
}

// skipCorruptKey returns err unless it is record.ErrCorrupt. No rule applies to the
// versions older than a corrupt one, because they may be the key's only readable ones.
func (h *historyScan) skipCorruptKey(err error) error {
	if !errors.Is(err, record.ErrCorrupt) {
		return err
	}
	h.config.Logger.Warn("lifecycle rules skip a key with a corrupt record", "bucket", h.bucket.Name, "key", h.key)
	h.isSkipped, h.pending = true, nil
	return nil
}

func (h *historyScan) scanMergedHistory() error {
	clusterMap := h.config.View.GetMap()
	assignment := clusterMap.GetAssignment(clusterMap.HashSlot(h.bucket.ID, h.key))
	isOwnerInRun, hasNewVersion := clusterMap.Run != nil && assignment.Owner == h.set.ID(), false
	for {
		var after record.Sequence
		if h.pending != nil {
			after = h.pending.sequence
		}
		startTime := time.Now()
		versions, err := h.config.Objects.ListHistory(h.ctx, catalog.Target{Bucket: h.bucket.ID, Key: h.key}, after, chunkRecords)
		if err != nil {
			return err
		}
		if h.duration += time.Since(startTime); len(versions) == 0 {
			return nil
		}
		for _, version := range versions {
			// A source does not see changes since the handoff, and waits for the run. If both upload, one commit is refused.
			hasNewVersion = hasNewVersion || version.Sequence.Epoch >= assignment.Epoch
			uploadsForSource := isOwnerInRun && (hasNewVersion || version.Revision.Epoch >= assignment.Epoch)
			h.addVersion(&versionState{
				sequence: version.Sequence, modTime: version.ModTime, size: version.Size, isMarker: version.Marker, isNull: version.Null,
				Mutable: version.Mutable, isBodyElsewhere: version.BodySet != 0 && version.BodySet != h.set.ID() && !uploadsForSource,
			})
		}
	}
}

func (h *historyScan) addVersion(version *versionState) {
	if version.key = h.key; h.pending != nil {
		version.newerCount, version.successorModTime = h.pending.newerCount+1, h.pending.modTime
		h.applyRules(h.pending)
	}
	h.pending = version
}

func (h *historyScan) finishKey() error {
	h.finishHistory()
	needsMerge := h.needsMerge
	if h.isPartial, h.needsMerge = false, false; !needsMerge {
		return nil
	}
	h.countingWrites = newSerialQueue()
	defer func() { h.countingWrites = nil }()
	if err := h.scanMergedHistory(); err != nil {
		return h.skipUnreadableKey(h.skipCorruptKey(err))
	}
	h.finishHistory()
	return nil
}

// skipUnreadableKey defers err to the end of the scan if it concerns only this key, as when the read has to pass
// too many deleted versions. If the key's sets fail even a read beyond its oldest version, it returns err,
// because every further key would wait for the same timeout.
func (h *historyScan) skipUnreadableKey(err error) error {
	if !errors.Is(err, catalog.ErrUnavailable) {
		return err
	}
	target := catalog.Target{Bucket: h.bucket.ID, Key: h.key}
	if _, probeErr := h.config.Objects.ListHistory(h.ctx, target, record.Sequence{Position: 1}, 1); probeErr != nil {
		return err
	}
	h.pending, h.skippedKeyErr = nil, fmt.Errorf("read the history of %q: %w", h.key, err)
	return nil
}

func (h *historyScan) finishHistory() {
	if h.pending != nil {
		h.pending.isOldest = true
		h.applyRules(h.pending)
		h.pending = nil
	}
}

func (h *historyScan) applyRules(version *versionState) {
	due, decided := h.policy.selectAction(version, h.bucket.Versioning), decision{bucket: h.bucket}
	if version.newerCount > 0 {
		decided.newerVersion = h.oldestSurvivingVersion
	}
	if due.kind != actionExpireNoncurrent {
		h.oldestSurvivingVersion = version.sequence
	}
	if due.kind == actionNone {
		return
	}
	h.policy.lowerNextDueTime(h.policy.now) // the action may be skipped or refused
	if !hasSameRules(h.bucket, h.config.View.GetSettings()) {
		return
	}
	if h.isPartial {
		h.needsMerge = true
		return
	}
	target := catalog.Target{Bucket: h.bucket.ID, Key: version.key}
	// The conditions are the facts from which the action was selected.
	conditions := catalog.Conditions{
		IfSequence: version.sequence, IfRevision: &version.Revision,
		MinNewerCount: h.policy.getMinNewerCount(version, due), IfOnlyVersion: due.kind == actionExpireMarker,
	}
	var selector catalog.Selector
	if version.newerCount > 0 || conditions.IfOnlyVersion {
		selector.Sequence = version.sequence
	}
	// The writes that count the newer versions of one moving key run one at a time. For each of them, the
	// owner reads from the sources, and keeps in memory, every deleted version among the counted ones.
	var writes serialQueue
	if conditions.MinNewerCount > 1 {
		writes = h.countingWrites
	}
	service := h.Service // a queued job must not retain the scan
	if due.kind == actionTransition {
		if version.isBodyElsewhere {
			return
		}
		route := transitionRoute{source: version.Remote.Tier, target: due.tier}
		intent := catalog.Task{Target: target, Version: version.sequence, Remote: record.Remote{Tier: due.tier}}
		transition := &transitionJob{
			Service: service, Transition: catalog.Transition{Intent: intent, Selector: selector, Conditions: conditions},
			set: h.set, decision: decided, uploads: h.getUploadLimiter(h.set.ID(), route), writes: writes,
		}
		j := job{name: "transition", target: target, sequence: version.sequence, bodyBytes: version.size, run: transition.run}
		if h.set.HasArchive() {
			j.prepare = transition.prepare
		}
		if isDelayed := h.submitTransition(route, j); !isDelayed || !due.postponesMarker {
			return
		}
		due.kind = actionExpireCurrent // Both actions of a current version have the same conditions.
	}
	ruleID := h.policy.findExpirationRule(version, due.kind)
	h.submitExpiration(job{name: "expire", target: target, sequence: version.sequence, run: func(ctx context.Context) error {
		request := catalog.DeleteRequest{Target: target, Version: selector, Conditions: conditions}
		return writes.runCall(func() error { return service.expireVersion(ctx, decided, ruleID, &request) })
	}})
}
