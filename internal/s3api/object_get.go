package s3api

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/socket"
)

// selection is the part of a body that a request reads.
type selection struct {
	offset, length int64
	isPartial      bool         // the response is 206, even if it has the whole body
	part           *record.Part // set if the request named a part of a multipart version
}

// getObject serves GetObject and HeadObject.
func (h *Handler) getObject(r *request) error {
	// Otherwise anyone could make a browser run a public object as a page of this origin.
	for name := range r.query {
		if r.identity.IsAnonymous() && strings.HasPrefix(name, "response-") {
			return errInvalidRequest.withMessage("The parameter %.64q needs a signed request.", name)
		}
	}
	version, err := h.findRequestedVersion(r)
	if err != nil {
		return err
	}
	if version.ReplicationStatus != "" {
		r.setHeader("X-Amz-Replication-Status", version.ReplicationStatus)
	}
	etag := version.ETag()
	r.setHeader("ETag", quoteETag(etag))
	r.setHeader("Last-Modified", formatHTTPTime(time.Unix(0, version.ModTime)))
	conditions := parseReadConditions(r, "")
	conditions.ifMatch = cmp.Or(r.query.Get(auth.IfMatchParameter), conditions.ifMatch)
	switch conditions.evaluate(etag, version.ModTime) {
	case http.StatusPreconditionFailed:
		return errPreconditionFailed
	case http.StatusNotModified:
		r.setStoredHeaders(version.Headers)
		return r.writeStatus(http.StatusNotModified)
	}
	selected, err := selectBytes(r, version, etag)
	if err != nil {
		return err
	}
	if r.Method == http.MethodHead || selected.length == 0 {
		h.startObjectResponse(r, version, selected)
		return nil
	}
	if version.Body == nil || version.IsTransformed() {
		return h.streamBody(r, version, selected)
	}
	h.startObjectResponse(r, version, selected)
	_, err = r.Write(version.Body[selected.offset:][:selected.length])
	return err
}

func (h *Handler) streamBody(r *request, version *catalog.Version, selected selection) error {
	if version.IsTiered() && len(version.Location) == 0 {
		socket.SetCountsAsBacklog(r.Context(), false)
	}
	if err := h.admission.reserveRead(r, version, selected.length); err != nil {
		return err
	}
	body, err := h.objects.OpenBody(r.Context(), version, selected.offset, selected.length)
	if err != nil {
		return err
	}
	// Close only releases buffers; io.Copy reports every failure of the read.
	defer func() { _ = body.Close() }()
	_, err = io.Copy(writerFunc(func(data []byte) (int, error) {
		// The response starts with the first byte, so that an unreadable body gets an error status.
		if r.status == 0 {
			h.startObjectResponse(r, version, selected)
		}
		return r.Write(data)
	}), body)
	return err
}

type writerFunc func(data []byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func (h *Handler) startObjectResponse(r *request, version *catalog.Version, selected selection) {
	r.setHeader("Accept-Ranges", "bytes")
	r.setHeader("Content-Length", strconv.FormatInt(selected.length, 10))
	r.setStoredHeaders(version.Headers)
	r.isolatePage()
	r.setMutableHeaders(&version.Mutable)
	r.setEncryptionHeaders(version.Transform.Key)
	if !r.query.Has("versionId") {
		r.setExpirationHeader(h.getCurrentLifecycle(r), &version.Record)
	}
	if strings.EqualFold(r.getHeader("X-Amz-Checksum-Mode"), "ENABLED") {
		if selected.part != nil && len(selected.part.Checksum) > 0 && version.Checksum.Algorithm != record.ChecksumNone {
			r.setChecksumHeaders(record.Checksum{Algorithm: version.Checksum.Algorithm, Value: selected.part.Checksum}, 0)
			r.setHeader("X-Amz-Checksum-Type", formatChecksumType(version.Checksum))
		} else if selected.length == version.Size {
			r.setChecksumHeaders(getVersionChecksum(&version.Immutable), len(version.Parts))
		}
	}
	if selected.part != nil {
		r.setHeader("X-Amz-Mp-Parts-Count", strconv.Itoa(len(version.Parts)))
	}
	if !selected.isPartial {
		r.startResponse(http.StatusOK)
		return
	}
	r.setHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, version.Size))
	r.startResponse(http.StatusPartialContent)
}

// passiveContentType matches the types that a browser never runs as a page. It does not show them in a sandbox.
var passiveContentType = regexp.MustCompile(`^((video|audio)/[\w.-]+|application/pdf)$`)

// isolatePage gives an object that a browser can navigate to an origin of its own, so that its scripts cannot
// read a token that the console has stored. A virtual-hosted bucket already has one.
func (r *request) isolatePage() {
	isNavigable := r.identity.IsAnonymous() || r.identity.Presigned
	if isNavigable && r.hostBucket == "" && !passiveContentType.MatchString(r.writer.Header().Get("Content-Type")) {
		r.setHeader("Content-Security-Policy", "sandbox allow-scripts allow-forms allow-popups allow-downloads")
	}
}

func selectBytes(r *request, version *catalog.Version, etag string) (selection, error) {
	rangeHeader := r.getHeader("Range")
	if r.query.Has("partNumber") {
		if rangeHeader != "" {
			return selection{}, errInvalidRequest.withMessage("The Range header and the partNumber parameter exclude each other.")
		}
		return selectPart(r, version)
	}
	first, last, valid := parseRange(rangeHeader)
	// An If-Range date never matches: several versions can have the same second.
	if ifRange := r.getHeader("If-Range"); !valid || ifRange != "" && ifRange != quoteETag(etag) {
		return selection{length: version.Size}, nil
	}
	if first < 0 {
		first, last = max(version.Size-last, 0), version.Size-1
	} else if last < 0 || last >= version.Size {
		last = version.Size - 1
	}
	if first > last {
		r.setHeader("Content-Range", "bytes */"+strconv.FormatInt(version.Size, 10))
		return selection{}, errInvalidRange
	}
	return selection{offset: first, length: last - first + 1, isPartial: true}, nil
}

// parseRange parses "bytes=FIRST-LAST". One of the bounds may be omitted, which gives -1.
func parseRange(text string) (first, last int64, valid bool) {
	bounds, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(bounds, "-")
	first, firstValid := parseRangeBound(firstText)
	last, lastValid := parseRangeBound(lastText)
	return first, last, hasUnit && hasHyphen && firstValid && lastValid && max(first, last) >= 0 && (last < 0 || first <= last)
}

func parseRangeBound(text string) (int64, bool) {
	if text == "" {
		return -1, true
	}
	bound, err := strconv.ParseUint(text, 10, 63)
	return int64(bound), err == nil
}

// selectPart takes partNumber as a position from 1, because SDKs download the parts from 1 to their count. The
// stored numbers are those of the upload, or of an import's source, and may have gaps.
func selectPart(r *request, version *catalog.Version) (selection, error) {
	number, err := parsePartNumber(r.query.Get("partNumber"))
	if err != nil {
		return selection{}, err
	}
	index, partCount := int(number)-1, max(len(version.Parts), 1)
	if index >= partCount {
		return selection{}, errInvalidPart.withMessage("The version has no part with the number %d; it has %d parts.", number, partCount)
	}
	selected := selection{length: version.Size}
	if len(version.Parts) > 0 {
		for _, part := range version.Parts[:index] {
			selected.offset += part.Size
		}
		selected.part = &version.Parts[index]
		selected.length = selected.part.Size
	}
	selected.isPartial = selected.length > 0
	return selected, nil
}
