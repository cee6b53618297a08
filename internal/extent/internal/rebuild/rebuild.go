package rebuild

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

// RepairScope selects the stripes that RepairExtent checks.
type RepairScope uint8

const (
	// RepairEnds starts at the first stripe that a drive has not recorded as synced, or that a journal still holds.
	RepairEnds RepairScope = iota
	// RepairAll checks every stripe.
	RepairAll
)

const (
	// MaxConcurrentRepairs is how many calls of RepairExtents, each on another node, keep an empty drive busy.
	MaxConcurrentRepairs = 16
	// A rebuild's transfers to and from each drive are multiples of IOBytes. While it appends to an empty drive, a hard disk
	// spends 6% of its time seeking as the target, and 11% as a source. Other repairs use repairIOFactor.
	repairIOFactor     = 2
	largeReadIOFactor  = 8
	largeWriteIOFactor = 16
	// maxRepairBufferBytes lets a node hold one step of a 12+4 rebuild on hard disks, or many small ones.
	maxRepairBufferBytes = 128 << 20
	// rebuildSyncBytes is how much of a shard a rebuild writes between two syncs, which take 5% of that time.
	rebuildSyncBytes = 64 << 20
	// maxActiveRebuilds bounds the requests of one call of RepairExtents at each drive.
	maxActiveRebuilds = 32
)

// RepairPace is a Pace that is told how many bytes per drive the step has covered.
type RepairPace func(ctx context.Context, shardBytes int64) error

// RepairResult describes a call of RepairExtent, whether or not it failed.
type RepairResult struct {
	WrittenBytes int64 `json:"WrittenBytes"`
	// Incomplete has the members that did not confirm their shard as complete and durable.
	Incomplete base.MemberSet `json:"Incomplete"`
	// IsRestagingRefused means that the journals did not take the pieces that would protect the tail again.
	IsRestagingRefused bool `json:"IsRestagingRefused,omitempty"`
}

// extentRepair is one call of RepairExtent.
type extentRepair struct {
	extent  *members.Extent
	buffers *semaphore.Weighted
	scope   RepairScope
	length  int64
	// storedLength is length, or more if the writer's longer version of the last stripe is kept.
	storedLength int64
	// token identifies this repair to the drives. They accept only the one that fenced them last.
	token int64
	// memberErrors is set for the members that have failed a request. They get no further ones.
	memberErrors []error
	shards       []rebuiltShard
	lostErr      error // names a stripe that cannot be recovered
	hasTails     bool
	keepsExcess  bool
	keepsTail    bool

	// fencedMembers answered the fence. TailStart is the offset of their first piece.
	fencedMembers      []uint8
	tailStart          int64
	isRestagingRefused bool
}

type rebuiltShard struct {
	syncedLength, fileBytes int64 // at the time of the fence
	writtenBytes            int64
	isComplete              bool
}

// RepairTask names an extent to repair.
type RepairTask struct {
	Extent base.Descriptor `json:"Extent"`
	Scope  RepairScope     `json:"Scope"`
	// UsesLargeIO is ignored. The release with format version 4 sends it.
	UsesLargeIO bool `json:"UsesLargeIO,omitempty"`
	// KeepsExcess leaves the stripes and pieces past the extent's length, which the catalog's lost records may reference.
	KeepsExcess bool `json:"KeepsExcess,omitempty"`
	// KeepsTail also leaves the pieces that the repair has written as stripes.
	KeepsTail bool `json:"KeepsTail,omitempty"`
}

// RepairExtent fences the writer of a closed extent, and rewrites the missing and
// corrupt frames on every reachable drive from the other shards and the tail
// journals. It succeeds, and releases the tails, only if every shard is then complete.
func (m *Maintainer) RepairExtent(
	ctx context.Context,
	descriptor base.Descriptor,
	scope RepairScope,
	pace RepairPace,
) (RepairResult, error) {
	return m.repairExtent(ctx, RepairTask{Extent: descriptor, Scope: scope}, pace, func() {})
}

