package main

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	retentionMode = "COMPLIANCE"
	partSize      = 5<<20 + 1
)

var retentionEnd = time.Date(2099, time.January, 1, 0, 0, 0, 0, time.UTC)

// recordOperation times send and appends o to the history.
func (c *client) recordOperation(o *operation, send func()) {
	c.timeOperation(o, send)
	c.recorder.appendEvent(event{Operation: o})
}

// timeOperation times send. If the write is refused as overtaken, it records that attempt and sends it again at once, as an SDK does.
func (c *client) timeOperation(o *operation, send func()) {
	unsent := *o
	o.Start = getTime()
	send()
	if o.End = getTime(); !o.isRefusedAsOvertaken() {
		return
	}
	c.recorder.appendEvent(event{Operation: o})
	unsent.RefusedDuration = max(1, o.End-o.Start)
	*o = unsent
	o.Start = getTime()
	send()
	o.End = getTime()
}

// executeOperation sends and records an operation that takes one request.
func (c *client) executeOperation(o *operation) {
	r := request{method: http.MethodGet, path: o.Key, query: url.Values{}, header: http.Header{}}
	if o.VersionID != "" {
		r.query.Set("versionId", o.VersionID)
	}
	var tagging struct {
		Values []string `xml:"TagSet>Tag>Value"`
	}
	switch o.Kind {
	case kindPut:
		r.method, r.header, r.body = http.MethodPut, buildUploadHeaders(o.Sent), generateBody(o.Sent.WriteID, o.Sent.Size)
		o.Sent.ETag = computeETag(r.body)
		addConditions(r.header, o)
		if o.Sent.isLocked() {
			maps.Copy(r.header, buildMD5Header(r.body))
		}
	case kindDelete, kindDeleteVersion:
		r.method = http.MethodDelete
	case kindPutTag:
		r = buildVersionRequest(http.MethodPut, o.Key, o.VersionID, "tagging", formatTagging(o.Sent.Tag))
	case kindPutHold:
		r = buildVersionRequest(http.MethodPut, o.Key, o.VersionID, "legal-hold", formatLegalHold(o.Sent.HasHold))
	case kindPutRetention:
		r = buildVersionRequest(http.MethodPut, o.Key, o.VersionID, "retention", formatRetention(retentionMode, retentionEnd))
	case kindRestore:
		days := map[bool]int{true: 1, false: 10000}[isRestoredBriefly(o.VersionID)]
		r = buildVersionRequest(http.MethodPost, o.Key, o.VersionID, "restore", fmt.Sprintf("<RestoreRequest><Days>%d</Days></RestoreRequest>", days))
	case kindGetTag:
		r.query.Set("tagging", "")
		r.result = &tagging
	case kindHead:
		r.method = http.MethodHead
	}
	if o.Offset > 0 {
		r.header.Set("Range", fmt.Sprintf("bytes=%d-", o.Offset))
	}
	c.recordOperation(o, func() {
		header, body := c.sendRequest(o, r)
		o.Received.Tag = strings.Join(tagging.Values, ",")
		if o.isSuccess() && (o.Kind == kindGet || o.Kind == kindHead) {
			parseObject(o, header, body)
		}
	})
}

func buildUploadHeaders(v version) http.Header {
	header := generateHeaders(v.WriteID)
	if v.Tag != "" {
		header.Set("X-Amz-Tagging", "tag="+v.Tag)
	}
	if v.HasHold {
		header.Set("X-Amz-Object-Lock-Legal-Hold", "ON")
	}
	if v.HasRetention {
		header.Set("X-Amz-Object-Lock-Mode", retentionMode)
		header.Set("X-Amz-Object-Lock-Retain-Until-Date", retentionEnd.Format(time.RFC3339))
	}
	return header
}

func addConditions(header http.Header, o *operation) {
	if o.IfMatch != "" {
		header.Set("If-Match", `"`+o.IfMatch+`"`)
	}
	if o.IfNoneMatch {
		header.Set("If-None-Match", "*")
	}
}

