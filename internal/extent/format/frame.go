package format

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
	Version      = 1
	FrameBytes   = drive.BlockSize
	trailerBytes = 8
	PayloadBytes = FrameBytes - trailerBytes
	// fillBias makes a frame of a stripe below 16 MiB equal to that of release 0.1.0, which had a version byte there.
	fillBias      = 1 << 24
	MaxStripeFill = 1<<28 - 1 - fillBias
)

// Castagnoli is the table of CRC32C.
var Castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ShardID names one shard of one extent.
type ShardID struct {
	Set    clustermap.SetID
	Extent record.ExtentID
	Shard  int
}

// computeChecksum binds a frame to its position, so that a misdirected write fails the check.
func (s ShardID) computeChecksum(frame []byte, frameIndex int64) uint32 {
	var position [24]byte
	binary.BigEndian.PutUint32(position[0:], uint32(s.Set))
	binary.BigEndian.PutUint64(position[4:], uint64(s.Extent))
	binary.BigEndian.PutUint32(position[12:], uint32(s.Shard))
	binary.BigEndian.PutUint64(position[16:], uint64(frameIndex))
	return crc32.Update(uint32(xxh3.Hash(position[:])), Castagnoli, frame[:FrameBytes-4])
}

// SealFrame writes the trailer of the frame at the start of frame.
func (s ShardID) SealFrame(frame []byte, frameIndex int64, fill int) {
	binary.BigEndian.PutUint32(frame[PayloadBytes:], fillBias+uint32(fill))
	binary.BigEndian.PutUint32(frame[FrameBytes-4:], s.computeChecksum(frame, frameIndex))
}

// CheckFrame returns the stripe fill of the frame at the start of frame, or 0 if
// that frame is truncated or corrupt.
func (s ShardID) CheckFrame(frame []byte, frameIndex int64) int {
	if len(frame) < FrameBytes ||
		binary.BigEndian.Uint32(frame[FrameBytes-4:]) != s.computeChecksum(frame, frameIndex) {
		return 0
	}
	fill := binary.BigEndian.Uint32(frame[PayloadBytes:]) - fillBias
	if fill > MaxStripeFill {
		return 0
	}
	return int(fill)
}

// DigestFrames summarizes sealed frames. The digests of adjacent spans add up.
func DigestFrames(frames []byte) (digest uint64) {
	for ; len(frames) >= FrameBytes; frames = frames[FrameBytes:] {
		digest += xxh3.Hash(frames[PayloadBytes:FrameBytes])
	}
	return digest
}

// DivideRoundingUp takes a non-negative dividend and a positive divisor.
func DivideRoundingUp[T int | int64](dividend, divisor T) T {
	return (dividend + divisor - 1) / divisor
}

// AppendChecksum appends the CRC32C of dst from start on, with the initial value seed.
func AppendChecksum(dst []byte, start int, seed uint64) []byte {
	return binary.BigEndian.AppendUint32(dst, crc32.Update(uint32(seed), Castagnoli, dst[start:]))
}

// HasValidChecksum checks a result of AppendChecksum.
func HasValidChecksum(encoded []byte, seed uint64) bool {
	end := len(encoded) - crc32.Size
	return binary.BigEndian.Uint32(encoded[end:]) == crc32.Update(uint32(seed), Castagnoli, encoded[:end])
}

// IOBytes is the size of a bulk read or write on one drive. At this size a disk that
// does 150 operations a second moves 145 MiB a second. A full MiB would halve that
// on devices that take at most 254 pages per request, such as virtio.
const (
	IOFrames = 248
	IOBytes  = IOFrames * FrameBytes
	// MaxIOFactor times IOBytes bounds the buffer of one read of a shard file. Consecutive reads need no seek.
	MaxIOFactor = 4
)
