package source

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Some stores select a page's entries in order, and then write all its markers behind or before its versions. Such a
// page does not show the order of a key's markers among its versions. Pages of one entry do.

// maxRelistedKeys of one page are listed at once. Each needs one request for each of its entries.
const maxRelistedKeys = 16

func compareElementKeys(a, b listedVersion) int { return strings.Compare(a.Key, b.Key) }

// ungroupMarkers sorts the page by key if its markers and its versions are each sorted, and reports whether they are.
func (p *listingPage) ungroupMarkers() bool {
	if p.hadGroupedMarkers = !slices.IsSortedFunc(p.Elements, compareElementKeys); !p.hadGroupedMarkers {
		return true
	}
	lastKeys := map[string]string{} // by element name
	for index := range p.Elements {
		element := &p.Elements[index]
		if element.Key < lastKeys[element.XMLName.Local] {
			return false
		}
		lastKeys[element.XMLName.Local] = element.Key
	}
	slices.SortStableFunc(p.Elements, compareElementKeys)
	return true
}

// checkContiguous refuses a page with grouped markers that has a key before cursor, or ends before its greatest key.
func (p *listingPage) checkContiguous(cursor Cursor) error {
	if !p.hadGroupedMarkers {
		return nil
	}
	firstKey, lastKey, marker := p.Elements[0].Key, p.Elements[len(p.Elements)-1].Key, string(cursor.KeyMarker)
	// A store may append a suffix to the key in its marker.
	startsEarly := firstKey < marker && marker < lastKey && !strings.HasPrefix(marker, firstKey)
	endsEarly := p.IsTruncated && p.NextKeyMarker < lastKey &&
		slices.ContainsFunc(p.Elements, func(element listedVersion) bool { return element.Key == p.NextKeyMarker })
	if startsEarly || endsEarly {
		return errors.New("the source's listing pages its markers apart from its versions, so no page has a key's whole history")
	}
	return nil
}

// hasDoubtfulMarker reports whether a marker and a version have the same time, or are listed against their times.
func hasDoubtfulMarker(versions []Version) bool {
	oldestTimes := map[bool]time.Time{} // by IsMarker
	for index := range versions {
		version := &versions[index]
		if other, exists := oldestTimes[!version.IsMarker]; exists && !version.ModTime.Before(other) {
			return true
		}
		if oldest, exists := oldestTimes[version.IsMarker]; !exists || version.ModTime.Before(oldest) {
			oldestTimes[version.IsMarker] = version.ModTime
		}
	}
	return false
}

// interleavesMarkers reports whether the page has, within one key, a marker between two versions or the reverse.
// A store that writes such a page does not group its markers.
func (p *listingPage) interleavesMarkers() bool {
	changeCount := 0
	for index := 1; index < len(p.Elements) && changeCount < 2; index++ {
		if previous, element := &p.Elements[index-1], &p.Elements[index]; previous.Key != element.Key {
			changeCount = 0
		} else if previous.XMLName.Local != element.XMLName.Local {
			changeCount++
		}
	}
	return changeCount == 2
}

// hasMarkerBeforeVersion reports whether the page has a marker before a version of the same key.
func (p *listingPage) hasMarkerBeforeVersion() bool {
	for index := 1; index < len(p.Elements); index++ {
		if previous, element := &p.Elements[index-1], &p.Elements[index]; previous.Key == element.Key &&
			previous.XMLName.Local == "DeleteMarker" && element.XMLName.Local != previous.XMLName.Local {
			return true
		}
	}
	return false
}

// MayListMarkersLast is false once any page, or else the bucket's first, has had a marker before a version of its key.
func (c *Client) MayListMarkersLast(ctx context.Context) bool {
	if !c.listsMarkerBeforeVersion.Load() {
		_, _ = c.detectTrailingKinds(ctx) // After an error, the doubt remains.
	}
	return !c.listsMarkerBeforeVersion.Load()
}

// mayBeGrouped reports whether a grouping could have changed the order of a key's noncurrent entries.
func mayBeGrouped(versions []Version) bool {
	return len(versions) > 2 && slices.ContainsFunc(versions, func(version Version) bool { return version.IsMarker != versions[0].IsMarker })
}

// relistDoubtfulKeys gives histories the order of pages of one entry. Times that agree with a larger page prove nothing,
// because clocks can be skewed. So it takes each history that may be grouped, until the store has shown that it groups none.
func (c *Client) relistDoubtfulKeys(ctx context.Context, histories []History) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxRelistedKeys)
	for index := range histories {
		if versions := histories[index].Versions; hasDoubtfulMarker(versions) || mayBeGrouped(versions) && !c.interleavesMarkers.Load() {
			group.Go(func() error { return c.relistKey(ctx, &histories[index]) })
		}
	}
	return group.Wait()
}

// relistKey sets IsOrderUnproven instead if the source refuses those pages, or they have other entries than history.
func (c *Client) relistKey(ctx context.Context, history *History) error {
	remaining := make(map[string]Version, len(history.Versions))
	for _, version := range history.Versions {
		remaining[version.ID] = version
	}
	ordered := make([]Version, 0, len(remaining))
	for query := (listingQuery{prefix: history.Key, maxVersions: 1, mayBeStale: true}); len(remaining) > 0; {
		page, err := c.listPage(ctx, query)
		if err != nil && !getStatusError(err).isPermanent() {
			return err
		}
		if err != nil || len(page.Elements) != 1 || page.Elements[0].Key != history.Key {
			break
		}
		version, isExpected := remaining[page.Elements[0].convert().ID]
		delete(remaining, version.ID)
		if !isExpected {
			break
		}
		if ordered = append(ordered, version); !page.IsTruncated {
			break
		}
		query.cursor = page.getNextCursor()
	}
	if history.IsOrderUnproven = len(remaining) > 0; !history.IsOrderUnproven {
		history.Versions = ordered
	}
	return nil
}
