package record

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

const (
	valueFormatVersion = 1
	headerBytes        = 4
	digestBytes        = 8
	// minMutableSectionBytes is a digest and nine fields of one byte. Most locations are shorter.
	minMutableSectionBytes = digestBytes + 9
)

// Header flags.
const (
	flagTombstone = 1 << iota
	flagMarker
	flagNull
	flagPlaceholder
	flagImported
	flagTransformed
	knownFlags = 1<<iota - 1
)

// Flags of the mutable section.
const (
	flagTiered = 1 << iota
	flagRestored
	flagRestoreOngoing
	flagLegalHold
	flagLegalHoldReleased
	flagBodyLost      // from format version 5
	knownMutableFlags = 1<<iota - 1
)

// Value is a parsed view of an encoded record, without its identity. It aliases the
// bytes that it was parsed from. The zero Value means that there is no record.
//
//	version(1) flags(1) slot(2)          a tombstone ends here
//	length digest(8) immutable fields
//	length digest(8) mutable fields      length is 0 if all of them are zero
//	ranges                               to the end of the value
//
// Each digest is computed when its section is first encoded and is then copied
// with it, so it covers every later hop, log and table.
//
// The compiler keeps a struct in registers only up to four words. With a fifth, each inlined method copies it.
type Value struct {
	data          []byte
	immutableEnd  uint32
	locationStart uint32
}

// ParseValue checks the structure of data. It does not check digests: see IsIntact.
// It uses offsets and no codec.Reader, which halves its time, because a move parses each record about 20 times.
func ParseValue(data []byte) (Value, error) {
	if len(data) < headerBytes || data[0] != valueFormatVersion || data[1]&^knownFlags != 0 {
		reader := codec.NewReader(data)
		reader.ExpectVersion("record", valueFormatVersion)
		reader.Failf("record of %d bytes is truncated, or has unknown record flags %#x", len(data), reader.Byte())
		return Value{}, reader.Err()
	}
	if data[1]&flagTombstone != 0 && len(data) == headerBytes {
		return Value{data, headerBytes, headerBytes}, nil
	}
	immutableBytes, immutableStart := decodeSize(data, headerBytes)
	mutableBytes, mutableStart := decodeSize(data, immutableStart+immutableBytes)
	_, sizeEnd := decodeSize(data, immutableStart+digestBytes+modTimeBytes)
	end := mutableStart + mutableBytes
	for end < int64(len(data)) {
		_, end = decodeUvarint(data, end)
		_, end = decodeSize(data, end)
		_, end = decodeSize(data, end)
	}
	if data[1]&flagTombstone != 0 || end != int64(len(data)) || sizeEnd > immutableStart+immutableBytes ||
		mutableBytes > 0 && mutableBytes <= digestBytes {
		return Value{}, fmt.Errorf("%w: record of %d bytes with flags %#x has truncated sections of %d and %d bytes, or invalid ranges",
			codec.ErrMalformed, len(data), data[1], immutableBytes, mutableBytes)
	}
	return Value{data, uint32(immutableStart + immutableBytes), uint32(mutableStart + mutableBytes)}, nil
}

// decodeUvarint returns the uvarint at offset, and the offset after it. That exceeds len(data) if there is no valid one.
func decodeUvarint(data []byte, offset int64) (value uint64, end int64) {
	for shift := uint(0); offset < int64(len(data)) && (shift < 63 || data[offset] < 2); shift += 7 {
		next := data[offset]
		if value, offset = value|uint64(next&0x7f)<<(shift&63), offset+1; next < 0x80 {
			return value, offset
		}
	}
	return 0, int64(len(data)) + 1
}

// decodeSize is decodeUvarint with the limit of codec.Reader.Size.
func decodeSize(data []byte, offset int64) (size, end int64) {
	value, end := decodeUvarint(data, offset)
	if value >= 1<<62 {
		return 0, int64(len(data)) + 1
	}
	return int64(value), end
}

// NewTombstone returns the tombstone of a record in slot.
func NewTombstone(slot clustermap.Slot) Value {
	return (&Record{Identity: Identity{Slot: slot}, Tombstone: true}).Encode()
}

