package source

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// pageVersions is the largest page that S3 returns.
const pageVersions = 1000

// Version is a listed version or delete marker.
type Version struct {
	ID           string // record.NullVersionID for the null version
	ModTime      time.Time
	IsMarker     bool
	Size         int64
	ETag         string // without quotes
	StorageClass string
	HasChecksum  bool // the listing names a checksum algorithm
	// IsUnlisted is set if a HEAD request supplied these fields. ModTime is then in whole seconds, or zero.
	IsUnlisted bool
	// Attributes is nil unless the listing shows tags and locks, as MinIO's does.
	Attributes *Attributes
}

// History is all versions of one key, newest first.
type History struct {
	Key      string
	Versions []Version
}

// CountBytes returns the size of all versions.
func (h *History) CountBytes() (byteCount int64) {
	for index := range h.Versions {
		byteCount += h.Versions[index].Size
	}
	return byteCount
}

type listedElement struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

type listedVersion struct {
	XMLName           xml.Name
	Key               string
	VersionID         string `xml:"VersionId"`
	IsLatest          bool
	LastModified      time.Time
	ETag              string
	Size              int64
	StorageClass      string
	ChecksumAlgorithm string
	UserMetadata      *struct {
		Elements []listedElement `xml:",any"`
	}
	UserTags string
}

type listingPage struct {
	XMLName             xml.Name // checked, so that no other document passes as an empty bucket
	IsTruncated         bool
	EncodingType        string
	NextKeyMarker       string
	NextVersionIDMarker string `xml:"NextVersionIdMarker"`
	// Elements keeps versions and markers in one list, in the source's order.
	Elements []listedVersion `xml:",any"`
}

func newListingRequest(prefix, keyMarker, versionIDMarker string, maxVersions int) *request {
	// metadata=true is MinIO's extension. Other stores ignore it.
	query := url.Values{"versions": {""}, "encoding-type": {"url"}, "max-keys": {strconv.Itoa(maxVersions)},
		"metadata": {"true"}}
	optional := map[string]string{"prefix": prefix, "key-marker": keyMarker, "version-id-marker": versionIDMarker}
	for name, value := range optional {
		if value != "" {
			query.Set(name, value)
		}
	}
	return &request{method: http.MethodGet, query: query}
}

// decodeListing leaves only versions and markers in the page's elements, with their keys decoded.
func decodeListing(response *http.Response) (page listingPage, err error) {
	if err := decodeDocument(response, maxDocumentBytes, &page); err != nil {
		return page, fmt.Errorf("the source's listing is invalid: %w", err)
	}
	if name := page.XMLName.Local; name != "ListVersionsResult" && name != "ListObjectVersionsOutput" {
		return page, fmt.Errorf("the source answered a version listing with the document %q", name)
	}
	page.Elements = slices.DeleteFunc(page.Elements, func(element listedVersion) bool {
		return element.XMLName.Local != "Version" && element.XMLName.Local != "DeleteMarker"
	})
	decodeKey := func(key *string) {
		if page.EncodingType == "url" && err == nil {
			*key, err = url.QueryUnescape(*key)
		}
	}
	decodeKey(&page.NextKeyMarker)
	for index := range page.Elements {
		decodeKey(&page.Elements[index].Key)
	}
	switch {
	case err != nil:
		return page, fmt.Errorf("the source's listing has an invalid key: %w", err)
	case !slices.IsSortedFunc(page.Elements, func(a, b listedVersion) int { return strings.Compare(a.Key, b.Key) }):
		return page, fmt.Errorf("the source's listing is not sorted by key after %q", page.Elements[0].Key)
	case slices.ContainsFunc(page.Elements, func(element listedVersion) bool { return element.Size < 0 }):
		return page, errors.New("the source's listing has a negative size")
	case page.IsTruncated && page.NextKeyMarker == "":
		return page, errors.New("the source's listing is truncated and has no NextKeyMarker")
	}
	return page, nil
}

