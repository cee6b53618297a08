package s3api

import (
	"bytes"
	"encoding/xml"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	ownerFields  = "<ID>" + ownerID + "</ID><DisplayName>" + ownerID + "</DisplayName>"
	ownerElement = "<Owner>" + ownerFields + "</Owner>"
)

// listEncoder appends the XML of a listing directly, because encoding/xml would
// cost more than reading the entries. See journal/s3-http-layer.md.
type listEncoder struct {
	page      *catalog.ListPage
	rootName  string
	urlEncode bool
	buffer    []byte
}

var listEncoders = sync.Pool{New: func() any { return new(listEncoder) }}

func newListEncoder(page *catalog.ListPage, rootName string, urlEncode bool) *listEncoder {
	encoder := listEncoders.Get().(*listEncoder)
	*encoder = listEncoder{page: page, rootName: rootName, urlEncode: urlEncode, buffer: encoder.buffer[:0]}
	encoder.appendMarkup(xml.Header+"<", rootName, ` xmlns="`+xmlNamespace+`">`)
	return encoder
}

// writeResponse appends the common prefixes, sends the document and releases the encoder.
func (e *listEncoder) writeResponse(r *request) error {
	for _, prefix := range e.page.CommonPrefixes {
		e.appendMarkup("<CommonPrefixes>")
		e.appendKey("Prefix", prefix)
		e.appendMarkup("</CommonPrefixes>")
	}
	e.appendMarkup("</", e.rootName, ">")
	e.page = nil
	defer listEncoders.Put(e)
	return r.writeDocument(http.StatusOK, e.buffer)
}

func (e *listEncoder) appendMarkup(fragments ...string) {
	for _, fragment := range fragments {
		e.buffer = append(e.buffer, fragment...)
	}
}

// appendText appends an element. Control characters become character references, as on
// AWS; xml.EscapeText would replace them, and so list a key that does not exist.
func (e *listEncoder) appendText(name, text string) {
	e.appendMarkup("<", name, ">")
	start := 0
	for index := range len(text) {
		if char := text[index]; char < ' ' || char == '<' || char == '>' || char == '&' {
			e.appendMarkup(text[start:index], "&#", strconv.Itoa(int(char)), ";")
			start = index + 1
		}
	}
	e.appendMarkup(text[start:], "</", name, ">")
}

// appendKey appends an element to which encoding-type applies.
func (e *listEncoder) appendKey(name, key string) {
	if !e.urlEncode {
		e.appendText(name, key)
		return
	}
	e.appendMarkup("<", name, ">")
	e.buffer = auth.AppendEscapedPath(e.buffer, key)
	e.appendMarkup("</", name, ">")
}

// appendPrefix appends the request's prefix. botocore does not decode that of ListObjects, so
// there a line feed stays literal, which is valid XML and means the same to a client that decodes.
func (e *listEncoder) appendPrefix(prefix string, keepsLineFeeds bool) {
	start := len(e.buffer)
	e.appendKey("Prefix", prefix)
	if keepsLineFeeds && e.urlEncode {
		e.buffer = append(e.buffer[:start], bytes.ReplaceAll(e.buffer[start:], []byte("%0A"), []byte("\n"))...)
	}
}

func (e *listEncoder) appendTime(name string, nanoseconds int64) {
	e.appendMarkup("<", name, ">")
	e.buffer = appendModTime(e.buffer, nanoseconds)
	e.appendMarkup("</", name, ">")
}

// appendLastModified gives an imported version the milliseconds that its source's listing had.
func (e *listEncoder) appendLastModified(entry *catalog.ListEntry) {
	if !entry.External.HasExternalTime() {
		e.appendTime("LastModified", entry.ModTime)
		return
	}
	e.appendText("LastModified", time.Unix(0, entry.ModTime).UTC().Format("2006-01-02T15:04:05.000Z"))
}

func (e *listEncoder) appendContents(withOwner bool) {
	for index := range e.page.Entries {
		entry := &e.page.Entries[index]
		e.appendMarkup("<Contents>")
		e.appendKey("Key", entry.Key)
		e.appendLastModified(entry)
		e.appendBodyElements(entry)
		if withOwner {
			e.appendMarkup(ownerElement)
		}
		e.appendMarkup("</Contents>")
	}
}

func (e *listEncoder) appendVersions() {
	for index := range e.page.Entries {
		entry, name := &e.page.Entries[index], "Version"
		if entry.Marker {
			name = "DeleteMarker"
		}
		e.appendMarkup("<", name, ">")
		e.appendKey("Key", entry.Key)
		e.appendVersionID(entry)
		e.appendMarkup("<IsLatest>", strconv.FormatBool(entry.IsLatest), "</IsLatest>")
		e.appendLastModified(entry)
		if !entry.Marker {
			e.appendBodyElements(entry)
		}
		e.appendMarkup(ownerElement+"</", name, ">")
	}
}

func (e *listEncoder) appendVersionID(entry *catalog.ListEntry) {
	if entry.Null || entry.External.ID != "" {
		e.appendText("VersionId", record.FormatVersionID(entry.Sequence, entry.Null, entry.External.ID))
		return
	}
	e.appendMarkup("<VersionId>")
	e.buffer = entry.Sequence.AppendID(e.buffer)
	e.appendMarkup("</VersionId>")
}

func (e *listEncoder) appendUploads() {
	for index := range e.page.Entries {
		entry := &e.page.Entries[index]
		e.appendMarkup("<Upload>")
		e.appendKey("Key", entry.Key)
		e.appendText("UploadId", entry.Sequence.FormatID())
		e.appendTime("Initiated", entry.ModTime)
		e.appendText("StorageClass", standardStorageClass)
		e.appendChecksumElements(entry)
		e.appendMarkup("<Initiator>" + ownerFields + "</Initiator>" + ownerElement + "</Upload>")
	}
}

func (e *listEncoder) appendBodyElements(entry *catalog.ListEntry) {
	if entry.External.OpaqueETag != "" {
		e.appendText("ETag", quoteETag(entry.External.OpaqueETag))
	} else {
		e.appendMarkup(`<ETag>"`)
		e.buffer = entry.AppendETag(e.buffer)
		e.appendMarkup(`"</ETag>`)
	}
	e.appendMarkup("<Size>")
	e.buffer = strconv.AppendInt(e.buffer, entry.Size, 10)
	e.appendMarkup("</Size>")
	e.appendText("StorageClass", getStorageClass(entry.Tiering))
	e.appendChecksumElements(entry)
	if tiering := entry.Tiering; tiering != nil && (tiering.RestoreOngoing || tiering.IsRestored()) {
		e.appendMarkup("<RestoreStatus>")
		e.appendText("IsRestoreInProgress", strconv.FormatBool(tiering.RestoreOngoing))
		if !tiering.RestoreOngoing {
			e.appendTime("RestoreExpiryDate", tiering.RestoreExpiry*int64(time.Millisecond))
		}
		e.appendMarkup("</RestoreStatus>")
	}
}

func (e *listEncoder) appendChecksumElements(entry *catalog.ListEntry) {
	if entry.Algorithm != record.ChecksumNone {
		e.appendText("ChecksumAlgorithm", checksum.GetName(entry.Algorithm))
		e.appendText("ChecksumType", formatChecksumType(record.Checksum{Algorithm: entry.Algorithm, Composite: entry.Composite}))
	}
}
