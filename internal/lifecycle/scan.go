package lifecycle

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// setScan is one pass over the records of one set.
type setScan struct {
	*Service
	*executor
	recordScanner
	skippedKeyErr error // of the last key whose merged history could not be read
}

// scanSet applies policies and aborts expired uploads. It returns the duration of its reads.
func (s *Service) scanSet(ctx context.Context, set *catalogserver.Set, policies []*policy) (time.Duration, error) {
	scan := setScan{Service: s, executor: s.newExecutor(ctx), recordScanner: recordScanner{set: set}}
	var err error
	// In a fixed order, versions that always fail could hide the others behind maxTierFailures.
	for _, partition := range rand.Perm(record.PartitionCount) {
		if err = scan.scanPartition(record.Partition(partition), policies); err != nil {
			break
		}
	}
	s.scannedRecords.Add(float64(scan.recordCount))
	return scan.duration, errors.Join(err, scan.skippedKeyErr, scan.waitForJobs())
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
		s.startJob(job{name: "abort_upload", key: target.Key, run: func(ctx context.Context) error {
			return s.abortUpload(ctx, ruleBucket, ruleID, target, upload.key.Sequence())
		}})
	}
	return nil
}
