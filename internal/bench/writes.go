package bench

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench/history"
	"github.com/poolstore/poolstore/internal/bench/s3client"
)

const versionIDHeader = "x-amz-version-id"

// drawVersion describes a new version of key.
func (w *worker) drawVersion(key history.Key, workload *Workload, sizes Sizes, multipart bool) history.Version {
	version := history.Version{Key: key, Content: newContent(w.random.Uint64(), workload.HasZeroBodies), Size: sizes.draw(w.random)}
	if multipart && w.random.IntN(20) == 0 {
		// Only the last part may be small, so most small uploads have one.
		version.Size += w.config.Workload.Upload.getPartSize()
	}
	if multipart || version.Size > w.config.Workload.Upload.getMultipartThreshold() {
		version.Flags |= history.Multipart
	}
	if w.random.Float64() < workload.TieredShare && w.config.TierName != "" {
		version.Flags |= history.Tiered
	} else if w.random.Float64() < workload.TaggedShare {
		version.Flags |= history.Tagged
	}
	if w.random.Float64() < workload.LockedShare {
		version.Flags |= history.Locked
	}
	return version
}

// writeVersion stores a version or a delete marker, and records the outcome.
func (w *worker) writeVersion(version history.Version) error {
	event := w.beginEvent(history.Write, version)
	switch {
	case version.Flags.Has(history.Marker):
		return w.commitVersion(&event, w.prepareRequest(http.MethodDelete, version.Key, ""))
	case version.Flags.Has(history.Multipart):
		return w.uploadParts(&event)
	}
	request := w.prepareRequest(http.MethodPut, version.Key, "")
	request.Headers = appendVersionHeaders(request.Headers, &version)
	w.attachBody(&version, 0, version.Size)
	return w.commitVersion(&event, request)
}

func (w *worker) attachBody(version *history.Version, offset, end int64) {
	w.body = bodyReader{version.Content, offset, end}
	w.request.Body, w.request.BodyLength = &w.body, end-offset
	if version.Flags.Has(history.Locked) { // S3 requires a digest with Object Lock.
		digest := base64.StdEncoding.EncodeToString(computeMD5(version.Content, offset, end))
		w.request.Headers = append(w.request.Headers, field{Name: "content-md5", Value: digest})
	}
}

// commitVersion sends the request that creates the event's version.
func (w *worker) commitVersion(event *history.Event, request *s3client.Request) error {
	response, err := w.conn.Do(request)
	var document []byte
	if err == nil && response.ContentLength != 0 && !event.Flags.Has(history.Marker) {
		document, err = response.ReadDocument()
	}
	if err == nil && response.GetHeader(versionIDHeader) == nil {
		if event.Flags.Has(history.Marker) && w.config.AllowSkippedMarkers {
			return nil
		}
		err = errors.New("the response to a write has no version ID")
	}
	if err != nil {
		event.ETag = computeETag(&event.Version, w.config.Workload.Upload.getPartSize())
		w.recordChange(event, err)
		return err
	}
	event.VersionID = string(response.GetHeader(versionIDHeader))
	if len(document) > 0 {
		event.ETag = hashETag([]byte(s3client.FindText(document, "ETag")))
	} else if !event.Flags.Has(history.Marker) {
		event.ETag = hashETag(response.GetHeader("etag"))
	}
	w.recordChange(event, nil)
	w.live.add(&event.Version)
	return nil
}

// uploadParts records a multipart upload as one write that spans all its
// requests. A failed upload stays open, as after a client's crash.
func (w *worker) uploadParts(event *history.Event) error {
	request := w.prepareRequest(http.MethodPost, event.Key, "", field{Name: "uploads"})
	request.Headers = appendVersionHeaders(request.Headers, &event.Version)
	document, err := w.conn.Exchange(*request, "")
	if err != nil {
		return fmt.Errorf("create upload: %w", err)
	}
	uploadID := field{Name: "uploadId", Value: s3client.FindText(document, "UploadId")}
	partSize := w.config.Workload.Upload.getPartSize()
	parts := make([]string, (event.Size+partSize-1)/partSize)
	var lastNumber atomic.Int64
	uploadRemainingParts := func(sender *worker) error {
		for number := lastNumber.Add(1); number <= int64(len(parts)); number = lastNumber.Add(1) {
			partNumber := field{Name: "partNumber", Value: strconv.FormatInt(number, 10)}
			request := sender.prepareRequest(http.MethodPut, event.Key, "", partNumber, uploadID)
			sender.attachBody(&event.Version, (number-1)*partSize, min(number*partSize, event.Size))
			response, err := sender.conn.Do(request)
			if err != nil {
				return fmt.Errorf("upload part %d of %d: %w", number, len(parts), err)
			}
			parts[number-1] = fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>",
				number, response.GetHeader("etag"))
		}
		return nil
	}
	var senders errgroup.Group
	for range min(w.config.Workload.Upload.PartConcurrency, len(parts)) - 1 {
		senders.Go(func() error {
			sender := &worker{Session: w.Session, position: w.position}
			sender.reconnect()
			defer sender.conn.Close()
			return uploadRemainingParts(sender)
		})
	}
	err = errors.Join(uploadRemainingParts(w), senders.Wait())
	if err != nil {
		return err
	}
	completion := "<CompleteMultipartUpload>" + strings.Join(parts, "") + "</CompleteMultipartUpload>"
	request = w.prepareRequest(http.MethodPost, event.Key, "", uploadID)
	request.Body, request.BodyLength = strings.NewReader(completion), int64(len(completion))
	return w.commitVersion(event, request)
}

// copyVersion copies the body and metadata of source, without its tags and lock.
func (w *worker) copyVersion(source *history.Version, key history.Key) error {
	event := w.beginEvent(history.Write, history.Version{Key: key, Content: source.Content, Size: source.Size})
	request := w.prepareRequest(http.MethodPut, key, "")
	request.Headers = append(
		request.Headers,
		field{Name: "x-amz-tagging-directive", Value: "REPLACE"},
		field{
			Name:  "x-amz-copy-source",
			Value: w.config.Bucket + "/" + w.formatKey(source.Key) + "?versionId=" + source.VersionID,
		},
	)
	err := w.commitVersion(&event, request)
	if w.recordIfAbsent(source, event.Start, err) {
		return nil
	}
	return err
}

func (w *worker) deleteVersion(version *history.Version) error {
	event := w.beginEvent(history.Delete, history.Version{Key: version.Key, VersionID: version.VersionID})
	_, err := w.conn.Do(w.prepareRequest(http.MethodDelete, version.Key, version.VersionID))
	w.recordChange(&event, err)
	if w.recordIfAbsent(version, event.Start, err) || version.Flags.Has(history.Locked) && isRefusal(err) {
		return nil
	}
	return err
}

func (w *worker) writeTags(version *history.Version) error {
	event := w.beginEvent(history.WriteTags,
		history.Version{Key: version.Key, VersionID: version.VersionID, Content: w.random.Uint64() | 1})
	request := w.prepareRequest(http.MethodPut, version.Key, version.VersionID, field{Name: "tagging"})
	_, err := w.conn.Exchange(*request,
		fmt.Sprintf("<Tagging><TagSet><Tag><Key>revision</Key><Value>%x</Value></Tag></TagSet></Tagging>", event.Content))
	w.recordChange(&event, err)
	if w.recordIfAbsent(version, event.Start, err) {
		return nil
	}
	return err
}
