package extent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// RepairScope selects the stripes that RepairExtent checks.
type RepairScope uint8

const (
	// RepairEnds starts at the first stripe that a shard file lacks or a journal still holds.
	RepairEnds RepairScope = iota
	// RepairAll checks every stripe.
	RepairAll
)

// rebuildSyncWindows is how many windows a rebuild writes between two syncs.
const rebuildSyncWindows = 16

// rebuild is one call of RepairExtent.
type rebuild struct {
	extent *extentHandle
	length int64
	// memberErrors is set for the members that have failed a request. They get no further ones.
	memberErrors []error
	isUnsynced   []bool // by shard
	writtenBytes []int64
	hasTails     bool
}

// RepairExtent fences the writer of a closed extent, rewrites the missing and
// corrupt frames on every reachable drive from the other shards and the tail
// journals, and returns the bytes written. It succeeds, and releases the tails,
// only if every shard is then complete.
func (m *Maintainer) RepairExtent(ctx context.Context, descriptor Descriptor, scope RepairScope, pace Pace) (writtenBytes int64, err error) {
	if !descriptor.Closed {
		return 0, fmt.Errorf("extent %d of set %d cannot be repaired while it is open", descriptor.ID, m.set.id)
	}
	extent, err := m.set.newHandle(descriptor.ID, descriptor.Layout)
	if err != nil {
		return 0, err
	}
	r := &rebuild{
		extent: extent, length: descriptor.Length, memberErrors: make([]error, len(m.set.health)),
		isUnsynced: make([]bool, len(extent.Members)), writtenBytes: make([]int64, len(extent.Members)),
	}
	err = r.run(ctx, scope, pace)
	for _, written := range r.writtenBytes {
		writtenBytes += written
	}
	return writtenBytes, err
}

func (r *rebuild) run(ctx context.Context, scope RepairScope, pace Pace) error {
	start := r.fenceShards(ctx)
	if scope == RepairAll {
		start = 0
	}
	var unrecoverable error
	for step := r.extent.getMaxChunkBytes(); start < r.length; start += step {
		end := min(start+step, r.length)
		if err := r.repairWindow(ctx, start, end); errors.Is(err, ErrUnrecoverable) {
			unrecoverable = err // The other windows still gain from repair.
		} else if err != nil {
			return err
		}
		if err := pace(ctx); err != nil {
			return err
		}
	}
	r.forEachShard(ctx, func(ctx context.Context, shard int) error {
		// If there are tails, frames that were found intact may be the writer's unsynced ones.
		if r.writtenBytes[shard] == 0 && (!r.hasTails || r.length == 0) {
			return nil
		}
		return r.writeFrames(ctx, shard, 0, nil, writeSync|writeFinal)
	})
	if _, err := r.countFailedShards(ctx); err != nil {
		return err
	}
	if unrecoverable != nil {
		return unrecoverable
	}
	for member, err := range r.memberErrors {
		if r.hasTails && err == nil {
			r.extent.releaseTail(uint8(member), endOfExtent)
		}
	}
	return nil
}

// forEachShard runs operation at once for the shards whose members have not failed.
func (r *rebuild) forEachShard(ctx context.Context, operation func(ctx context.Context, shard int) error) {
	runConcurrently(len(r.extent.Members), len(r.extent.Members), func(shard int) {
		if member := r.extent.Members[shard]; r.memberErrors[member] == nil {
			r.memberErrors[member] = r.extent.set.runOnMember(ctx, member, operationTimeout, func(ctx context.Context) error {
				return operation(ctx, shard)
			})
		}
	})
}

func (r *rebuild) countFailedShards(ctx context.Context) (count int, failure error) {
	for _, member := range r.extent.Members {
		if err := r.memberErrors[member]; err != nil {
			count, failure = count+1, classifyFailure(ctx, fmt.Errorf("repair %v: %w", r.extent, err))
		}
	}
	return count, failure
}

// fenceShards returns the offset of the first stripe that may be incomplete. That
// is at most the last stripe, whose versions may differ although the sizes are right.
func (r *rebuild) fenceShards(ctx context.Context) int64 {
	extent, set := r.extent, r.extent.set
	cellBytes := int64(extent.getCellFrames() * frameBytes)
	starts, tailStarts := make([]int64, len(r.memberErrors)), make([]int64, len(r.memberErrors))
	runConcurrently(len(starts), len(starts), func(member int) {
		starts[member], tailStarts[member] = max(r.length-1, 0), endOfExtent
		var minSize, maxSize int64 // A member without a shard may still hold a tail.
		if shard := slices.Index(extent.Members, uint8(member)); shard >= 0 {
			minSize, maxSize = extent.GetShardBytes(shard, r.length), divideRoundingUp(r.length, extent.getStripeBytes())*cellBytes
		}
		r.memberErrors[member] = set.runOnMember(ctx, uint8(member), operationTimeout, func(ctx context.Context) error {
			reply, err := set.callMember(ctx, uint8(member), rpc.ClassInteractive, methodFence, nil, encodeIntegers(int64(extent.id), maxSize))
			if err != nil {
				return err
			}
			reader := codec.NewReader(reply)
			if size := reader.Size(); size < minSize {
				// An interrupted rebuild may have left torn frames before the end of the file.
				starts[member] = max(size/cellBytes*extent.getStripeBytes()-rebuildSyncWindows*extent.getMaxChunkBytes(), 0)
			}
			tailStarts[member] = reader.Size()
			return reader.Finish()
		})
	})
	r.hasTails = slices.Min(tailStarts) != endOfExtent
	return extent.getStripeStart(min(slices.Min(starts), slices.Min(tailStarts)))
}

