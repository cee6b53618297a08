package tier

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strconv"
	"strings"
)

// An object whose name has checksumMarker, followed by the size of its body, stores each block of BlockBytes of that
// body with a CRC32C after it. The CRC also covers the name and the block's index, so it fails for a misplaced block.
const (
	// BlockBytes is the most that a range reads in excess at each of its ends.
	BlockBytes     = 64 << 10
	checksumBytes  = 4
	frameBytes     = BlockBytes + checksumBytes
	checksumMarker = ".crc-"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// blockLayout describes an object with block checksums.
type blockLayout struct {
	name      string
	bodyBytes int64
}

// parseBlockLayout returns false for an object that holds only its body.
func parseBlockLayout(object string) (_ blockLayout, hasChecksums bool) {
	_, sizeText, _ := strings.Cut(strings.TrimSuffix(object, multipartSuffix), checksumMarker)
	bodyBytes, err := strconv.ParseUint(sizeText, 10, 62)
	return blockLayout{object, int64(bodyBytes)}, err == nil
}

// HasBlockChecksums reports whether Open verifies the bytes of object.
func HasBlockChecksums(object string) bool {
	_, hasChecksums := parseBlockLayout(object)
	return hasChecksums
}

// computeObjectBytes returns the size in the tier of an object whose body has bodyBytes.
func computeObjectBytes(object string, bodyBytes int64) int64 {
	if !HasBlockChecksums(object) {
		return bodyBytes
	}
	return bodyBytes + (bodyBytes+BlockBytes-1)/BlockBytes*checksumBytes
}

func (l blockLayout) getBlockBytes(index int64) int64 {
	return min(BlockBytes, l.bodyBytes-index*BlockBytes)
}

func (l blockLayout) computeChecksum(index int64, block []byte) uint32 {
	seed := crc32.Checksum(binary.BigEndian.AppendUint64([]byte(l.name), uint64(index)), castagnoliTable)
	return crc32.Update(seed, castagnoliTable, block)
}

// addChecksums returns the source of the object's bytes, given that of its body. Its CRC is not set.
func (l blockLayout) addChecksums(body Source) Source {
	open := func(offset, length int64) (io.ReadCloser, error) {
		first, end := offset/frameBytes, (offset+length-1)/frameBytes+1
		blocks, err := body.Open(first*BlockBytes, min(end*BlockBytes, l.bodyBytes)-first*BlockBytes)
		if err != nil {
			return nil, err
		}
		buffer := make([]byte, frameBytes)
		readFrame := func(index int64) ([]byte, error) {
			block := buffer[:l.getBlockBytes(index)]
			_, err := io.ReadFull(blocks, block)
			return binary.BigEndian.AppendUint32(block, l.computeChecksum(index, block)), err
		}
		return &chunkReader{Closer: blocks, readChunk: readFrame, index: first, skipBytes: offset % frameBytes, remainingBytes: length}, nil
	}
	return Source{Size: computeObjectBytes(l.name, l.bodyBytes), Open: open}
}

// openBlocks streams a range of the body. It returns no byte of a block before it has verified that block.
func (c *Client) openBlocks(ctx context.Context, l blockLayout, offset, length int64) (io.ReadCloser, error) {
	if offset+length > l.bodyBytes {
		return nil, fmt.Errorf("offset %d and length %d exceed the body of remote object %s", offset, length, l.name)
	}
	first, end := offset/BlockBytes, (offset+length-1)/BlockBytes+1
	frames, err := c.openRange(ctx, l.name, first*frameBytes, min(end*frameBytes, computeObjectBytes(l.name, l.bodyBytes))-first*frameBytes)
	if err != nil {
		return nil, err
	}
	buffer := make([]byte, frameBytes)
	readBlock := func(index int64) ([]byte, error) {
		size := l.getBlockBytes(index)
		if _, err := io.ReadFull(frames, buffer[:size+checksumBytes]); err != nil {
			return nil, err
		}
		if binary.BigEndian.Uint32(buffer[size:]) != l.computeChecksum(index, buffer[:size]) {
			return nil, c.wrapError("read", l.name, fmt.Errorf("%w: the block at offset %d", ErrObjectCorrupt, index*BlockBytes))
		}
		return buffer[:size], nil
	}
	return &chunkReader{Closer: frames, readChunk: readBlock, index: first, skipBytes: offset % BlockBytes, remainingBytes: length}, nil
}

// chunkReader returns remainingBytes of consecutive chunks, after skipBytes of the first.
type chunkReader struct {
	io.Closer
	readChunk                        func(index int64) ([]byte, error)
	index, skipBytes, remainingBytes int64
	unread                           []byte
	err                              error
}

func (r *chunkReader) Read(dst []byte) (int, error) {
	if len(r.unread) == 0 {
		if r.remainingBytes == 0 {
			return 0, io.EOF
		}
		var chunk []byte
		if r.err == nil {
			chunk, r.err = r.readChunk(r.index)
		}
		if errors.Is(r.err, io.EOF) {
			r.err = io.ErrUnexpectedEOF
		}
		if r.err != nil {
			return 0, r.err
		}
		r.unread = chunk[r.skipBytes:min(int64(len(chunk)), r.skipBytes+r.remainingBytes)]
		r.index, r.skipBytes, r.remainingBytes = r.index+1, 0, r.remainingBytes-int64(len(r.unread))
	}
	count := copy(dst, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
