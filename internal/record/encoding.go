package record

import (
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

const (
	modTimeBytes      = 8
	typicalValueBytes = 160
)

// ErrCorrupt means that a record does not match the digest that it was written with.
var ErrCorrupt = errors.New("record does not match its digest")

// Encode returns the record's Value. Of the identity, it uses only the slot.
func (r *Record) Encode() Value { return mustParse(r.AppendValue(make([]byte, 0, typicalValueBytes))) }

// AppendValue appends the bytes of Encode to dst.
func (r *Record) AppendValue(dst []byte) []byte {
	if r.Tombstone {
		return codec.AppendUint16(append(dst, valueFormatVersion, flagTombstone), uint16(r.Slot))
	}
	return r.appendLiveValue(dst, 0)
}

func (r *Record) appendLiveValue(dst []byte, flags byte) []byte {
	flags |= selectFlag(r.External.Pass != 0, flagImported) | selectFlag(r.IsTransformed(), flagTransformed)
	dst = append(dst, valueFormatVersion, flags|selectFlag(r.Marker, flagMarker)|selectFlag(r.Null, flagNull))
	dst = codec.AppendUint16(dst, uint16(r.Slot))
	header := dst[len(dst)-headerBytes:]
	var scratch [typicalValueBytes]byte
	dst = appendSection(dst, header, appendImmutableFields(scratch[:0], &r.Immutable))
	dst = appendSection(dst, header, appendMutableFields(scratch[:0], &r.Mutable))
	return appendRanges(dst, r.Location)
}

// Decode checks a record's digests and returns its fields. The result aliases nothing.
func Decode(key Key, value Value) (Record, error) {
	decoded, err := value.Decode()
	decoded.Identity = key.DecodeIdentity(value.Slot())
	return decoded, err
}

// Decode is like the function Decode, but sets only the slot of the identity.
func (v Value) Decode() (Record, error) {
	if v.IsLive() && v.IsPlaceholder() {
		return Record{Identity: Identity{Slot: v.Slot()}, Location: v.Location()}, ErrCorrupt
	}
	return v.DecodeSalvaged()
}

// DecodeSalvaged is like Decode, but also returns the fields that a placeholder has kept.
func (v Value) DecodeSalvaged() (Record, error) {
	decoded := Record{Identity: Identity{Slot: v.Slot()}, Tombstone: v.IsTombstone(), Location: v.Location()}
	if decoded.Tombstone {
		return decoded, nil
	}
	var err error
	if decoded.Mutable, err = v.DecodeMutable(); err != nil {
		return decoded, err
	}
	reader := codec.NewReader(v.getImmutableSection()[digestBytes:])
	decoded.Immutable = v.readImmutableFields(reader)
	decoded.Null = v.IsNull()
	return decoded, reader.Finish()
}

// Summary holds the immutable fields that decode without allocation, unless the version is imported or has a KMS key ID.
type Summary struct {
	ModTime   int64
	Size      int64  // of the plain bytes
	BodyCRC   uint64 // of the stored bytes
	Transform Transform
	MD5       [16]byte
	PartCount int
	Algorithm ChecksumAlgorithm
	Composite bool
	External  External
}

// DecodeSummary returns the summary of a live value.
func (v Value) DecodeSummary() Summary {
	return v.readSummary(codec.NewReader(v.getImmutableSection()[digestBytes:]))
}

// DecodeMutable checks the value's digests and returns its mutable part.
func (v Value) DecodeMutable() (Mutable, error) {
	if !v.IsIntact() {
		return Mutable{}, ErrCorrupt
	}
	return v.readMutableFields()
}

func (v Value) readMutableFields() (Mutable, error) {
	section := v.getMutableSection()
	if len(section) == 0 {
		return Mutable{}, nil
	}
	reader := codec.NewReader(section[digestBytes:])
	flags := codec.ReadEnum(reader, "combination of mutable flags", byte(knownMutableFlags))
	mutable := Mutable{
		Revision:            ReadSequence(reader),
		Tags:                ReadPairs(reader),
		RetentionMode:       ReadRetentionMode(reader),
		RetainUntil:         reader.Varint(),
		Remote:              Remote{reader.String(), reader.String()},
		RestoreExpiry:       reader.Varint(),
		LegalHold:           flags&flagLegalHold != 0,
		IsLegalHoldReleased: flags&flagLegalHoldReleased != 0,
		IsBodyLost:          flags&flagBodyLost != 0,
		RestoreOngoing:      flags&flagRestoreOngoing != 0,
	}
	return mutable, reader.Finish()
}

// TierName returns the tier of a value for which IsTiered holds. It aliases v.
func (v Value) TierName() []byte {
	reader := codec.NewReader(v.getMutableSection()[digestBytes+1:])
	ReadSequence(reader)
	skipPairs(reader) // tags
	reader.Byte()     // retention mode
	reader.Varint()   // retain-until time
	return reader.Bytes()
}

// WithMutable returns a copy of a live value with another mutable part. The
// location is dropped if the new part says that no local body should exist.
func (v Value) WithMutable(mutable *Mutable) Value {
	data := append(make([]byte, 0, len(v.data)+typicalValueBytes), v.data[:v.immutableEnd]...)
	changed := mustParse(appendSection(data, v.data, appendMutableFields(nil, mutable)))
	if changed.NeedsBody() {
		changed.data = append(changed.data, v.data[v.locationStart:]...)
	}
	return changed
}

// AppendPairs appends a count-prefixed list of pairs.
func AppendPairs(dst []byte, pairs []clustermap.Pair) []byte {
	dst = codec.AppendUvarint(dst, len(pairs))
	for _, pair := range pairs {
		dst = codec.AppendString(codec.AppendString(dst, pair.Name), pair.Value)
	}
	return dst
}

// ReadPairs reads what AppendPairs wrote.
func ReadPairs(reader *codec.Reader) (pairs []clustermap.Pair) {
	for range reader.Count() {
		pairs = append(pairs, clustermap.Pair{Name: reader.String(), Value: reader.String()})
	}
	return pairs
}

func mustParse(data []byte) Value {
	value, err := ParseValue(data)
	if err != nil {
		panic(fmt.Sprintf("record encoder produced an invalid value: %v", err))
	}
	return value
}

func selectFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendSection(dst, header, fields []byte) []byte {
	if len(fields) == 0 {
		return append(dst, 0)
	}
	dst = codec.AppendUvarint(dst, digestBytes+len(fields))
	return append(codec.AppendUint64(dst, hashSection(header, fields)), fields...)
}

func appendImmutableFields(dst []byte, immutable *Immutable) []byte {
	dst = codec.AppendUint64(dst, uint64(immutable.ModTime))
	dst = appendSizes(dst, immutable)
	if immutable.External.Pass != 0 {
		dst = immutable.External.AppendTo(dst)
	}
	if immutable.Marker {
		return dst
	}
	dst = codec.AppendUint64(dst, immutable.BodyCRC)
	dst = append(dst, immutable.MD5[:]...)
	dst = codec.AppendUvarint(dst, len(immutable.Parts))
	dst = codec.AppendBool(append(dst, byte(immutable.Checksum.Algorithm)), immutable.Checksum.Composite)
	dst = codec.AppendBytes(dst, immutable.Checksum.Value)
	dst = AppendPairs(dst, immutable.Headers)
	for index := range immutable.Parts {
		dst = appendPart(dst, &immutable.Parts[index], &immutable.Transform)
	}
	return AppendSequence(dst, immutable.Origin)
}

func (v Value) readSummary(reader *codec.Reader) Summary {
	summary := Summary{ModTime: int64(reader.Uint64())}
	summary.Size, summary.Transform = v.readSizes(reader)
	if v.IsImported() {
		summary.External = ReadExternal(reader)
	}
	if !v.IsMarker() {
		summary.BodyCRC = reader.Uint64()
		copy(summary.MD5[:], reader.Raw(len(summary.MD5)))
		summary.PartCount = reader.Count()
		summary.Algorithm, summary.Composite = ReadChecksumAlgorithm(reader), reader.Bool()
	}
	return summary
}

func (v Value) readImmutableFields(reader *codec.Reader) Immutable {
	summary, isMarker := v.readSummary(reader), v.IsMarker()
	immutable := Immutable{
		ModTime: summary.ModTime, Marker: isMarker, Size: summary.Size, BodyCRC: summary.BodyCRC, MD5: summary.MD5,
	}
	immutable.Transform, immutable.External = summary.Transform, summary.External
	if isMarker {
		return immutable
	}
	immutable.Checksum = Checksum{summary.Algorithm, summary.Composite, readByteCopy(reader)}
	immutable.Headers = ReadPairs(reader)
	immutable.Parts = slices.Grow(immutable.Parts, min(summary.PartCount, reader.Len()))
	for range summary.PartCount {
		part := readPart(reader, &summary.Transform)
		part.Checksum = append([]byte(nil), part.Checksum...)
		immutable.Parts = append(immutable.Parts, part)
	}
	immutable.Origin = ReadSequence(reader)
	return immutable
}

func readByteCopy(reader *codec.Reader) []byte { return append([]byte(nil), reader.Bytes()...) }

// appendMutableFields appends nothing if every field is zero.
func appendMutableFields(dst []byte, mutable *Mutable) []byte {
	start := len(dst)
	dst = append(dst, selectFlag(mutable.IsTiered(), flagTiered)|selectFlag(mutable.IsRestored(), flagRestored)|
		selectFlag(mutable.RestoreOngoing, flagRestoreOngoing)|selectFlag(mutable.LegalHold, flagLegalHold)|
		selectFlag(mutable.IsLegalHoldReleased, flagLegalHoldReleased)|selectFlag(mutable.IsBodyLost, flagBodyLost))
	dst = AppendPairs(AppendSequence(dst, mutable.Revision), mutable.Tags)
	dst = codec.AppendVarint(append(dst, byte(mutable.RetentionMode)), mutable.RetainUntil)
	dst = codec.AppendString(codec.AppendString(dst, mutable.Remote.Tier), mutable.Remote.Object)
	dst = codec.AppendVarint(dst, mutable.RestoreExpiry)
	for _, encoded := range dst[start:] {
		if encoded != 0 {
			return dst
		}
	}
	return dst[:start]
}
