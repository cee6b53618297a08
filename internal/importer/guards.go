package importer

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// errDeletionLimit is the failure of a version that a pass has kept although the source does not have it.
var errDeletionLimit = fmt.Errorf("the source does not have it, but the pass has already deleted 1/%d of the bucket; "+
	"check the source, and allow more with --force", deletionDivisor)

// getDeletionLimit returns how many of a bucket's versionCount versions a pass may delete without --force.
func getDeletionLimit(versionCount int64) int64 {
	return max(versionCount/deletionDivisor, minDeletionLimit)
}

func checkNotEnded(bucket *clustermap.Bucket) error {
	if bucket != nil && bucket.Import != nil && !bucket.IsImporting() {
		return fmt.Errorf("the import of bucket %s is %s, which is final", bucket.Name, bucket.Import.State)
	}
	return nil
}

func hasEarlierPass(bucket *clustermap.Bucket) bool {
	return bucket != nil && bucket.Import != nil && bucket.Import.Pass > 0
}

// checkNextPass binds an import to the hosts and the bucket of its source. S3 gives a bucket no identity, and
// contents prove none: a stale replica, or this cluster itself, has the same version IDs. bucket may be nil.
func checkNextPass(bucket *clustermap.Bucket, next *clustermap.ImportSource, isForced bool) error {
	if err := checkNotEnded(bucket); err != nil || isForced || !hasEarlierPass(bucket) {
		return err
	}
	const advice = "a pass deletes every version that its source lacks, so check it with --dry-run, then add --force"
	previous := &bucket.Import.Source
	if next.Bucket != previous.Bucket {
		return fmt.Errorf("bucket %s is being imported from source bucket %s, not %s; %s",
			bucket.Name, previous.Bucket, next.Bucket, advice)
	}
	previousHosts := listHosts(previous.URLs)
	for _, host := range listHosts(next.URLs) {
		if !slices.Contains(previousHosts, host) {
			return fmt.Errorf("bucket %s is being imported from %s, and %s may be another source; %s",
				bucket.Name, strings.Join(previousHosts, ","), host, advice)
		}
	}
	return nil
}

// checkProtectionsPreserved refuses a pass whose source's settings would replace a protection of bucket. Before the first
// pass, a client has chosen the bucket's settings. Later they follow the source, in the changes that S3 allows.
func checkProtectionsPreserved(bucket *clustermap.Bucket, next source.BucketSettings) error {
	var protection string
	switch isFirstPass, lock := !hasEarlierPass(bucket), bucket.ObjectLock; {
	case lock.Enabled && !next.ObjectLock.Enabled:
		protection = "Object Lock"
	case isFirstPass && lock.DefaultMode != clustermap.RetentionNone && lock != next.ObjectLock:
		protection = "a default retention"
	case isFirstPass && bucket.Versioning == clustermap.VersioningEnabled && next.Versioning != bucket.Versioning:
		protection = "versioning enabled"
	case bucket.Versioning != clustermap.VersioningOff && next.Versioning == clustermap.VersioningOff:
		protection = "a versioning state"
	default:
		return nil
	}
	advice := "import into a new bucket, and change its settings after `poolstore import finish`"
	if hasEarlierPass(bucket) {
		advice = "check the source, and allow that with --force"
	}
	return fmt.Errorf("bucket %s has %s, which the pass would replace by the different setting of its source; %s",
		bucket.Name, protection, advice)
}

// listHosts omits invalid URLs, which source.NewClient refuses.
func listHosts(urls []string) (hosts []string) {
	for _, text := range urls {
		if parsed, err := url.Parse(text); err == nil && parsed.Host != "" {
			hosts = append(hosts, strings.ToLower(parsed.Host))
		}
	}
	return hosts
}

// checkDeletions refuses a pass that would delete a large share of the bucket. It compares a small bucket
// whole. Of a large one it compares a sample, and the pass itself then stops deleting at the limit.
func (s *Service) checkDeletions(ctx context.Context, found control.ImportRecord, options clustermap.ImportOptions) error {
	const advice = "`--dry-run` names them, and `--force` deletes them"
	// Otherwise each further pass would delete its own share.
	if last := &found.Progress; !found.Bucket.Import.IsForced && last.Counts.FailedVersions > 0 &&
		countAllowedDeletions(last) <= 0 {
		return fmt.Errorf("pass %d stopped deleting after %d versions that the source does not have, and there may "+
			"be more; %s", last.Pass, last.Counts.DeletedVersions, advice)
	}
	options.Unlisted, options.KeyList = nil, nil
	c, err := s.newComparer(found.Bucket, &options, true)
	if err != nil {
		return err
	}
	defer c.source.Close()
	var sample Comparison
	for deadline := time.Now().Add(deletionCheckDuration); !sample.IsComplete() && time.Now().Before(deadline); {
		if sample, err = c.continueComparison(ctx, sample); err != nil {
			return err
		}
	}
	if index := slices.IndexFunc(sample.Remaining, isCachedTail); index >= 0 { // only the first keys were compared
		if err := c.estimateDeletions(ctx, sample.Remaining[index].KeyRange, &sample); err != nil {
			return fmt.Errorf("compare with the source: %w", err)
		}
	}
	isSourceEmpty := sample.IsComplete() && sample.Versions == 0
	if sample.ExtraVersions > getDeletionLimit(sample.ImportedVersions) || isSourceEmpty && sample.ExtraVersions > 0 {
		return fmt.Errorf("the pass would delete %d of the %d versions of bucket %s that were compared, because the "+
			"source does not have them; %s", sample.ExtraVersions, sample.ImportedVersions, found.Bucket.Name, advice)
	}
	return nil
}

// countAllowedDeletions returns how many more versions a pass without --force may delete.
func countAllowedDeletions(checkpoint *clustermap.ImportProgress) int64 {
	versionCount := checkpoint.ExpectedVersions
	if versionCount == 0 {
		versionCount = max(checkpoint.Counts.Versions, assumedBucketVersions)
	}
	return getDeletionLimit(versionCount) - checkpoint.Counts.DeletedVersions - checkpoint.UnconfirmedDeletions
}
