package extent

import (
	"context"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// tailLookup asks the Packer that writes an open extent where a span of it is. Without the answer,
// a reader would ask a hard disk for bytes that it does not have yet, and then every journal.
type tailLookup struct {
	extent     *extentHandle
	start, end int64

	// The answer. tailStart is protocol.EndOfExtent if there is none.
	tailStart int64
	source    stagedSource
	// suffix is the end of the span, if the Packer's node has those bytes itself.
	suffix staging.Fragments
}

// getProbableWriter returns the member whose Packer writes the extent, if any does. See openExtent.
func getProbableWriter(extent *extentHandle) uint8 { return extent.Members[len(extent.Members)-1] }

// lookUpTails fills lookups, for the ranges that may be in the tail of another node's Packer.
func (r *rangeRead) lookUpTails(ctx context.Context, extents []*extentHandle, ranges []record.Range) {
	var lookups []*tailLookup
	for index, requested := range ranges {
		extent := extents[index]
		if extent == nil || extent.journalIndex != nil || requested.End() <= extent.tailStart.Load() {
			continue
		}
		if r.lookups == nil {
			r.lookups = map[*extentHandle]*tailLookup{}
		}
		lookup := r.lookups[extent]
		if lookup == nil {
			lookup = &tailLookup{extent: extent, start: requested.Offset, tailStart: protocol.EndOfExtent}
			r.lookups[extent], lookups = lookup, append(lookups, lookup)
		}
		lookup.start, lookup.end = min(lookup.start, requested.Offset), max(lookup.end, requested.End())
	}
	runConcurrently(len(lookups), maxConcurrentLookups, func(index int) { lookups[index].askWriter(ctx) })
}

func (l *tailLookup) askWriter(ctx context.Context) {
	request := protocol.EncodeIntegers(int64(l.extent.id), l.start, l.end)
	reply := l.extent.set.callRead(ctx, getProbableWriter(l.extent), rpc.ClassInteractive, protocol.MethodLookUpTail, request)
	reader := codec.NewReader(reply)
	tailStart, source, suffix := int64(reader.Uint64()), readStagedSource(reader), reader.Rest()
	if reader.Finish() != nil {
		return
	}
	l.tailStart, l.source = tailStart, source
	l.suffix = staging.Fragments{{Offset: l.end - int64(len(suffix)), Data: suffix}}
	l.extent.tailStart.Store(tailStart) // An older answer that overwrites a newer one costs one more lookup.
}
