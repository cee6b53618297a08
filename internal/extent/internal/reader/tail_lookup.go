package reader

import (
	"context"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// tailLookup asks the Packer that writes an open extent where a span of it is. Without the answer,
// a reader would ask a hard disk for bytes that it does not have yet, and then every journal.
type tailLookup struct {
	extent     *members.Extent
	start, end int64

	// The answer. TailStart is protocol.EndOfExtent if there is none.
	tailStart int64
	source    tail.Source
	// suffix is the end of the span, if the Packer's node has those bytes itself.
	suffix staging.Fragments
}

// getProbableWriter returns the member whose Packer writes the extent, if any does. See OpenExtent.
func getProbableWriter(extent *members.Extent) uint8 { return extent.Members[len(extent.Members)-1] }

// lookUpTails fills lookups, for the ranges that may be in the tail of another node's Packer.
func (r *rangeRead) lookUpTails(ctx context.Context, extents []*members.Extent, ranges []record.Range) {
	var lookups []*tailLookup
	for index, requested := range ranges {
		extent := extents[index]
		if extent == nil || extent.JournalIndex != nil || requested.End() <= extent.TailStart.Load() {
			continue
		}
		if r.lookups == nil {
			r.lookups = map[*members.Extent]*tailLookup{}
		}
		lookup := r.lookups[extent]
		if lookup == nil {
			lookup = &tailLookup{extent: extent, start: requested.Offset, tailStart: protocol.EndOfExtent}
			r.lookups[extent], lookups = lookup, append(lookups, lookup)
		}
		lookup.start, lookup.end = min(lookup.start, requested.Offset), max(lookup.end, requested.End())
	}
	base.RunConcurrently(len(lookups), maxConcurrentLookups, func(index int) { lookups[index].askWriter(ctx) })
}

func (l *tailLookup) askWriter(ctx context.Context) {
	request := protocol.EncodeIntegers(int64(l.extent.ID), l.start, l.end)
	reply := l.extent.Set.CallRead(ctx, getProbableWriter(l.extent), rpc.ClassInteractive, protocol.MethodLookUpTail, request)
	reader := codec.NewReader(reply)
	tailStart, source, suffix := int64(reader.Uint64()), tail.ReadSource(reader), reader.Rest()
	if reader.Finish() != nil {
		return
	}
	l.tailStart, l.source = tailStart, source
	l.suffix = staging.Fragments{{Offset: l.end - int64(len(suffix)), Data: suffix}}
	l.extent.TailStart.Store(tailStart) // An older answer that overwrites a newer one costs one more lookup.
}
