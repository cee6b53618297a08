package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// Attributes is what can change in a version without showing in a plain listing: its locks, and its tags sorted by
// name.
type Attributes = record.Mutable

func comparePairs(a, b clustermap.Pair) int { return strings.Compare(a.Name, b.Name) }

func parseRetentionMode(text string) (clustermap.RetentionMode, error) {
	index := slices.Index([]string{"", "GOVERNANCE", "COMPLIANCE"}, strings.ToUpper(text))
	if index < 0 {
		return 0, fmt.Errorf("retention mode %q is unknown", text)
	}
	return clustermap.RetentionMode(index), nil
}

func parseLocks(header http.Header) (attributes Attributes, err error) {
	hold := strings.ToUpper(header.Get("X-Amz-Object-Lock-Legal-Hold"))
	attributes.LegalHold, attributes.IsLegalHoldReleased = hold == "ON", hold == "OFF"
	attributes.RetentionMode, err = parseRetentionMode(header.Get("X-Amz-Object-Lock-Mode"))
	if attributes.RetentionMode == clustermap.RetentionNone {
		return attributes, err
	}
	retainUntil, err := time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
	attributes.RetainUntil = retainUntil.UnixMilli()
	return attributes, err
}

type taggingDocument struct {
	Tags []struct{ Key, Value string } `xml:"TagSet>Tag"`
}

func newSubresourceRequest(key, versionID, subresource string) *request {
	r := newVersionRequest(http.MethodGet, key, versionID)
	r.query.Set(subresource, "")
	return r
}

// completeAttributes returns the attributes of a version, given the headers of its GET or HEAD.
func (c *Client) completeAttributes(
	ctx context.Context, key, versionID string, header http.Header,
) (Attributes, error) {
	attributes, err := parseLocks(header)
	if err != nil {
		return attributes, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if cmp.Or(header.Get("X-Amz-Tagging-Count"), "0") == "0" {
		return attributes, nil
	}
	document, err := getDocument[taggingDocument](ctx, c, newSubresourceRequest(key, versionID, "tagging"))
	for _, tag := range document.Tags {
		attributes.Tags = append(attributes.Tags, clustermap.Pair{Name: tag.Key, Value: tag.Value})
	}
	slices.SortFunc(attributes.Tags, comparePairs)
	return attributes, classifyAbsence(err)
}

// classifyAbsence turns the answer that a listed version is absent or replaced into ErrChanged.
func classifyAbsence(err error) error {
	switch answer := getStatusError(err); answer.status {
	case http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusPreconditionFailed:
		return fmt.Errorf("%w: %w", ErrChanged, answer)
	}
	return err
}

// ReadAttributes returns the tags and locks of a version. It costs a HEAD request, and one more if there are tags.
func (c *Client) ReadAttributes(ctx context.Context, key, versionID string) (Attributes, error) {
	header, err := c.getHeader(ctx, newVersionRequest(http.MethodHead, key, versionID))
	if err != nil {
		return Attributes{}, classifyAbsence(err)
	}
	return c.completeAttributes(ctx, key, versionID, header)
}

// FindVersion looks up a version that the listing omits, or the key's latest if versionID
// is empty. It returns nil only if the store itself has answered that there is none.
func (c *Client) FindVersion(ctx context.Context, key, versionID string) (*Version, error) {
	// The answer to a HEAD request has no error code, so it cannot be told from that of a misrouted proxy.
	get := newVersionRequest(http.MethodGet, key, versionID)
	get.header.Set("Range", "bytes=0-0")
	_, err := c.getHeader(ctx, get)
	answer := getStatusError(err)
	markerID := cmp.Or(answer.header.Get("X-Amz-Version-Id"), record.NullVersionID)
	switch {
	case answer.status == http.StatusMethodNotAllowed && versionID != "":
		return describeUnlisted(versionID, answer.header, true), nil
	case answer.header.Get("X-Amz-Delete-Marker") == "true" && (versionID == "" || versionID == markerID):
		return describeUnlisted(markerID, answer.header, true), nil
	case answer.isAbsent():
		return nil, nil
	case err != nil && !errors.Is(err, ErrUnreadable): // an empty or archived version has no first byte
		return nil, err
	}
	header, err := c.getHeader(ctx, newVersionRequest(http.MethodHead, key, versionID))
	if err != nil {
		return nil, err
	}
	return describeUnlisted(cmp.Or(versionID, header.Get("X-Amz-Version-Id"), record.NullVersionID), header, false), nil
}

func describeUnlisted(id string, header http.Header, isMarker bool) *Version {
	version := &Version{ID: id, IsMarker: isMarker, IsUnlisted: true}
	version.ModTime, _ = http.ParseTime(header.Get("Last-Modified")) // MinIO gives none for a marker
	if !isMarker {
		version.Size, _ = strconv.ParseInt(header.Get("Content-Length"), 10, 64) // OpenBody checks it
		version.ETag = strings.Trim(header.Get("ETag"), `"`)
	}
	return version
}
