package extent

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

// A journal segment is a sequence of batches, each padded to whole blocks:
//
//	batch: | format version (1) | salt (8) | length of entries (4) | CRC32C (4) | entries |
//	entry: | extent (8) | offset (8) | length (4) | data | CRC32C (4) |
//
// The salt is random for each use of a segment file and seeds every checksum, so
// that the remains of an earlier use, bodies included, are never taken for a batch.
const (
	batchHeaderBytes   = 17
	entryHeaderBytes   = 20
	checksumBytes      = 4
	entryOverheadBytes = entryHeaderBytes + checksumBytes
)

// journalEntry is a fragment and its offset in a segment or batch.
type journalEntry struct {
	fragment
	position int64
}

func appendChecksum(dst []byte, start int, salt uint64) []byte {
	return codec.AppendUint32(dst, crc32.Update(uint32(salt), castagnoli, dst[start:]))
}

func hasValidChecksum(encoded []byte, salt uint64) bool {
	end := len(encoded) - checksumBytes
	return binary.BigEndian.Uint32(encoded[end:]) == crc32.Update(uint32(salt), castagnoli, encoded[:end])
}

// encodeBatch returns an aligned buffer, and sets each entry's position in it.
func encodeBatch(entries []journalEntry, salt uint64) []byte {
	length := 0
	for _, entry := range entries {
		length += entryOverheadBytes + len(entry.data)
	}
	buffer := drive.GetBuffer(drive.AlignUp(batchHeaderBytes + length))
	batch := codec.AppendUint32(codec.AppendUint64(append(buffer[:0], formatVersion), salt), uint32(length))
	batch = appendChecksum(batch, 0, salt)
	for index, entry := range entries {
		start := len(batch)
		entries[index].position = int64(start)
		batch = codec.AppendUint64(codec.AppendUint64(batch, uint64(entry.extent)), uint64(entry.offset))
		batch = appendChecksum(append(codec.AppendUint32(batch, uint32(len(entry.data))), entry.data...), start, salt)
	}
	clear(buffer[len(batch):])
	return buffer
}

// decodeEntry decodes the entry at the start of encoded. size is 0 if the entry is truncated.
func decodeEntry(encoded []byte, salt uint64) (decoded fragment, size int, isIntact bool) {
	reader := codec.NewReader(encoded)
	decoded = fragment{record.ExtentID(reader.Uint64()), int64(reader.Uint64()), reader.Raw(int(reader.Uint32()))}
	if reader.Raw(checksumBytes); reader.Err() != nil {
		return fragment{}, 0, false
	}
	size = entryOverheadBytes + len(decoded.data)
	return decoded, size, hasValidChecksum(encoded[:size], salt)
}

// decodeSegment returns the intact entries that have the salt of the first batch.
// It skips torn and corrupt batches: what was acknowledged is on m other drives too.
func decodeSegment(segment []byte) (entries []journalEntry, salt uint64) {
	for start := 0; start+batchHeaderBytes <= len(segment); start += drive.BlockSize {
		header := segment[start:][:batchHeaderBytes]
		batchSalt := binary.BigEndian.Uint64(header[1:])
		isIntact := header[0] == formatVersion && hasValidChecksum(header, batchSalt)
		if start == 0 {
			if !isIntact {
				return nil, 0
			}
			salt = batchSalt
		}
		if !isIntact || batchSalt != salt {
			continue
		}
		position := start + batchHeaderBytes
		end := min(position+int(binary.BigEndian.Uint32(header[9:])), len(segment))
		for position < end {
			decoded, size, isIntact := decodeEntry(segment[position:end], salt)
			if size == 0 {
				break
			}
			if isIntact {
				entries = append(entries, journalEntry{decoded, int64(position)})
			}
			position += size
		}
	}
	return entries, salt
}
