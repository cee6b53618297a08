package base

import "github.com/poolstore/poolstore/internal/extent/format"

// The catalog indexes extents by these limits, so a change needs a new version of that index.
const (
	// MinEfficientShardBytes takes a hard disk 16 times as long to transfer as to seek to. Rebuilds
	// and scrubs then run near the sequential rate, and a drive of 8 TB has at most 500,000 files.
	MinEfficientShardBytes = 16 << 20
	// minEfficientCellFrames serves a read of 1 MiB from at most 5 drives. Release 0.1.0 used 4 to 8 frames.
	minEfficientCellFrames = 62
	// MaxMergedListBytes bounds the records of one merge, and so its memory, at a few hundred thousand.
	MaxMergedListBytes = 8 << 20
)

// HasSmallShards reports whether merging a closed extent with others would give larger files.
func (d *Descriptor) HasSmallShards() bool {
	return d.Length < MinEfficientShardBytes*int64(d.Layout.DataShards) && d.ListBytes < MaxMergedListBytes/4
}

// HasSmallCells reports whether a rewrite of a closed extent would make its bodies cheaper to read.
func (d *Descriptor) HasSmallCells() bool {
	const minBytesPerShard = 2 * minEfficientCellFrames * format.PayloadBytes // The cells of a shorter extent shrink to fit it.
	return d.Layout.GetCellFrames() < minEfficientCellFrames &&
		d.LiveBytes >= minBytesPerShard*int64(d.Layout.DataShards)
}
