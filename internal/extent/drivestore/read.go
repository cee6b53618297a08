package drivestore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxGapFrames is the longest unrequested gap that is read to save an I/O.
	maxGapFrames        = 32
	minDirectPieceBytes = 8 << 10
	minDirectBytes      = 128 << 10
	maxConcurrentSpans  = 8
	// replySpaceTimeout ends the reads that their callers have probably given up, which a drive does not learn.
	replySpaceTimeout = 10 * time.Second
)

// storedPiece is a requested span of a shard's payload.
type storedPiece struct {
	extent   record.ExtentID
	shard    int
	position int64
	length   int
	// index and replyOffset locate the piece's status byte and data in the reply.
	index, replyOffset int
	// minFill is the least stripe fill at which the piece has no padding.
	minFill int
}

func (p storedPiece) getEndFrame() int64 {
	return format.DivideRoundingUp(p.position+int64(p.length), format.PayloadBytes)
}

// readFrames returns the frames that the shard file has in the given span, unchecked. The caller
// releases the buffer. An absent or damaged file has fewer frames; an error says nothing about the file.
func (s *store) readFrames(
	run *drive.Run, id record.ExtentID, firstFrame int64, frameCount int, mode drive.OpenFlags,
) ([]byte, error) {
	frames, err := s.transferFrames(run, id, firstFrame, frameCount, mode)
	return frames, filterInconclusive(err)
}

// salvageFrames is readFrames for a decoder, which can use the frames that follow an unreadable one.
func (s *store) salvageFrames(
	run *drive.Run, id record.ExtentID, firstFrame int64, frameCount int, mode drive.OpenFlags,
) ([]byte, error) {
	frames, err := s.transferFrames(run, id, firstFrame, frameCount, mode)
	if isDamageError(err) && frames != nil {
		var length int
		readFrame := func(frame []byte, position int) (int, error) {
			stored, err := s.transferFrames(run, id, firstFrame+int64(position/format.FrameBytes), 1, drive.Direct)
			defer drive.ReleaseBuffer(stored)
			return copy(frame, stored), err
		}
		length, err = drive.ReadPastBadBlocks(frames[:frameCount*format.FrameBytes], len(frames), readFrame, isDamageError)
		frames = frames[:length]
	}
	return frames, filterInconclusive(err)
}

// transferFrames is readFrames with the device's error.
func (s *store) transferFrames(
	run *drive.Run, id record.ExtentID, firstFrame int64, frameCount int, mode drive.OpenFlags,
) ([]byte, error) {
	var frames []byte
	file, err := s.files.acquireFile(id, mode)
	if err == nil {
		frames = drive.GetBuffer(frameCount * format.FrameBytes)
		var length int
		length, err = s.readShard(run, file, mode, frames, firstFrame*format.FrameBytes)
		s.files.releaseFile(file)
		s.server.metrics.readBytes.Add(float64(length))
		frames = frames[:length-length%format.FrameBytes]
	}
	if isDamageError(err) {
		s.reportDamage(id)
	}
	return frames, err
}

// chooseReadMode bypasses the page cache for large bodies. Small ones go through
// it, because they are written through it and their neighbours are often read later.
func chooseReadMode(requestedBytes, pieceCount int) drive.OpenFlags {
	if requestedBytes >= max(minDirectBytes, pieceCount*minDirectPieceBytes) {
		return drive.Direct
	}
	return 0
}

// chooseSpanMode is chooseReadMode for one I/O with gaps. The kernel would read a long span in a burst of short requests,
// which no gate can space. So the page cache gets it only if many neighbours are left, and no limit counts those requests.
func chooseSpanMode(spanBytes, requestedBytes, pieceCount int, countsRequests bool) drive.OpenFlags {
	switch {
	case countsRequests:
		return chooseReadMode(spanBytes, 1)
	case 2*requestedBytes >= spanBytes:
		return chooseReadMode(requestedBytes, 1)
	}
	return chooseReadMode(requestedBytes, pieceCount)
}

// callerKey is the context key of the clustermap.NodeID that has sent a request for a client.
type callerKey struct{}

// reserveReply takes byteCount of getReadBuffers. It holds none while the caller's earlier replies wait for the network.
func (s *store) reserveReply(ctx context.Context, byteCount int64) error {
	buffers := s.getReadBuffers(ctx)
	caller, _ := ctx.Value(callerKey{}).(clustermap.NodeID)
	if err := buffers.Acquire(ctx, byteCount); err != nil || caller == 0 || s.server.config.Transport.FindFullReplyQueue(caller) == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, replySpaceTimeout)
	defer cancel()
	for err := error(nil); err == nil; {
		replies := s.server.config.Transport.FindFullReplyQueue(caller)
		if replies == nil {
			return nil
		}
		buffers.Release(byteCount)
		if err = replies.RunWithSpace(ctx, func() {}); err == nil {
			err = buffers.Acquire(ctx, byteCount)
		}
	}
	return fmt.Errorf("%w: the replies of the drive of set %d wait for the network", rpc.ErrOverloaded, s.set)
}