func (e *listedVersion) convert() Version {
	version := Version{ID: cmp.Or(e.VersionID, record.NullVersionID), ModTime: e.LastModified}
	if version.IsMarker = e.XMLName.Local == "DeleteMarker"; version.IsMarker {
		return version
	}
	version.Size, version.ETag = e.Size, strings.Trim(e.ETag, `"`)
	version.StorageClass, version.HasChecksum = e.StorageClass, e.ChecksumAlgorithm != ""
	if e.UserMetadata != nil {
		version.Attributes = e.parseAttributes()
	}
	return version
}

// parseAttributes returns nil if the listed values are invalid. A HEAD request then decides.
func (e *listedVersion) parseAttributes() *Attributes {
	header := http.Header{}
	for _, element := range e.UserMetadata.Elements {
		header.Set(element.XMLName.Local, element.Value)
	}
	attributes, err := parseLocks(header)
	tags, tagsErr := url.ParseQuery(e.UserTags)
	if err != nil || tagsErr != nil {
		return nil
	}
	for name, values := range tags {
		attributes.Tags = append(attributes.Tags, clustermap.Pair{Name: name, Value: values[0]})
	}
	slices.SortFunc(attributes.Tags, comparePairs)
	return &attributes
}

// ListKeys returns the whole histories of about one page of the keys after after and up to through,
// which is unbounded if empty. isLast is set if the range has no further key. Otherwise there is at least one history.
func (c *Client) ListKeys(ctx context.Context, after, through string) (histories []History, isLast bool, err error) {
	histories, isLast, err = c.listHistories(ctx, "", after, through)
	for index := range histories {
		histories[index].removeRepeats()
	}
	return histories, isLast, err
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

// ListHistory returns the versions of one key, newest first.
func (c *Client) ListHistory(ctx context.Context, key string) ([]Version, error) {
	histories, _, err := c.listHistories(ctx, key, "", key)
	if len(histories) == 0 {
		return nil, err
	}
	return histories[0].Versions, err
}

func (c *Client) listHistories(
	ctx context.Context, prefix, after, through string,
) (histories []History, isLast bool, err error) {
	for keyMarker, versionIDMarker := after, ""; ; {
		var page listingPage
		err := c.call(ctx, newListingRequest(prefix, keyMarker, versionIDMarker, pageVersions),
			func(response *http.Response) (err error) {
				page, err = decodeListing(response)
				if err == nil && page.IsTruncated && page.NextKeyMarker == keyMarker &&
					page.NextVersionIDMarker == versionIDMarker {
					err = fmt.Errorf("the source's listing does not advance past key %q", keyMarker)
				}
				return err
			})
		if err != nil {
			return nil, false, err
		}
		for index := range page.Elements {
			element := &page.Elements[index]
			if through != "" && element.Key > through {
				return histories, true, nil
			}
			if element.Key > after {
				histories = appendListed(histories, element, index == 0)
			}
		}
		if !page.IsTruncated {
			return histories, true, nil
		}
		// The last key may continue on the next page. It is left to the next call, unless it is the only one.
		if len(histories) > 1 {
			return histories[:len(histories)-1], false, nil
		}
		keyMarker, versionIDMarker = page.NextKeyMarker, page.NextVersionIDMarker
	}
}

func appendListed(histories []History, element *listedVersion, startsPage bool) []History {
	if len(histories) == 0 || histories[len(histories)-1].Key != element.Key {
		histories = append(histories, History{Key: element.Key})
	}
	last := &histories[len(histories)-1]
	if startsPage && element.IsLatest { // the marker's version was deleted, and the source has restarted its key
		last.Versions = nil
	}
	last.Versions = append(last.Versions, element.convert())
	return histories
}

// ProbeNextKey returns the first key after marker. It makes one attempt.
func (c *Client) ProbeNextKey(ctx context.Context, marker string) (key string, isFound bool, err error) {
	response, err := c.send(ctx, newListingRequest("", marker, "", 1))
	if err != nil {
		return "", false, err
	}
	page, err := decodeListing(response)
	if err != nil || len(page.Elements) == 0 {
		return "", false, err
	}
	return page.Elements[0].Key, page.Elements[0].Key > marker, nil
}
