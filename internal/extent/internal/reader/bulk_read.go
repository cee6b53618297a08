package reader

import (
	"context"
	"iter"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// BulkRead is a read of many ranges whose bytes stay in the drives' replies. It is not safe for concurrent use.
type BulkRead struct {
	// Ranges are parts of consecutive ranges of the stream. The first is a part of the range with index firstRange.
	Ranges     record.Location
	firstRange int
	// MayReadParity lets Fetch read the least busy shards. Only a caller that compares the bytes with
	// the CRC of their upload may set it: a frame's checksum does not show that its parity was computed correctly.
	MayReadParity bool
	// Errors is nil after a Fetch that has read all of Ranges, and otherwise has one error (or nil) for each.
	Errors []error

	reads   *ReadClient
	set     *members.Set
	pieces  []piece // in the order of Ranges
	replies [][]byte
	// remainderBuffer has the pieces that are not in replies.
	remainderBuffer []byte
}

// unfetchedBytes is never accessed. A prefix of it gives a piece its length until it has data.
var unfetchedBytes [protocol.MaxReadRequestBytes]byte

// PlanBulkReads divides a stream of ranges into reads of at most maxBytes, in order.
//
// Only the stripes of one write are contiguous on a disk. So a read ends where a write of its extent
// ended, if it includes such an offset, and then costs each drive one seek for each write that it covers.
// Reads that are shorter than a write end with a stripe, because only whole stripes can be read from any k drives.
func (c *ReadClient) PlanBulkReads(
	ctx context.Context, set clustermap.SetID, ranges record.Location, maxBytes int64,
) ([]*BulkRead, error) {
	target, err := c.client.AwaitSet(ctx, set)
	if err != nil {
		return nil, err
	}
	// Fetch repeats a lookup that has failed, and reports its error.
	extents := (&rangeRead{set: target, rangeCount: len(ranges)}).resolveExtents(ctx, ranges)
	var reads []*BulkRead
	for index, offset := 0, int64(0); index < len(ranges); {
		read := &BulkRead{reads: c, set: target, firstRange: index}
		read.Ranges, index, offset = cutBulkRead(ranges, extents, index, offset, maxBytes)
		reads = append(reads, read)
	}
	return reads, nil
}

// cutBulkRead returns the parts of the read that starts at offset within ranges[index], and where the next one starts.
func cutBulkRead(
	ranges record.Location, extents []*members.Extent, index int, offset, maxBytes int64,
) (parts record.Location, nextIndex int, nextOffset int64) {
	var size, alignedSize int64
	for i, skipped := index, offset; i < len(ranges) && size < maxBytes; i, skipped = i+1, 0 {
		start, writeBytes := ranges[i].Offset+skipped, maxBytes
		if extents[i] != nil {
			writeBytes = base.GetStagedWriteBytes(&extents[i].Layout)
			if stripesBytes := extents[i].GetStripeStart(maxBytes); stripesBytes > 0 {
				writeBytes = min(writeBytes, stripesBytes)
			}
		}
		end := min(ranges[i].End(), start+maxBytes-size)
		size += end - start
		isLastOfWrite := end == ranges[i].End() && (i+1 == len(ranges) || ranges[i+1].Extent != ranges[i].Extent ||
			ranges[i+1].Offset/writeBytes != (end-1)/writeBytes)
		if isLastOfWrite {
			alignedSize = size
		} else if excess := end % writeBytes; excess < end-start {
			alignedSize = size - excess
		}
	}
	if alignedSize > 0 {
		size = alignedSize
	}
	for ; index < len(ranges); index, offset = index+1, 0 {
		part := ranges[index]
		part.Offset, part.Length = part.Offset+offset, min(part.Length-offset, size)
		if size == 0 && ranges[index].Length > 0 {
			break
		}
		parts, size = append(parts, part), size-part.Length
		if part.End() < ranges[index].End() {
			return parts, index, offset + part.Length
		}
	}
	return parts, index, 0
}

// Fetch reads the ranges. The caller must call Release afterwards.
func (b *BulkRead) Fetch(ctx context.Context) {
	b.cutPieces()
	var stripes []*wholeStripe
	var isStaggered bool
	if b.MayReadParity {
		stripes, isStaggered = planWholeStripes(ctx, b.set, b.pieces)
	}
	requests := b.planRequests(stripes)
	b.replies = make([][]byte, len(requests))
	base.RunConcurrently(len(requests), maxConcurrentRequests, func(index int) {
		request := requests[index]
		request.isStaggered = isStaggered
		reply := requestPieces(ctx, b.set, &request.pieceRequest)
		if b.replies[index] = reply; reply == nil {
			return
		}
		data := reply[len(request.pieces):]
		for position, requested := range request.pieces {
			if reply[position] == protocol.PieceRead {
				*request.results[position] = data[:len(requested.dst)]
			}
			data = data[len(requested.dst):]
		}
	})
	for _, stripe := range stripes {
		stripe.fillPieces()
	}
	b.readRemainder(ctx)
}

// bulkRequest also has, for each of its pieces, the slice that gets the piece's part of the reply.
type bulkRequest struct {
	pieceRequest
	results []*[]byte
}

// isStriped reports whether a piece of a BulkRead should be in its data shard.
func (p piece) isStriped() bool {
	return p.extent != nil && p.extent.JournalIndex == nil && p.getEnd() <= p.extent.TailStart.Load()
}

func (p piece) isFetched() bool { return &p.dst[0] != &unfetchedBytes[0] }

// cutPieces fills pieces.
func (b *BulkRead) cutPieces() {
	var extent *members.Extent
	for index, requested := range b.Ranges {
		if extent == nil || extent.ID != requested.Extent {
			extent = b.set.FindCachedExtent(requested.Extent)
		}
		for offset := requested.Offset; offset < requested.End(); {
			length := min(requested.End()-offset, int64(len(unfetchedBytes)))
			if extent != nil {
				_, _, cellBytes := extent.LocateOffset(offset)
				length = min(length, int64(cellBytes))
			}
			b.pieces = append(b.pieces, piece{extent: extent, offset: offset, dst: unfetchedBytes[:length], rangeIndex: index})
			offset += length
		}
	}
}

// planRequests returns the requests for the cells of stripes, and for the other pieces that their data shards should have.
func (b *BulkRead) planRequests(stripes []*wholeStripe) (requests []*bulkRequest) {
	latest := make([]*bulkRequest, b.set.CountMembers())
	addPiece := func(next piece, result *[]byte) {
		shard, _ := next.locateShard()
		member := next.extent.Members[shard]
		request := latest[member]
		if request == nil || request.size+len(next.dst) > protocol.MaxReadRequestBytes {
			request = &bulkRequest{pieceRequest: pieceRequest{member: member}}
			latest[member], requests = request, append(requests, request)
		}
		request.pieces, request.results = append(request.pieces, next), append(request.results, result)
		request.size += len(next.dst) + pieceOverheadBytes
	}
	for index := 0; index < len(b.pieces); index++ {
		if next := &b.pieces[index]; len(stripes) > 0 && next == &stripes[0].pieces[0] {
			for _, shard := range stripes[0].shards {
				addPiece(stripes[0].getCell(shard), &stripes[0].cells[shard])
			}
			index, stripes = index+len(stripes[0].pieces)-1, stripes[1:]
		} else if next.isStriped() {
			addPiece(*next, &next.dst)
		}
	}
	return requests
}

// readRemainder leaves the pieces that are not fetched to ReadRanges, which has the journals and parity too.
func (b *BulkRead) readRemainder(ctx context.Context) {
	var ranges record.Location
	var remainder []*piece
	for index := range b.pieces {
		if missed := &b.pieces[index]; !missed.isFetched() {
			ranges = append(ranges, record.Range{
				Extent: b.Ranges[missed.rangeIndex].Extent, Offset: missed.offset, Length: int64(len(missed.dst)),
			})
			remainder = append(remainder, missed)
		}
	}
	if len(remainder) == 0 {
		return
	}
	data := drive.GetBuffer(int(ranges.Size()))
	b.remainderBuffer = data
	errs := b.reads.ReadRanges(ctx, b.set.ID, ranges, data)
	if errs != nil {
		b.Errors = make([]error, len(b.Ranges))
	}
	for index, missed := range remainder {
		missed.dst, data = data[:len(missed.dst)], data[len(missed.dst):]
		if errs != nil && errs[index] != nil {
			b.Errors[missed.rangeIndex] = errs[index]
		}
	}
}

// IterateData yields the bytes of Ranges in order, in parts, each with the index of its range.
// The bytes of a range that has an error are arbitrary.
func (b *BulkRead) IterateData() iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for _, fetched := range b.pieces {
			if !yield(fetched.rangeIndex, fetched.dst) {
				return
			}
		}
	}
}

// Release recycles the memory of the data.
func (b *BulkRead) Release() {
	for _, buffer := range b.replies {
		rpc.ReleaseBuffer(buffer)
	}
	drive.ReleaseBuffer(b.remainderBuffer)
	b.pieces, b.replies, b.remainderBuffer = nil, nil, nil
}