func (r *rebuild) repairWindow(ctx context.Context, start, end int64) error {
	extent := r.extent
	if count, err := r.countFailedShards(ctx); count > extent.ParityShards {
		return err
	}
	stripes := newChunk(extent, start, end-start)
	defer stripes.release()
	stored := newWindow(extent, windowSpan{stripes.getFirstFrame(), extent.countFrames(0, start+stripes.capacity), start, end})
	defer stored.release()
	members := slices.DeleteFunc(extent.set.listMembers(), func(member uint8) bool { return r.memberErrors[member] != nil })
	unreachable := stored.load(ctx, members, func() bool { return false })
	for shard, member := range extent.Members {
		if stored.fills[shard] == nil && r.memberErrors[member] == nil {
			r.memberErrors[member] = unreachable
		}
	}
	lostStripes := stored.decodeStripes(stripes, r.length)
	if unreachable = cmp.Or(unreachable, cmp.Or(r.memberErrors...)); len(lostStripes) > 0 && unreachable != nil {
		// Writing the stripes that did decode would leave a hole that no file size reveals.
		return classifyFailure(ctx, fmt.Errorf("repair %v at offset %d: %w", extent, start, unreachable))
	}
	if err := stripes.encode(); err != nil {
		return err
	}
	// A file reaches its full size only after the rest is durable, so its size shows whether it is complete.
	if end == r.length || start/extent.getMaxChunkBytes()%rebuildSyncWindows == 0 {
		r.syncShards(ctx)
	}
	r.forEachShard(ctx, func(ctx context.Context, shard int) error {
		return r.writeDifferences(ctx, shard, stripes, stored.frames[shard], lostStripes)
	})
	if len(lostStripes) == 0 {
		return nil
	}
	offset := start + int64(lostStripes[0])*extent.getStripeBytes()
	return fmt.Errorf("%w: %v at offset %d", ErrUnrecoverable, extent, offset)
}

// decodeStripes fills dst with the logical bytes of an extent of the given length.
// It returns the indexes, within dst, of the stripes that it could not recover.
func (w *window) decodeStripes(dst *chunk, length int64) (lostStripes []int) {
	stripeBytes := w.extent.getStripeBytes()
	buffer := rpc.GetBuffer(int(stripeBytes))
	defer rpc.ReleaseBuffer(buffer)
	for offset := dst.start; offset < dst.start+dst.capacity; offset += stripeBytes {
		// A stored version is preferred to the journals' bytes, which may be the only copy that is left.
		stripe := buffer[:min(length-offset, stripeBytes)]
		fills := w.listFills(w.extent.countFrames(0, offset), len(stripe))
		if index := slices.IndexFunc(fills, func(fill int) bool { return fill <= len(buffer) && w.readStripe(buffer[:fill], offset) }); index >= 0 {
			stripe = buffer[:fills[index]]
		} else if !readFromFragments(w.fragments, stripe, offset) {
			lostStripes = append(lostStripes, int((offset-dst.start)/stripeBytes))
		}
		dst.appendData(stripe)
	}
	return lostStripes
}

// readStripe decodes the version of a stripe that has len(dst) bytes.
func (w *window) readStripe(dst []byte, offset int64) bool {
	for cell := range slices.Chunk(dst, w.extent.CellBytes) {
		if !w.readCell(cell, offset, len(dst)) {
			return false
		}
		offset += int64(len(cell))
	}
	return true
}

// writeDifferences writes each run of frames in which stored differs from stripes.
// Intact frames are never overwritten, so a torn write cannot add damage.
func (r *rebuild) writeDifferences(ctx context.Context, shard int, stripes *chunk, stored []byte, lostStripes []int) error {
	expected := stripes.getFrames(shard)
	needsWrite := func(offset int) bool {
		return offset < len(expected) && !slices.Contains(lostStripes, offset/frameBytes/r.extent.getCellFrames()) &&
			(offset >= len(stored) || !bytes.Equal(stored[offset:][:frameBytes], expected[offset:][:frameBytes]))
	}
	for start := 0; start < len(expected); start += frameBytes {
		end := start
		for needsWrite(end) {
			end += frameBytes
		}
		if end == start {
			continue
		}
		if err := r.writeFrames(ctx, shard, stripes.getFirstFrame()*frameBytes+int64(start), expected[start:end], 0); err != nil {
			return err
		}
		start = end
	}
	return nil
}

func (r *rebuild) writeFrames(ctx context.Context, shard int, offset int64, frames []byte, flags writeFlags) error {
	request := writeRequest{extent: r.extent.id, offset: offset, flags: flags | writeRepair | writeReserved}
	if _, err := r.extent.set.callMember(ctx, r.extent.Members[shard], rpc.ClassBulk, methodWrite, frames, request.encodeSuffix()); err != nil {
		return err
	}
	r.isUnsynced[shard] = flags&writeSync == 0
	r.writtenBytes[shard] += int64(len(frames))
	r.extent.set.client.metrics.repairedBytes.Add(float64(len(frames)))
	return nil
}

func (r *rebuild) syncShards(ctx context.Context) {
	if !slices.Contains(r.isUnsynced, true) {
		return
	}
	r.forEachShard(ctx, func(ctx context.Context, shard int) error {
		if !r.isUnsynced[shard] {
			return nil
		}
		return r.writeFrames(ctx, shard, 0, nil, writeSync)
	})
}