// parseObject stores a GET or HEAD reply in o. A malformed header leaves a zero value, which the checks reject.
func parseObject(o *operation, header http.Header, body []byte) {
	o.Received.ID = cmp.Or(o.Received.ID, nullID)
	o.Received.WriteID, _ = strconv.ParseUint(header.Get(writeIDHeader), 10, 64)
	contentLength, _ := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	o.Received.Size = o.Offset + contentLength
	if modifiedTime, err := http.ParseTime(header.Get("Last-Modified")); err == nil {
		o.ModifiedTime = modifiedTime.Unix()
	}
	o.HasTag = header.Get("X-Amz-Tagging-Count") == "1"
	o.IsRestored = strings.Contains(header.Get("X-Amz-Restore"), `ongoing-request="false"`)
	o.Received.HasHold = header.Get("X-Amz-Object-Lock-Legal-Hold") == "ON"
	until, _ := time.Parse(time.RFC3339, header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
	o.Received.HasRetention = header.Get("X-Amz-Object-Lock-Mode") == retentionMode && until.Equal(retentionEnd)
	o.Headers = formatHeaders(header)
	o.BodyLength, o.BodyCRC = int64(len(body)), crc32.ChecksumIEEE(body)
}

// executeMultipart uploads o.Sent in partCount parts through random nodes. All but the last have partSize bytes. Each part
// and the completion follow the previous part's start by delay, so that the open upload lives through changes of ownership.
func (c *client) executeMultipart(o *operation, partCount int, delay time.Duration) {
	var upload struct {
		ID string `xml:"UploadId"`
	}
	if !c.executeUploadStep(request{method: http.MethodPost, path: o.Key, query: url.Values{"uploads": {""}}, header: buildUploadHeaders(o.Sent), result: &upload}) {
		return
	}
	body := generateBody(o.Sent.WriteID, o.Sent.Size)
	lastOffset := (partCount - 1) * partSize
	parts := append(slices.Collect(slices.Chunk(body[:lastOffset], partSize)), body[lastOffset:])
	o.Sent.ETag = computeMultipartETag(parts)
	document := []byte("<CompleteMultipartUpload>")
	for index, part := range parts {
		document = fmt.Appendf(document, `<Part><PartNumber>%d</PartNumber><ETag>"%s"</ETag></Part>`, index+1, computeETag(part))
	}
	var uploads sync.WaitGroup
	isUploaded := make([]bool, partCount)
	for index, part := range parts {
		query := url.Values{"uploadId": {upload.ID}, "partNumber": {strconv.Itoa(index + 1)}}
		uploads.Go(func() {
			isUploaded[index] = c.executeUploadStep(request{method: http.MethodPut, path: o.Key, query: query, header: buildMD5Header(part), body: part})
		})
		time.Sleep(delay)
	}
	if uploads.Wait(); slices.Contains(isUploaded, false) {
		return
	}
	var completion struct{ ETag string }
	r := request{
		method: http.MethodPost, path: o.Key, query: url.Values{"uploadId": {upload.ID}}, result: &completion,
		header: http.Header{}, body: append(document, "</CompleteMultipartUpload>"...),
	}
	addConditions(r.header, o)
	c.recordOperation(o, func() {
		c.sendRequest(o, r)
		o.Received.ETag = strings.Trim(completion.ETag, `"`)
	})
}

// executeUploadStep tries r, which creates no version, on up to three nodes and reports whether it succeeded.
func (c *client) executeUploadStep(r request) bool {
	for range 3 {
		o := &operation{Kind: kindUploadStep, Endpoint: c.chooseEndpoint(), Key: r.path}
		if c.recordOperation(o, func() { c.sendRequest(o, r) }); o.isSuccess() {
			return true
		}
	}
	return false
}

type listingPage struct {
	IsTruncated           bool
	NextKeyMarker         string
	NextVersionIDMarker   string `xml:"NextVersionIdMarker"`
	NextContinuationToken string
	Elements              []struct { // one slice keeps the order of versions and markers
		XMLName      xml.Name
		Key, ETag    string
		VersionID    string `xml:"VersionId"`
		Size         int64
		IsLatest     bool
		LastModified time.Time
	} `xml:",any"`
}

// executeListing reads every page of a listing and records them as one operation.
func (c *client) executeListing(o *operation, pageSize int) {
	bucket, prefix, _ := strings.Cut(o.Key, "/")
	query := url.Values{"prefix": {prefix}, "max-keys": {strconv.Itoa(pageSize)}}
	if o.Kind == kindListVersions {
		query.Set("versions", "")
	} else {
		query.Set("list-type", "2")
	}
	c.recordOperation(o, func() {
		for {
			var page listingPage
			if c.sendRequest(o, request{method: http.MethodGet, path: bucket, query: query, result: &page}); !o.isSuccess() {
				o.Entries = nil
				return
			}
			for _, element := range page.Elements {
				if element.Key == "" {
					continue
				}
				o.Entries = append(o.Entries, entry{
					version: version{ID: element.VersionID, IsMarker: element.XMLName.Local == "DeleteMarker", ETag: strings.Trim(element.ETag, `"`), Size: element.Size},
					Key:     bucket + "/" + element.Key, ModifiedTime: element.LastModified.UnixMilli(), IsLatest: element.IsLatest,
				})
			}
			if page.IsTruncated && len(o.Entries) > 0 {
				o.Entries[len(o.Entries)-1].EndsPage = true
			}
			switch {
			case !page.IsTruncated:
				return
			case o.Kind == kindListVersions:
				query.Set("key-marker", page.NextKeyMarker)
				query.Set("version-id-marker", page.NextVersionIDMarker)
			default:
				query.Set("continuation-token", page.NextContinuationToken)
			}
		}
	})
}

// configureBucket creates the bucket if it is missing and sets its versioning state.
func (c *client) configureBucket(bucket, versioning string) error {
	o := &operation{Endpoint: c.getEndpoint(0)}
	c.sendRequest(o, request{method: http.MethodPut, path: bucket})
	exists := o.isSuccess() || o.Error == "BucketAlreadyOwnedByYou"
	if exists && versioning == versioningOff {
		return nil
	}
	if exists {
		body := fmt.Appendf(nil, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", versioning)
		c.sendRequest(o, request{method: http.MethodPut, path: bucket, query: url.Values{"versioning": {""}}, body: body})
	}
	if !o.isSuccess() {
		return fmt.Errorf("configure bucket %s: status %d: %s %s", bucket, o.Status, o.Error, o.Message)
	}
	return nil
}
