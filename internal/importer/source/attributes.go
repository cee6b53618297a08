package source

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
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

const eventHoldHeader = "X-Amz-Object-Lock-Event-Hold"

func parseLocks(header http.Header) (attributes Attributes, err error) {
	if strings.EqualFold(header.Get(eventHoldHeader), "ON") {
		return attributes, errors.New("it has an event hold, which poolstore cannot keep; " +
			"at the source, replace that with a legal hold or a retention date")
	}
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

// completeAttributes returns the attributes that the headers of a version's GET announce. A proxy may
// have removed some, which the ReadAttributes of the next pass then finds.
func (c *Client) completeAttributes(
	ctx context.Context, key, versionID string, header http.Header,
) (Attributes, error) {
	attributes, err := parseLocks(header)
	if err != nil {
		return attributes, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if announcesTags(header) {
		attributes.Tags, err = c.readTags(ctx, key, versionID)
	}
	return attributes, err
}

func announcesTags(header http.Header) bool {
	return cmp.Or(header.Get("X-Amz-Tagging-Count"), "0") != "0"
}

// CompleteTags returns the listed attributes, after asking for the tags if the listing has
// none. MinIO's listing omits them for each key whose GetObjectTagging a policy denies.
func (c *Client) CompleteTags(ctx context.Context, key, versionID string, listed Attributes) (_ *Attributes, err error) {
	if len(listed.Tags) == 0 {
		listed.Tags, err = c.readTags(ctx, key, versionID)
	}
	return &listed, err
}

func (c *Client) readTags(ctx context.Context, key, versionID string) (tags []clustermap.Pair, err error) {
	document, err := getSubresource[taggingDocument](ctx, c, newSubresourceRequest(key, versionID, "tagging"), "Tagging")
	if strings.HasPrefix(getStatusError(err).Code, "NoSuchTagSet") {
		return nil, nil
	}
	for _, tag := range document.Tags {
		tags = append(tags, clustermap.Pair{Name: tag.Key, Value: tag.Value})
	}
	slices.SortFunc(tags, comparePairs)
	return tags, classifyAbsence(err)
}

// getSubresource returns a version's XML document, whose root element has rootName in its name. A store that
// does not know the subresource sends the version's body. That is not downloaded, and counts as HTTP 501.
func getSubresource[Document any](
	ctx context.Context, c *Client, r *request, rootName string,
) (document Document, err error) {
	const maxPrologBytes = 512 // an XML declaration and a root element with its namespace need about 120
	err = c.call(ctx, r, func(response *http.Response) error {
		defer func() { _ = response.Body.Close() }() // Nothing was written, so the error carries no information.
		reader := bufio.NewReaderSize(io.LimitReader(response.Body, maxDocumentBytes), maxPrologBytes)
		prolog, err := reader.Peek(maxPrologBytes)
		switch {
		case err != nil && err != io.EOF:
			return err
		case bytes.Contains(prolog, []byte(rootName)):
			document = *new(Document)
			return xml.NewDecoder(reader).Decode(&document)
		case response.Header.Get("ETag") == "" && len(prolog) > 0: // such as a proxy's page
			return &statusError{status: response.StatusCode, Message: "with no " + rootName + " document"}
		}
		return &statusError{status: http.StatusNotImplemented, Message: "its answer is no " + rootName + " document"}
	})
	return document, err
}

// classifyAbsence turns the answer that a listed version is absent or replaced into ErrChanged.
func classifyAbsence(err error) error {
	switch answer := getStatusError(err); answer.status {
	case http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusPreconditionFailed:
		return fmt.Errorf("%w: %w", ErrChanged, answer)
	}
	return err
}

// ReadAttributes returns the tags and locks of a version whose copy has stored. It asks
// for each attribute that no header states, because a proxy or a store may omit headers.
func (c *Client) ReadAttributes(
	ctx context.Context, key, versionID string, stored *Attributes,
) (attributes Attributes, err error) {
	if c.config.HasObjectLock || stored.LegalHold || stored.IsLegalHoldReleased ||
		stored.RetentionMode != clustermap.RetentionNone {
		if attributes, err = c.readLocks(ctx, key, versionID, stored); err != nil {
			return attributes, classifyAbsence(err)
		}
	}
	attributes.Tags, err = c.readTags(ctx, key, versionID)
	if getStatusError(err).status == http.StatusNotImplemented && len(stored.Tags) == 0 {
		return attributes, nil
	}
	return attributes, err
}

func (c *Client) readLocks(ctx context.Context, key, versionID string, stored *Attributes) (Attributes, error) {
	header, err := c.getHeader(ctx, newVersionRequest(http.MethodHead, key, versionID))
	if err != nil {
		return Attributes{}, err
	}
	if header.Get("X-Amz-Object-Lock-Mode") == "" {
		retention, err := c.readLockDocument(ctx, newSubresourceRequest(key, versionID, "retention"), "Retention")
		if err != nil {
			return Attributes{}, err
		}
		header.Set("X-Amz-Object-Lock-Mode", retention.Mode)
		header.Set("X-Amz-Object-Lock-Retain-Until-Date", retention.RetainUntilDate)
		header.Set(eventHoldHeader, cmp.Or(retention.EventHold, header.Get(eventHoldHeader)))
	}
	if header.Get("X-Amz-Object-Lock-Legal-Hold") == "" {
		hold, err := c.readLockDocument(ctx, newSubresourceRequest(key, versionID, "legal-hold"), "LegalHold")
		if err != nil {
			return Attributes{}, err
		}
		// Some stores answer OFF for a version that never had a hold.
		if strings.EqualFold(hold.Status, "ON") || stored.LegalHold || stored.IsLegalHoldReleased {
			header.Set("X-Amz-Object-Lock-Legal-Hold", hold.Status)
		}
	}
	attributes, err := parseLocks(header)
	if err != nil {
		return attributes, fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return attributes, nil
}

// lockDocument is a retention or a legal hold. It is zero if the version has none.
type lockDocument struct{ Mode, RetainUntilDate, EventHold, Status string }

func (c *Client) readLockDocument(ctx context.Context, r *request, rootName string) (lockDocument, error) {
	document, err := getSubresource[lockDocument](ctx, c, r, rootName)
	switch getStatusError(err).Code {
	case "NoSuchObjectLockConfiguration", "ObjectLockConfigurationNotFoundError", "NoSuchObjectLegalHold":
		return lockDocument{}, nil
	}
	return document, err
}

// hasMissingMetadata reports whether a version has user metadata that the source cannot send in HTTP headers.
func hasMissingMetadata(header http.Header) bool {
	return cmp.Or(header.Get("X-Amz-Missing-Meta"), "0") != "0"
}

// ExplainUnchecked returns why the copy of a version counts as unchecked. hasParts describes that copy.
func (c *Client) ExplainUnchecked(ctx context.Context, key, versionID string, hasParts bool) (string, error) {
	r := newVersionRequest(http.MethodHead, key, versionID)
	r.header.Set("X-Amz-Checksum-Mode", "ENABLED")
	header, err := c.getHeader(ctx, r)
	switch {
	case err != nil:
		return "", classifyAbsence(err)
	case hasMissingMetadata(header):
		return "the source withholds some of its user metadata (x-amz-missing-meta)", nil
	case parseChecksum(header).Composite && !hasParts:
		return "its composite checksum is not kept, because the source does not reveal the parts that it describes", nil
	case hasKMSEncryption(header):
		return "its ETag is no MD5 because of SSE-KMS, and it has no checksum or is stored here as plaintext", nil
	}
	return UncheckedBodyCause, nil
}

// UncheckedBodyCause is the result of ExplainUnchecked if it finds no other.
const UncheckedBodyCause = "no ETag or checksum could check its body"

// ErrDeletePending means that a client has deleted the version, and MinIO keeps it until its replication target has done
// the same. Meanwhile its listings omit the version, and it answers for it, and for its key, as for a delete marker.
var ErrDeletePending = fmt.Errorf("%w: a deleted version of the key waits for the source's own replication", ErrUnreadable)

func isDeletePending(answer *statusError) bool {
	return answer.header.Get("X-Minio-Replication-Delete-Status") != ""
}

// FindVersion looks up a version that the listing omits, or the key's latest if versionID
// is empty. It returns nil only if the store itself has answered that there is none.
func (c *Client) FindVersion(ctx context.Context, key, versionID string) (*Version, error) {
	return c.findVersion(ctx, key, versionID, false)
}

// FindDoubtfulVersion is FindVersion for a version that may be the remains of a failed write.
// A few server errors make it unreadable, where FindVersion repeats its request for minutes.
func (c *Client) FindDoubtfulVersion(ctx context.Context, key, versionID string) (*Version, error) {
	return c.findVersion(ctx, key, versionID, true)
}

func (c *Client) findVersion(ctx context.Context, key, versionID string, isDoubtful bool) (*Version, error) {
	// The answer to a HEAD request has no error code, so it cannot be told from that of a misrouted proxy.
	get := newVersionRequest(http.MethodGet, key, versionID)
	get.header.Set("Range", "bytes=0-0")
	get.isDoubtful = isDoubtful
	_, err := c.getHeader(ctx, get)
	answer := getStatusError(err)
	markerID := cmp.Or(answer.header.Get("X-Amz-Version-Id"), record.NullVersionID)
	switch {
	case isDeletePending(answer):
		return nil, ErrDeletePending
	case answer.status == http.StatusMethodNotAllowed && versionID != "":
		return describeUnlisted(versionID, answer.header, true), nil
	case answer.header.Get("X-Amz-Delete-Marker") == "true" && (versionID == "" || versionID == markerID):
		return describeUnlisted(markerID, answer.header, true), nil
	case answer.isAbsent(): // MinIO also says that of a version whose tier has lost its body, so a HEAD must agree.
	case err != nil && !errors.Is(err, ErrUnreadable): // an empty or archived version has no first byte
		return nil, err
	}
	if isDoubtful && answer.status >= http.StatusInternalServerError {
		return nil, err
	}
	head := newVersionRequest(http.MethodHead, key, versionID)
	head.isDoubtful = isDoubtful
	header, err := c.getHeader(ctx, head)
	if answer.isAbsent() && getStatusError(err).status == http.StatusNotFound {
		return nil, nil
	} else if isDeletePending(getStatusError(err)) {
		return nil, ErrDeletePending
	} else if err != nil {
		return nil, err
	}
	return describeUnlisted(cmp.Or(versionID, header.Get("X-Amz-Version-Id"), record.NullVersionID), header, false), nil
}

func describeUnlisted(id string, header http.Header, isMarker bool) *Version {
	if answeredID := header.Get("X-Amz-Version-Id"); strings.EqualFold(answeredID, id) { // MinIO takes a UUID in either case
		id = answeredID
	}
	version := &Version{ID: id, IsMarker: isMarker, IsUnlisted: true}
	version.ModTime, _ = http.ParseTime(header.Get("Last-Modified")) // MinIO gives none for a marker
	if !isMarker {
		version.Size, _ = strconv.ParseInt(header.Get("Content-Length"), 10, 64) // OpenBody checks it
		version.ETag = strings.Trim(header.Get("ETag"), `"`)
	}
	return version
}
