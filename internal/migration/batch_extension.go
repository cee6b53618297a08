package migration

import (
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// The first byte of a request of methodMoveBatch. See docs/internals/formats/README.md.
const (
	batchVersion = 2
	// extendedBatchVersion needs format version 5.
	extendedBatchVersion = 3
)

// batchExtension is the part of a batch that only extendedBatchVersion has.
type batchExtension struct {
	// segments are copied together with the bodies of the batch's records.
	segments []segmentSource
	copies   copiedBodies
}

// copiedBodies has the bodies of a batch that were copied ahead. It is zero if there is none.
type copiedBodies struct {
	byteCount int64
	// encoded has, for each record, a location on the target. If that is empty, the worker copies the body.
	encoded []byte
	// failures has, by the index of the record, the verdicts on copies that are not saved.
	failures map[int]moveFailure
}

// translateBatch returns the saved copies of the bodies of b. c and b may be nil.
func (c *savedCopies) translateBatch(b *batch) (copies copiedBodies) {
	if c == nil || b == nil {
		return copies
	}
	var source, target record.Location
	encoded := make([]byte, 0, 10*b.work.Records)
	for index, r := 0, codec.NewReader(b.encoded); r.Len() > 0; index++ {
		r.Bytes() // the key
		source, target = source[:0], target[:0]
		value, err := record.ParseValue(r.Bytes())
		if err == nil { // The worker reports that error.
			source = value.AppendRanges(source)
		}
		if len(source) == 1 && value.IsIntact() {
			if saved, offset := c.findCopy(source[0], value.DecodeSummary().BodyCRC); saved != nil {
				copies.byteCount, target = copies.byteCount+source[0].Length, saved.Location.AppendSlice(target, offset, source[0].Length)
				if saved.failure.isFailure() {
					if copies.failures == nil {
						copies.failures = map[int]moveFailure{}
					}
					copies.failures[index], target = saved.failure, target[:0]
				}
			}
		}
		encoded = record.AppendLocation(encoded, target)
	}
	if copies.byteCount > 0 {
		copies.encoded = encoded
	}
	return copies
}

// adoptCopies sets the copies and the failures of the entries whose bodies were copied ahead.
func (m *mover) adoptCopies(copies copiedBodies) error {
	if copies.byteCount == 0 {
		return nil
	}
	r, arena := codec.NewReader(copies.encoded), make(record.Location, 0, len(m.entries))
	for index := range m.entries {
		start := len(arena)
		arena = record.ReadRanges(r, arena)
		m.copies[index].location, m.moveFailures[index] = arena[start:], copies.failures[index]
	}
	m.copiedBytes.Add(copies.byteCount)
	return r.Finish()
}

// batchResult is the reply to a batch. Without an extension, only FailedSpans is sent.
type batchResult struct {
	FailedSpans []catalog.FailedSpan `json:"FailedSpans"`
	// SegmentFailures has the verdict on each of batchExtension.segments. Those without a failure are saved.
	SegmentFailures []moveFailure `json:"SegmentFailures"`
}

func (e *batchExtension) isEmpty() bool { return len(e.segments) == 0 && e.copies.byteCount == 0 }

// countFittingSegments returns how many of the first segments one request takes, which is at least one if there is any.
func countFittingSegments(segments []segmentSource, limitBytes int) int {
	byteCount := 0
	for index := range segments {
		encoded, _ := json.Marshal(&segments[index]) // It has no value that can fail.
		if byteCount += len(encoded); byteCount > limitBytes && index > 0 {
			return index
		}
	}
	return len(segments)
}

// appendPrefix appends what precedes the header of a batch.
func (e *batchExtension) appendPrefix(dst []byte, attempt uint64) []byte {
	if e.isEmpty() {
		return codec.AppendUint64(append(dst, batchVersion), attempt)
	}
	segments, _ := json.Marshal(e.segments) // Neither has a value that can fail.
	failures, _ := json.Marshal(e.copies.failures)
	dst = codec.AppendBytes(codec.AppendUint64(append(dst, extendedBatchVersion), attempt), segments)
	return codec.AppendBytes(codec.AppendBytes(codec.AppendUvarint(dst, e.copies.byteCount), e.copies.encoded), failures)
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
	e.copies.byteCount, e.copies.encoded = r.Size(), r.Bytes()
	if err := cmp.Or(err, codec.DecodeJSON(r.Bytes(), &e.copies.failures)); err != nil {
		r.Failf("extension of a migration batch: %v", err)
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