// RepairExtents is RepairExtent for each task. It writes all shards before it commits any,
// so that the filesystem flushes its journal and the disk's cache once for all of them.
func (m *Maintainer) RepairExtents(ctx context.Context, tasks []RepairTask, pace RepairPace) ([]RepairResult, []error) {
	results, errs := make([]RepairResult, len(tasks)), make([]error, len(tasks))
	active := make(chan struct{}, maxActiveRebuilds)
	var writing, repairing sync.WaitGroup
	writing.Add(len(tasks))
	for index, task := range tasks {
		active <- struct{}{}
		repairing.Go(func() {
			endWriting := sync.OnceFunc(func() { <-active; writing.Done() })
			defer endWriting()
			results[index], errs[index] = m.repairExtent(ctx, task, pace, func() { endWriting(); writing.Wait() })
		})
	}
	repairing.Wait()
	return results, errs
}

func (m *Maintainer) repairExtent(
	ctx context.Context,
	task RepairTask,
	pace RepairPace,
	awaitCommit func(),
) (RepairResult, error) {
	descriptor := task.Extent
	result := RepairResult{Incomplete: base.NewMemberSet(descriptor.Layout.Members)}
	if !descriptor.Closed {
		return result, fmt.Errorf("extent %d of set %d cannot be repaired while it is open", descriptor.ID, m.set.ID)
	}
	extent, err := m.set.NewHandle(descriptor.ID, descriptor.Layout)
	if err != nil {
		return result, err
	}
	r := &extentRepair{
		extent:       extent,
		buffers:      m.buffers,
		scope:        task.Scope,
		length:       descriptor.Length,
		storedLength: descriptor.Length,
		token:        rand.Int64(),
		keepsExcess:  task.KeepsExcess,
		keepsTail:    task.KeepsTail,
		memberErrors: make([]error, m.set.CountMembers()),
		shards:       make([]rebuiltShard, len(extent.Members)),
	}
	err = r.rewriteShards(ctx, pace)
	if err == nil {
		awaitCommit()
		err = r.finishShards(ctx)
	}
	r.protectTailAfterFailure(ctx)
	result.IsRestagingRefused = r.isRestagingRefused
	for shard, member := range extent.Members {
		result.WrittenBytes += r.shards[shard].writtenBytes
		if r.shards[shard].isComplete {
			result.Incomplete.Remove(int(member))
		}
	}
	return result, err
}

