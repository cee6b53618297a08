package lifecycle

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// purgeUnreachableRecords submits the deletion of the versions without a bucket and the parts without an upload, which
// only a loss can leave. The key's owner decides each, and refuses it under a deletion hold, whose release starts a scan.
func (s *setScan) purgeUnreachableRecords() error {
	usage, err := s.set.ListBucketUsage()
	if err != nil {
		return err
	}
	var prefixes [][]byte
	for partition := range record.Partition(record.PartitionCount) {
		for _, bucket := range usage.Buckets {
			if bucket.UploadBytes > 0 {
				prefixes = append(prefixes, record.AppendBucketPrefix(nil, partition, record.KindPart, bucket.Bucket))
			}
			if !s.set.HasBucket(bucket.Bucket) {
				prefixes = append(prefixes, record.AppendBucketPrefix(nil, partition, record.KindVersion, bucket.Bucket))
			}
		}
	}
	var previous record.Identity
	for _, prefix := range prefixes {
		if err := s.scanPrefix(s.ctx, prefix, nil, func(stored storedRecord) error {
			identity := stored.key.DecodeIdentity(stored.value.Slot())
			if identity.Kind == record.KindPart {
				identity.Sequence, identity.PartNumber = identity.Upload, 0
			}
			if identity != previous && !s.set.IsDeletionHeld(identity.Slot) {
				s.submitPurge(identity)
			}
			previous = identity
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// submitPurge takes a version, or a part with its upload's sequence.
func (s *setScan) submitPurge(identity record.Identity) {
	target := catalog.Target{Bucket: identity.Bucket, Key: identity.Key}
	s.submitExpiration(job{name: "purge_unreachable", target: target, sequence: identity.Sequence, run: func(ctx context.Context) error {
		if identity.Kind == record.KindPart { // Most uploads exist, and a read takes no log entry.
			request := catalog.ListPartsRequest{Target: target, Upload: identity.Upload}
			if _, err := s.config.Objects.ListParts(ctx, &request); !isObsolete(err) {
				return err
			}
		}
		return s.writeGuarded(ctx, decision{}, func(guard catalog.Guard) error {
			return s.config.Objects.PurgeUnreachable(ctx, target, identity.Kind, identity.Sequence, guard)
		})
	}})
}
