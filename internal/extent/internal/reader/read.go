package reader

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	maxConcurrentLookups  = 32
	maxConcurrentRequests = 32
)

// piece is the part of a requested range that lies in one cell.
type piece struct {
	extent     *members.Extent
	offset     int64 // logical
	dst        []byte
	rangeIndex int
	// shardOffset, if not 0, selects the parity shard that is so far behind the data shard of offset.
	shardOffset int
}

// locateShard returns the shard that has the piece, and the piece's position in that shard's payload.
func (p piece) locateShard() (shard int, position int64) {
	shard, position, _ = p.extent.LocateOffset(p.offset)
	return shard + p.shardOffset, position
}

// ReadClient reads the bodies of any set. A node has one.
type ReadClient struct {
	client  *members.Client
	buffers *base.StreamBuffers
	// codedReads has maxCodedReads slots. setCodedReads maps a clustermap.SetID to a *semaphore.Weighted with its share.
	codedReads    *semaphore.Weighted
	setCodedReads sync.Map
}

// NewReadClient returns a ReadClient whose Readers take their memory from buffers.
func NewReadClient(client *members.Client, buffers *base.StreamBuffers) *ReadClient {
	return &ReadClient{client: client, buffers: buffers, codedReads: semaphore.NewWeighted(maxCodedReads)}
}

// rangeRead is one call of ReadRanges.
type rangeRead struct {
	client     *ReadClient
	set        *members.Set
	rangeCount int
	lookups    map[*members.Extent]*tailLookup

	mutex  sync.Mutex
	staged []piece // probably in the journals alone
	missed []piece // not returned by their data shard or the journals
	errors []error
}

// ReadBody returns the bytes at location.
func (c *ReadClient) ReadBody(ctx context.Context, set clustermap.SetID, location record.Location) ([]byte, error) {
	body := make([]byte, location.Size())
	if err := base.GetFirstError(c.ReadRanges(ctx, set, location, body)); err != nil {
		return nil, err
	}
	return body, nil
}

// ReadRanges fills dst with the concatenation of ranges, which may be in any order.
// It returns nil if every range was read, otherwise one error (or nil) per range.
// Each drive gets one request per 8 MiB, and reads neighbouring ranges with one I/O.
func (c *ReadClient) ReadRanges(ctx context.Context, set clustermap.SetID, ranges []record.Range, dst []byte) []error {
	target, err := c.client.AwaitSet(ctx, set)
	if size := record.Location(ranges).Size(); size > int64(len(dst)) {
		err = fmt.Errorf("ranges of %d bytes do not fit in dst of %d bytes", size, len(dst))
	}
	if err != nil {
		return slices.Repeat([]error{err}, len(ranges))
	}
	read := &rangeRead{client: c, set: target, rangeCount: len(ranges)}
	extents := read.resolveExtents(ctx, ranges)
	read.lookUpTails(ctx, extents, ranges)
	requests := read.planRequests(extents, ranges, dst)
	base.RunConcurrently(len(requests), maxConcurrentRequests, func(index int) { read.fetchPieces(ctx, requests[index]) })
	if len(read.staged) > 0 {
		read.readStaged(ctx)
	}
	if len(read.missed) > 0 {
		read.recoverMissed(ctx)
	}
	return read.errors
}

func (r *rangeRead) failRange(index int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.errors == nil {
		r.errors = make([]error, r.rangeCount)
	}
	r.errors[index] = err
}

// resolveExtents returns each range's extent, or nil for a range that is empty or has failed.
func (r *rangeRead) resolveExtents(ctx context.Context, ranges []record.Range) []*members.Extent {
	extents := make([]*members.Extent, len(ranges))
	var uncachedIDs []record.ExtentID
	var uncachedRanges map[record.ExtentID][]int
	var extent *members.Extent
	for index, requested := range ranges {
		if requested.Length == 0 {
			continue
		}
		if extent == nil || extent.ID != requested.Extent {
			extent = r.set.FindCachedExtent(requested.Extent)
		}
		if extents[index] = extent; extent != nil {
			continue
		}
		if uncachedRanges == nil {
			uncachedRanges = map[record.ExtentID][]int{}
		}
		if uncachedRanges[requested.Extent] == nil {
			uncachedIDs = append(uncachedIDs, requested.Extent)
		}
		uncachedRanges[requested.Extent] = append(uncachedRanges[requested.Extent], index)
	}
	base.RunConcurrently(len(uncachedIDs), maxConcurrentLookups, func(lookup int) {
		extent, err := r.set.GetExtent(ctx, uncachedIDs[lookup])
		for _, index := range uncachedRanges[uncachedIDs[lookup]] {
			if extents[index] = extent; err != nil {
				r.failRange(index, err)
			}
		}
	})
	return extents
}

