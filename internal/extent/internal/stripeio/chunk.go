package stripeio

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Chunk holds consecutive stripes in their on-disk form, so that logical bytes
// are copied once between the caller and the transport.
type Chunk struct {
	Extent   *members.Extent
	Start    int64 // logical offset, at a stripe boundary
	Length   int64
	Capacity int64
	// AllocatedLength, if not 0, is the logical length up to which the drives allocate their files with this write.
	AllocatedLength int64
	// CellBytes is the length of the stripes after the chunk that the drives add from their journals.
	CellBytes int64
	buffers   [][]byte
	shards    [][]byte
}

// NewChunk returns an empty chunk whose capacity is rounded up to whole stripes.
func NewChunk(extent *members.Extent, start, capacity int64) *Chunk {
	c := &Chunk{
		Extent:   extent,
		Start:    start,
		Capacity: format.DivideRoundingUp(capacity, extent.GetStripeBytes()) * extent.GetStripeBytes(),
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

// Release recycles the buffers.
func (c *Chunk) Release() {
	for _, buffer := range c.buffers {
		rpc.ReleaseBuffer(buffer)
	}
	c.buffers, c.shards = nil, nil
}

// getPayload returns the rest of the frame payload at an offset relative to the chunk.
func (c *Chunk) getPayload(offset int64) []byte {
	shard, position, _ := c.Extent.LocateOffset(offset)
	return c.shards[shard][position/format.PayloadBytes*format.FrameBytes:][position%format.PayloadBytes : format.PayloadBytes]
}

// AppendData copies as much of data as fits and returns that length.
func (c *Chunk) AppendData(data []byte) (copied int) {
	for copied < len(data) && c.Length < c.Capacity {
		count := copy(c.getPayload(c.Length), data[copied:])
		copied += count
		c.Length += int64(count)
	}
	return copied
}

// AppendFragments continues the chunk from fragments, up to the logical offset end or their first gap.
func (c *Chunk) AppendFragments(fragments staging.Fragments, end int64) {
	fragments.VisitSpan(c.Start+c.Length, end, func(data []byte) { c.AppendData(data) })
}

// CopyData writes the chunk's logical bytes to dst.
func (c *Chunk) CopyData(dst io.Writer) error {
	for offset := int64(0); offset < c.Length; offset += format.PayloadBytes {
		if _, err := dst.Write(c.getPayload(offset)[:min(format.PayloadBytes, c.Length-offset)]); err != nil {
			return err
		}
	}
	return nil
}

// GetFrames returns the frames of shard, which are complete after encode.
func (c *Chunk) GetFrames(shard int) []byte {
	return c.shards[shard][:c.Extent.GetShardBytes(shard, c.Length)]
}

// GetFirstFrame returns the index of the chunk's first frame in each shard.
func (c *Chunk) GetFirstFrame() int64 { return c.Extent.CountFrames(0, c.Start) }

// Encode computes parity and trailers, one stripe at a time so that it stays in the CPU cache.
func (c *Chunk) Encode() error {
	extent := c.Extent
	stripeBytes, cellFrames, firstFrame := extent.GetStripeBytes(), extent.GetCellFrames(), c.GetFirstFrame()
	for offset := c.Length; offset%stripeBytes != 0; {
		padding := c.getPayload(offset)
		clear(padding)
		offset += int64(len(padding))
	}
	cells := make([][]byte, len(c.shards))
	for offset, row := int64(0), 0; offset < c.Length; offset, row = offset+stripeBytes, row+cellFrames {
		fill := int(min(c.Length-offset, stripeBytes))
		for shard := range cells {
			cells[shard] = c.shards[shard][row*format.FrameBytes:][:extent.CountStripeFrames(0, fill)*format.FrameBytes]
		}
		if err := extent.Code.Encode(cells); err != nil {
			return fmt.Errorf("encode %v at offset %d: %w", extent, c.Start+offset, err)
		}
		for shard, cell := range cells {
			for frame := range extent.CountStripeFrames(shard, fill) {
				extent.GetShardID(shard).SealFrame(cell[frame*format.FrameBytes:], firstFrame+int64(row+frame), fill)
			}
		}
	}
	return nil
}

// WriteChunk encodes a chunk and appends it to every shard file.
func WriteChunk(ctx context.Context, extent *members.Extent, data *Chunk, flags protocol.WriteFlags) error {
	if err := data.Encode(); err != nil {
		return err
	}
	return WriteShards(ctx, extent, data, flags, 0, len(extent.Members))
}

// WriteShards appends an encoded chunk to the files of the shards from firstShard to before endShard.
func WriteShards(ctx context.Context, extent *members.Extent, data *Chunk, flags protocol.WriteFlags, firstShard, endShard int) error {
	request := protocol.WriteRequest{
		Extent: extent.ID,
		Offset: data.GetFirstFrame() * format.FrameBytes,
		Length: data.Start + data.Length + data.CellBytes,
		Flags:  flags,
	}
	method := protocol.MethodWrite
	if flags&protocol.WriteQueued != 0 {
		method = protocol.MethodQueueWrite
	}
	members := extent.Members[firstShard:endShard]
	return extent.Set.RunOnShards(ctx, members, extent.Stragglers, func(ctx context.Context, index int) error {
		frames := data.GetFrames(firstShard + index)
		if len(frames) == 0 && request.Offset == 0 && data.CellBytes == 0 {
			return nil
		}
		parameters := request
		parameters.AllocatedBytes = extent.GetShardBytes(firstShard+index, data.AllocatedLength)
		if data.CellBytes > 0 {
			cells := protocol.CellsRequest{
				WriteRequest: parameters, Layout: extent.Layout, Shard: firstShard + index, CellCount: int(data.CellBytes / extent.GetStripeBytes()),
			}
			return extent.Set.CallUntilAdmitted(ctx, members[index], rpc.ClassBulk, protocol.MethodWriteCells, frames, cells.EncodeSuffix())
		}
		return extent.Set.CallUntilAdmitted(ctx, members[index], rpc.ClassBulk, method, frames, parameters.EncodeSuffix())
	})
}
