package stripeio

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// MaxStagedSpanBytes keeps a reply below the transport's limit, even if one member has plain copies of the whole
	// span.
	MaxStagedSpanBytes = 12 << 20
)

// WindowSpan selects rows of an extent, and the logical span to look for in the
// tail journals. A row is the frames that have the same index in every shard.
type WindowSpan struct {
	FirstRow, EndRow int64
	Start, End       int64
	// isDataOnly omits the journals' parity pieces and further copies. Spares are asked for those too.
	isDataOnly bool
}

// GetClass returns the connection for each member's reply.
func (s WindowSpan) GetClass() rpc.Class {
	if s.EndRow == s.FirstRow {
		const journalCount = 8 // A span that is long enough to matter is coded over at least so many members.
		return members.ChooseClass(int(s.End-s.Start) / journalCount)
	}
	return members.ChooseClass(int(s.EndRow-s.FirstRow) * format.FrameBytes)
}

// Window is what the drives hold of one span of an extent.
type Window struct {
	WindowSpan
	Extent  *members.Extent
	Frames  [][]byte // by shard
	fills   [][]int  // by shard and row; 0 for a corrupt frame
	Staged  staging.Assembler
	replies [][]byte

	former formerReads

	// Scratch space of decodeFrame.
	row          [][]byte
	required     []bool
	decodedFrame []byte
}

type windowReply struct {
	member uint8
	data   []byte
	err    error
}

var zeroFrame [format.FrameBytes]byte

// NewWindow returns an empty window. The caller must call release.
func NewWindow(extent *members.Extent, span WindowSpan) *Window {
	shardCount := len(extent.Members)
	return &Window{
		WindowSpan: span, Extent: extent, Staged: staging.Assembler{ParityPieces: extent.Set.ParityShards},
		Frames: make([][]byte, shardCount), fills: make([][]int, shardCount),
		row: make([][]byte, shardCount), required: make([]bool, shardCount),
	}
}

// Release recycles the replies, which the frames and fragments refer to.
func (w *Window) Release() {
	if w.former.cancel != nil {
		w.former.cancel()
	}
	for _, reply := range w.replies {
		rpc.ReleaseBuffer(reply)
	}
}

// Load asks members for the window until isComplete reports true after a reply,
// or only members that are down remain. It returns the error of a member that did not reply.
func (w *Window) Load(ctx context.Context, members []uint8, isComplete func() bool) (unreachable error) {
	return w.LoadWithSpares(ctx, members, nil, isComplete)
}

// LoadWithSpares is load, and also asks spares once sources have proved insufficient, or one of them fails or is late.
func (w *Window) LoadWithSpares(
	ctx context.Context,
	sources, spares []uint8,
	isComplete func() bool,
) (unreachable error) {
	// Background work waits for clients, so it is late only at a member that does not respond.
	set, isBackground := w.Extent.Set, protocol.IsBackground(ctx)
	ctx, cancel := context.WithTimeout(ctx, members.GetOperationTimeout(ctx))
	defer cancel()
	replies := make(chan windowReply, len(sources)+len(spares))
	outstanding := w.sendRequests(ctx, nil, sources, w.isDataOnly, replies)
	hedge := time.NewTimer(set.GetHedgeDelay(w.GetClass()))
	defer hedge.Stop()
	ticker := time.NewTicker(members.ProbeTimeout)
	defer ticker.Stop()
	for isLate := false; len(outstanding)+len(spares) > 0; {
		if len(outstanding) == 0 || unreachable != nil || isLate {
			outstanding, spares = w.sendRequests(ctx, outstanding, spares, false, replies), nil
		}
		select {
		case reply := <-replies:
			index := slices.Index(outstanding, reply.member) // A member that is also a spare has two requests.
			outstanding = slices.Delete(outstanding, index, index+1)
			if reply.err == nil {
				reply.err = w.addReply(reply)
			}
			switch {
			case reply.err == nil && isComplete():
				return unreachable
			case reply.err == nil:
			case set.IsEvicted(reply.member): // It never returns, so its shard is missing, and not unreachable.
				isLate = true
			default:
				unreachable = reply.err
			}
		case <-hedge.C:
			isLate = isLate || !isBackground && len(spares) > 0 && set.TryHedge()
		case <-ticker.C:
			isAnyUp := false
			for _, member := range outstanding {
				set.StartProbe(member)
				isUp := !set.IsUnresponsive(member)
				isAnyUp, isLate = isAnyUp || isUp, isLate || !isUp || !isBackground
			}
			if !isAnyUp && len(spares) == 0 && len(outstanding) <= set.ParityShards {
				return fmt.Errorf("members %v of set %d do not respond", outstanding, set.ID)
			}
		}
	}
	return unreachable
}

// sendRequests asks sources for the window, and appends them to outstanding.
func (w *Window) sendRequests(
	ctx context.Context,
	outstanding, sources []uint8,
	isDataOnly bool,
	replies chan<- windowReply,
) []uint8 {
	for _, member := range sources {
		request := w.encodeRequest(member, isDataOnly)
		go func() {
			data, err := w.Extent.Set.CallMember(ctx, member, members.ApplyWorkClass(ctx, w.GetClass()), protocol.MethodReadWindow, nil, request)
			replies <- windowReply{member, data, err}
		}()
	}
	return append(outstanding, sources...)
}

func (w *Window) encodeRequest(member uint8, isDataOnly bool) []byte {
	rowCount := w.EndRow - w.FirstRow
	if !slices.Contains(w.Extent.Members, member) {
		rowCount = 0
	}
	return codec.AppendBool(protocol.EncodeIntegers(int64(w.Extent.ID), w.FirstRow, rowCount, w.Start, w.End), isDataOnly)
}

