package source

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

// listCompletePage returns a page that has every version from the query's cursor through its own last one.
//
// SeaweedFS fills a page in the order of its directory entries, sorts it, and issues the greatest key as the
// marker. Its order differs from that of keys in two cases, and a listing then skips the keys in between:
//
//   - The directory "film" precedes "film-2019", but the keys in "film/" follow those in "film-2019/".
//   - The key "film" is the entry "film.versions", which follows "film" and "film-2019".
//
// So a skipped key equals the page's greatest key up to a byte of at most '/', and there ends or has a byte below '/'.
// Those keys are listed by prefix, in ascending order, and the page ends with the first that it lacked.
//
// A proxy may replace the Server header. So the page of any unknown store whose marker is its greatest key is
// completed too, unless the store refuses those listings, which SeaweedFS does not.
func (c *Client) listCompletePage(ctx context.Context, query listingQuery) (listingPage, error) {
	page, err := c.listPage(ctx, query)
	if err != nil || !page.IsTruncated || len(page.Elements) == 0 {
		return page, err
	}
	if isSeaweedFS(page.server) {
		return c.completePage(ctx, query, page)
	}
	if hasCompleteVersionListing(page.server) || page.NextKeyMarker != page.Elements[len(page.Elements)-1].Key {
		return page, nil
	}
	completed, err := c.completePage(ctx, query, page)
	if answer := getStatusError(err); answer.isPermanent() &&
		slices.Contains([]int{http.StatusBadRequest, http.StatusForbidden, http.StatusNotImplemented}, answer.status) {
		return page, nil
	}
	return completed, err
}

func (c *Client) completePage(ctx context.Context, query listingQuery, page listingPage) (listingPage, error) {
	greatestKey, marker := page.Elements[len(page.Elements)-1].Key, string(query.cursor.KeyMarker)
	for length := max(len(query.prefix), 1); length < len(greatestKey); length++ {
		stem, separator := greatestKey[:length], greatestKey[length:length+1]
		if separator > "/" || stem < marker && (separator != "/" || stem+separator <= marker) {
			continue
		}
		siblings, err := c.listPage(ctx,
			listingQuery{prefix: stem, delimiter: separator, cursor: query.cursor, maxVersions: pageVersions,
				mayBeStale: !isSeaweedFS(page.server)})
		if err != nil {
			return page, err
		}
		versions := slices.DeleteFunc(slices.Clone(siblings.Elements), func(e listedVersion) bool { return e.Key != stem })
		if page.endWithSkipped(versions) {
			return page, nil
		}
		names := siblings.listNames()
		// A store that lists in order has already passed the versions of the marker's own key.
		if len(versions) == 0 && (stem > marker || stem == marker && isSeaweedFS(page.server)) && siblings.IsTruncated &&
			!slices.ContainsFunc(names, func(name string) bool { return name >= stem+"0" }) {
			if err := c.checkAbsent(ctx, stem); err != nil {
				return page, err
			}
		}
		for next := byte(1); next < '/' && separator == "/"; next++ {
			branch := query
			branch.prefix, branch.mayBeStale = stem+string(next), query.mayBeStale || !isSeaweedFS(page.server)
			if !siblings.IsTruncated && !strings.HasPrefix(marker, branch.prefix) &&
				!slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, branch.prefix) }) {
				continue
			}
			listed, err := c.listCompletePage(ctx, branch)
			if err != nil || page.endWithSkipped(listed.Elements) {
				return page, err
			}
			if listed.IsTruncated && len(listed.Elements) > 0 {
				page.endWith(listed.Elements)
				return page, nil
			}
		}
	}
	return page, nil
}

func isSeaweedFS(server string) bool { return strings.HasPrefix(server, "SeaweedFS") }

// checkAbsent returns an error if the source has a key that no listing has reached.
func (c *Client) checkAbsent(ctx context.Context, key string) error {
	current, err := c.FindVersion(ctx, key, "")
	if current != nil {
		return fmt.Errorf("the source's listing cannot reach key %q behind the keys that begin with it", key)
	}
	return err
}

// listNames returns the page's keys and common prefixes.
func (p *listingPage) listNames() []string {
	names := slices.Clone(p.CommonPrefixes)
	for index := range p.Elements {
		names = append(names, p.Elements[index].Key)
	}
	return names
}

// endWithSkipped calls endWith and returns true if the page lacks one of versions.
func (p *listingPage) endWithSkipped(versions []listedVersion) bool {
	isListed := make(map[[2]string]bool, len(p.Elements))
	for index := range p.Elements {
		isListed[[2]string{p.Elements[index].Key, p.Elements[index].VersionID}] = true
	}
	isSkipped := slices.ContainsFunc(versions, func(e listedVersion) bool { return !isListed[[2]string{e.Key, e.VersionID}] })
	if isSkipped {
		p.endWith(versions)
	}
	return isSkipped
}

// endWith replaces the page's elements from the first key of versions on. SeaweedFS's markers are a plain key and ID.
func (p *listingPage) endWith(versions []listedVersion) {
	p.Elements = slices.DeleteFunc(p.Elements, func(e listedVersion) bool { return e.Key >= versions[0].Key })
	last := &versions[len(versions)-1]
	p.Elements, p.NextKeyMarker, p.NextVersionIDMarker = append(p.Elements, versions...), last.Key, last.VersionID
}
