package source

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// lookaheadVersions is the size of the page that completes the last key of the previous one.
	// Nearly every key has fewer versions, and the rest of that page is listed again.
	lookaheadVersions = 16
	// minIOMarkerSuffix makes MinIO walk its drives without the limit that ends a page early. It also
	// starts a background listing there, so it is used only for a second attempt.
	minIOMarkerSuffix = minIOCacheTag + "v2,return:]"
	minIOCacheTag     = "[minio_cache:"
)

// Cursor is a pair of markers that the source has issued, byte for byte. The zero value is the start of the bucket.
// Every history comes from a page at a Cursor: at any other marker, MinIO may end its listing early without an error.
type Cursor struct {
	KeyMarker       clustermap.KeyBound `json:"key_marker,omitempty"`
	VersionIDMarker string              `json:"version_id_marker,omitempty"`
}

// IsCached reports whether the source continues at c from a listing cache. c may be nil.
// MinIO fills each cache by a walk to the end of the bucket, so a listing from another position is expensive.
func (c *Cursor) IsCached() bool {
	return c != nil && strings.Contains(string(c.KeyMarker), minIOCacheTag)
}

// Range is a range of keys with the position from which they are listed.
type Range struct {
	clustermap.KeyRange
	// Cursor precedes every key of the range. If it is nil, ListKeys searches for one.
	Cursor *Cursor `json:"cursor,omitempty"`
	// EndCursor is the first Cursor of the range that follows, if that is known.
	EndCursor *Cursor `json:"end_cursor,omitempty"`
	// IsSmall is set if a split has listed the whole range, and found too little to divide.
	IsSmall bool `json:"is_small,omitempty"`
}

// KeyPage is the whole histories of the first keys of a range.
type KeyPage struct {
	Histories []History // not empty unless IsLast is set
	IsLast    bool      // the range has no further key
	// Start precedes the histories, and Next every key after them.
	Start, Next Cursor
	// GreatestKey is the last key that was examined. It is the first one beyond the range, if the listing had one.
	GreatestKey string
	// IsFromKnownStore is set for AWS, MinIO and poolstore, which list every kind of version in order and resume within a key.
	IsFromKnownStore bool
}

// ListKeys returns about one page of a range.
func (c *Client) ListKeys(ctx context.Context, keys Range) (KeyPage, error) {
	return c.listRange(ctx, keys, listingQuery{})
}

// PreviewKeys is a cheaper ListKeys for choosing boundaries. The page has no attributes, and its last history may be incomplete.
func (c *Client) PreviewKeys(ctx context.Context, keys Range) (KeyPage, error) {
	return c.listRange(ctx, keys, listingQuery{isPreview: true})
}

func (c *Client) listRange(ctx context.Context, keys Range, query listingQuery) (KeyPage, error) {
	if keys.Cursor != nil {
		query.cursor, query.mayBeStale = *keys.Cursor, true
		page, err := c.listHistories(ctx, query, keys.KeyRange)
		if !getStatusError(err).isPermanent() { // a store may refuse a marker whose version was deleted
			return page, err
		}
	}
	cursor, err := c.findCursor(ctx, string(keys.After))
	if err != nil {
		return KeyPage{}, err
	}
	query.cursor, query.mayBeStale = cursor, false
	return c.listHistories(ctx, query, keys.KeyRange)
}

// findCursor returns a cursor that precedes every key above after. It probes ever shorter prefixes of after.
func (c *Client) findCursor(ctx context.Context, after string) (Cursor, error) {
	for length := len(after) - 1; length > 0; length-- {
		if utf8.RuneStart(after[length]) {
			key, cursor, err := c.ProbeNextKey(ctx, after[:length])
			if err != nil || key != "" && key <= after {
				return cursor, err
			}
		}
	}
	return Cursor{}, nil
}

// ProbeNextKey returns a key after marker, normally the first, and the cursor behind its first version.
// The key is empty if the source issues no cursor, which does not prove that it has no further key.
func (c *Client) ProbeNextKey(ctx context.Context, marker string) (key string, cursor Cursor, err error) {
	query := listingQuery{cursor: Cursor{KeyMarker: clustermap.KeyBound(marker)}, maxVersions: 1}
	page, err := c.listPage(ctx, query)
	if err == nil && !page.IsTruncated && strings.HasPrefix(page.server, "MinIO") {
		query.cursor.KeyMarker += minIOMarkerSuffix
		page, err = c.listPage(ctx, query)
	}
	if err != nil || !page.IsTruncated || len(page.Elements) != 1 || page.Elements[0].Key <= marker {
		return "", Cursor{}, err
	}
	return page.Elements[0].Key, page.getNextCursor(), nil
}