// decodeReply keeps reply until Release, because its results refer to it.
func (w *Window) decodeReply(reply []byte) (pieces []staging.Piece, frames []byte, err error) {
	w.replies = append(w.replies, reply)
	content, suffix := protocol.SplitSuffix(reply, protocol.WindowSuffixBytes)
	reader := codec.NewReader(content)
	pieces, err = staging.DecodePieces(reader.Raw(int(suffix.Uint32())))
	frames = reader.Rest()
	return pieces, frames, cmp.Or(suffix.Finish(), reader.Finish(), err)
}

// checkFrames returns the stripe fill of each of a shard's frames, or 0 for a corrupt one.
func (w *Window) checkFrames(shard int, frames []byte) []int {
	fills := make([]int, len(frames)/format.FrameBytes)
	for index := range fills {
		fills[index] = w.Extent.GetShardID(shard).CheckFrame(frames[index*format.FrameBytes:], w.FirstRow+int64(index))
	}
	return fills
}

func (w *Window) addReply(reply windowReply) error {
	pieces, frames, err := w.decodeReply(reply.data)
	if err != nil {
		return err
	}
	w.Staged.AddPieces(int(reply.member), pieces)
	if shard := slices.Index(w.Extent.Members, reply.member); shard >= 0 {
		w.Frames[shard], w.fills[shard] = frames, w.checkFrames(shard, frames)
	}
	return nil
}

// HasReplied reports whether the member of shard has sent its frames, which may be none.
func (w *Window) HasReplied(shard int) bool { return w.fills[shard] != nil }

// getFill returns the stripe fill of a frame, or 0 if the frame is missing or corrupt.
func (w *Window) getFill(shard int, row int64) int {
	if index := int(row - w.FirstRow); index < len(w.fills[shard]) {
		return w.fills[shard][index]
	}
	return 0
}

// ListFills returns the versions of a row's stripe that hold at least minFill bytes.
func (w *Window) ListFills(row int64, minFill int) (fills []int) {
	for shard := range w.fills {
		if fill := w.getFill(shard, row); fill >= minFill && !slices.Contains(fills, fill) {
			fills = append(fills, fill)
		}
	}
	for _, former := range w.former.shards {
		if index := int(row - w.FirstRow); index < len(former.fills) && former.fills[index] >= minFill &&
			!slices.Contains(fills, former.fills[index]) {
			fills = append(fills, former.fills[index])
		}
	}
	return fills
}

// getFrame returns a frame of the stripe version fill, or nil if that is missing or corrupt.
func (w *Window) getFrame(shard int, row int64, fill int) []byte {
	if int(row%int64(w.Extent.GetCellFrames())) >= w.Extent.CountStripeFrames(shard, fill) {
		return zeroFrame[:] // A short stripe does not store its padding.
	}
	index := int(row - w.FirstRow)
	if w.getFill(shard, row) == fill {
		return w.Frames[shard][index*format.FrameBytes:][:format.FrameBytes]
	}
	for _, former := range w.former.shards {
		if former.shard == shard && index < len(former.fills) && former.fills[index] == fill {
			return former.frames[index*format.FrameBytes:][:format.FrameBytes]
		}
	}
	return nil
}

// decodeFrame is getFrame for a data shard, but reconstructs a missing frame. The
// result is valid until the next call.
func (w *Window) decodeFrame(target int, row int64, fill int) []byte {
	if frame := w.getFrame(target, row, fill); frame != nil {
		return frame
	}
	presentCount := 0
	for shard := range w.row {
		w.required[shard] = shard == target
		if w.row[shard] = w.getFrame(shard, row, fill); w.row[shard] != nil {
			presentCount++
		}
	}
	w.row[target] = w.decodedFrame[:0]
	if presentCount < w.Extent.DataShards || w.Extent.Code.ReconstructSome(w.row, w.required) != nil {
		return nil
	}
	w.decodedFrame = w.row[target]
	return w.decodedFrame
}

// ReadCell fills dst, which must not cross a cell, from the stripe version fill. It reports whether it could.
func (w *Window) ReadCell(dst []byte, offset int64, fill int) bool {
	shard, position, _ := w.Extent.LocateOffset(offset)
	for len(dst) > 0 {
		frame := w.decodeFrame(shard, position/format.PayloadBytes, fill)
		if frame == nil {
			return false
		}
		copied := copy(dst, frame[position%format.PayloadBytes:format.PayloadBytes])
		dst, position = dst[copied:], position+int64(copied)
	}
	return true
}

// VisitStaged passes the journals' fragments from start to end to visit, and reports whether they cover
// that span. It reads no shard file. The fragments are valid only during the call.
func VisitStaged(
	ctx context.Context, extent *members.Extent,
	start, end int64,
	source tail.Source,
	visit func(staging.Fragments),
) bool {
	// The first attempt asks for data pieces alone: source, or all members if the journals are unknown.
	var members, spares []uint8
	for _, member := range extent.Set.ListMembers() {
		switch isDown := extent.Set.IsDown(member); {
		case isDown && extent.Set.IsUnresponsive(member):
		case !isDown && (source.Members == 0 || source.Members.Contains(int(member))):
			members = append(members, member)
			extent.Set.RecordRead()
		default:
			spares = append(spares, member)
		}
	}
	span := WindowSpan{Start: start, End: end, isDataOnly: source.Members == 0 || !source.HasCopies}
	if span.isDataOnly {
		spares = append(spares, members...) // They have parity too.
	}
	loaded := NewWindow(extent, span)
	defer loaded.Release()
	var readable staging.Fragments
	_ = loaded.LoadWithSpares(ctx, members, spares, func() bool { // The caller has other sources, or retries.
		readable = loaded.Staged.GetReadable()
		return readable.Covers(start, end)
	})
	visit(readable)
	return readable.Covers(start, end)
}
