package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/poolstore/poolstore/internal/bench/history"
	"github.com/poolstore/poolstore/internal/bench/s3client"
)

const compareChunkSize = 128 << 10

var errForeignKey = errors.New(
	"the listing has a key outside the requested prefix, or one that poolbench did not write")

// readRequest is a GET or HEAD.
type readRequest struct {
	history.Identity // an empty VersionID reads the latest version
	method           string
	offset, end      int64 // a range, if end is not 0
	verifyETag       bool  // also compute the body's MD5
}

// readVersion sends the request, compares the response with the content that it
// claims to be, and describes it. The audit checks that claim.
func (w *worker) readVersion(read readRequest) (history.Event, error) {
	event := w.beginEvent(history.ReadVersion, history.Version{Key: read.Key, VersionID: read.VersionID})
	if read.VersionID == "" {
		event.Kind = history.ReadLatest
	}
	request := w.prepareRequest(read.method, read.Key, read.VersionID)
	if read.end != 0 {
		request.Headers = append(request.Headers,
			field{Name: "range", Value: fmt.Sprintf("bytes=%d-%d", read.offset, read.end-1)})
	}
	response, err := w.conn.Do(request)
	event.End = w.readClock()
	absent := isNotFound(err)
	switch {
	case err == nil:
		describeVersion(&event, response)
		if read.method == http.MethodGet {
			err = w.compareBody(&event, response, read)
		}
	case (absent || s3client.GetStatus(err) == http.StatusMethodNotAllowed) &&
		string(response.GetHeader("x-amz-delete-marker")) == "true" && response.GetHeader(versionIDHeader) != nil:
		event.Flags, event.VersionID, err = history.Marker, string(response.GetHeader(versionIDHeader)), nil
	case absent:
		event.Outcome, err = history.NotFound, nil
	}
	return event, err
}

func describeVersion(event *history.Event, response *s3client.Response) {
	etag := response.GetHeader("etag")
	event.ETag, event.Size = hashETag(etag), response.ContentLength
	var sizeErr, contentErr error
	if _, total, isRange := bytes.Cut(response.GetHeader("content-range"), []byte("/")); isRange {
		event.Size, sizeErr = strconv.ParseInt(string(total), 10, 64)
	}
	event.Content, contentErr = strconv.ParseUint(string(response.GetHeader(contentHeader)), 16, 64)
	modified, timeErr := time.Parse(http.TimeFormat, string(response.GetHeader("last-modified")))
	event.Modified = modified.UnixMilli()
	versionID := response.GetHeader(versionIDHeader)
	if event.Kind == history.ReadLatest {
		event.VersionID = string(versionID)
	}
	if sizeErr != nil || contentErr != nil || timeErr != nil || event.VersionID != string(versionID) {
		event.Flags |= history.BadMetadata
	}
	for _, header := range getDerivedHeaders(event.Content) {
		if string(response.GetHeader(header.Name)) != header.Value {
			event.Flags |= history.BadMetadata
		}
	}
	if bytes.IndexByte(etag, '-') >= 0 {
		event.Flags |= history.Multipart
	}
	if string(response.GetHeader("x-amz-object-lock-mode")) == "GOVERNANCE" &&
		string(response.GetHeader("x-amz-object-lock-legal-hold")) == "ON" &&
		bytes.HasPrefix(response.GetHeader("x-amz-object-lock-retain-until-date"), []byte(retainUntil)) {
		event.Flags |= history.Locked
	}
}

func (w *worker) compareBody(event *history.Event, response *s3client.Response, read readRequest) error {
	if read.end == 0 {
		read.end = event.Size
	}
	if response.ContentLength != read.end-read.offset {
		event.Flags |= history.BadBody
		return nil
	}
	for offset := read.offset; offset < read.end; offset += compareChunkSize {
		length := int(min(read.end-offset, compareChunkSize))
		w.actual, w.expected = slices.Grow(w.actual[:0], length)[:length], slices.Grow(w.expected[:0], length)[:length]
		if _, err := io.ReadFull(response, w.actual); err != nil {
			return fmt.Errorf("read body: %w", err)
		}
		fillBody(w.expected, event.Content, offset)
		if !bytes.Equal(w.actual, w.expected) {
			event.Flags |= history.BadBody
		}
	}
	if read.verifyETag && event.ETag != computeETag(&event.Version, w.config.Workload.Upload.getPartSize()) {
		event.Flags |= history.BadBody
	}
	return nil
}

func (w *worker) readTags(identity history.Identity) (history.Event, error) {
	event := w.beginEvent(history.ReadTags, history.Version{Key: identity.Key, VersionID: identity.VersionID})
	document, err := w.conn.Exchange(
		*w.prepareRequest(http.MethodGet, identity.Key, identity.VersionID, field{Name: "tagging"}), "")
	event.End = w.readClock()
	if isNotFound(err) {
		event.Kind, event.Outcome, err = history.ReadVersion, history.NotFound, nil
	} else if s3client.FindText(document, "Key") == "revision" {
		event.Content, err = strconv.ParseUint(s3client.FindText(document, "Value"), 16, 64)
	}
	return event, err
}

// listing is a paged ListObjectVersions from one key to the end of its partition.
type listing struct {
	event  history.Event
	cursor s3client.ListCursor
}

func (w *worker) beginListing(from history.Key) *listing {
	l := &listing{event: w.beginEvent(history.List, history.Version{Key: from})}
	l.cursor.Prefix = w.getPartitionPrefix(from.GetPartition())
	if first, _ := history.GetKeyRange(from.GetPartition()); from > first {
		l.cursor.KeyMarker = w.formatKey(from - 1)
	}
	return l
}

// readPage adds one page to the listing, or leaves it unchanged on failure.
func (w *worker) readPage(l *listing) error {
	partition, entries := l.event.Key.GetPartition(), l.event.Entries
	var keyErr error
	next, err := w.conn.ListVersions(w.config.Bucket, l.cursor, func(entry *s3client.ListEntry) {
		key, ok := w.parseKey(entry.Key)
		if !ok || key.GetPartition() != partition {
			keyErr = fmt.Errorf("%w: %q", errForeignKey, entry.Key)
		}
		entries = append(entries, describeEntry(key, entry))
	})
	err = errors.Join(err, keyErr)
	if err != nil {
		return err
	}
	l.cursor, l.event.Entries, l.event.End = next, entries, w.readClock()
	l.event.Flags, l.event.LastKey = history.Truncated, l.event.Key
	if next.Done {
		_, l.event.LastKey = history.GetKeyRange(partition)
		l.event.Flags = 0
	} else if len(entries) > 0 {
		l.event.LastKey = entries[len(entries)-1].Key
	}
	return nil
}

func describeEntry(key history.Key, entry *s3client.ListEntry) history.Version {
	version := history.Version{Key: key, VersionID: string(entry.VersionID), Modified: entry.LastModified.UnixMilli()}
	if entry.IsLatest {
		version.Flags |= history.Latest
	}
	if entry.IsMarker {
		version.Flags |= history.Marker
		return version
	}
	version.ETag, version.Size = hashETag(entry.ETag), entry.Size
	if len(entry.StorageClass) > 0 && string(entry.StorageClass) != "STANDARD" {
		version.Flags |= history.Tiered
	}
	return version
}
