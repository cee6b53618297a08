package lifecycle

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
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
	set *catalogserver.Set
	// duration is the time spent on reading records, without that spent waiting for actions.
	duration time.Duration
}

type storedRecord struct {
	key      record.Key
	value    record.Value
	isAtRest bool
}

// scanSet makes one pass and returns its setScan.duration.
func (s *Service) scanSet(ctx context.Context, set *catalogserver.Set, buckets []*clustermap.Bucket) (time.Duration, error) {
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
			if err := history.finishKey(); err != nil {
				return err
			}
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