// pieceRequest is the pieces that one request asks of one member.
type pieceRequest struct {
	member uint8
	pieces []piece
	size   int
	// isStaggered is set if the queues of the drives space the replies, so that the link need not.
	isStaggered bool
}

func (r *rangeRead) planRequests(
	extents []*members.Extent,
	ranges []record.Range,
	dst []byte,
) (requests []*pieceRequest) {
	latest := make([]*pieceRequest, r.set.CountMembers())
	for index, requested := range ranges {
		extent, offset, remaining := extents[index], requested.Offset, dst[:requested.Length]
		if dst = dst[requested.Length:]; extent == nil {
			continue
		}
		tailStart := int64(protocol.EndOfExtent)
		if extent.JournalIndex != nil {
			remaining, tailStart = extent.Tail.ReadSuffix(remaining, offset), extent.TailStart.Load()
		} else if lookup := r.lookups[extent]; lookup != nil {
			remaining, tailStart = lookup.suffix.ReadSuffix(remaining, offset), lookup.tailStart
		}
		for len(remaining) > 0 {
			shard, _, length := extent.LocateOffset(offset)
			length = min(length, len(remaining))
			next := piece{extent: extent, offset: offset, dst: remaining[:length], rangeIndex: index}
			offset, remaining = next.getEnd(), remaining[length:]
			if next.offset >= tailStart {
				r.staged = append(r.staged, next)
				continue
			}
			member := extent.Members[shard]
			request := latest[member]
			if request == nil || request.size+length > protocol.MaxReadRequestBytes {
				request = &pieceRequest{member: member}
				latest[member], requests = request, append(requests, request)
			}
			request.pieces = append(request.pieces, next)
			request.size += length + pieceOverheadBytes
		}
	}
	return requests
}

// pieceOverheadBytes is about what a piece adds to a request.
const pieceOverheadBytes = 16

// fetchPieces reads pieces from their data shard, and adds to missed those that it does not get in time.
func (r *rangeRead) fetchPieces(ctx context.Context, request *pieceRequest) {
	reply := requestPieces(ctx, r.set, request)
	if reply == nil {
		r.addMissed(request.pieces, nil)
		return
	}
	defer rpc.ReleaseBuffer(reply)
	var missed, staged []piece
	data := reply[len(request.pieces):]
	for index, requested := range request.pieces {
		switch reply[index] {
		case protocol.PieceRead:
			copy(requested.dst, data)
		case protocol.PieceAbsent:
			staged = append(staged, requested)
		default:
			missed = append(missed, requested)
		}
		data = data[len(requested.dst):]
	}
	r.addMissed(missed, staged)
}

func (r *rangeRead) addMissed(missed, staged []piece) {
	if len(missed)+len(staged) > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.missed, r.staged = append(r.missed, missed...), append(r.staged, staged...)
	}
}

// requestPieces returns a well-formed reply, or nil if the member is down, fails or is late.
func requestPieces(ctx context.Context, set *members.Set, request *pieceRequest) []byte {
	encoded := codec.AppendUvarint(make([]byte, 0, pieceOverheadBytes*len(request.pieces)), len(request.pieces))
	replyBytes := len(request.pieces)
	for _, requested := range request.pieces {
		shard, position := requested.locateShard()
		encoded = append(codec.AppendUvarint(encoded, requested.extent.ID), byte(shard))
		encoded = codec.AppendUvarint(codec.AppendUvarint(encoded, position), len(requested.dst))
		replyBytes += len(requested.dst)
	}
	for _, requested := range request.pieces {
		encoded = codec.AppendUvarint(encoded, requested.getMinFill())
	}
	if link := set.Client.Config.Transport.GetLink(); !request.isStaggered && link.AdmitRequest(ctx, set.GetNode(request.member), replyBytes) != nil {
		return nil
	}
	// Many pieces may mean many seeks, however small they are.
	class := members.ChooseClass(request.size + len(request.pieces)*format.FrameBytes)
	if reply := set.CallRead(ctx, request.member, class, protocol.MethodReadPieces, encoded); len(reply) == replyBytes {
		return reply
	}
	return nil
}