// rewriteShards fences the shards and writes what they lack.
func (r *extentRepair) rewriteShards(ctx context.Context, pace RepairPace) error {
	// The last stripe is always checked, because complete shards may have different versions of it.
	start := r.extent.GetStripeStart(max(r.length-1, 0))
	if r.scope == RepairAll {
		start = 0
	}
	start = r.fenceShards(ctx, start)
	step := largeWriteIOFactor / largeReadIOFactor * r.extent.GetChunkBytes(largeReadIOFactor)
	for syncedStart := start; start < r.length; start += step {
		if count, err := r.countFailedShards(ctx); count > r.extent.ParityShards {
			return err
		}
		if r.extent.GetShardBytes(0, start-syncedStart) >= rebuildSyncBytes && r.lostErr == nil {
			r.commitShards(ctx, start)
			syncedStart = start
		}
		end := min(start+step, r.length)
		err := r.repairSpan(ctx, start, end)
		if err == nil {
			err = pace(ctx, r.extent.GetShardBytes(0, end-start))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// repairSpan repairs whole stripes. It notes those that are lost, because the others still gain from repair.
func (r *extentRepair) repairSpan(ctx context.Context, start, end int64) error {
	if r.scope == RepairEnds && r.appendSpan(ctx, start, end) {
		return nil
	}
	step := r.extent.GetChunkBytes(repairIOFactor)
	if r.hasTails {
		step = min(step, max(r.extent.GetStripeStart(stripeio.MaxStagedSpanBytes), r.extent.GetStripeBytes()))
	}
	// A window has every shard twice: as it is stored, and as it should be.
	release, err := r.reserveBuffers(ctx, 2*r.extent.GetChunkMemory(min(step, end-start)))
	if err != nil {
		return err
	}
	defer release()
	for ; start < end; start += step {
		if err := r.repairWindow(ctx, start, min(start+step, end)); errors.Is(err, base.ErrUnrecoverable) {
			r.lostErr = err
		} else if err != nil {
			return err
		}
	}
	return nil
}

// reserveBuffers waits until the node's other repairs leave byteCount of their memory.
func (r *extentRepair) reserveBuffers(ctx context.Context, byteCount int64) (release func(), err error) {
	byteCount = min(byteCount, maxRepairBufferBytes)
	if err := r.buffers.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	return func() { r.buffers.Release(byteCount) }, nil
}

// finishShards commits the shards, and releases the tails if all are complete: each of the k+m
// drives has then itself confirmed that its shard is valid and synced.
func (r *extentRepair) finishShards(ctx context.Context) error {
	r.commitShards(ctx, r.storedLength)
	if _, err := r.countFailedShards(ctx); err != nil {
		return err
	}
	if r.lostErr != nil {
		// A member without a shard may have the stripe in its journal.
		return cmp.Or(members.ClassifyFailure(ctx, cmp.Or(r.memberErrors...)), r.lostErr)
	}
	if shard := slices.IndexFunc(r.shards, func(state rebuiltShard) bool { return !state.isComplete }); shard >= 0 {
		return fmt.Errorf("%w: shard %d of %v is incomplete after its repair", base.ErrVerificationFailed, shard, r.extent)
	}
	if !r.hasTails || r.keepsTail {
		return nil
	}
	end := r.findReleaseEnd(ctx)
	for member, err := range r.memberErrors {
		if err == nil {
			r.extent.ReleaseTail(uint8(member), end)
		}
	}
	return nil
}

// findReleaseEnd returns the offset up to which the pieces may be released. If kept bytes continue
// the last stripe, all of its pieces stay, because a repair at a greater length encodes it from them.
func (r *extentRepair) findReleaseEnd(ctx context.Context) int64 {
	if !r.keepsExcess {
		return protocol.EndOfExtent
	}
	excess := stripeio.NewWindow(r.extent, stripeio.WindowSpan{Start: r.storedLength, End: r.storedLength + 1})
	defer excess.Release()
	isStaged := func() bool { return excess.Staged.GetFragments().Covers(excess.Start, excess.End) }
	if unreachable := excess.Load(ctx, r.extent.Set.ListMembers(), isStaged); unreachable != nil || isStaged() {
		return r.extent.GetStripeStart(r.storedLength)
	}
	return r.storedLength
}

// forEachShard runs operation at once for the shards whose members have not failed.
func (r *extentRepair) forEachShard(ctx context.Context, operation func(ctx context.Context, shard int) error) {
	base.RunConcurrently(len(r.extent.Members), len(r.extent.Members), func(shard int) {
		if member := r.extent.Members[shard]; r.memberErrors[member] == nil {
			r.memberErrors[member] = r.extent.Set.RunOnMember(
				ctx,
				member,
				members.OperationTimeout,
				func(ctx context.Context) error {
					return operation(ctx, shard)
				},
			)
		}
	})
}

func (r *extentRepair) countFailedShards(ctx context.Context) (count int, failure error) {
	for _, member := range r.extent.Members {
		if err := r.memberErrors[member]; err != nil {
			count, failure = count+1, members.ClassifyFailure(ctx, fmt.Errorf("repair %v: %w", r.extent, err))
		}
	}
	return count, failure
}

// fenceShards returns the offset of the first stripe that may be incomplete, at most limit.
func (r *extentRepair) fenceShards(ctx context.Context, limit int64) int64 {
	extent, set := r.extent, r.extent.Set
	starts, tailStarts := make([]int64, len(r.memberErrors)), make([]int64, len(r.memberErrors))
	base.RunConcurrently(len(starts), len(starts), func(member int) {
		starts[member], tailStarts[member] = limit, protocol.EndOfExtent
		var maxSize int64 // A member without a shard may still hold a tail.
		shard := slices.Index(extent.Members, uint8(member))
		if shard >= 0 && r.keepsExcess {
			maxSize = protocol.EndOfExtent
		} else if shard >= 0 {
			stripeCount := format.DivideRoundingUp(r.length, extent.GetStripeBytes())
			maxSize = stripeCount * int64(extent.GetCellFrames()*format.FrameBytes)
		}
		request := protocol.EncodeIntegers(int64(extent.ID), r.token, maxSize, extent.GetShardBytes(0, limit))
		r.memberErrors[member] = set.RunOnMember(ctx, uint8(member), members.OperationTimeout, func(ctx context.Context) error {
			reply, err := set.CallMember(ctx, uint8(member), rpc.ClassInteractive, protocol.MethodFence, nil, request)
			if err != nil {
				return err
			}
			reader := codec.NewReader(reply)
			if syncedLength, fileBytes := reader.Size(), reader.Size(); shard >= 0 {
				starts[member] = min(syncedLength, limit)
				r.shards[shard] = rebuiltShard{syncedLength: syncedLength, fileBytes: fileBytes}
			}
			tailStarts[member] = reader.Size()
			return reader.Finish()
		})
	})
	r.fencedMembers, r.tailStart = r.listWorkingMembers(), slices.Min(tailStarts)
	r.hasTails = r.tailStart != protocol.EndOfExtent
	return extent.GetStripeStart(min(slices.Min(starts), r.tailStart))
}

func (r *extentRepair) listWorkingMembers() []uint8 {
	return slices.DeleteFunc(r.extent.Set.ListMembers(), func(member uint8) bool { return r.memberErrors[member] != nil })
}

// repairWindow returns ErrUnrecoverable if the members that respond cannot restore one of the stripes.
func (r *extentRepair) repairWindow(ctx context.Context, start, end int64) error {
	extent := r.extent
	stripes := stripeio.NewChunk(extent, start, end-start)
	defer stripes.Release()
	stored := stripeio.NewWindow(extent, stripeio.WindowSpan{
		FirstRow: stripes.GetFirstFrame(),
		EndRow:   extent.CountFrames(0, start+stripes.Capacity),
		Start:    start,
		End:      end,
	})
	defer stored.Release()
	unreachable := stored.Load(ctx, r.listWorkingMembers(), func() bool { return false })
	for shard, member := range extent.Members {
		if !stored.HasReplied(shard) && r.memberErrors[member] == nil {
			r.memberErrors[member] = unreachable
		}
	}
	if count, err := r.countFailedShards(ctx); r.keepsExcess && count > extent.ParityShards {
		return err // A longer version of the last stripe would not decode, and be overwritten from the journals.
	}
	lostStripes := stored.DecodeStripes(ctx, stripes, r.length)
	r.storedLength = max(r.length, start+stripes.Length)
	if err := stripes.Encode(); err != nil {
		return err
	}
	protectPieces := sync.OnceFunc(func() { r.protectPieces(ctx, stored) })
	if end == r.length && r.hasTails && stored.HasLongerStripe(r.storedLength) {
		if err := r.prepareShortening(ctx, protectPieces); err != nil {
			return err
		}
	}
	r.forEachShard(ctx, func(ctx context.Context, shard int) error {
		return r.writeDifferences(ctx, shard, stripes, stored.Frames[shard], lostStripes)
	})
	if count, _ := r.countFailedShards(ctx); count > 0 {
		protectPieces() // The stripes lack a shard, so the journals keep their pieces.
	}
	if len(lostStripes) == 0 {
		return nil
	}
	offset := start + int64(lostStripes[0])*extent.GetStripeBytes()
	return fmt.Errorf("%w: %v at offset %d", base.ErrUnrecoverable, extent, offset)
}

func (r *extentRepair) protectPieces(ctx context.Context, stored *stripeio.Window) {
	if r.isRestagingRefused {
		return
	}
	if err := stored.RestageFragments(ctx); err != nil {
		r.isRestagingRefused = true
		r.extent.Set.Client.Config.Logger.Warn("cannot protect staged bytes again; they will move to another extent",
			"extent", r.extent, "error", err)
	}
}

// protectTailAfterFailure protects the whole tail if a member has failed since its fence, as a full drive does.
// repairWindow has then missed the spans that came earlier, that appendSpan took, or that the repair did not reach.
func (r *extentRepair) protectTailAfterFailure(ctx context.Context) {
	if len(r.listWorkingMembers()) == len(r.fencedMembers) {
		return
	}
	for start := r.tailStart; start < r.length && !r.isRestagingRefused && ctx.Err() == nil; start += stripeio.MaxStagedSpanBytes {
		end := min(start+stripeio.MaxStagedSpanBytes, r.length)
		// The journals return up to m+1 copies of the span, and restaging assembles one more.
		release, err := r.reserveBuffers(ctx, int64(r.extent.ParityShards+2)*(end-start))
		if err != nil {
			return
		}
		stored := stripeio.NewWindow(r.extent, stripeio.WindowSpan{Start: start, End: end})
		members := slices.DeleteFunc(slices.Clone(r.fencedMembers), r.extent.Set.IsUnresponsive)
		_ = stored.Load(ctx, members, func() bool { return false }) // The pieces of a member that fails count as lost.
		r.protectPieces(ctx, stored)
		stored.Release()
		release()
	}
}

// prepareShortening must succeed before the writer's version of the last stripe is overwritten. Until k drives
// have the shorter one, only the journals may have its bytes. So the pieces must have their full protection, and the
// writer must never complete its version, after which it would release them. A fence ends when its drive
// restarts, but a file that exists refuses the writer for good. An empty, synced rewrite creates that file.
func (r *extentRepair) prepareShortening(ctx context.Context, protectPieces func()) error {
	r.forEachShard(ctx, func(ctx context.Context, shard int) error {
		fileEnd := format.DivideRoundingUp(r.shards[shard].fileBytes, format.FrameBytes) * format.FrameBytes
		return r.sendRewrite(ctx, shard, protocol.WriteRequest{Extent: r.extent.ID, Offset: fileEnd, Flags: protocol.WriteSync})
	})
	count, err := r.countFailedShards(ctx)
	if count == 0 {
		return nil
	}
	if protectPieces(); r.isRestagingRefused || count > r.extent.ParityShards {
		return err
	}
	return nil
}

// writeDifferences writes each run of frames in which stored differs from stripes.
// A stripe that is not lost was decoded from k frames of one version, or from the journals. Those frames equal
// the expected ones and the pieces stay until finishShards, so a torn write cannot destroy the source.
func (r *extentRepair) writeDifferences(
	ctx context.Context,
	shard int,
	stripes *stripeio.Chunk,
	stored []byte,
	lostStripes []int,
) error {
	expected := stripes.GetFrames(shard)
	needsWrite := func(offset int) bool {
		return offset < len(expected) &&
			!slices.Contains(lostStripes, offset/format.FrameBytes/r.extent.GetCellFrames()) &&
			(offset >= len(stored) || !bytes.Equal(stored[offset:][:format.FrameBytes], expected[offset:][:format.FrameBytes]))
	}
	for start := 0; start < len(expected); start += format.FrameBytes {
		end := start
		for needsWrite(end) {
			end += format.FrameBytes
		}
		if end == start {
			continue
		}
		if err := r.writeFrames(
			ctx,
			shard,
			stripes.GetFirstFrame()*format.FrameBytes+int64(start),
			expected[start:end],
		); err != nil {
			return err
		}
		start = end
	}
	return nil
}

func (r *extentRepair) writeFrames(ctx context.Context, shard int, offset int64, frames []byte) error {
	request := protocol.WriteRequest{Extent: r.extent.ID, Offset: offset, Frames: frames}
	// A new file that takes several writes is allocated at once, so that it is contiguous.
	if size := r.extent.GetShardBytes(
		shard,
		r.length,
	); offset == 0 && r.shards[shard].fileBytes == 0 &&
		size > int64(len(frames)) {
		request.AllocatedBytes = size
	}
	if err := r.sendRewrite(ctx, shard, request); err != nil {
		return err
	}
	r.shards[shard].writtenBytes += int64(len(frames))
	r.extent.Set.Client.Metrics.RepairedBytes.Add(float64(len(frames)))
	return nil
}

func (r *extentRepair) sendRewrite(ctx context.Context, shard int, request protocol.WriteRequest) error {
	parameters := codec.AppendUint64(request.EncodeSuffix(), uint64(r.token))
	_, err := r.extent.Set.CallMember(ctx, r.extent.Members[shard], rpc.ClassBulk, protocol.MethodRewrite, request.Frames, parameters)
	return err
}

// commitShards has the drives record their shards as synced up to length. Before the
// extent's end that saves progress, and bounds what the next commit has to read.
func (r *extentRepair) commitShards(ctx context.Context, length int64) {
	extent, isFinal := r.extent, length >= r.length
	r.forEachShard(ctx, func(ctx context.Context, shard int) error {
		if !isFinal && r.scope == RepairEnds && r.shards[shard].syncedLength >= length {
			return nil
		}
		request := protocol.CommitRequest{
			Extent:  extent.ID,
			Token:   r.token,
			Shard:   shard,
			Layout:  base.Layout{DataShards: extent.DataShards, CellBytes: extent.CellBytes},
			Length:  length,
			IsFinal: isFinal,
		}
		_, err := extent.Set.CallMember(
			ctx,
			extent.Members[shard],
			rpc.ClassInteractive,
			protocol.MethodCommitRepair,
			nil,
			request.Encode(),
		)
		r.shards[shard].isComplete = isFinal && err == nil
		if errors.Is(err, base.ErrVerificationFailed) {
			return nil // The drive works, but its shard has a gap.
		}
		return err
	})
}
