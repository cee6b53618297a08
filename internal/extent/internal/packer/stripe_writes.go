package packer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// delegatedWriteTimeout only guards against a lost reply. Each request of the delegate has its own timeout.
	delegatedWriteTimeout = 10 * time.Minute
	// maxBackgroundStepBytes is what a background write sends at once, and so what a promotion has to wait for.
	// It is two shards, so that one is transferred while the other's disk writes.
	maxBackgroundStepBytes = 16 << 20
)

// stripeWrite is one write of a shared extent's stripes. Any node can execute it.
type stripeWrite struct {
	start, end int64
	// stagedEnd divides the bytes that come from the journals from those that come from unstaged.
	stagedEnd int64
	// CellBytes at the end are whole stripes that the members copy from their own journals. The rest is assembled.
	cellBytes int64
	flags     protocol.WriteFlags
	sources   []tail.SourcePart
	cache     *bodyCache // has some of the staged bytes
	unstaged  staging.Fragments
	// untilPromoted derives from the write's context, and also ends when clients are about to wait for the write.
	// Its remaining steps then have their class.
	untilPromoted context.Context
}

func (w *stripeWrite) getAssembledEnd() int64 { return w.end - w.cellBytes }

func (w *stripeWrite) getStepContext(ctx context.Context) context.Context {
	if w.untilPromoted.Err() != nil {
		return admission.WithClass(ctx, admission.ClassClient)
	}
	return ctx
}

// writeStripes assembles, encodes and writes stripes on this node.
func (p *Packer) writeStripes(ctx context.Context, extent *members.Extent, write stripeWrite) error {
	if write.stagedEnd > write.start {
		memory, memoryBytes := p.backgroundFlushMemory, extent.GetChunkMemory(write.getAssembledEnd()-write.start)
		if !protocol.IsBackground(ctx) || memory.Acquire(write.untilPromoted, memoryBytes) != nil {
			if memory = p.urgentFlushMemory; memory.Acquire(ctx, memoryBytes) != nil {
				return base.ErrShuttingDown
			}
		}
		defer memory.Release(memoryBytes)
	}
	stripes := stripeio.NewChunk(extent, write.start, write.getAssembledEnd()-write.start)
	defer stripes.Release()
	stripes.CellBytes = write.cellBytes
	if extent.GetShardBytes(0, write.end-write.start) > format.IOBytes {
		stripes.AllocatedLength = write.end // Otherwise the transfers of concurrent writes alternate on the disk.
	}
	if err := write.assembleChunk(ctx, stripes); err != nil {
		return err
	}
	link, err := p.client.Config.Transport.GetLink(), stripes.Encode()
	for first, end := 0, 0; err == nil && first < len(extent.Members); first = end {
		stepContext := write.getStepContext(ctx)
		if end = len(extent.Members); link.IsLimited(admission.GetClass(stepContext)) {
			end = min(end, first+max(maxBackgroundStepBytes/max(len(stripes.GetFrames(0)), 1), 1))
		}
		err = stripeio.WriteShards(stepContext, extent, stripes, write.flags, first, end)
	}
	return err
}

func (w *stripeWrite) assembleChunk(ctx context.Context, dst *stripeio.Chunk) error {
	for ; len(w.cache.fragments) > 0; w.cache.releaseFirst() {
		cached := w.cache.fragments[0].Fragment
		if err := w.appendStaged(ctx, dst, cached.Offset); err != nil {
			return err
		}
		dst.AppendFragments(staging.Fragments{cached}, w.stagedEnd)
	}
	if err := w.appendStaged(ctx, dst, w.stagedEnd); err != nil {
		return err
	}
	dst.AppendFragments(w.unstaged, w.getAssembledEnd())
	if dst.Start+dst.Length != w.getAssembledEnd() {
		return fmt.Errorf("%v: assembled %d of the bytes from %d to %d", dst.Extent, dst.Length, w.start, w.getAssembledEnd())
	}
	return nil
}

// appendStaged fills dst up to the logical offset end from the journals.
func (w *stripeWrite) appendStaged(ctx context.Context, dst *stripeio.Chunk, end int64) error {
	for start := dst.Start + dst.Length; start < end; start = dst.Start + dst.Length {
		for len(w.sources) > 0 && w.sources[0].End <= start {
			w.sources = w.sources[1:]
		}
		source := tail.SourcePart{End: end}
		if len(w.sources) > 0 {
			source = w.sources[0]
		}
		spanEnd := min(start+stripeio.MaxStagedSpanBytes, end, source.End)
		appendSpan := func(fragments staging.Fragments) { dst.AppendFragments(fragments, spanEnd) }
		if !stripeio.VisitStaged(w.getStepContext(ctx), dst.Extent, start, spanEnd, source.Source, appendSpan) {
			cause := fmt.Errorf("the journals that respond lack bytes of %v between %d and %d", dst.Extent, start, spanEnd)
			return members.ClassifyFailure(ctx, cause)
		}
	}
	return nil
}

