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

// emptyBodyETag is the MD5 of no bytes.
const emptyBodyETag = "d41d8cd98f00b204e9800998ecf8427e"

// Version is a listed version or delete marker.
type Version struct {
	ID           string // record.NullVersionID for the null version
	ModTime      time.Time
	IsMarker     bool
	IsLatest     bool // according to the listing
	Size         int64
	ETag         string // without quotes
	StorageClass string
	HasChecksum  bool // the listing names a checksum algorithm
	IsEncrypted  bool // according to the listing; only MinIO's shows it
	// IsUnlisted is set if a HEAD request supplied these fields. ModTime is then in whole seconds, or zero.
	IsUnlisted bool
	// HasScannedTime is set if a manifest has replaced such a ModTime by the one that a listing would show.
	HasScannedTime bool
	// Attributes is nil unless the listing shows tags and locks, as MinIO's does.
	Attributes *Attributes

	acceptsGzip bool // an earlier read has found that the source transcodes the body
}

// History is all versions of one key in the listing's order, which most stores make newest first.
type History struct {
	Key      string
	Versions []Version
	// ListedVersions has the listing's own order if orderHistories has changed that of Versions. Otherwise it is nil.
	ListedVersions []Version
	// IsOrderUnproven is set if the listing may have moved markers past versions, and relistKey could not undo that.
	IsOrderUnproven bool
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
	NextVersionIDMarker string   `xml:"NextVersionIdMarker"`
	CommonPrefixes      []string `xml:"CommonPrefixes>Prefix"`
	// Elements keeps versions and markers in one list, in the source's order.
	Elements []listedVersion `xml:",any"`

	server            string // the response's Server header
	hadGroupedMarkers bool   // ungroupMarkers has sorted Elements
}

// isFromMinIO also recognizes MinIO's extensions, because a proxy may replace the Server header.
func (p *listingPage) isFromMinIO() bool {
	return strings.HasPrefix(p.server, "MinIO") || strings.Contains(p.NextKeyMarker, minIOCacheTag) ||
		slices.ContainsFunc(p.Elements, func(element listedVersion) bool { return element.UserMetadata != nil })
}

func (p *listingPage) getNextCursor() Cursor {
	return Cursor{clustermap.KeyBound(p.NextKeyMarker), p.NextVersionIDMarker}
}

type listingQuery struct {
	delimiter   string
	prefix      string
	cursor      Cursor
	maxVersions int
	mayBeStale  bool // a refusal is returned without a retry, because the caller can find another cursor
	isPreview   bool // the caller needs only keys and sizes
}

func newListingRequest(q listingQuery) *request {
	query := url.Values{"versions": {""}, "encoding-type": {"url"}, "max-keys": {strconv.Itoa(q.maxVersions)}}
	optional := map[string]string{
		"prefix": q.prefix, "delimiter": q.delimiter,
		"key-marker": string(q.cursor.KeyMarker), "version-id-marker": q.cursor.VersionIDMarker,
	}
	for name, value := range optional {
		if value != "" {
			query.Set(name, value)
		}
	}
	return &request{method: http.MethodGet, query: query, returnsRefusal: q.mayBeStale}
}

// listPage returns one page, with its keys and its NextKeyMarker decoded.
func (c *Client) listPage(ctx context.Context, query listingQuery) (page listingPage, err error) {
	r := newListingRequest(query)
	if !query.isPreview {
		r.query.Set("metadata", "true") // MinIO's extension, which other stores ignore
	}
	err = c.call(ctx, r, func(response *http.Response) (err error) {
		page, err = decodeListing(response)
		// MinIO uses metadata names as element names, even those that XML forbids.
		if _, isSyntaxError := errors.AsType[*xml.SyntaxError](err); isSyntaxError {
			page, err = c.sendListing(ctx, newListingRequest(query))
		}
		// MinIO lists in order, also behind a proxy that hides its name. It would fill a cache for each relisted key.
		if err == nil && (page.interleavesMarkers() || page.isFromMinIO() || query.cursor.IsCached()) {
			c.interleavesMarkers.Store(true)
		}
		if err == nil && page.hasMarkerBeforeVersion() {
			c.listsMarkerBeforeVersion.Store(true)
		}
		if err == nil && page.IsTruncated {
			page.NextKeyMarker, err = c.decodeMarker(ctx, query, &page)
		}
		if err == nil && page.IsTruncated && page.getNextCursor() == query.cursor {
			return fmt.Errorf("the source's listing does not advance past key %q", query.cursor.KeyMarker)
		}
		return cmp.Or(err, page.checkContiguous(query.cursor))
	})
	return page, err
}