// ListHistory returns the versions of one key, in the listing's order.
func (c *Client) ListHistory(ctx context.Context, key string) ([]Version, error) {
	page, err := c.listHistories(ctx, listingQuery{prefix: key}, clustermap.KeyRange{Through: clustermap.KeyBound(key)})
	if err != nil || len(page.Histories) == 0 {
		return nil, err
	}
	return page.Histories[0].Versions, nil
}

// SkipsRestOfKey reports whether the source ignores version-id-marker, and so omits the versions
// of a key that follow the end of a page. key must have several versions.
func (c *Client) SkipsRestOfKey(ctx context.Context, key string) (bool, error) {
	query := listingQuery{prefix: key, maxVersions: 1, isPreview: true}
	first, err := c.listCompletePage(ctx, query)
	if err != nil || !first.IsTruncated || len(first.Elements) != 1 || first.Elements[0].Key != key {
		return false, err
	}
	query.cursor = first.getNextCursor()
	second, err := c.listCompletePage(ctx, query)
	return err == nil && (len(second.Elements) == 0 || second.Elements[0].Key != key), err
}

// listHistories follows the source's markers to the first page that has a key of the range,
// and from there until the last key of that page has ended.
func (c *Client) listHistories(
	ctx context.Context, query listingQuery, keys clustermap.KeyRange,
) (result KeyPage, err error) {
	var server string
	defer func() {
		for index := range result.Histories {
			result.Histories[index].removeRepeats()
		}
		if err == nil && !result.IsFromKnownStore && !query.isPreview {
			err = c.relistDoubtfulKeys(ctx, result.Histories)
		}
		if err == nil {
			err = c.orderHistories(ctx, result.Histories, server)
		}
	}()
	fullPageVersions, end := cmp.Or(c.config.PageVersions, pageVersions), keys.Through
	for query.maxVersions = fullPageVersions; ; {
		hasNoHistory := len(result.Histories) == 0
		if result.Next = query.cursor; hasNoHistory {
			result.Start = query.cursor
		}
		if strings.HasSuffix(string(query.cursor.KeyMarker), minIOMarkerSuffix) {
			// Each request at this cursor creates a cache, so few steps may depend on it. The next cursor names that cache.
			query.maxVersions = lookaheadVersions
		}
		page, err := c.listCompletePage(ctx, query)
		if err != nil {
			return KeyPage{}, err
		}
		server, result.IsFromKnownStore = page.server, hasCompleteVersionListing(page.server)
		for index := range page.Elements {
			element := &page.Elements[index]
			if result.GreatestKey = element.Key; end != "" && element.Key > string(end) {
				result.IsLast = !keys.Contains(element.Key)
				return result, nil
			}
			if element.Key > string(keys.After) {
				result.Histories = appendListed(result.Histories, element, index == 0)
			}
		}
		if result.IsLast = !page.IsTruncated; result.IsLast {
			return result, nil
		}
		query.cursor, query.maxVersions = page.getNextCursor(), fullPageVersions
		if hasNoHistory && len(result.Histories) > 0 {
			if query.isPreview {
				result.Next, result.IsLast = query.cursor, result.GreatestKey == string(keys.Through)
				return result, nil
			}
			end, query.maxVersions = clustermap.KeyBound(result.GreatestKey), lookaheadVersions
		}
	}
}

func appendListed(histories []History, element *listedVersion, startsPage bool) []History {
	if len(histories) == 0 || histories[len(histories)-1].Key != element.Key {
		histories = append(histories, History{Key: element.Key})
	}
	last := &histories[len(histories)-1]
	// A second latest version means that the marker's version was deleted, and the source has restarted its key.
	if startsPage && element.IsLatest &&
		slices.ContainsFunc(last.Versions, func(version Version) bool { return version.IsLatest }) {
		last.Versions = nil
	}
	last.Versions = append(last.Versions, element.convert())
	return histories
}

// removeRepeats keeps the newest entry of each ID. A null version that is replaced between two pages is on both.
func (h *History) removeRepeats() {
	if len(h.Versions) > 1 {
		isSeen := make(map[string]bool, len(h.Versions))
		h.Versions = slices.DeleteFunc(h.Versions, func(version Version) bool {
			isRepeat := isSeen[version.ID]
			isSeen[version.ID] = true
			return isRepeat
		})
	}
}
