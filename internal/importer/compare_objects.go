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
	IsRequired bool   `json:"required,omitempty"` // always set, so that an earlier CLI also continues to the end
}

// compareObjects continues listing until deadline, and reports the current versions that the bucket lacks.
func (c *comparer) compareObjects(
	ctx context.Context, listing *ObjectListing, deadline time.Time, addResult func(*Comparison),
) error {
	for isDue := false; !isDue && !listing.HasEnded; isDue = time.Now().After(deadline) {
		page, err := c.source.ListObjects(ctx, listing.Token)
		if err != nil {
			return err
		}
		if err := runLimited(ctx, c.keySlots, page.Objects, func(ctx context.Context, object source.Object) error {
			return c.checkObjectStored(ctx, object, addResult)
		}); err != nil {
			return err
		}
		*listing = ObjectListing{
			Token: page.NextToken, KeyCount: listing.KeyCount + int64(len(page.Objects)),
			HasEnded: page.NextToken == "", IsRequired: true,
		}
	}
	return nil
}

// checkObjectStored requires that object is the latest version of its key, unless a client has written a later one here.
func (c *comparer) checkObjectStored(ctx context.Context, object source.Object, addResult func(*Comparison)) error {
	stored, _, err := c.objects.ListHistoryPage(ctx, catalog.Target{Bucket: c.bucketID, Key: object.Key}, record.Sequence{}, 1)
	if err != nil {
		return err
	}
	var latest *storedVersion
	if len(stored) > 0 {
		latest = newStoredVersion(&stored[0].Record)
		if !latest.isImported() || !latest.isMarker && latest.etag == object.ETag && latest.size == object.Size &&
			latest.modTime.Unix() == object.LastModified.Unix() {
			return nil
		}
	}
	// A store may list a directory that is no object, or another form of the ETag.
	current, err := c.source.FindVersion(ctx, object.Key, "")
	if isSourceError(err) || current != nil && (latest == nil || latest.id != current.ID || !latest.isCopyOf(current)) {
		addResult(&Comparison{MissingObjects: 1, Differences: []Difference{
			{Key: object.Key, Kind: DifferenceMissing, Cause: "the source's ListObjectsV2 has a version of this key that is not the latest here"},
		}})
		return nil
	}
	return err
}
