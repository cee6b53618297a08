package base

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// An extent's record list is a chain of blocks among its logical bytes. The last one ends the extent:
//
//	block: | version (1) | hints | gap to the end of the previous block (8) | length of this block (4) |
//	hint:  | bucket (varint) | bytes shared with the previous key (varint) | rest of the key (varint length) |
const (
	listVersion      = 1
	ListTrailerBytes = 12
	// ListBlockBytes bounds what a Packer keeps in memory for each extent. A block then
	// covers a few thousand bodies, so its seek is small beside the reading of those.
	ListBlockBytes = 128 << 10
	// listReadBytes fetches a Packer's block, which exceeds ListBlockBytes by one hint, together with its trailer.
	listReadBytes = ListBlockBytes + 4<<10
)

// RecordHint names an object whose versions or parts may reference an extent. Only the catalog knows whether they do.
type RecordHint struct {
	Bucket clustermap.BucketID
	Key    string
}

// RecordList encodes the hints of one extent. The zero value is empty.
type RecordList struct {
	block    []byte
	previous RecordHint
	// StoredBytes is the size of the finished blocks, and storedEnd the offset after the last one.
	StoredBytes, storedEnd int64
}

// AddHint adds hint to the pending block, unless it repeats the previous one.
func (l *RecordList) AddHint(hint RecordHint) {
	if hint == l.previous && len(l.block) > 0 {
		return
	}
	if len(l.block) == 0 {
		l.block, l.previous = append(l.block, listVersion), RecordHint{}
	}
	shared := 0
	for shared < min(len(hint.Key), len(l.previous.Key)) && hint.Key[shared] == l.previous.Key[shared] {
		shared++
	}
	l.block = codec.AppendUvarint(codec.AppendUvarint(l.block, hint.Bucket), shared)
	l.block, l.previous = codec.AppendString(l.block, hint.Key[shared:]), hint
}

// CountPendingBytes returns the size of the block that is being filled, without its trailer.
func (l *RecordList) CountPendingBytes() int { return len(l.block) }

// FinishBlock returns the bytes that must be stored at offset, which are none if the list needs no further block.
func (l *RecordList) FinishBlock(offset int64) []byte {
	if len(l.block) == 0 && (l.StoredBytes == 0 || l.storedEnd == offset) {
		return nil
	}
	block := l.block
	if len(block) == 0 {
		block = []byte{listVersion}
	}
	block = codec.AppendUint64(block, uint64(offset-l.storedEnd))
	block = codec.AppendUint32(block, uint32(len(block)+4))
	l.block, l.StoredBytes, l.storedEnd = nil, l.StoredBytes+int64(len(block)), offset+int64(len(block))
	return block
}

func appendDecodedHints(hints []RecordHint, block []byte) ([]RecordHint, error) {
	reader := codec.NewReader(block[:len(block)-ListTrailerBytes])
	reader.ExpectVersion("record list", listVersion)
	for key := ""; reader.Len() > 0 && reader.Err() == nil; {
		bucket, shared, rest := clustermap.BucketID(reader.Uvarint()), reader.Size(), reader.Bytes()
		if shared > int64(len(key)) {
			reader.Failf("hint shares %d bytes with a key of %d", shared, len(key))
			break
		}
		key = key[:shared] + string(rest)
		hints = append(hints, RecordHint{bucket, key})
	}
	return hints, reader.Finish()
}

// ReadRecordList returns the sorted, distinct hints of a closed extent. ReadSuffix returns its length bytes before the offset end.
func ReadRecordList(descriptor Descriptor, readSuffix func(end, length int64) ([]byte, error)) ([]RecordHint, error) {
	var hints []RecordHint
	for end, remaining := descriptor.Length, descriptor.ListBytes; remaining > 0; {
		block, err := readSuffix(end, min(remaining, end, listReadBytes))
		if err != nil {
			return nil, err
		}
		_, trailer := protocol.SplitSuffix(block, ListTrailerBytes)
		gap, length := int64(trailer.Uint64()), int64(trailer.Uint32())
		if length <= ListTrailerBytes || length > min(remaining, end) || gap < 0 || gap > end-length {
			return nil, fmt.Errorf("%w: record list of extent %d, at offset %d", codec.ErrMalformed, descriptor.ID, end)
		}
		if length > int64(len(block)) {
			block, err = readSuffix(end, length)
		}
		if err == nil {
			hints, err = appendDecodedHints(hints, block[int64(len(block))-length:])
		}
		if err != nil {
			return nil, err
		}
		end, remaining = end-length-gap, remaining-length
	}
	slices.SortFunc(hints, func(a, b RecordHint) int {
		return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), strings.Compare(a.Key, b.Key))
	})
	return slices.Compact(hints), nil
}
