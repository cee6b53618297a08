package lifecycle

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// Records are read in chunks, so no iterator stays open while actions wait for a tier.
	chunkRecords = 1024
	// A scan sleeps this many times as long as it reads, which leaves the core to clients.
	idleRatio = 4
)

// setScan is one pass over the records of one set.
type setScan struct {
	*Service
	*executor
	set *catalog.Set
	// duration is the time spent on reading records, without that spent waiting for actions.
	duration time.Duration
}

type storedRecord struct {
	key      record.Key
	value    record.Value
	isAtRest bool
}

// scanSet makes one pass and returns its setScan.duration.
func (s *Service) scanSet(ctx context.Context, set *catalog.Set, buckets []*clustermap.Bucket) (time.Duration, error) {
	scan := setScan{Service: s, executor: s.newExecutor(ctx), set: set}
	var err error
	// In a fixed order, versions that always fail could hide the others behind maxTierFailures.
	for _, partition := range rand.Perm(record.PartitionCount) {
		if err = scan.scanPartition(record.Partition(partition), buckets); err != nil {
			break
		}
	}
	return scan.duration, errors.Join(err, scan.waitForJobs())
}

func (s *setScan) scanPartition(partition record.Partition, buckets []*clustermap.Bucket) error {
	for _, bucket := range buckets {
		for _, prefix := range s.newPolicy(bucket).listPrefixes() {
			history := historyScan{setScan: s, bucket: bucket, policy: s.newPolicy(bucket)}
			keyPrefix := record.AppendEscaped(record.AppendBucketPrefix(nil, partition, record.KindVersion, bucket.ID), prefix)
			if err := s.scanPrefix(keyPrefix, history.visitRecord); err != nil {
				return err
			}
			history.finishKey()
		}
	}
	return s.scanPrefix([]byte{byte(partition), byte(record.KindUpload)}, s.visitUpload)
}

func (s *setScan) newPolicy(bucket *clustermap.Bucket) *policy {
	return &policy{rules: bucket.Lifecycle, now: s.config.Now(), dayLength: s.config.DayLength}
}

// scanPrefix visits the live records whose database keys start with prefix.
func (s *setScan) scanPrefix(prefix []byte, visit func(storedRecord) error) error {
	var chunk []storedRecord
	for after := record.Key(nil); ; after, chunk = chunk[len(chunk)-1].key, chunk[:0] {
		startTime := time.Now()
		err := s.set.ScanPrefix(prefix, after, func(key record.Key, value record.Value, isAtRest bool) bool {
			chunk = append(chunk, storedRecord{bytes.Clone(key), value.WithoutLocation().Clone(), isAtRest})
			return len(chunk) < chunkRecords
		})
		readDuration := time.Since(startTime)
		s.duration += (1 + idleRatio) * readDuration
		for index := 0; index < len(chunk) && err == nil; index++ {
			if chunk[index].value.IsLive() {
				err = visit(chunk[index])
			}
		}
		if err != nil || len(chunk) < chunkRecords {
			return err
		}
		if err := wait.Sleep(s.ctx, idleRatio*readDuration); err != nil {
			return err
		}
	}
}

// visitUpload aborts an upload that a rule has expired or whose bucket is deleted.
func (s *setScan) visitUpload(upload storedRecord) error {
	target := catalog.Target{Bucket: upload.key.Bucket(), Key: upload.key.ObjectKey()}
	isDue := !s.set.HasBucket(target.Bucket)
	for _, bucket := range s.config.View.GetSettings().Buckets {
		if bucket.ID == target.Bucket && s.newPolicy(bucket).isUploadExpired(target.Key, upload.value.DecodeSummary().ModTime) {
			isDue = true
		}
	}
	if isDue {
		s.startJob(job{name: "abort_upload", key: target.Key, run: func(ctx context.Context) error {
			return s.config.Objects.AbortUpload(ctx, target, upload.key.Sequence())
		}})
	}
	return nil
}

// historyScan applies a bucket's rules to a stream of version records.
type historyScan struct {
	*setScan
	bucket *clustermap.Bucket
	policy *policy

	key       string
	isSkipped bool          // the key's remaining records need no visit
	pending   *versionState // the key's last version so far, which may be its oldest
}

func (h *historyScan) visitRecord(stored storedRecord) error {
	if key := stored.key.ObjectKey(); key != h.key {
		h.finishKey()
		h.key, h.isSkipped = key, false
	}
	if h.isSkipped {
		return nil
	}
	// One set's part of a history would make a marker look alone and an old version current.
	if h.isSkipped = !stored.isAtRest; h.isSkipped {
		return h.skipCorruptKey(h.scanMergedHistory())
	}
	mutable, err := stored.value.DecodeMutable()
	if stored.value.IsPlaceholder() {
		err = record.ErrCorrupt
	}
	if err == nil {
		h.addVersion(&versionState{
			sequence: stored.key.Sequence(), modTime: stored.value.DecodeSummary().ModTime,
			size: stored.value.Size(), isMarker: stored.value.IsMarker(), Mutable: mutable,
		})
	}
	return h.skipCorruptKey(err)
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
			h.addVersion(&versionState{
				sequence: version.Sequence, modTime: version.ModTime, size: version.Size, isMarker: version.Marker,
				Mutable: version.Mutable, isBodyElsewhere: version.BodySet != 0 && version.BodySet != h.set.ID(),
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

func (h *historyScan) finishKey() {
	if h.pending != nil {
		h.pending.isOldest = true
		h.applyRules(h.pending)
		h.pending = nil
	}
}

func (h *historyScan) applyRules(version *versionState) {
	due := h.policy.selectAction(version, h.bucket.Versioning)
	if due.kind == actionNone || !hasSameRules(h.bucket, h.config.View.GetSettings()) {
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
	if due.kind != actionTransition {
		h.startJob(job{name: "expire", key: target.Key, run: func(ctx context.Context) error {
			_, err := h.config.Objects.DeleteVersion(ctx, &catalog.DeleteRequest{Target: target, Version: selector, Conditions: conditions})
			return err
		}})
	} else if !version.isBodyElsewhere {
		intent := catalog.Task{Target: target, Version: version.sequence, Remote: record.Remote{Tier: due.tier}}
		h.startJob(job{name: "transition", key: target.Key, tier: due.tier, bodyBytes: version.size, run: func(ctx context.Context) error {
			return h.transitionVersion(ctx, &catalog.Transition{Intent: intent, Selector: selector, Conditions: conditions})
		}})
	}
}