// writeOrDelegateStripes is writeStripes, but a leader's node leaves the work to a member that has the staged bytes.
// The requests of a delegate that is cut off are as harmless as those of a writer that is: repair fences them out.
func (p *Packer) writeOrDelegateStripes(ctx context.Context, extent *members.Extent, write stripeWrite) error {
	set, leaders := extent.Set, extent.Set.GetAvoidedLeaders()
	if delegate, isFound := selectDelegate(extent, write); isFound {
		write.sources = extent.JournalIndex.PlanSources(write.start, write.stagedEnd, 1<<delegate, leaders)
		request := write.appendTo(codec.AppendUvarint(nil, extent.ID))
		err := set.RunOnMember(ctx, delegate, delegatedWriteTimeout, func(ctx context.Context) error {
			defer context.AfterFunc(write.untilPromoted, func() { forwardPromotion(ctx, extent, delegate) })()
			_, err := callPacker(ctx, set, delegate, members.ChooseClass(len(request)), protocol.MethodWriteStripes,
				request, set.GetRequestSuffix(ctx))
			return err
		})
		if err != nil {
			set.ProbeMembers() // Only the delegate knows which drive has failed.
		}
		if !errors.Is(err, rpc.ErrNotSent) {
			return members.ClassifyFailure(ctx, err)
		}
	}
	write.sources = extent.JournalIndex.PlanSources(write.start, write.stagedEnd, set.GetLocalMemberSet(), leaders)
	return p.writeStripes(ctx, extent, write)
}

// forwardPromotion repeats its request until the write ends, because the first one may overtake the write.
func forwardPromotion(ctx context.Context, extent *members.Extent, delegate uint8) {
	for ; protocol.IsBackground(ctx) && ctx.Err() == nil; _ = wait.Sleep(ctx, members.WatchInterval) {
		_, _ = callPacker(ctx, extent.Set, delegate, rpc.ClassInteractive, protocol.MethodPromoteStripes,
			protocol.EncodeIntegers(int64(extent.ID)), extent.Set.RequestSuffix)
	}
}

func handlePromoteStripes(_ context.Context, set *setState, reader *codec.Reader) ([]byte, error) {
	if promote, isFound := set.promotions.Load(protocol.ReadExtentID(reader)); isFound {
		(*promote.(*context.CancelFunc))()
	}
	return nil, reader.Finish()
}

// selectDelegate returns a member that has the staged bytes of write and leads no set, if this node does lead one.
func selectDelegate(extent *members.Extent, write stripeWrite) (delegate uint8, isFound bool) {
	leaders := extent.Set.GetAvoidedLeaders()
	if leaders&extent.Set.GetLocalMemberSet() == 0 || write.cellBytes > 0 {
		return 0, false
	}
	var journals base.MemberSet
	for _, run := range extent.JournalIndex.ListRuns(write.start, write.stagedEnd) {
		journals |= run.Journals &^ leaders
	}
	candidates := slices.DeleteFunc(journals.ListMembers(), func(member int) bool { return extent.Set.IsDown(uint8(member)) })
	if len(candidates) == 0 {
		return 0, false
	}
	return uint8(candidates[uint64(extent.ID)%uint64(len(candidates))]), true
}

func (w stripeWrite) appendTo(dst []byte) []byte {
	dst = append(dst, protocol.EncodeIntegers(w.start, w.stagedEnd-w.start, w.end-w.stagedEnd)...)
	dst = codec.AppendUvarint(append(dst, byte(w.flags)), len(w.sources))
	for _, source := range w.sources {
		dst = source.AppendTo(codec.AppendUvarint(dst, source.End))
	}
	w.unstaged.VisitSpan(w.stagedEnd, w.end, func(data []byte) { dst = append(dst, data...) })
	return dst
}

func readStripeWrite(reader *codec.Reader) (write stripeWrite) {
	write.start = reader.Size()
	write.stagedEnd = write.start + reader.Size()
	write.end = write.stagedEnd + reader.Size()
	write.flags, write.sources = protocol.WriteFlags(reader.Byte()), make([]tail.SourcePart, reader.Count())
	for index := range write.sources {
		write.sources[index] = tail.SourcePart{End: reader.Size(), Source: tail.ReadSource(reader)}
	}
	write.unstaged = staging.Fragments{{Offset: write.stagedEnd, Data: reader.Rest()}}
	return write
}

func (p *Packer) handleWriteStripes(ctx context.Context, set *setState, reader *codec.Reader) ([]byte, error) {
	id, write := protocol.ReadExtentID(reader), readStripeWrite(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	extent, err := set.GetExtent(ctx, id)
	if err != nil {
		return nil, err
	}
	if length := write.end - write.start; write.start != extent.GetStripeStart(write.start) || length <= 0 ||
		length > base.GetStagedWriteBytes(&extent.Layout) {
		return nil, fmt.Errorf("%w: stripes of %v from %d to %d", codec.ErrMalformed, extent, write.start, write.end)
	}
	untilPromoted, promote := context.WithCancel(ctx)
	defer promote()
	set.promotions.Store(id, &promote)
	defer set.promotions.CompareAndDelete(id, &promote)
	write.untilPromoted, write.cache = untilPromoted, &bodyCache{}
	return nil, p.writeStripes(ctx, extent, write)
}
