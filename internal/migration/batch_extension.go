package migration

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
)

// The first byte of a request of methodMoveBatch. See docs/formats/README.md.
const (
	batchVersion = 2
	// extendedBatchVersion needs format version 5.
	extendedBatchVersion = 3
)

// batchExtension is the part of a batch that only extendedBatchVersion has.
type batchExtension struct {
	// segments are copied together with the bodies of the batch's records.
	segments []segmentSource
}

// batchResult is the reply to a batch. Without an extension, only FailedSpans is sent.
type batchResult struct {
	FailedSpans []catalog.FailedSpan `json:"FailedSpans"`
	// SegmentFailures has the verdict on each of batchExtension.segments. Those without a failure are saved.
	SegmentFailures []moveFailure `json:"SegmentFailures"`
}

func (e *batchExtension) isEmpty() bool { return len(e.segments) == 0 }

// appendPrefix appends what precedes the header of a batch.
func (e *batchExtension) appendPrefix(dst []byte, attempt uint64) []byte {
	if e.isEmpty() {
		return codec.AppendUint64(append(dst, batchVersion), attempt)
	}
	segments, _ := json.Marshal(e.segments) // It has no value that can fail.
	return codec.AppendBytes(codec.AppendUint64(append(dst, extendedBatchVersion), attempt), segments)
}

func readBatchPrefix(r *codec.Reader) (e batchExtension, attempt uint64) {
	version, attempt := r.Byte(), r.Uint64()
	if version == batchVersion {
		return e, attempt
	} else if version != extendedBatchVersion {
		r.Failf("migration batch has version %d, expected %d or %d", version, batchVersion, extendedBatchVersion)
	}
	err := codec.DecodeJSON(r.Bytes(), &e.segments)
	for _, segment := range e.segments {
		err = cmp.Or(err, segment.Body.Key.Validate())
	}
	if err != nil {
		r.Failf("segments of a migration batch: %v", err)
	}
	return e, attempt
}

func (e *batchExtension) encodeResult(result batchResult) ([]byte, error) {
	if e.isEmpty() {
		return json.Marshal(result.FailedSpans)
	}
	return json.Marshal(result)
}

func (e *batchExtension) decodeResult(reply []byte) (result batchResult, err error) {
	if e.isEmpty() {
		err = json.Unmarshal(reply, &result.FailedSpans)
	} else if err = json.Unmarshal(reply, &result); err == nil && len(result.SegmentFailures) != len(e.segments) {
		err = fmt.Errorf("worker returned %d verdicts for %d segments", len(result.SegmentFailures), len(e.segments))
	}
	if err != nil {
		return batchResult{}, err
	}
	return result, nil
}
