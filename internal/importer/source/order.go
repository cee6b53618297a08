package source

import (
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/record"
)

// trailingKinds are the entries that a store lists behind a key's other versions, whatever their age.
type trailingKinds struct{ hasMarkers, hasNullVersion bool }

func (k trailingKinds) includes(version *Version) bool {
	return k.hasMarkers && version.IsMarker || k.hasNullVersion && version.ID == record.NullVersionID
}

// addEvidence adds the kind of a current version that is not listed first. Times are no evidence: clocks can be skewed.
func (k trailingKinds) addEvidence(versions []Version) trailingKinds {
	switch index := slices.IndexFunc(versions, func(version Version) bool { return version.IsLatest }); {
	case index <= 0:
	case versions[index].ID == record.NullVersionID:
		k.hasNullVersion = true
	case versions[index].IsMarker:
		k.hasMarkers = true
	}
	return k
}

// orderVersions moves the trailing entries of these kinds forward by their times, and reports whether one has moved.
// It moves none to the front, because a GET decides which is current.
func (k trailingKinds) orderVersions(versions []Version) (hasMoved bool) {
	start := len(versions)
	for start > 0 && k.includes(&versions[start-1]) {
		start--
	}
	for ; start < len(versions); start++ {
		for index := start; index > 1 && versions[index].ModTime.After(versions[index-1].ModTime); index-- {
			if !k.hasNullVersion && CountParts(versions[index-1].ETag) > 0 {
				break // its time may be that of the upload's initiation
			}
			versions[index-1], versions[index], hasMoved = versions[index], versions[index-1], true
		}
	}
	return hasMoved
}

// orderHistories keeps the listing's order, except for the kinds that the store is known to list last, or has listed
// last in that key or on the bucket's first page. So the result does not depend on which pages a node has seen.
func (c *Client) orderHistories(ctx context.Context, histories []History, server string) error {
	allKinds := trailingKinds{hasMarkers: true, hasNullVersion: true}
	for index, history := range histories {
		versions := history.Versions
		if !allKinds.includes(&versions[len(versions)-1]) || !allKinds.orderVersions(slices.Clone(versions)) {
			continue
		}
		kinds, err := c.detectTrailingKinds(ctx)
		if err != nil {
			return err
		}
		kinds.hasNullVersion = kinds.hasNullVersion || isSeaweedFS(server)
		histories[index].ListedVersions = slices.Clone(versions)
		kinds.addEvidence(versions).orderVersions(versions)
	}
	return nil
}

// detectTrailingKinds returns the evidence of the bucket's first page.
func (c *Client) detectTrailingKinds(ctx context.Context) (kinds trailingKinds, err error) {
	if detected := c.trailingKinds.Load(); detected != nil {
		return *detected, nil
	}
	page, err := c.listPage(ctx, listingQuery{maxVersions: pageVersions})
	if err != nil {
		return kinds, err
	}
	var histories []History
	for index := range page.Elements {
		histories = appendListed(histories, &page.Elements[index], false)
	}
	for _, history := range histories {
		kinds = kinds.addEvidence(history.Versions)
	}
	c.trailingKinds.Store(new(kinds))
	return kinds, nil
}
