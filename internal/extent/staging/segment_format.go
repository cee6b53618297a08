package staging

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

// A journal segment is a sequence of batches, each padded to whole blocks:
//
//	batch: | format version (1) | salt (8) | length of entries (4) | CRC32C (4) | entries |
//	entry: | extent (8) | offset (8) | length (4) | data pieces (1) | index (1) | data | CRC32C (4) |
//
// An entry of version 1 is a plain copy, and lacks the two one-byte fields. The salt's low half is random for each
// use of a segment file and seeds every checksum, so that the remains of an earlier use,
// bodies included, are never taken for a batch. Its high half is the checksum of the file's
// random name, which tells a header from a body if the first header is lost.
const (
	formatVersion      = 2
	copiesOnlyVersion  = 1
	batchHeaderBytes   = 17
	entryHeaderBytes   = 22
	checksumBytes      = 4
	entryOverheadBytes = entryHeaderBytes + checksumBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// segmentFormat is what decoding the entries of one segment takes.
type segmentFormat struct {
	version byte
	salt    uint64
}

// entry is a piece and its offset in a segment or batch.
type entry struct {
	Piece
	position int64
}

func hashSegmentName(name string) uint64 { return uint64(crc32.Checksum([]byte(name), castagnoli)) }

// newSegmentFormat returns the format for a new use of the segment file name.
func newSegmentFormat(name string) segmentFormat {
	return segmentFormat{formatVersion, hashSegmentName(name)<<32 | uint64(rand.Uint32())}
}

func appendChecksum(dst []byte, start int, salt uint64) []byte {
	return codec.AppendUint32(dst, crc32.Update(uint32(salt), castagnoli, dst[start:]))
}

func hasValidChecksum(encoded []byte, salt uint64) bool {
	end := len(encoded) - checksumBytes
	return binary.BigEndian.Uint32(encoded[end:]) == crc32.Update(uint32(salt), castagnoli, encoded[:end])
}

// encodeBatch returns an aligned buffer, and sets each entry's position in it.
func encodeBatch(entries []entry, salt uint64) []byte {
	length := 0
	for _, encoded := range entries {
		length += entryOverheadBytes + len(encoded.Data)
	}
	buffer := drive.GetBuffer(drive.AlignUp(batchHeaderBytes + length))
	batch := codec.AppendUint32(codec.AppendUint64(append(buffer[:0], formatVersion), salt), uint32(length))
	batch = appendChecksum(batch, 0, salt)
	for index, encoded := range entries {
		start := len(batch)
		entries[index].position = int64(start)
		batch = codec.AppendUint64(codec.AppendUint64(batch, uint64(encoded.Extent)), uint64(encoded.Offset))
		batch = append(codec.AppendUint32(batch, uint32(encoded.Length)), encoded.DataPieces, encoded.Index)
		batch = appendChecksum(append(batch, encoded.Data...), start, salt)
	}
	clear(buffer[len(batch):])
	return buffer
}

// decodeEntry decodes the entry at the start of encoded. size is 0 if the entry is truncated or its header invalid.
func (f segmentFormat) decodeEntry(encoded []byte) (piece Piece, size int, isIntact bool) {
	reader := codec.NewReader(encoded)
	piece.Header = Header{record.ExtentID(reader.Uint64()), int64(reader.Uint64()), int(reader.Uint32()), 1, 0}
	if f.version != copiesOnlyVersion {
		piece.DataPieces, piece.Index = reader.Byte(), reader.Byte()
	}
	if !piece.isValid() {
		return Piece{}, 0, false
	}
	piece.Data = reader.Raw(piece.getDataBytes())
	reader.Raw(checksumBytes)
	if reader.Err() != nil {
		return Piece{}, 0, false
	}
	size = len(encoded) - reader.Len()
	return piece, size, hasValidChecksum(encoded[:size], f.salt)
}

// decodeBatchHeader returns the zero format for a torn or corrupt header.
func decodeBatchHeader(header []byte) segmentFormat {
	format := segmentFormat{header[0], binary.BigEndian.Uint64(header[1:])}
	if !hasValidChecksum(header[:batchHeaderBytes], format.salt) {
		return segmentFormat{}
	}
	return format
}

// findFormat returns the format of a segment's first batch, or the zero format if it has none.
func findFormat(name string, segment []byte) segmentFormat {
	// A header of zeros was never written. A later block may then be the middle of a body, which a client has chosen.
	if len(segment) < batchHeaderBytes || [batchHeaderBytes]byte(segment) == [batchHeaderBytes]byte{} {
		return segmentFormat{}
	}
	if format := decodeBatchHeader(segment); format.version != 0 {
		return format
	}
	header := [batchHeaderBytes]byte(segment)
	for bit := range 8 * len(header) {
		corrected := header
		corrected[bit/8] ^= 1 << (bit % 8)
		if format := decodeBatchHeader(corrected[:]); format.version != 0 {
			return format
		}
	}
	// More than one bit is wrong. The first entry may confirm the salt, and otherwise the next header repeats that.
	format := segmentFormat{formatVersion, binary.BigEndian.Uint64(segment[1:])}
	_, _, isIntact := format.decodeEntry(segment[batchHeaderBytes:])
	for start := drive.BlockSize; start+batchHeaderBytes <= len(segment); start += drive.BlockSize {
		next := decodeBatchHeader(segment[start:])
		isOwnHeader := next.salt>>32 == hashSegmentName(name)
		if isIntact { // Only the low half of the salt seeds the checksums.
			isOwnHeader = uint32(next.salt) == uint32(format.salt)
		}
		if next.version != 0 && isOwnHeader {
			return next
		}
	}
	if !isIntact {
		return segmentFormat{} // A client can predict the salt of an unreadable header.
	}
	return format
}

// decodeSegment returns the intact entries that have the salt of the first batch.
// It skips torn and corrupt entries: what was acknowledged is on m other members too.
func decodeSegment(name string, segment []byte) (entries []entry, format segmentFormat, err error) {
	format = findFormat(name, segment)
	if format.version > formatVersion {
		return nil, format, fmt.Errorf("%w %d of a journal segment; this release reads up to version %d",
			drive.ErrUnknownVersion, format.version, formatVersion)
	}
	decodedEnd := 0
	for start := 0; format.version != 0 && start+batchHeaderBytes <= len(segment); start += drive.BlockSize {
		position, end := start+batchHeaderBytes, len(segment)
		hasHeader := decodeBatchHeader(segment[start:]) == format
		if hasHeader {
			end = min(position+int(binary.BigEndian.Uint32(segment[start+9:])), end)
		} else if start < decodedEnd {
			continue
		}
		for position < end {
			piece, size, isIntact := format.decodeEntry(segment[position:end])
			if size == 0 || !isIntact && !hasHeader {
				break
			}
			if isIntact {
				entries, decodedEnd = append(entries, entry{piece, int64(position)}), position+size
			}
			position += size
		}
	}
	return entries, format, nil
}
