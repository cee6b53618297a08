package migration

import (
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// maxCauseBytes bounds one row of the failure list.
const maxCauseBytes = 300

// moveFailure says why a record stays on its source. The zero value means that it may move.
type moveFailure struct {
	Kind  clustermap.FailureKind `json:"Kind"`
	Cause string                 `json:"Cause"`
}

var (
	wrongChecksum = moveFailure{clustermap.FailureUnreadable, "source body does not match the checksum of its upload"}
	wrongLocation = moveFailure{clustermap.FailureUnverified, "bytes at the new location do not match the checksum of the source body"}
)

var errWrongChecksum = errors.New("a body does not match the checksum of its upload, and is read again without parity")

// confirmFailures returns an error if t must be repeated before failures count.
func (t *task) confirmFailures(failures []catalog.FailedSpan) error {
	hasWrongChecksum := slices.ContainsFunc(failures, func(span catalog.FailedSpan) bool { return span.Cause == wrongChecksum.Cause })
	if hasWrongChecksum && t.isStream && !t.readsDataOnly.Swap(true) {
		return errWrongChecksum
	}
	return nil
}

func newMoveFailure(kind clustermap.FailureKind, cause error) moveFailure {
	if cause == nil {
		return moveFailure{}
	}
	text := cause.Error()
	return moveFailure{kind, text[:min(len(text), maxCauseBytes)]}
}

func (v moveFailure) isFailure() bool { return v != moveFailure{} }

func (v moveFailure) newSpan(fence catalog.Fence, first, last record.Key, recordCount int) catalog.FailedSpan {
	return catalog.FailedSpan{
		Slots: fence.Slots, Target: fence.Target, First: first, Last: last, RecordCount: recordCount,
		Kind: v.Kind, Cause: v.Cause,
	}
}

// checkSourceRecord checks what can be checked without reading the body at location.
func checkSourceRecord(value record.Value, location record.Location) moveFailure {
	var cause error
	switch {
	case !value.IsIntact():
		cause = fmt.Errorf("source %w", record.ErrCorrupt)
	case len(location) > 0 && location.Size() != value.StoredSize():
		cause = fmt.Errorf("source location has %d bytes and the version has %d", location.Size(), value.StoredSize())
	}
	return newMoveFailure(clustermap.FailureUnreadable, cause)
}

// checkBodyCRC compares the CRC of the copied bytes with the one that was computed at the upload.
func checkBodyCRC(value record.Value, crc uint64) moveFailure {
	if crc != value.DecodeSummary().BodyCRC {
		return wrongChecksum
	}
	return moveFailure{}
}