// handleReadPieces replies with one status byte per piece, followed by the payload of every piece.
func (s *store) handleReadPieces(ctx context.Context, request []byte) ([]byte, error) {
	if !protocol.IsBackground(ctx) {
		s.readCount.Add(1)
		s.server.config.Transport.GetLink().RecordClient()
	}
	pieces, replyBytes, err := decodePieces(request)
	if err != nil {
		return nil, err
	}
	s.queuedReadBytes.Add(int64(replyBytes))
	defer s.queuedReadBytes.Add(-int64(replyBytes))
	if err := s.reserveReply(ctx, int64(replyBytes)); err != nil {
		return nil, err
	}
	defer s.getReadBuffers(ctx).Release(int64(replyBytes))
	reply := rpc.GetBuffer(replyBytes)
	slices.SortFunc(pieces, func(a, b storedPiece) int {
		return cmp.Or(cmp.Compare(a.extent, b.extent), cmp.Compare(a.position, b.position))
	})
	// On a hard disk, background work reads all of its spans in one run, in order.
	if count, _ := findSpan(pieces); count == len(pieces) || protocol.IsBackground(ctx) && s.scheduler.IsHardDisk() {
		return reply, s.readSpans(ctx, pieces, reply)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSpans)
	for len(pieces) > 0 {
		count, _ := findSpan(pieces)
		span := pieces[:count]
		pieces = pieces[count:]
		group.Go(func() error { return s.readSpans(ctx, span, reply) })
	}
	return reply, group.Wait()
}

// readSpans reads sorted pieces in one run.
func (s *store) readSpans(ctx context.Context, pieces []storedPiece, reply []byte) error {
	return s.runScheduled(ctx, func(run *drive.Run) error {
		for len(pieces) > 0 {
			count, endFrame := findSpan(pieces)
			if err := s.readSpan(run, pieces[:count], endFrame, reply, count == len(pieces)); err != nil {
				return err
			}
			pieces = pieces[count:]
		}
		return nil
	})
}

func decodePieces(request []byte) (pieces []storedPiece, replyBytes int, err error) {
	reader := codec.NewReader(request)
	pieces = make([]storedPiece, reader.Count())
	if len(pieces) == 0 {
		reader.Failf("read request has no pieces")
	}
	replyBytes = len(pieces)
	for index := range pieces {
		piece := storedPiece{
			protocol.ReadExtentID(reader),
			int(reader.Byte()),
			reader.Size(),
			int(reader.Size()),
			index,
			replyBytes,
			0,
		}
		if replyBytes += piece.length; piece.length == 0 || replyBytes > rpc.MaxPayloadBytes {
			reader.Failf("piece %d has an invalid length of %d bytes", index, piece.length)
			break
		}
		pieces[index] = piece
	}
	for index := range pieces {
		pieces[index].minFill = int(reader.Size())
	}
	return pieces, replyBytes, reader.Finish()
}

// findSpan returns how many of the sorted pieces one I/O serves, and where that I/O ends.
func findSpan(pieces []storedPiece) (count int, endFrame int64) {
	firstFrame, endFrame := pieces[0].position/format.PayloadBytes, pieces[0].getEndFrame()
	for count = 1; count < len(pieces); count++ {
		next := pieces[count]
		if next.extent != pieces[0].extent || next.position/format.PayloadBytes > endFrame+maxGapFrames ||
			next.getEndFrame()-firstFrame > format.MaxIOFactor*format.IOFrames+maxGapFrames {
			break
		}
		endFrame = max(endFrame, next.getEndFrame())
	}
	return count, endFrame
}

func (s *store) readSpan(run *drive.Run, pieces []storedPiece, endFrame int64, reply []byte, endsRun bool) error {
	shard := format.ShardID{Set: s.set, Extent: pieces[0].extent, Shard: pieces[0].shard}
	firstFrame, requestedBytes := pieces[0].position/format.PayloadBytes, 0
	for _, piece := range pieces {
		requestedBytes += piece.length
	}
	mode := chooseSpanMode(int(endFrame-firstFrame)*format.PayloadBytes, requestedBytes, len(pieces), run.CountsRequests())
	frames, err := s.salvageFrames(run, shard.Extent, firstFrame, int(endFrame-firstFrame), mode)
	if err != nil {
		return err
	}
	defer drive.ReleaseBuffer(frames)
	if endsRun { // The disk need not wait for the checks and copies.
		run.End()
	}
	checkedFrame, fill := int64(-1), 0
	for _, piece := range pieces {
		dst, position := reply[piece.replyOffset:][:piece.length], piece.position
		reply[piece.index] = protocol.PieceRead
		for len(dst) > 0 {
			frameIndex := position / format.PayloadBytes
			frame := frames[min(int(frameIndex-firstFrame)*format.FrameBytes, len(frames)):]
			if len(frame) == 0 {
				s.reportAbsence(shard.Extent)
				reply[piece.index] = protocol.PieceAbsent
				break
			}
			if frameIndex != checkedFrame {
				checkedFrame, fill = frameIndex, shard.CheckFrame(frame, frameIndex)
			}
			if fill == 0 {
				s.reportDamage(shard.Extent)
				reply[piece.index] = protocol.PieceDamaged
				break
			}
			if fill < piece.minFill {
				s.reportAbsence(shard.Extent)
				reply[piece.index] = protocol.PieceAbsent
				break
			}
			copied := copy(dst, frame[position%format.PayloadBytes:format.PayloadBytes])
			dst, position = dst[copied:], position+int64(copied)
		}
	}
	return nil
}

