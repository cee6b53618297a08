package catalog

import (
	"bytes"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// MinPartBytes is the minimum size of every part of a multipart version except the last.
const MinPartBytes = 5 << 20

// Errors of multipart uploads. The operation had no effect.
var (
	ErrNoSuchUpload = rpc.NewError("catalog.no_such_upload", "multipart upload does not exist")
	ErrInvalidPart  = rpc.NewError("catalog.invalid_part",
		"part does not exist or does not match its ETag or checksum")
	ErrInvalidPartOrder = rpc.NewError("catalog.invalid_part_order", "part numbers are not in ascending order")
	ErrPartTooSmall     = rpc.NewError("catalog.part_too_small", "a part other than the last is smaller than 5 MiB")
	ErrChecksumMismatch = rpc.NewError("catalog.checksum_mismatch",
		"checksum of the request differs from that of the parts")
	ErrSizeMismatch = rpc.NewError("catalog.size_mismatch",
		"object size of the request differs from that of the parts")
	ErrPartNotLocal = rpc.NewError("catalog.part_not_local", "the body of a part is still on a source")
)

// Attributes is what a client attaches to a new version.
type Attributes struct {
	Headers []clustermap.Pair // as in record.Immutable
	Mutable record.Mutable    // tags, retention and legal hold
	// EncryptionKey encrypts the body, unless it is zero.
	EncryptionKey record.KeyReference
}

// CompletedPart names one part of a CompleteRequest.
type CompletedPart struct {
	Number   uint16
	ETag     string          // quoted or not
	Checksum record.Checksum // compared unless zero
}

// CompleteRequest turns the listed parts of an upload into a version.
type CompleteRequest struct {
	Target
	Upload     record.Sequence
	Parts      []CompletedPart
	Checksum   record.Checksum // of the whole object; Algorithm and Value are compared unless zero
	Size       *int64          // compared unless nil
	Conditions Conditions
}

// CheckResult compares the request's Size and Checksum with those of the completed version.
func (r *CompleteRequest) CheckResult(size int64, checksum record.Checksum) error {
	if r.Size != nil && *r.Size != size {
		return fmt.Errorf("%w: %d bytes, expected %d", ErrSizeMismatch, *r.Size, size)
	}
	if len(r.Checksum.Value) > 0 && (r.Checksum.Algorithm != checksum.Algorithm || !bytes.Equal(r.Checksum.Value, checksum.Value)) {
		return ErrChecksumMismatch
	}
	return nil
}

// PutResult describes a new version or part.
type PutResult struct {
	WriteResult
	ETag     string // without quotes
	Size     int64
	Checksum record.Checksum
}

// ListPartsRequest asks for an upload's record and up to MaxParts of its parts.
type ListPartsRequest struct {
	Target
	Upload    record.Sequence
	AfterPart int
	MaxParts  int
}

// PartsPage is one page of an upload's parts.
type PartsPage struct {
	Upload      record.Record
	Parts       []Version // in PartNumber order
	IsTruncated bool
}
