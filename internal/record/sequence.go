package record

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// NullVersionID is the ID of a version written while versioning was off or suspended.
const NullVersionID = "null"

// SequenceBytes is the length of a sequence in a Key.
const SequenceBytes = 12

const idBytes = SequenceBytes + crc32.Size

// Compare orders sequences from oldest to newest.
func (s Sequence) Compare(other Sequence) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Position, other.Position))
}

// IsZero reports whether s is the zero sequence, which no record has.
func (s Sequence) IsZero() bool { return s == Sequence{} }

// AppendID appends the version ID or upload ID of s: the sequence and its CRC-32,
// in hexadecimal. The checksum keeps a mistyped ID from naming another version.
func (s Sequence) AppendID(dst []byte) []byte {
	start := len(dst)
	dst = s.appendFixed(dst)
	dst = binary.BigEndian.AppendUint32(dst, crc32.ChecksumIEEE(dst[start:]))
	raw := [idBytes]byte(dst[start:])
	return hex.AppendEncode(dst[:start], raw[:])
}

// FormatID returns the version ID or upload ID of s.
func (s Sequence) FormatID() string { return string(s.AppendID(make([]byte, 0, 2*idBytes))) }

// ParseID is the inverse of FormatID. It accepts neither NullVersionID nor upper case, because policies compare IDs as text.
func ParseID(id string) (sequence Sequence, ok bool) {
	if len(id) != 2*idBytes || strings.ContainsAny(id, "ABCDEF") {
		return Sequence{}, false
	}
	raw, err := hex.DecodeString(id)
	if err != nil || crc32.ChecksumIEEE(raw[:SequenceBytes]) != binary.BigEndian.Uint32(raw[SequenceBytes:]) {
		return Sequence{}, false
	}
	sequence = decodeFixedSequence(raw)
	return sequence, !sequence.IsZero()
}

// AppendSequence appends the variable-length encoding of s.
func AppendSequence(dst []byte, s Sequence) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(dst, s.Epoch), s.Position)
}

// ReadSequence reads what AppendSequence wrote.
func ReadSequence(reader *codec.Reader) Sequence {
	return Sequence{clustermap.Epoch(reader.Uvarint()), reader.Uvarint()}
}

func (s Sequence) invert() Sequence { return Sequence{^s.Epoch, ^s.Position} }

func (s Sequence) appendFixed(dst []byte) []byte {
	return codec.AppendUint64(codec.AppendUint32(dst, uint32(s.Epoch)), s.Position)
}

func decodeFixedSequence(data []byte) Sequence {
	return Sequence{clustermap.Epoch(binary.BigEndian.Uint32(data)), binary.BigEndian.Uint64(data[4:])}
}