// Bytes returns the encoding. It is nil for the zero Value.
func (v Value) Bytes() []byte { return v.data }

// Clone returns a Value that does not alias v.
func (v Value) Clone() Value {
	v.data = append([]byte(nil), v.data...)
	return v
}

// CloneInto appends v to arena and returns the arena and a Value that aliases it.
func (v Value) CloneInto(arena []byte) ([]byte, Value) {
	return v.adoptSuffix(append(arena, v.data...), len(arena))
}

func (v Value) adoptSuffix(arena []byte, start int) ([]byte, Value) {
	v.data = arena[start:len(arena):len(arena)]
	return arena, v
}

// Exists reports whether v is a record or a tombstone.
func (v Value) Exists() bool { return len(v.data) > 0 }

// IsLive reports whether v exists and is not a tombstone.
func (v Value) IsLive() bool { return v.Exists() && !v.IsTombstone() }

// IsTombstone reports whether v is the trace of a permanent delete.
func (v Value) IsTombstone() bool { return v.hasFlag(flagTombstone) }

// IsMarker reports whether v is a delete marker.
func (v Value) IsMarker() bool { return v.hasFlag(flagMarker) }

// IsNull reports whether v is a null version.
func (v Value) IsNull() bool { return v.hasFlag(flagNull) }

// IsTiered reports whether v names a remote object.
func (v Value) IsTiered() bool { return v.getMutableFlags()&flagTiered != 0 }

// IsBodyLost reports whether an operator has given up the version's body.
func (v Value) IsBodyLost() bool { return v.getMutableFlags()&flagBodyLost != 0 }

// Slot returns the slot of an existing value.
func (v Value) Slot() clustermap.Slot { return clustermap.Slot(binary.BigEndian.Uint16(v.data[2:])) }

// NeedsBody reports whether a body for v must exist in the extents of some set.
func (v Value) NeedsBody() bool {
	flags := v.getMutableFlags()
	return flags&(flagTiered|flagRestored) != flagTiered && flags&flagBodyLost == 0 && v.StoredSize() > 0
}

// HasLocation reports whether v points into extents. A value that needs a body and
// has no location is the owner's revision of a version whose body is on a source.
func (v Value) HasLocation() bool { return int(v.locationStart) < len(v.data) }

// Location returns the ranges that hold the body.
func (v Value) Location() Location { return v.AppendRanges(nil) }

// AppendRanges appends the ranges of Location to dst.
func (v Value) AppendRanges(dst Location) Location {
	for next := int64(v.locationStart); next < int64(len(v.data)); {
		extent, offsetStart := decodeUvarint(v.data, next)
		offset, lengthStart := decodeUvarint(v.data, offsetStart)
		length, end := decodeUvarint(v.data, lengthStart)
		dst, next = append(dst, Range{ExtentID(extent), int64(offset), int64(length)}), end
	}
	return dst
}

// WithoutLocation returns v as another set may store it. It does not copy.
func (v Value) WithoutLocation() Value {
	v.data = v.data[:v.locationStart:v.locationStart]
	return v
}

// WithLocation returns a copy of a live value with another location.
func (v Value) WithLocation(location Location) Value {
	const typicalRangeBytes = 16
	_, v = v.RelocateInto(make([]byte, 0, int(v.locationStart)+typicalRangeBytes*len(location)), location)
	return v
}

// RelocateInto is CloneInto for a live value with another location.
func (v Value) RelocateInto(arena []byte, location Location) ([]byte, Value) {
	return v.adoptSuffix(appendRanges(append(arena, v.data[:v.locationStart]...), location), len(arena))
}

// Revision returns the revision of the mutable part.
func (v Value) Revision() Sequence {
	section := v.getMutableSection()
	if len(section) == 0 {
		return Sequence{}
	}
	return ReadSequence(codec.NewReader(section[digestBytes+1:]))
}

// IsIntact reports whether both sections match the digests that they were written with.
func (v Value) IsIntact() bool {
	return !v.IsLive() || matchesDigest(v.data, v.getImmutableSection()) && matchesDigest(v.data, v.getMutableSection()) &&
		!v.hasLostMutableSection()
}