// handleReadWindow replies with the journal's pieces that overlap a logical span,
// a span of unchecked frames, and the length of the pieces.
func (s *store) handleReadWindow(ctx context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	id, firstFrame, frameCount := protocol.ReadExtentID(reader), reader.Size(), reader.Size()
	start, end, isDataOnly := reader.Size(), reader.Size(), reader.Bool()
	if frameCount > protocol.MaxReadRequestBytes/format.FrameBytes {
		reader.Failf("window of %d frames exceeds the limit of %d bytes", frameCount, protocol.MaxReadRequestBytes)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	replyBytes := min(frameCount*format.FrameBytes+s.journal.measurePieces(id, start, end, isDataOnly), rpc.MaxPayloadBytes)
	if err := s.reserveReply(ctx, replyBytes); err != nil {
		return nil, err
	}
	defer s.getReadBuffers(ctx).Release(replyBytes)
	// A tail is released after its stripes are written, so reading in this order misses nothing.
	reply, err := s.journal.readPieces(
		ctx,
		id,
		start,
		end,
		isDataOnly,
		int(frameCount)*format.FrameBytes+protocol.WindowSuffixBytes,
	)
	if err != nil {
		return nil, err
	}
	piecesLength := len(reply)
	if frameCount > 0 {
		mode := chooseReadMode(int(frameCount*format.FrameBytes), 1)
		s.mutex.Lock()
		if s.repairs[id] != nil {
			mode = drive.Direct // The page cache would hide damage on the disk from the repair.
		}
		s.mutex.Unlock()
		var frames []byte
		err := s.runScheduled(ctx, func(run *drive.Run) (err error) {
			frames, err = s.salvageFrames(run, id, firstFrame, int(frameCount), mode)
			return err
		})
		if err != nil {
			return nil, err
		}
		reply = append(reply, frames...)
		drive.ReleaseBuffer(frames)
	}
	return codec.AppendUint32(reply, uint32(piecesLength)), nil
}

// handleVerify reads a span of frames past the page cache. It replies with the
// number of leading frames that are intact, their digest, and whether the next frame
// could not be read, or lies beyond what this drive has synced.
func (s *store) handleVerify(ctx context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	shard := format.ShardID{
		Set:    s.set,
		Extent: protocol.ReadExtentID(reader),
		Shard:  int(reader.Size()),
	}
	firstFrame, frameCount, ioFactor := reader.Size(), reader.Size(), min(max(reader.Size(), 1), format.MaxIOFactor)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if firstFrame == 0 {
		s.files.invalidateExtent(shard.Extent) // A cached descriptor would hide that the file was unlinked.
	}
	if err := s.getReadBuffers(ctx).Acquire(ctx, ioFactor*format.IOBytes); err != nil {
		return nil, err
	}
	defer s.getReadBuffers(ctx).Release(ioFactor * format.IOBytes)
	var intactCount int64
	var digest uint64
	isDifferent := false
	err := s.runScheduled(ctx, func(run *drive.Run) error {
		for isIntact := true; isIntact && intactCount < frameCount; {
			count := int(min(frameCount-intactCount, ioFactor*format.IOFrames))
			frames, err := s.readFrames(run, shard.Extent, firstFrame+intactCount, count, drive.Direct)
			if err != nil {
				return err
			}
			length := 0
			for shard.CheckFrame(frames[length:], firstFrame+intactCount) != 0 {
				length += format.FrameBytes
				intactCount++
			}
			digest += format.DigestFrames(frames[:length])
			isIntact = length == count*format.FrameBytes
			if isDifferent = length < len(frames); isDifferent {
				s.reportDamage(shard.Extent)
			}
			drive.ReleaseBuffer(frames)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	isAbsent := false
	if intactCount < frameCount {
		prefix, err := s.synced.loadPrefix(shard.Extent)
		if err := filterInconclusive(err); err != nil {
			return nil, err
		}
		isAbsent = !isDifferent || err == nil && prefix.fileBytes <= (firstFrame+intactCount)*format.FrameBytes
	}
	return codec.AppendBool(codec.AppendUint64(protocol.EncodeIntegers(intactCount), digest), isAbsent), nil
}
