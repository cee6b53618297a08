package replication

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// ScanProgress is the state of a scan. The coordinator's set stores it, and a scan that moves to another set starts again.
type ScanProgress struct {
	ScanID           uint64 `json:"scan_id"`
	After            string `json:"after"`
	KeyCount         int64  `json:"keys"`
	QueuedKeyCount   int64  `json:"queued_keys"`
	QuarantinedCount int64  `json:"quarantined_versions"`
	LastError        string `json:"last_error,omitempty"`
}

func formatScanProperty(bucket clustermap.BucketID) string {
	return fmt.Sprintf("replication-scan-1/%d/", bucket)
}

func (s *Service) loadScanProgress(ctx context.Context, set clustermap.SetID, bucket *clustermap.Bucket) (ScanProgress, error) {
	var progress ScanProgress
	properties, err := s.config.Reports.ListProperties(ctx, set, formatScanProperty(bucket.ID))
	if len(properties) == 0 || json.Unmarshal(properties[0].Value, &progress) != nil || progress.ScanID != bucket.Replication.ScanID {
		progress = ScanProgress{ScanID: bucket.Replication.ScanID}
	}
	return progress, err
}

// scan compares every key. It quarantines the versions that only the replica has, and queues each key that differs.
// Each of its reads makes a set reach this node's settings first, so that set logs every change that the read lacks.
//
// A key that fails is deferred until the others are done. Only this coordinator knows it, so the stored progress stays before it.
type scan struct {
	*Service
	set    clustermap.SetID
	bucket *clustermap.Bucket

	stored, progress ScanProgress
	loadTime         time.Time // of stored
	isAtEnd          bool
	deferredKeys     []string
	keyErr           error // of one of deferredKeys
	// damageErr is the error of replaceDamagedBodies. The keys are compared all the same, and again once that has succeeded.
	damageErr error
}

// continueScan returns nil once the scan has ended.
func (s *scan) continueScan(ctx context.Context) error {
	if s.loadTime.IsZero() {
		stored, err := s.loadScanProgress(ctx, s.set, s.bucket)
		if err != nil {
			return err
		}
		s.stored, s.progress, s.loadTime = stored, stored, time.Now()
	}
	err := s.scanKeys(ctx)
	if err = cmp.Or(err, s.damageErr, s.keyErr); err != nil {
		return errors.Join(err, s.storeProgress(ctx, err))
	}
	if err := s.config.Reports.SetProperty(ctx, s.set, catalog.Property{Name: formatScanProperty(s.bucket.ID)}); err != nil {
		return err
	}
	s.config.Logger.Info("replication scan has ended", "bucket", s.bucket.Name, "keys", s.progress.KeyCount,
		"queued_keys", s.progress.QueuedKeyCount, "quarantined_versions", s.progress.QuarantinedCount)
	return s.updateReplication(ctx, s.bucket, func(state *clustermap.Replication) {
		if state.ScanID == s.progress.ScanID {
			state.ScanID, state.IsDiverged = 0, false
		}
	})
}

func (s *scan) storeProgress(ctx context.Context, err error) error {
	if s.stored.LastError = ""; err != nil {
		s.stored.LastError = fmt.Sprintf("%.1000s", err)
	}
	value, _ := json.Marshal(s.stored) // every field has an encoding
	return s.config.Reports.SetProperty(ctx, s.set, catalog.Property{Name: formatScanProperty(s.bucket.ID), Value: value})
}

// scanKeys returns an error that has stopped it. It leaves the others in keyErr and damageErr.
func (s *scan) scanKeys(ctx context.Context) error {
	pair, err := s.newBucketPair(s.bucket)
	if err != nil {
		return err
	}
	if s.damageErr != nil || s.progress.After == "" && !s.isAtEnd {
		if s.damageErr = s.replaceDamagedBodies(ctx, s.bucket, pair); s.damageErr == nil {
			s.progress.After, s.progress.KeyCount, s.isAtEnd, s.deferredKeys, s.keyErr = "", 0, false, nil, nil
		} else if time.Since(s.loadTime) < reportDelay { // A short outage is not worth a second comparison.
			return nil
		}
	}
	retriedCount := len(s.deferredKeys)
	for checkpointTime := time.Now(); !s.isAtEnd && len(s.deferredKeys) < maxDeferredKeys; {
		compared, err := pair.compareKeyRange(ctx, s.progress.After)
		if err != nil {
			return err
		}
		s.queueKeys(ctx, pair, compared.differingKeys, compared.missingKeys)
		s.progress.After, s.progress.KeyCount, s.isAtEnd = compared.next, s.progress.KeyCount+compared.keyCount, compared.next == ""
		if s.keyErr == nil && s.damageErr == nil && !s.isAtEnd {
			s.stored = s.progress
		}
		if time.Since(checkpointTime) >= checkpointInterval {
			if err := s.storeProgress(ctx, cmp.Or(s.damageErr, s.keyErr)); err != nil {
				return err
			}
			checkpointTime = time.Now()
		}
	}
	retried := s.deferredKeys[:retriedCount]
	s.deferredKeys = slices.Clone(s.deferredKeys[retriedCount:])
	s.queueKeys(ctx, pair, retried, nil)
	if len(s.deferredKeys) == 0 {
		if s.keyErr = nil; !s.isAtEnd {
			return s.scanKeys(ctx)
		}
	}
	return nil
}

// queueKeys queues a resync of each key, after it has preserved the replica's state of differingKeys. It defers those that fail.
func (s *scan) queueKeys(ctx context.Context, pair *bucketPair, differingKeys, missingKeys []string) {
	keys := slices.Concat(differingKeys, missingKeys)
	quarantinedCounts, errs, isQueued := make([]int64, len(keys)), make([]error, len(keys)), make([]bool, len(keys))
	contextErr := forEachKey(ctx, keys, func(ctx context.Context, index int, key string) error {
		if index < len(differingKeys) {
			quarantinedCounts[index], errs[index] = pair.preserveReplicaState(ctx, s.bucket, key)
		}
		if errs[index] == nil {
			errs[index] = s.queueResync(ctx, key)
		}
		isQueued[index] = errs[index] == nil
		return nil
	})
	for index, key := range keys {
		if s.progress.QuarantinedCount += quarantinedCounts[index]; isQueued[index] {
			s.progress.QueuedKeyCount++
		} else {
			s.deferredKeys, s.keyErr = append(s.deferredKeys, key), fmt.Errorf("key %q: %w", key, cmp.Or(errs[index], contextErr))
		}
	}
}

func (s *scan) queueResync(ctx context.Context, key string) (err error) {
	for backoff := (wait.Backoff{Min: 100 * time.Millisecond, Max: time.Second}); err == nil; err = backoff.Sleep(ctx) {
		err = s.config.Catalog.QueueResync(ctx, catalog.Target{Bucket: s.bucket.ID, Key: key}, s.bucket.Replication.Link, record.Sequence{})
		if !matchesAny(err, catalog.ErrBacklogFull, catalog.ErrOverloaded) {
			break
		}
	}
	return err
}
