package importer

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
)

// ObjectListing is the position of a comparison in the source's ListObjectsV2. That second listing
// tests the version listing: a key that it skips is missing from a pass and from its comparison alike.
type ObjectListing struct {
	Token      string `json:"token,omitempty"`
	KeyCount   int64  `json:"keys"`
	HasEnded   bool   `json:"ended"`
	IsRequired bool   `json:"required,omitempty"` // to its end, because the version listing may skip keys
}

// isSufficient allows a large bucket's listing to end early. It cannot be divided, so it is far slower than the ranges.
func (l *ObjectListing) isSufficient() bool {
	return l.HasEnded || !l.IsRequired && l.KeyCount >= minListedObjects
}

// compareObjects continues listing until deadline, and reports the keys of which the bucket has no version.
func (c *comparer) compareObjects(
	ctx context.Context, listing *ObjectListing, deadline time.Time, addResult func(*Comparison),
) error {
	for isDue := false; !isDue && !listing.HasEnded; isDue = time.Now().After(deadline) {
		page, err := c.source.ListObjects(ctx, listing.Token)
		if err != nil {
			return err
		}
		jobs := make([]*keyJob, len(page.Keys))
		for index, key := range page.Keys {
			jobs[index] = &keyJob{History: source.History{Key: key}}
		}
		if err := c.runJobs(ctx, jobs, func(ctx context.Context, job *keyJob) error {
			return c.checkObjectStored(ctx, job.Key, addResult)
		}); err != nil {
			return err
		}
		*listing = ObjectListing{
			Token: page.NextToken, KeyCount: listing.KeyCount + int64(len(page.Keys)),
			HasEnded: page.NextToken == "", IsRequired: page.MaySkipVersions,
		}
	}
	return nil
}

func (c *comparer) checkObjectStored(ctx context.Context, key string, addResult func(*Comparison)) error {
	stored, _, err := c.objects.ListHistoryPage(ctx, catalog.Target{Bucket: c.bucketID, Key: key}, record.Sequence{}, 1)
	if err != nil || len(stored) > 0 {
		return err
	}
	current, err := c.source.FindVersion(ctx, key, "") // a store may list a directory that is no object
	if current != nil || isSourceError(err) {
		addResult(&Comparison{MissingObjects: 1, Differences: []Difference{
			{Key: key, Kind: DifferenceMissing, Cause: "the source's ListObjectsV2 has this key"},
		}})
		return nil
	}
	return err
}
