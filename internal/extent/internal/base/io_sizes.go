package base

import "github.com/poolstore/poolstore/internal/extent/format"

const (
	// StagedIOFactor makes each write of staged bytes 8 MB a drive. A hard disk then transfers for eight times as long
	// as it seeks.
	StagedIOFactor = 8
	// MaxStripeWriteBytes is the memory of one write of 12+4, parity included. A node has that much for background
	// writes, and as much for promoted ones.
	MaxStripeWriteBytes = 128 << 20
)

// ShardReadBytes is how many logical bytes per data shard a bulk read should ask for.
const ShardReadBytes = format.IOFrames * format.PayloadBytes

// GetStagedWriteBytes returns the logical bytes of one write of staged stripes, which is contiguous on each disk.
func GetStagedWriteBytes(layout *Layout) int64 {
	return layout.GetChunkBytes(min(StagedIOFactor, MaxStripeWriteBytes/int64(len(layout.Members)*format.IOBytes)))
}
