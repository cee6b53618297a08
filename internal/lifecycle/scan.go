package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// setScan is one pass over the records of one set.
type setScan struct {
	*Service
	recordScanner
	ctx     context.Context
	scanner *setScanner
	// backlog is nil in a regular scan. A backlog scan submits only the transitions of this executor, and waits for its queue.
	backlog       *tierTransitions
	skippedKeyErr error // of the last key whose merged history could not be read
}

func (s *setScanner) newScan(ctx context.Context, backlog *tierTransitions) *setScan {
	return &setScan{Service: s.Service, recordScanner: recordScanner{set: s.set}, ctx: ctx, scanner: s, backlog: backlog}
}

// scanSet applies policies and aborts expired uploads. It waits for
// all its jobs except the transitions, and returns the duration of its reads.
func (s *setScanner) scanSet(ctx context.Context, policies []*policy) (time.Duration, error) {
	duration, err := s.newScan(ctx, nil).scanPartitions(policies)
	s.startBacklogScans()
	return duration, errors.Join(err, s.expirations.waitUntilIdle(ctx))
}

func (s *setScan) scanPartitions(policies []*policy) (duration time.Duration, err error) {
	if s.backlog == nil && s.set.HasHadLoss() && s.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 {
		if err := s.purgeUnreachableRecords(); err != nil {
			return s.duration, err
		}
	}
	// In a fixed order, versions that always fail could fill a queue before the others in every scan.
	for _, partition := range rand.Perm(record.PartitionCount) {
		if err = cmp.Or(s.scanPartition(record.Partition(partition), policies), s.ctx.Err()); err != nil {
			break
		}
	}
	s.scannedRecords.Add(float64(s.recordCount))
	return s.duration, errors.Join(err, s.skippedKeyErr)
}

// submitExpiration takes a job that contacts no tier.
func (s *setScan) submitExpiration(j job) {
	if s.backlog == nil {
		_ = s.scanner.expirations.submitJobWhenFree(s.ctx, j) // scanPartitions returns the error of ctx
	}
}

func (s *setScan) submitTransition(route transitionRoute, j job) (isDelayed bool) {
	if s.config.View.GetSettings().IsTierPaused(route.target) {
		return true
	}
	if s.backlog == nil {
		return s.scanner.submitTransition(s.ctx, route, j)
	} else if s.backlog.route == route {
		_ = s.backlog.submitJobWhenFree(s.ctx, j) // scanPartitions returns the error of ctx
	}
	return false
}

func (s *setScan) scanPartition(partition record.Partition, policies []*policy) error {
	for _, policy := range policies {
		policy.now = s.config.Now()
		for _, prefix := range policy.listPrefixes() {
			history := historyScan{setScan: s, bucket: policy.bucket, policy: policy}
			bucketPrefix := record.AppendBucketPrefix(nil, partition, record.KindVersion, policy.bucket.ID)
			if err := s.scanPrefix(s.ctx, record.AppendEscaped(bucketPrefix, prefix), nil, history.visitRecord); err != nil {
				return err
			}
			if err := history.finishKey(); err != nil {
				return err
			}
		}
	}
	return s.scanPrefix(s.ctx, []byte{byte(partition), byte(record.KindUpload)}, nil, s.visitUpload)
}

func (s *Service) newPolicy(bucket *clustermap.Bucket) *policy {
	now := s.config.Now()
	return &policy{
		bucket: bucket, rules: bucket.Lifecycle, now: now, dayLength: s.config.DayLength,
		nextDueTime: now.Add(maxScheduleDelay),
	}
}

// visitUpload aborts an upload that a rule has expired or whose bucket is deleted.
func (s *setScan) visitUpload(upload storedRecord) error {
	target := catalog.Target{Bucket: upload.key.Bucket(), Key: upload.key.ObjectKey()}
	var ruleBucket *clustermap.Bucket
	var ruleID string
	for _, bucket := range s.config.View.GetSettings().ListBuckets() {
		if bucket.ID != target.Bucket {
			continue
		}
		if id, isFound := s.newPolicy(bucket).findAbortRule(target.Key, upload.value.DecodeSummary().ModTime); isFound {
			ruleBucket, ruleID = bucket, id
		}
	}
	if ruleBucket != nil || !s.set.HasBucket(target.Bucket) {
		s.submitExpiration(job{name: "abort_upload", target: target, sequence: upload.key.Sequence(), run: func(ctx context.Context) error {
			return s.abortUpload(ctx, ruleBucket, ruleID, target, upload.key.Sequence())
		}})
	}
	return nil
}
