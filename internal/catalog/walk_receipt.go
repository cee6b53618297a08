package catalog

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

type receiptStatus uint8

const (
	receiptAbsent receiptStatus = iota
	receiptCorrupt
	receiptTombstone
	receiptLive
	receiptAsSent   // only in abbreviated receipts: the owner read back exactly the value of the request
	receiptBodyLost // from format version 6: receiptLive for a version whose body is given up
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
	sequence      record.Sequence // see ReceiptBound
	isBodyLost    bool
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
	case source.Value.HasLocation() && r.needsBody && r.locatedBytes != source.Value.StoredSize():
		return errors.New("target record has no body in the target's extents")
	}
	order := r.revision.Compare(source.Value.Revision())
	if order < 0 || order == 0 && r.mutableDigest != source.Value.ComputeMutableDigest() {
		return errors.New("target record has an older or different mutable part")
	}
	return nil
}

// Supersedes reports whether the owner has a later revision of a source's entry, and needs no body for it.
func (r *Receipt) Supersedes(source *WalkEntry) bool {
	return r.status == receiptLive && !r.needsBody && r.CheckCovers(source) == nil && r.revision.Compare(source.Value.Revision()) > 0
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

// AppendReceiptInFormat is AppendReceipt for an owner at the given format version.
func AppendReceiptInFormat(dst []byte, key record.Key, stored record.Value, format clustermap.FormatVersion) []byte {
	start := len(dst)
	if dst = AppendReceipt(dst, key, stored); format >= clustermap.FormatVersion6 && dst[start] == byte(receiptLive) && stored.IsBodyLost() {
		dst[start] = byte(receiptBodyLost)
	}
	return dst
}

// ReadReceipt reads what AppendReceipt or AppendReceiptInFormat wrote.
func ReadReceipt(r *codec.Reader) Receipt {
	status := receiptStatus(r.Byte())
	if status != receiptLive && status != receiptBodyLost {
		return Receipt{status: status}
	}
	return Receipt{receiptLive, r.Bool(), r.Size(), r.Uint64(), r.Uint64(), record.ReadSequence(r), record.Sequence{}, status == receiptBodyLost}
}

// AppendReceiptSequence ends a reply of receipts with their sequence, unless that is zero.
func AppendReceiptSequence(dst []byte, sequence record.Sequence) []byte {
	if sequence.IsZero() {
		return dst
	}
	return record.AppendSequence(dst, sequence)
}

// ReadReceiptSequence reads what AppendReceiptSequence wrote into receipts.
func ReadReceiptSequence(r *codec.Reader, receipts []Receipt) {
	if r.Len() > 0 {
		sequence := record.ReadSequence(r)
		for i := range receipts {
			receipts[i].sequence = sequence
		}
	}
}

// ReceiptAbbreviator encodes receipts in one byte each where the owner stores what the request holds.
// A digest of all that was read back follows them. The zero value is empty.
type ReceiptAbbreviator struct {
	Format  clustermap.FormatVersion // the owner's
	encoded []byte
	digest  uint64
}

// AddReceipt adds the receipt for stored, which the owner holds under the key of sent.
func (a *ReceiptAbbreviator) AddReceipt(sent *WalkEntry, stored record.Value) {
	if bytes.Equal(stored.Bytes(), sent.Value.Bytes()) {
		a.encoded, a.digest = append(a.encoded, byte(receiptAsSent)), extendStoredDigest(a.digest, sent.Key, stored)
	} else {
		a.encoded = AppendReceiptInFormat(a.encoded, sent.Key, stored, a.Format)
	}
}

// Finish returns the input of ReadAbbreviatedReceipts.
func (a *ReceiptAbbreviator) Finish() []byte { return codec.AppendUint64(a.encoded, a.digest) }

func extendStoredDigest(digest uint64, key record.Key, value record.Value) uint64 {
	return xxh3.HashSeed(value.Bytes(), xxh3.HashSeed(key, digest))
}

// ReadAbbreviatedReceipts returns a receipt for each of sent. It fails r if the owner's digest
// shows that the values it compared with were not those of sent.
func ReadAbbreviatedReceipts(r *codec.Reader, sent []WalkEntry) []Receipt {
	receipts, digest := make([]Receipt, len(sent)), uint64(0)
	var buffer []byte
	for i := range sent {
		if receipts[i] = ReadReceipt(r); receipts[i].status == receiptAsSent {
			digest = extendStoredDigest(digest, sent[i].Key, sent[i].Value)
			buffer = AppendReceipt(buffer[:0], sent[i].Key, sent[i].Value)
			receipts[i] = ReadReceipt(codec.NewReader(buffer))
		}
	}
	if storedDigest := r.Uint64(); storedDigest != digest {
		r.Failf("the target's records have digest %016x, expected %016x", storedDigest, digest)
		return nil
	}
	return receipts
}

// IsTieredVersion reports whether value, which may be the zero Value, is a version with a usable pointer to a remote object.
func IsTieredVersion(key record.Key, value record.Value) bool {
	return key.Kind() == record.KindVersion && value.IsLive() && value.IsTiered() && value.IsIntact()
}
