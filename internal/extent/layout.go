package extent

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Logical bytes fill the cells of data shards 0 to k-1 in turn, then start the
// next stripe. A shard stores its cells back to back. A short last stripe stores
// only the frames that hold data, and as many parity frames as data shard 0 has.

const (
	maxSlotGroupWidth = 1024
	minSlotGroupCount = 16
)

// largeCellFrames makes a cell 2 MB. A read of 760 KB then takes 1.4 seeks on average, and a hard disk
// serves 72 of them a second; with 1 MB it would serve 60. A stripe of 16 such cells fills one pooled buffer.
const largeCellFrames = 2 * ioFrames

// chooseCellBytes returns the largest cell of at most maxCellFrames whose stripe fits in a pooled buffer. If
// streamBytes is not 0, it shrinks the cell until the last stripe is nearly full, so that its parity wastes no space.
// The smallest cell gives stripes of 128 KiB, in which about 95% of 1 KiB bodies lie in one cell.
func (l *Layout) chooseCellBytes(maxCellFrames int, streamBytes int64) int {
	cellFrames := min(maxCellFrames, rpc.MaxPayloadBytes/frameBytes/len(l.Members))
	if rowCount := divideRoundingUp(streamBytes, int64(l.DataShards)*payloadBytes); rowCount > 0 && cellFrames > 0 {
		cellFrames = int(divideRoundingUp(rowCount, divideRoundingUp(rowCount, int64(cellFrames))))
	}
	return max(cellFrames, 4, 32/l.DataShards) * payloadBytes
}

func (l *Layout) validate(memberCount int) error {
	if l.DataShards < 1 || l.ParityShards < 0 || len(l.Members) != l.DataShards+l.ParityShards ||
		l.CellBytes < 1 || l.CellBytes%payloadBytes != 0 || l.getStripeBytes() > maxStripeFill ||
		int(slices.Max(l.Members)) >= memberCount {
		return fmt.Errorf("extent layout %+v is invalid for a set of %d members", *l, memberCount)
	}
	return nil
}

func (l *Layout) getStripeBytes() int64 { return int64(l.DataShards) * int64(l.CellBytes) }

func (l *Layout) getCellFrames() int { return l.CellBytes / payloadBytes }

// getStripeStart returns the logical offset of the stripe that contains offset.
func (l *Layout) getStripeStart(offset int64) int64 { return offset - offset%l.getStripeBytes() }

// countStripeFrames returns how many frames shard has in a stripe of fill logical bytes.
func (l *Layout) countStripeFrames(shard, fill int) int {
	if shard < l.DataShards {
		fill -= shard * l.CellBytes
	}
	return divideRoundingUp(min(max(fill, 0), l.CellBytes), payloadBytes)
}

// countFrames returns how many frames shard has in an extent of length logical bytes.
func (l *Layout) countFrames(shard int, length int64) int64 {
	stripeBytes := l.getStripeBytes()
	return length/stripeBytes*int64(l.getCellFrames()) + int64(l.countStripeFrames(shard, int(length%stripeBytes)))
}

// GetShardBytes returns the least file size of shard in an extent of length logical bytes.
func (l *Layout) GetShardBytes(shard int, length int64) int64 {
	return l.countFrames(shard, length) * frameBytes
}

// locateOffset maps a logical offset to its data shard, its position in that
// shard's payload, and the bytes that remain in its cell.
func (l *Layout) locateOffset(offset int64) (shard int, position int64, remaining int) {
	cellBytes := int64(l.CellBytes)
	cell, cellOffset := offset/cellBytes, offset%cellBytes
	return int(cell % int64(l.DataShards)), cell/int64(l.DataShards)*cellBytes + cellOffset, int(cellBytes - cellOffset)
}

// GetSlotGroup returns the slots whose bodies share an extent with those of slot in set.
func GetSlotGroup(clusterMap *clustermap.Map, set clustermap.SetID, slot clustermap.Slot) clustermap.SlotRange {
	return alignSlot(slot, chooseSlotGroupWidth(clusterMap, set))
}

func chooseSlotGroupWidth(clusterMap *clustermap.Map, set clustermap.SetID) int {
	owned := countOwnedSlots(clusterMap, set, clustermap.SlotRange{Last: clustermap.SlotCount - 1})
	return min(1<<(bits.Len(uint(max(owned/minSlotGroupCount, 1)))-1), maxSlotGroupWidth)
}

func alignSlot(slot clustermap.Slot, width int) clustermap.SlotRange {
	mask := clustermap.Slot(width - 1)
	return clustermap.SlotRange{First: slot &^ mask, Last: slot | mask}
}

func countOwnedSlots(clusterMap *clustermap.Map, set clustermap.SetID, slots clustermap.SlotRange) (count int) {
	for _, assignment := range clusterMap.Assignments {
		if assignment.Owner == set {
			count += max(0, int(min(assignment.Slots.Last, slots.Last))-int(max(assignment.Slots.First, slots.First))+1)
		}
	}
	return count
}
