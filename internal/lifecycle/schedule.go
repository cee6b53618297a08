package lifecycle

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
)

const scheduleProperty = "lifecycle/v1/schedule"

// scanInputs is everything, other than the time, that decides which actions a set's scan of a bucket finds.
type scanInputs struct {
	Epoch          clustermap.Epoch `json:"epoch"`
	RulesDigest    uint64           `json:"rules"`
	ChangePosition uint64           `json:"position"`
}

// scheduleEntry states that a scan with these inputs finds no action before DueTime.
type scheduleEntry struct {
	scanInputs
	DueTime int64 `json:"due"` // Unix seconds
}

// scanSchedule lets a set skip the buckets in which nothing can be due. It is stored in the
// set, so a new leader does not scan either. Losing it costs only a scan.
type scanSchedule map[clustermap.BucketID]scheduleEntry

// listScanInputs returns the present inputs of those buckets of which the set stores anything.
func listScanInputs(set *catalogserver.Set, buckets []*clustermap.Bucket) (map[clustermap.BucketID]scanInputs, error) {
	epoch := set.GetSummary().Epoch
	report, err := set.ListBucketUsage()
	if err != nil {
		return nil, err
	}
	positions, inputs := map[clustermap.BucketID]uint64{}, map[clustermap.BucketID]scanInputs{}
	for _, usage := range report.Buckets {
		positions[usage.Bucket] = usage.ChangePosition
	}
	for _, bucket := range buckets {
		rules, err := json.Marshal([]any{bucket.Versioning, bucket.Lifecycle})
		if err != nil {
			return nil, err
		}
		if position, isStored := positions[bucket.ID]; isStored {
			inputs[bucket.ID] = scanInputs{epoch, xxh3.Hash(rules), position}
		}
	}
	return inputs, nil
}

// dueBuckets holds a policy for each bucket that needs a scan, and the facts that have selected them.
type dueBuckets struct {
	policies []*policy
	stored   scanSchedule
	inputs   map[clustermap.BucketID]scanInputs
}

// findDueBuckets selects those of buckets that have changed or reached their due time.
func (s *Service) findDueBuckets(set *catalogserver.Set, buckets []*clustermap.Bucket) (due dueBuckets, err error) {
	due.stored = scanSchedule{}
	if err := loadProperty(set, scheduleProperty, &due.stored); err != nil {
		return due, err
	}
	if due.inputs, err = listScanInputs(set, buckets); err != nil {
		return due, err
	}
	for _, bucket := range buckets {
		entry, isScheduled := due.stored[bucket.ID]
		if !isScheduled || entry.scanInputs != due.inputs[bucket.ID] || s.config.Now().Unix() >= entry.DueTime {
			due.policies = append(due.policies, s.newPolicy(bucket))
		}
	}
	return due, nil
}

// scanDueBuckets scans those of buckets that need it, and updates the schedule. A bucket
// in which an action is due gets no entry, so the schedule does not depend on that action's result.
func (s *setScanner) scanDueBuckets(ctx context.Context, buckets []*clustermap.Bucket) (time.Duration, error) {
	due, err := s.findDueBuckets(s.set, buckets)
	if err != nil {
		return 0, err
	}
	duration, err := s.scanSet(ctx, due.policies)
	if err != nil {
		return duration, err
	}
	updated := maps.Clone(due.stored)
	maps.DeleteFunc(updated, func(id clustermap.BucketID, _ scheduleEntry) bool { return !s.set.HasBucket(id) })
	for _, scanned := range due.policies {
		delete(updated, scanned.bucket.ID)
		if bucketInputs, isStored := due.inputs[scanned.bucket.ID]; isStored && scanned.nextDueTime.After(s.config.Now()) {
			updated[scanned.bucket.ID] = scheduleEntry{bucketInputs, scanned.nextDueTime.Unix()}
		}
	}
	if maps.Equal(due.stored, updated) {
		return duration, nil
	}
	return duration, s.storeProperty(ctx, s.set.ID(), scheduleProperty, updated)
}
