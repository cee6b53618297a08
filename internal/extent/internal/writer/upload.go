package writer

import (
	"context"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A client's upload differs from background work in that the client sets its pace, and cannot send a byte twice.
// So it claims its space before the first byte, and holds a large stripe in memory only while memory is plentiful.

const (
	// MinOwnedBytes is the size above which a body fills enough large stripes for an extent of its own.
	MinOwnedBytes = 64 << 20
	// uploadIOFactor enlarges the writes of a node's first few uploads, because each write costs several wake-ups.
	// It applies after longUploadBytes, so that a short upload overlaps its transfer with its writes.
	uploadIOFactor  = 2
	longUploadBytes = 8 << 20
	// largeUploadSyncBytes is what each shard of an upload with large cells takes between two syncs, which then cost 6%
	// of the time.
	largeUploadSyncBytes = 32 << 20
	// maxReplayBytes bounds the stripes that are being written from temporary files. No client can hold them.
	maxReplayBytes = 2 * rpc.MaxPayloadBytes
)

// ClaimSpace has the drives allocate the whole stream, so that it does not run out of space after its
// source is consumed. Call it before the first Write. It does nothing for a stream of unknown size.
func (w *Writer) ClaimSpace() error {
	for w.err == nil && w.sizeHint > 0 {
		w.err = w.openSegment()
		if w.err != nil {
			break
		}
		extent := w.current.extent
		err := claimShards(w.ctx, extent, w.sizeHint)
		if err == nil {
			w.failovers = 0
			break
		}
		w.closeEmptySegment(w.current)
		w.current, w.failovers = nil, w.failovers+1
		if w.failovers > members.MaxFailovers || !extent.Set.CanFailOver(err) {
			w.err = err
		}
		members.AwaitFailoverDelay(w.ctx, w.failovers)
	}
	return w.err
}

func claimShards(ctx context.Context, extent *members.Extent, length int64) error {
	return extent.Set.RunOnShards(ctx, extent.Members, extent.Stragglers, func(ctx context.Context, shard int) error {
		shardBytes := extent.GetShardBytes(shard, length)
		if shardBytes == 0 {
			return nil
		}
		return extent.Set.CallUntilAdmitted(
			ctx,
			extent.Members[shard],
			rpc.ClassInteractive,
			protocol.MethodClaimShard,
			nil,
			protocol.EncodeIntegers(int64(extent.ID), shardBytes),
		)
	})
}

// canSpool reports whether an upload would now get a temporary file. Without one, it takes small cells.
func (c *WriteClient) canSpool(dataShards int64) bool {
	file := c.NewSpoolFile(dataShards * format.LargeCellFrames * format.FrameBytes)
	if file != nil {
		file.Close()
	}
	return file != nil
}

// startSpooling collects the next capacity bytes in a temporary file, and reports whether it could.
// No chunk is in flight meanwhile, so a failover never has to repeat the file's bytes.
func (w *Writer) startSpooling(capacity int64) bool {
	w.spooled, w.spoolCapacity = w.writes.NewSpoolFile(capacity), capacity
	return w.spooled != nil
}

// submitSpooled writes the temporary file as one chunk, and waits for it.
func (w *Writer) submitSpooled(flags protocol.WriteFlags) error {
	file, extent := w.spooled, w.current.extent
	w.spooled = nil
	defer file.Close()
	memoryBytes := min(extent.GetChunkMemory(file.length), maxReplayBytes)
	if err := w.writes.replayBuffers.Acquire(w.ctx, memoryBytes); err != nil {
		return err
	}
	w.filling = &writerChunk{Chunk: stripeio.NewChunk(extent, w.current.submitted, file.length)}
	buffer := rpc.GetBuffer(format.IOBytes)
	err := file.Replay(func(data []byte) error { w.filling.AppendData(data); return nil }, buffer)
	if err == nil {
		rpc.ReleaseBuffer(buffer)
		err = w.submitChunk(flags)
	}
	if err == nil {
		w.inFlight.result <- <-w.inFlight.result // The memory is released before a failover, which needs more.
	}
	w.writes.replayBuffers.Release(memoryBytes)
	if err != nil {
		return err
	}
	return w.awaitChunk()
}

// awaitQueuedWrites returns when the members that respond have written, or failed, what they had queued for the extent.
func awaitQueuedWrites(ctx context.Context, extent *members.Extent) {
	// A synced write is answered only in its turn. This one is then refused, because it does not continue the file.
	parameters := protocol.WriteRequest{
		Extent: extent.ID,
		Offset: (protocol.EndOfExtent + 1) / 2,
		Flags:  protocol.WriteSync,
	}.EncodeSuffix()
	base.RunConcurrently(len(extent.Members), len(extent.Members), func(shard int) {
		if member := extent.Members[shard]; !extent.Set.IsDown(member) {
			_ = extent.Set.RunOnMember(ctx, member, members.OperationTimeout, func(ctx context.Context) error {
				return extent.Set.CallUntilAdmitted(ctx, member, rpc.ClassBulk, protocol.MethodQueueWrite, nil, parameters)
			}) // The read that follows reports a failure.
		}
	})
}
