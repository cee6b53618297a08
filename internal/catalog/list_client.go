package catalog

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// pageGrowth multiplies the sets' page sizes after a round that did not fill the
// page, which happens with common prefixes, long histories and many markers.
const pageGrowth = 8

// IsBucketEmpty reports whether a bucket has no version and no marker. Open uploads
// do not count: they are aborted in the background after the bucket is deleted.
func (c *Client) IsBucketEmpty(ctx context.Context, bucket clustermap.BucketID) (bool, error) {
	listing := lister{client: c, ListRequest: ListRequest{Mode: ListVersions, Bucket: bucket}}
	items, _, err := listing.collectItems(ctx, listPosition{}, 1)
	return err == nil && len(items) == 0, err
}

// List returns one page of a bucket's listing, merged over all sets. It includes
// every write that was acknowledged before the call.
func (c *Client) List(ctx context.Context, request *ListRequest) (*ListPage, error) {
	listing := lister{client: c, ListRequest: *request}
	start, err := listing.findStart(ctx)
	if err != nil {
		return nil, err
	}
	// One more item than the page holds tells whether the page is truncated.
	limit := max(0, request.MaxEntries)
	items, resumeKey, err := listing.collectItems(ctx, start, limit+1)
	if err != nil {
		return nil, err
	}
	page := &ListPage{IsTruncated: len(items) > limit && limit > 0}
	items = items[:min(len(items), limit)]
	if page.IsTruncated {
		page.NextKey, page.NextSequence = items[limit-1].Key, items[limit-1].Sequence
	} else if resumeKey != "" && limit > 0 {
		page.IsTruncated, page.ResumeKey = true, resumeKey
	}
	page.Entries = items[:0]
	for index := range items {
		if item := &items[index]; item.Sequence.IsZero() {
			page.CommonPrefixes = append(page.CommonPrefixes, item.Key)
		} else {
			item.IsLatest = len(page.Entries) == 0 || page.Entries[len(page.Entries)-1].Key != item.Key
			page.Entries = append(page.Entries, *item)
		}
	}
	// A page that starts inside a history has its latest version only if all newer ones were deleted.
	if request.Mode == ListVersions && !start.after.IsZero() && len(page.Entries) > 0 && page.Entries[0].Key == start.key {
		latest, err := listing.findVersion(ctx, start.key, Selector{})
		if err != nil {
			return nil, err
		}
		page.Entries[0].IsLatest = latest != nil && latest.Sequence == page.Entries[0].Sequence
	}
	return page, nil
}

// lister serves one listing request. Its items are entries or, with a zero
// Sequence, common prefixes.
type lister struct {
	ListRequest
	client *Client
}

func (l *lister) findStart(ctx context.Context) (listPosition, error) {
	commonPrefix := l.getCommonPrefix(l.AfterKey)
	switch {
	case l.ResumeKey != "":
		return listPosition{key: l.ResumeKey}, nil
	case l.AfterKey == "":
		return listPosition{}, nil
	case commonPrefix != "":
		return getPositionAfterPrefix(commonPrefix), nil
	case l.AfterVersion.IsLatest() || l.Mode == ListLatest:
		return getPositionAfterKey(l.AfterKey), nil
	case !l.AfterVersion.Null:
		return listPosition{l.AfterKey, l.AfterVersion.Sequence}, nil
	}
	version, err := l.findVersion(ctx, l.AfterKey, l.AfterVersion)
	if version == nil {
		// The null version is deleted. Repeating the key's versions is safer than omitting them.
		return listPosition{key: l.AfterKey}, err
	}
	return listPosition{l.AfterKey, version.Sequence}, nil
}

// getCommonPrefix returns the common prefix that key rolls up to, or "".
func (l *lister) getCommonPrefix(key string) string {
	if l.Delimiter == "" || !strings.HasPrefix(key, l.Prefix) {
		return ""
	}
	index := strings.Index(key[len(l.Prefix):], l.Delimiter)
	if index < 0 {
		return ""
	}
	return key[:len(l.Prefix)+index+len(l.Delimiter)]
}

// collectItems returns the first itemCount items after start, or all if there are fewer.
// resumeKey is not empty if the deadline has ended the search.
func (l *lister) collectItems(ctx context.Context, start listPosition, itemCount int) (items []ListEntry, resumeKey string, err error) {
	pages := listPages{client: l.client}
	query := listQuery{
		mode: l.Mode, bucket: l.Bucket, accessKey: l.AccessKey, settingsRevision: l.client.view.GetSettings().Revision,
		prefix: l.Prefix, delimiter: l.Delimiter, start: start, growth: 1,
	}
	for {
		query.entryCount = itemCount - len(items)
		if err := pages.refill(ctx, query); err != nil {
			return nil, "", err
		}
		rows, end := pages.collectRows(l)
		if items == nil {
			items = make([]ListEntry, 0, min(itemCount, len(rows)))
		}
		for remaining := rows; len(remaining) > 0 && len(items) < itemCount; {
			if items, remaining, err = l.appendItems(ctx, items, remaining, itemCount); err != nil {
				return nil, "", err
			}
		}
		if end == nil || len(items) == itemCount {
			return items, "", nil
		}
		query.start, query.growth = *end, min(query.growth*pageGrowth, maxSetPageRows)
		// A prefix with a row is decided as a whole, even if another set's page ends inside it.
		if commonPrefix := l.getCommonPrefix(end.key); commonPrefix != "" && len(rows) > 0 && strings.HasPrefix(rows[len(rows)-1].key, commonPrefix) {
			query.start = getPositionAfterPrefix(commonPrefix)
		}
		if l.Mode == ListLatest && !l.Deadline.IsZero() && !time.Now().Before(l.Deadline) {
			return items, query.start.key, nil
		}
	}
}

// findVersion returns the selected version or marker, or nil.
func (l *lister) findVersion(ctx context.Context, key string, selector Selector) (*Version, error) {
	version, err := l.client.GetVersion(ctx, &GetRequest{Target: Target{l.Bucket, key, l.AccessKey}, Version: selector})
	if errors.Is(err, ErrNoSuchKey) || errors.Is(err, ErrNoSuchVersion) {
		return nil, nil
	}
	return version, err
}

func summarizeVersion(version *Version) ListEntry {
	entry := ListEntry{Key: version.Key, Sequence: version.Sequence, Null: version.Null, Summary: record.Summary{
		ModTime: version.ModTime, Size: version.Size, MD5: version.MD5, PartCount: len(version.Parts),
		Algorithm: version.Checksum.Algorithm, Composite: version.Checksum.Composite,
	}}
	if version.IsTiered() {
		entry.Tiering = &record.Mutable{Remote: version.Remote, RestoreOngoing: version.RestoreOngoing, RestoreExpiry: version.RestoreExpiry}
	}
	return entry
}
