package format

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Layout is fixed when an extent is opened.
type Layout struct {
	Slots        clustermap.SlotRange `json:"Slots"` // every body in the extent belongs to one of these slots
	DataShards   int                  `json:"DataShards"`
	ParityShards int                  `json:"ParityShards"`
	CellBytes    int                  `json:"CellBytes"` // logical bytes of one shard in one stripe
	// Members holds, for each shard, an index into the set's members. A replacement
	// drive takes the index of the drive that it replaces.
	Members []uint8 `json:"Members"`
}

// Logical bytes fill the cells of data shards 0 to k-1 in turn, then start the
// next stripe. A shard stores its cells back to back. A short last stripe stores
// only the frames that hold data, and as many parity frames as data shard 0 has.

// LargeCellFrames makes a cell 2 MB. A read of 760 KB then takes 1.4 seeks on average, and a hard disk
// serves 72 of them a second; with 1 MB it would serve 60. A stripe of 16 such cells fills one pooled buffer.
const LargeCellFrames = 2 * IOFrames

// ChooseCellBytes returns the largest cell of at most maxCellFrames whose stripe fits in a pooled buffer. If
// streamBytes is not 0, it shrinks the cell until the last stripe is nearly full, so that its parity wastes no space.
// The smallest cell gives stripes of 128 KiB, in which about 95% of 1 KiB bodies lie in one cell.
func (l *Layout) ChooseCellBytes(maxCellFrames int, streamBytes int64) int {
	cellFrames := min(maxCellFrames, rpc.MaxPayloadBytes/FrameBytes/len(l.Members))
	if rowCount := DivideRoundingUp(streamBytes, int64(l.DataShards)*PayloadBytes); rowCount > 0 && cellFrames > 0 {
		cellFrames = int(DivideRoundingUp(rowCount, DivideRoundingUp(rowCount, int64(cellFrames))))
	}
	return max(cellFrames, 4, 32/l.DataShards) * PayloadBytes
}

// Validate fails unless the layout fits a set of memberCount drives and the frame format.
func (l *Layout) Validate(memberCount int) error {
	if l.DataShards < 1 || l.ParityShards < 0 || len(l.Members) != l.DataShards+l.ParityShards ||
		l.CellBytes < 1 || l.CellBytes%PayloadBytes != 0 || l.GetStripeBytes() > MaxStripeFill ||
		int(slices.Max(l.Members)) >= memberCount {
		return fmt.Errorf("extent layout %+v is invalid for a set of %d members", *l, memberCount)
	}
	return nil
}

// GetStripeBytes returns the logical size of a full stripe.
func (l *Layout) GetStripeBytes() int64 { return int64(l.DataShards) * int64(l.CellBytes) }

// GetCellFrames returns the frames of one shard in a full stripe.
func (l *Layout) GetCellFrames() int { return l.CellBytes / PayloadBytes }

// GetStripeStart returns the logical offset of the stripe that contains offset.
func (l *Layout) GetStripeStart(offset int64) int64 { return offset - offset%l.GetStripeBytes() }

// CountStripeFrames returns how many frames shard has in a stripe of fill logical bytes.
func (l *Layout) CountStripeFrames(shard, fill int) int {
	if shard < l.DataShards {
		fill -= shard * l.CellBytes
	}
	return DivideRoundingUp(min(max(fill, 0), l.CellBytes), PayloadBytes)
}

// CountFrames returns how many frames shard has in an extent of length logical bytes.
func (l *Layout) CountFrames(shard int, length int64) int64 {
	stripeBytes := l.GetStripeBytes()
	return length/stripeBytes*int64(l.GetCellFrames()) + int64(l.CountStripeFrames(shard, int(length%stripeBytes)))
}

// GetShardBytes returns the least file size of shard in an extent of length logical bytes.
func (l *Layout) GetShardBytes(shard int, length int64) int64 {
	return l.CountFrames(shard, length) * FrameBytes
}

// LocateOffset maps a logical offset to its data shard, its position in that
// shard's payload, and the bytes that remain in its cell.
func (l *Layout) LocateOffset(offset int64) (shard int, position int64, remaining int) {
	cellBytes := int64(l.CellBytes)
	cell, cellOffset := offset/cellBytes, offset%cellBytes
	return int(cell % int64(l.DataShards)), cell/int64(l.DataShards)*cellBytes + cellOffset, int(cellBytes - cellOffset)
}

// GetChunkBytes returns the logical size of the whole stripes that give each drive
// at most ioFactor times IOBytes, or that of one stripe if it is larger.
func (l *Layout) GetChunkBytes(ioFactor int64) int64 {
	return max(ioFactor*IOFrames/int64(l.GetCellFrames()), 1) * l.GetStripeBytes()
}

// GetMaxChunkBytes is GetChunkBytes for one transfer of IOBytes.
func (l *Layout) GetMaxChunkBytes() int64 { return l.GetChunkBytes(1) }

// GetChunkMemory returns the buffer size of a chunk of capacity logical bytes.
func (l *Layout) GetChunkMemory(capacity int64) int64 {
	return DivideRoundingUp(capacity, l.GetStripeBytes()) * int64(l.GetCellFrames()*FrameBytes*len(l.Members))
}
