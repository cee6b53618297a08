package s3client

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"html"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Exchange sends the request with an XML document (which may be empty) as its
// body, and returns the response's document.
func (c *Conn) Exchange(request Request, document string) ([]byte, error) {
	if document != "" {
		digest := md5.Sum([]byte(document))
		request.Headers = append(slices.Clip(request.Headers),
			Field{"content-md5", base64.StdEncoding.EncodeToString(digest[:])})
		request.Body, request.BodyLength = strings.NewReader(document), int64(len(document))
	}
	response, err := c.Do(&request)
	if err != nil {
		return nil, err
	}
	return response.ReadDocument()
}

// FindText returns the text of the first element with the given name, or "".
func FindText(document []byte, name string) string {
	_, rest, _ := bytes.Cut(document, []byte("<"+name+">"))
	text, _, _ := bytes.Cut(rest, []byte("<"))
	return html.UnescapeString(string(text))
}

// TrimETag removes the quotation marks, literal or XML-escaped, around an ETag.
func TrimETag(etag []byte) []byte {
	for _, quote := range [...]string{`"`, "&#34;", "&quot;"} {
		if inner, found := bytes.CutPrefix(etag, []byte(quote)); found {
			return bytes.TrimSuffix(inner, []byte(quote))
		}
	}
	return etag
}

// ListEntry is one version or delete marker. Its slices are valid only during the callback.
type ListEntry struct {
	Key          []byte
	VersionID    []byte
	ETag         []byte // without quotation marks
	StorageClass []byte
	LastModified time.Time
	Size         int64
	IsLatest     bool
	IsMarker     bool
}

// ListCursor is the position of a paged ListObjectVersions.
type ListCursor struct {
	Prefix          string
	Delimiter       string
	KeyMarker       string
	VersionIDMarker string
	Done            bool // the last page has been read
}

// ListVersions reads the page at the cursor, calls visit for each entry, and
// returns the cursor of the next page.
func (c *Conn) ListVersions(bucket string, cursor ListCursor, visit func(*ListEntry)) (ListCursor, error) {
	query := slices.DeleteFunc([]Field{
		{"delimiter", cursor.Delimiter}, {"key-marker", cursor.KeyMarker},
		{"prefix", cursor.Prefix}, {"version-id-marker", cursor.VersionIDMarker},
	}, func(field Field) bool { return field.Value == "" })
	document, err := c.Exchange(
		Request{Method: http.MethodGet, Bucket: bucket, Query: append(query, Field{Name: "versions"})}, "")
	if err != nil {
		return cursor, err
	}
	return parseListing(document, cursor, visit)
}

// parseListing scans tags in one pass: encoding/xml would cost more than the
// server spends to produce the page.
func parseListing(document []byte, cursor ListCursor, visit func(*ListEntry)) (ListCursor, error) {
	next := ListCursor{Prefix: cursor.Prefix, Delimiter: cursor.Delimiter, Done: true}
	var entry ListEntry
	var err error
	for len(document) > 0 && err == nil {
		var tag, text []byte
		tag, document, _ = bytes.Cut(document, []byte(">"))
		text, document, _ = bytes.Cut(document, []byte("<"))
		switch string(tag) {
		case "Version", "DeleteMarker":
			entry = ListEntry{IsMarker: tag[0] == 'D'}
		case "/Version", "/DeleteMarker":
			visit(&entry)
		case "Key":
			entry.Key = unescapeText(text)
		case "VersionId":
			entry.VersionID = unescapeText(text)
		case "ETag":
			entry.ETag = TrimETag(text)
		case "StorageClass":
			entry.StorageClass = text
		case "IsLatest":
			entry.IsLatest = string(text) == "true"
		case "Size":
			entry.Size, err = strconv.ParseInt(string(text), 10, 64)
		case "LastModified":
			err = entry.LastModified.UnmarshalText(text)
		case "IsTruncated":
			next.Done = string(text) != "true"
		case "NextKeyMarker":
			next.KeyMarker = string(unescapeText(text))
		case "NextVersionIdMarker":
			next.VersionIDMarker = string(unescapeText(text))
		case "/ListVersionsResult":
			if !next.Done && (next.KeyMarker == "" || next == cursor) {
				return cursor, fmt.Errorf("truncated listing does not advance past key marker %q", cursor.KeyMarker)
			}
			return next, nil
		}
	}
	if err == nil {
		err = errors.New("no closing ListVersionsResult tag")
	}
	return cursor, fmt.Errorf("malformed listing: %w", err)
}

func unescapeText(text []byte) []byte {
	if bytes.IndexByte(text, '&') < 0 {
		return text
	}
	return []byte(html.UnescapeString(string(text)))
}
