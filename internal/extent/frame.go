package extent

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

// A shard file is a sequence of frames:
//
//	| payload (4088) | fillBias + stripe fill (4) | CRC32C (4) |
//
// The stripe fill is the number of logical bytes in the frame's stripe. The
// field's top four bits are zero; another frame format would set them.
const (
	formatVersion = 1
	frameBytes    = drive.BlockSize
	trailerBytes  = 8
	payloadBytes  = frameBytes - trailerBytes
	// fillBias makes a frame of a stripe below 16 MiB equal to that of release 0.1.0, which had a version byte there.
	fillBias      = 1 << 24
	maxStripeFill = 1<<28 - 1 - fillBias
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// shardID names one shard of one extent.
type shardID struct {
	set    clustermap.SetID
	extent record.ExtentID
	shard  int
}

// computeChecksum binds a frame to its position, so that a misdirected write fails the check.
func (s shardID) computeChecksum(frame []byte, frameIndex int64) uint32 {
	var position [24]byte
	binary.BigEndian.PutUint32(position[0:], uint32(s.set))
	binary.BigEndian.PutUint64(position[4:], uint64(s.extent))
	binary.BigEndian.PutUint32(position[12:], uint32(s.shard))
	binary.BigEndian.PutUint64(position[16:], uint64(frameIndex))
	return crc32.Update(uint32(xxh3.Hash(position[:])), castagnoli, frame[:frameBytes-4])
}

// sealFrame writes the trailer of the frame at the start of frame.
func (s shardID) sealFrame(frame []byte, frameIndex int64, fill int) {
	binary.BigEndian.PutUint32(frame[payloadBytes:], fillBias+uint32(fill))
	binary.BigEndian.PutUint32(frame[frameBytes-4:], s.computeChecksum(frame, frameIndex))
}

// checkFrame returns the stripe fill of the frame at the start of frame, or 0 if
// that frame is truncated or corrupt.
func (s shardID) checkFrame(frame []byte, frameIndex int64) int {
	if len(frame) < frameBytes || binary.BigEndian.Uint32(frame[frameBytes-4:]) != s.computeChecksum(frame, frameIndex) {
		return 0
	}
	fill := binary.BigEndian.Uint32(frame[payloadBytes:]) - fillBias
	if fill > maxStripeFill {
		return 0
	}
	return int(fill)
}

// digestFrames summarizes sealed frames. The digests of adjacent spans add up.
func digestFrames(frames []byte) (digest uint64) {
	for ; len(frames) >= frameBytes; frames = frames[frameBytes:] {
		digest += xxh3.Hash(frames[payloadBytes:frameBytes])
	}
	return digest
}

func divideRoundingUp[T int | int64](dividend, divisor T) T {
	return (dividend + divisor - 1) / divisor
}

// appendChecksum appends the CRC32C of dst from start on, with the initial value seed.
func appendChecksum(dst []byte, start int, seed uint64) []byte {
	return binary.BigEndian.AppendUint32(dst, crc32.Update(uint32(seed), castagnoli, dst[start:]))
}

func hasValidChecksum(encoded []byte, seed uint64) bool {
	end := len(encoded) - crc32.Size
	return binary.BigEndian.Uint32(encoded[end:]) == crc32.Update(uint32(seed), castagnoli, encoded[:end])
}
