package stripeio

import (
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/rpc"
)

// HasLongerStripe reports whether a shard has a longer version of the stripe that ends at the logical offset end.
func (w *Window) HasLongerStripe(end int64) bool {
	start := w.Extent.GetStripeStart(end)
	return start < end && len(w.ListFills(w.Extent.CountFrames(0, start), int(end-start)+1)) > 0
}

// DecodeStripes fills dst with the logical bytes of an extent of the given length.
// It returns the indexes, within dst, of the stripes that it could not recover.
func (w *Window) DecodeStripes(ctx context.Context, dst *Chunk, length int64) (lostStripes []int) {
	stripeBytes := w.Extent.GetStripeBytes()
	buffer := rpc.GetBuffer(int(stripeBytes))
	defer rpc.ReleaseBuffer(buffer)
	for offset := dst.Start; offset < dst.Start+dst.Capacity; offset += stripeBytes {
		var stripe []byte
		decodeStripe := func() (isDecoded bool) {
			stripe, isDecoded = w.decodeStripe(buffer, offset, length)
			return isDecoded
		}
		if !decodeStripe() && !w.LoadFormerDrives(ctx, decodeStripe) {
			lostStripes = append(lostStripes, int((offset-dst.Start)/stripeBytes))
		}
		dst.AppendData(stripe)
	}
	return lostStripes
}

// decodeStripe returns the part of buffer that the stripe at offset takes, in an extent of the given length.
func (w *Window) decodeStripe(buffer []byte, offset, length int64) (stripe []byte, isDecoded bool) {
	// A stored version is preferred to the journals' bytes, which may be the only copy that is left.
	stripe = buffer[:min(length-offset, int64(len(buffer)))]
	fills := w.ListFills(w.Extent.CountFrames(0, offset), len(stripe))
	slices.Sort(fills) // Every repair chooses the same one of two versions.
	for _, fill := range fills {
		if fill <= len(buffer) && w.readStripe(buffer[:fill], offset) {
			return buffer[:fill], true
		}
	}
	return stripe, w.Staged.GetFragments().ReadAt(stripe, offset)
}

// readStripe decodes the version of a stripe that has len(dst) bytes.
func (w *Window) readStripe(dst []byte, offset int64) bool {
	for cell := range slices.Chunk(dst, w.Extent.CellBytes) {
		if !w.ReadCell(cell, offset, len(dst)) {
			return false
		}
		offset += int64(len(cell))
	}
	return true
}

// AppendStripe appends the sealed frames of the stripe at FirstRow to each non-nil
// element of rebuilt, within its capacity. It reports whether the loaded frames are valid.
func (w *Window) AppendStripe(rebuilt [][]byte, firstRow int64, fill int) bool {
	extent := w.Extent
	cellBytes := extent.CountStripeFrames(0, fill) * format.FrameBytes
	needsParity := slices.ContainsFunc(rebuilt[extent.DataShards:], func(frames []byte) bool { return frames != nil })
	for shard := range w.row {
		w.required[shard] = rebuilt[shard] != nil || needsParity && shard < extent.DataShards
		w.row[shard] = rebuilt[shard][len(rebuilt[shard]):]
		if w.fills[shard] == nil {
			continue
		}
		frameCount := extent.CountStripeFrames(shard, fill)
		for index := range int64(frameCount) {
			if w.getFill(shard, firstRow+index) != fill {
				return false
			}
		}
		cell := w.Frames[shard][(firstRow-w.FirstRow)*format.FrameBytes:][:frameCount*format.FrameBytes]
		w.row[shard] = append(slices.Clip(cell), make([]byte, cellBytes-len(cell))...)
	}
	if extent.Code.ReconstructSome(w.row, w.required) != nil {
		return false
	}
	for shard, frames := range rebuilt {
		if frames == nil {
			continue
		}
		cell := w.row[shard][:extent.CountStripeFrames(shard, fill)*format.FrameBytes]
		for index := range len(cell) / format.FrameBytes {
			extent.GetShardID(shard).SealFrame(cell[index*format.FrameBytes:], firstRow+int64(index), fill)
		}
		rebuilt[shard] = append(frames, cell...) // The decoder has normally written it in place.
	}
	return true
}
