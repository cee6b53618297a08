package catalog

import (
	"errors"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

type receiptStatus uint8

const (
	receiptAbsent receiptStatus = iota
	receiptCorrupt
	receiptTombstone
	receiptLive
)

// Receipt describes what an owner read back from its catalog under one key. Only the
// owner's reply produces one; the zero value proves nothing.
type Receipt struct {
	status        receiptStatus
	needsBody     bool
	locatedBytes  int64 // in the owner's own extents
	digest        uint64
	mutableDigest uint64
	revision      record.Sequence
}

// IsTombstone reports whether a client has permanently deleted the record.
func (r *Receipt) IsTombstone() bool { return r.status == receiptTombstone }

// CheckCovers returns nil if the receipt proves that a source's entry is redundant.
func (r *Receipt) CheckCovers(source *WalkEntry) error {
	switch {
	case r.status == receiptTombstone:
		return nil
	case !source.Value.IsIntact():
		return errors.New("source record does not match its digest")
	case r.status == receiptCorrupt:
		return errors.New("target record does not match its digest")
	case r.status != receiptLive:
		return errors.New("target has no such record")
	case r.digest != record.ComputeDigest(source.Key, source.Value):
		return errors.New("target record differs in its immutable part")
	case source.Value.HasLocation() && r.needsBody && r.locatedBytes != source.Value.Size():
		return errors.New("target record has no body in the target's extents")
	}
	order := r.revision.Compare(source.Value.Revision())
	if order < 0 || order == 0 && r.mutableDigest != source.Value.ComputeMutableDigest() {
		return errors.New("target record has an older or different mutable part")
	}
	return nil
}

// AppendReceipt appends the receipt for stored, which the owner holds under key.
func AppendReceipt(dst []byte, key record.Key, stored record.Value) []byte {
	switch {
	case !stored.Exists():
		return append(dst, byte(receiptAbsent))
	case stored.IsTombstone():
		return append(dst, byte(receiptTombstone))
	case !stored.IsIntact():
		return append(dst, byte(receiptCorrupt))
	}
	var ranges [2]record.Range
	dst = codec.AppendBool(append(dst, byte(receiptLive)), stored.NeedsBody())
	dst = codec.AppendUvarint(dst, stored.AppendRanges(ranges[:0]).Size())
	dst = codec.AppendUint64(codec.AppendUint64(dst, record.ComputeDigest(key, stored)), stored.ComputeMutableDigest())
	return record.AppendSequence(dst, stored.Revision())
}

// ReadReceipt reads what AppendReceipt wrote.
func ReadReceipt(r *codec.Reader) Receipt {
	status := receiptStatus(r.Byte())
	if status != receiptLive {
		return Receipt{status: status}
	}
	return Receipt{status, r.Bool(), r.Size(), r.Uint64(), r.Uint64(), record.ReadSequence(r)}
}