// hasLostMutableSection detects a section whose length was damaged to zero. An empty section has no
// digest, and the bytes of the lost one may parse as ranges, but their lengths do not add up to the size.
func (v Value) hasLostMutableSection() bool {
	if len(v.data)-int(v.locationStart) < minMutableSectionBytes || len(v.getMutableSection()) > 0 {
		return false
	}
	remainingBytes := v.StoredSize()
	for reader := codec.NewReader(v.data[v.locationStart:]); reader.Len() > 0; {
		remainingBytes -= readRange(reader).Length
	}
	return remainingBytes != 0
}

// ComputeDigest hashes a record's identity and immutable part. Equivalent copies
// in different sets have the same digest; sums of digests compare sets of records.
func ComputeDigest(key Key, value Value) uint64 {
	return xxh3.HashSeed(value.data[:value.immutableEnd], xxh3.Hash(key))
}

// ComputeMutableDigest hashes the mutable part.
func (v Value) ComputeMutableDigest() uint64 { return xxh3.Hash(v.getMutableSection()) }

// VersionCounts returns what the record adds to the counters of the set that stores it.
func (v Value) VersionCounts(kind Kind) (counts clustermap.VersionCounts) {
	if v.HasLocation() {
		counts.Bytes = v.StoredSize()
	}
	// A revision without its body is counted by the set that holds the body.
	if kind != KindVersion || !v.IsLive() || !v.HasLocation() && v.NeedsBody() {
		return counts
	}
	counts.Versions = 1
	if v.IsMarker() {
		counts.Markers = 1
	}
	if v.IsTiered() {
		counts.Tiered = 1
	}
	return counts
}

func (v Value) hasFlag(flag byte) bool      { return v.Exists() && v.data[1]&flag != 0 }
func (v Value) getImmutableSection() []byte { return v.getSection(headerBytes, v.immutableEnd) }
func (v Value) getMutableSection() []byte   { return v.getSection(v.immutableEnd, v.locationStart) }

// getSection returns the section whose length starts at lengthStart. A tombstone and the zero Value have none.
func (v Value) getSection(lengthStart, end uint32) []byte {
	for start := lengthStart; start < end; start++ {
		if v.data[start] < 0x80 {
			return v.data[start+1 : end]
		}
	}
	return nil
}

func (v Value) getMutableFlags() byte {
	if section := v.getMutableSection(); len(section) > 0 {
		return section[digestBytes]
	}
	return 0
}

// hashSection hashes a section's fields, seeded with the value's header.
func hashSection(header, fields []byte) uint64 {
	return xxh3.HashSeed(fields, uint64(binary.BigEndian.Uint32(header)))
}

func matchesDigest(header, section []byte) bool {
	return len(section) == 0 || binary.BigEndian.Uint64(section) == hashSection(header, section[digestBytes:])
}

// WithOwnerFields returns a copy of an intact, live value with the fields that the owner decides
// when it creates the record. It is equivalent to decoding, setting them and encoding.
func (v Value) WithOwnerFields(slot clustermap.Slot, modTime int64, isNull bool, location Location) Value {
	return v.WithLocation(location).setOwnerFields(slot, modTime, isNull)
}

// AppendWithOwnerFields is WithOwnerFields for a copy at the end of arena.
func (v Value) AppendWithOwnerFields(arena []byte, slot clustermap.Slot, modTime int64, isNull bool, location Location) ([]byte, Value) {
	arena, v = v.RelocateInto(arena, location)
	return arena, v.setOwnerFields(slot, modTime, isNull)
}

// setOwnerFields changes v in place.
func (v Value) setOwnerFields(slot clustermap.Slot, modTime int64, isNull bool) Value {
	v.data[1] = v.data[1]&^flagNull | selectFlag(isNull, flagNull)
	binary.BigEndian.PutUint16(v.data[2:], uint16(slot))
	binary.BigEndian.PutUint64(v.getImmutableSection()[digestBytes:], uint64(modTime))
	for _, section := range [...][]byte{v.getImmutableSection(), v.getMutableSection()} {
		if len(section) > 0 {
			binary.BigEndian.PutUint64(section, hashSection(v.data, section[digestBytes:]))
		}
	}
	return v
}