func (c *Client) sendListing(ctx context.Context, r *request) (listingPage, error) {
	response, err := c.send(ctx, r)
	if err != nil {
		return listingPage{}, err
	}
	return decodeListing(response)
}

// decodeMarker returns the bytes of a page's NextKeyMarker. AWS encodes it like the keys, and Ceph RGW 16 does not.
// The page's last key nearly always shows which is the case. Otherwise the same page without encoding does.
func (c *Client) decodeMarker(ctx context.Context, query listingQuery, page *listingPage) (string, error) {
	raw := page.NextKeyMarker
	decoded, decodeErr := url.QueryUnescape(raw)
	if mayBeEncoded := page.EncodingType == "url" && decodeErr == nil && decoded != raw; !mayBeEncoded {
		return raw, nil
	}
	if count := len(page.Elements); count > 0 {
		switch lastKey := page.Elements[count-1].Key; {
		case raw == lastKey:
			return raw, nil
		case decoded == lastKey || strings.HasPrefix(decoded, lastKey+"["): // MinIO appends its cache's ID
			return decoded, nil
		}
	}
	r := newListingRequest(query)
	r.query.Del("encoding-type")
	unencoded, err := c.sendListing(ctx, r)
	if marker := unencoded.NextKeyMarker; err != nil || marker == raw || marker == decoded {
		return marker, err
	}
	return decoded, nil // the marker is a token that differs in each answer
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
	page.server = response.Header.Get("Server")
	for index := 0; index < len(page.Elements) && page.EncodingType == "url" && err == nil; index++ {
		page.Elements[index].Key, err = url.QueryUnescape(page.Elements[index].Key)
	}
	for index := 0; index < len(page.CommonPrefixes) && page.EncodingType == "url" && err == nil; index++ {
		page.CommonPrefixes[index], err = url.QueryUnescape(page.CommonPrefixes[index])
	}
	switch {
	case err != nil:
		return page, fmt.Errorf("the source's listing has an invalid key: %w", err)
	case !page.ungroupMarkers():
		return page, fmt.Errorf("the source's listing is not sorted by key after %q", page.Elements[0].Key)
	case slices.ContainsFunc(page.Elements, func(element listedVersion) bool { return element.Size < 0 }):
		return page, errors.New("the source's listing has a negative size")
	case page.IsTruncated && page.NextKeyMarker == "":
		return page, errors.New("the source's listing is truncated and has no NextKeyMarker")
	}
	return page, nil
}

func (e *listedVersion) convert() Version {
	version := Version{ID: cmp.Or(e.VersionID, record.NullVersionID), ModTime: e.LastModified, IsLatest: e.IsLatest}
	if version.IsMarker = e.XMLName.Local == "DeleteMarker"; version.IsMarker {
		return version
	}
	version.Size, version.ETag = e.Size, strings.Trim(e.ETag, `"`)
	if e.Size == 0 && e.ETag == `""` { // SeaweedFS 4.18 lists an empty null version so, and GET has this ETag
		version.ETag = emptyBodyETag
	}
	version.StorageClass, version.HasChecksum = e.StorageClass, e.ChecksumAlgorithm != ""
	if e.UserMetadata != nil {
		header := http.Header{}
		for _, element := range e.UserMetadata.Elements {
			header.Set(element.XMLName.Local, element.Value)
		}
		version.Attributes, version.IsEncrypted = e.parseAttributes(header), describeEncryption(header) != ""
	}
	return version
}

// parseAttributes returns nil if the listed values are invalid. A HEAD request then decides.
func (e *listedVersion) parseAttributes(header http.Header) *Attributes {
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
