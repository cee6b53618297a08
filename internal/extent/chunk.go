package extent

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/rpc"
)

// chunk holds consecutive stripes in their on-disk form, so that logical bytes
// are copied once between the caller and the transport.
type chunk struct {
	extent   *extentHandle
	start    int64 // logical offset, at a stripe boundary
	length   int64
	capacity int64
	// allocatedLength, if not 0, is the logical length up to which the drives allocate their files with this write.
	allocatedLength int64
	// cellBytes is the length of the stripes after the chunk that the drives add from their journals.
	cellBytes int64
	buffers   [][]byte
	shards    [][]byte
}

// newChunk returns an empty chunk whose capacity is rounded up to whole stripes.
func newChunk(extent *extentHandle, start, capacity int64) *chunk {
	c := &chunk{
		extent:   extent,
		start:    start,
		capacity: format.DivideRoundingUp(capacity, extent.GetStripeBytes()) * extent.GetStripeBytes(),
		shards:   make([][]byte, len(extent.Members)),
	}
	// Shards share buffers as far as those can be pooled.
	shardBytes := int(extent.GetChunkMemory(capacity)) / len(c.shards)
	for shards := range slices.Chunk(c.shards, max(rpc.MaxPayloadBytes/max(shardBytes, 1), 1)) {
		buffer := rpc.GetBuffer(len(shards) * shardBytes)
		c.buffers = append(c.buffers, buffer)
		for index := range shards {
			shards[index] = buffer[index*shardBytes:][:shardBytes]
		}
	}
	return c
}

// release recycles the buffers.
func (c *chunk) release() {
	for _, buffer := range c.buffers {
		rpc.ReleaseBuffer(buffer)
	}
	c.buffers, c.shards = nil, nil
}

// getPayload returns the rest of the frame payload at an offset relative to the chunk.
func (c *chunk) getPayload(offset int64) []byte {
	shard, position, _ := c.extent.LocateOffset(offset)
	return c.shards[shard][position/format.PayloadBytes*format.FrameBytes:][position%format.PayloadBytes : format.PayloadBytes]
}

// appendData copies as much of data as fits and returns that length.
func (c *chunk) appendData(data []byte) (copied int) {
	for copied < len(data) && c.length < c.capacity {
		count := copy(c.getPayload(c.length), data[copied:])
		copied += count
		c.length += int64(count)
	}
	return copied
}

// appendFragments continues the chunk from fragments, up to the logical offset end or their first gap.
func (c *chunk) appendFragments(fragments staging.Fragments, end int64) {
	fragments.VisitSpan(c.start+c.length, end, func(data []byte) { c.appendData(data) })
}

// copyData writes the chunk's logical bytes to dst.
func (c *chunk) copyData(dst io.Writer) error {
	for offset := int64(0); offset < c.length; offset += format.PayloadBytes {
		if _, err := dst.Write(c.getPayload(offset)[:min(format.PayloadBytes, c.length-offset)]); err != nil {
			return err
		}
	}
	return nil
}

// getFrames returns the frames of shard, which are complete after encode.
func (c *chunk) getFrames(shard int) []byte {
	return c.shards[shard][:c.extent.GetShardBytes(shard, c.length)]
}

// getFirstFrame returns the index of the chunk's first frame in each shard.
func (c *chunk) getFirstFrame() int64 { return c.extent.CountFrames(0, c.start) }

// encode computes parity and trailers, one stripe at a time so that it stays in the CPU cache.
func (c *chunk) encode() error {
	extent := c.extent
	stripeBytes, cellFrames, firstFrame := extent.GetStripeBytes(), extent.GetCellFrames(), c.getFirstFrame()
	for offset := c.length; offset%stripeBytes != 0; {
		padding := c.getPayload(offset)
		clear(padding)
		offset += int64(len(padding))
	}
	cells := make([][]byte, len(c.shards))
	for offset, row := int64(0), 0; offset < c.length; offset, row = offset+stripeBytes, row+cellFrames {
		fill := int(min(c.length-offset, stripeBytes))
		for shard := range cells {
			cells[shard] = c.shards[shard][row*format.FrameBytes:][:extent.CountStripeFrames(0, fill)*format.FrameBytes]
		}
		if err := extent.code.Encode(cells); err != nil {
			return fmt.Errorf("encode %v at offset %d: %w", extent, c.start+offset, err)
		}
		for shard, cell := range cells {
			for frame := range extent.CountStripeFrames(shard, fill) {
				extent.getShardID(shard).SealFrame(cell[frame*format.FrameBytes:], firstFrame+int64(row+frame), fill)
			}
		}
	}
	return nil
}

// writeChunk encodes a chunk and appends it to every shard file.
func writeChunk(ctx context.Context, extent *extentHandle, data *chunk, flags protocol.WriteFlags) error {
	if err := data.encode(); err != nil {
		return err
	}
	return writeShards(ctx, extent, data, flags, 0, len(extent.Members))
}

// writeShards appends an encoded chunk to the files of the shards from firstShard to before endShard.
func writeShards(ctx context.Context, extent *extentHandle, data *chunk, flags protocol.WriteFlags, firstShard, endShard int) error {
	request := protocol.WriteRequest{
		Extent: extent.id,
		Offset: data.getFirstFrame() * format.FrameBytes,
		Length: data.start + data.length + data.cellBytes,
		Flags:  flags,
	}
	method := protocol.MethodWrite
	if flags&protocol.WriteQueued != 0 {
		method = protocol.MethodQueueWrite
	}
	members := extent.Members[firstShard:endShard]
	return extent.set.runOnShards(ctx, members, extent.stragglers, func(ctx context.Context, index int) error {
		frames := data.getFrames(firstShard + index)
		if len(frames) == 0 && request.Offset == 0 && data.cellBytes == 0 {
			return nil
		}
		parameters := request
		parameters.AllocatedBytes = extent.GetShardBytes(firstShard+index, data.allocatedLength)
		if data.cellBytes > 0 {
			cells := protocol.CellsRequest{
				WriteRequest: parameters, Layout: extent.Layout, Shard: firstShard + index, CellCount: int(data.cellBytes / extent.GetStripeBytes()),
			}
			return extent.set.callUntilAdmitted(ctx, members[index], rpc.ClassBulk, protocol.MethodWriteCells, frames, cells.EncodeSuffix())
		}
		return extent.set.callUntilAdmitted(ctx, members[index], rpc.ClassBulk, method, frames, parameters.EncodeSuffix())
	})
}
