package main

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// copyVersion copies a random acknowledged version of source, which may have been deleted since, to target.
// It skips null versions, whose content can change, and multipart versions, whose copies have another ETag.
func (w *workload) copyVersion(source, target *keyState, endpoint string) {
	original := version{ID: nullID}
	source.mutex.Lock()
	if count := len(source.versions); count > 0 {
		original = source.versions[rand.IntN(count)]
	}
	source.mutex.Unlock()
	o := w.buildOperation(target, kindCopy, endpoint)
	if o.Kind != kindCopy || original.ID == nullID || original.IsMarker || strings.Contains(original.ETag, "-") {
		return
	}
	o.Sent = version{ETag: original.ETag, Size: original.Size, WriteID: original.WriteID, Tag: fmt.Sprint(w.lastWriteID.Add(1))}
	w.client.executeCopy(o, source.name, original.ID)
	target.recordOutcome(o)
}

// executeCopy records one CopyObject as a read of the source version and, unless that has failed, as the write o.
func (c *client) executeCopy(o *operation, sourceKey, sourceID string) {
	var result struct{ ETag string }
	header := http.Header{
		"X-Amz-Copy-Source":       {sourceKey + "?versionId=" + sourceID},
		"X-Amz-Tagging-Directive": {"REPLACE"},
		"X-Amz-Tagging":           {"tag=" + o.Sent.Tag},
	}
	c.timeOperation(o, func() {
		c.sendRequest(o, request{method: http.MethodPut, path: o.Key, header: header, result: &result})
	})
	o.Received.ETag = strings.Trim(result.ETag, `"`)
	isSourceRefused := o.Status == http.StatusNotFound || o.Error == "InvalidObjectState"
	if o.isSuccess() || isSourceRefused {
		c.recorder.appendEvent(event{Operation: &operation{
			Kind: kindCopySource, Endpoint: o.Endpoint, Key: sourceKey, VersionID: sourceID, Start: o.Start, End: o.End, Status: o.Status, Error: o.Error,
		}})
	}
	if !isSourceRefused {
		c.recorder.appendEvent(event{Operation: o})
	}
}

// deleteBatch sends one DeleteObjects request for first and a few other keys of its bucket.
func (w *workload) deleteBatch(first *keyState, endpoint string) {
	const candidateCount = 24
	keys := map[string]*keyState{first.name: first}
	for range candidateCount {
		if key := w.chooseKey(); key.bucketIndex == first.bucketIndex {
			keys[key.name] = key
		}
	}
	var deletes []*operation
	for _, key := range keys {
		if o := w.buildOperation(key, []string{kindDelete, kindDeleteVersion}[rand.IntN(2)], endpoint); o.isWrite() {
			deletes = append(deletes, o)
		}
	}
	if len(deletes) > 0 {
		w.client.executeDeletes(endpoint, buckets[first.bucketIndex].name, deletes)
	}
	for _, o := range deletes {
		keys[o.Key].recordOutcome(o)
	}
}

// deleteResult is a Deleted or an Error element of a reply to DeleteObjects.
type deleteResult struct {
	Key, Code, Message string
	VersionID          string `xml:"VersionId"`
	IsMarker           bool   `xml:"DeleteMarker"`
	MarkerID           string `xml:"DeleteMarkerVersionId"`
}

// executeDeletes sends deletes, which have distinct keys, in one request and records each with its own result.
func (c *client) executeDeletes(endpoint, bucket string, deletes []*operation) {
	body := []byte("<Delete>")
	for _, o := range deletes {
		body = fmt.Appendf(body, "<Object><Key>%s</Key>", strings.TrimPrefix(o.Key, bucket+"/"))
		if o.VersionID != "" {
			body = fmt.Appendf(body, "<VersionId>%s</VersionId>", o.VersionID)
		}
		body = append(body, "</Object>"...)
	}
	body = append(body, "</Delete>"...)
	var reply struct {
		Results []deleteResult `xml:",any"`
	}
	batch := &operation{Endpoint: endpoint, Start: getTime()}
	c.sendRequest(batch, request{method: http.MethodPost, path: bucket, query: url.Values{"delete": {""}}, header: buildMD5Header(body), body: body, result: &reply})
	batch.End = getTime()
	for _, o := range deletes {
		o.IsBatched, o.Start, o.End, o.SendDuration = true, batch.Start, batch.End, batch.SendDuration
		o.Status, o.Error, o.Message, o.IsUnsent = batch.Status, batch.Error, batch.Message, batch.IsUnsent
		index := slices.IndexFunc(reply.Results, func(r deleteResult) bool { return bucket+"/"+r.Key == o.Key })
		if index >= 0 {
			result := reply.Results[index]
			o.Received, o.Error = version{ID: result.VersionID, IsMarker: result.IsMarker}, result.Code
			if result.IsMarker {
				o.Received.ID = result.MarkerID
			}
		} else if o.isSuccess() {
			o.Error = "the reply omits this key"
		}
		if o.isSuccess() && slices.Contains([]string{"ServiceUnavailable", "SlowDown", "InternalError"}, o.Error) {
			o.Status, o.Message = http.StatusServiceUnavailable, reply.Results[index].Message
		} else if o.isSuccess() && o.Error == "AccessDenied" {
			o.Status = http.StatusForbidden
		} else if o.isSuccess() && o.Error == "InvalidBucketState" {
			o.Status = http.StatusConflict
		}
		c.recorder.appendEvent(event{Operation: o})
	}
}

func buildMD5Header(body []byte) http.Header {
	digest := md5.Sum(body)
	return http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(digest[:])}}
}
