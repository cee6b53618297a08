package extent

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxGapFrames is the longest unrequested gap that is read to save an I/O.
	maxGapFrames        = 32
	minDirectPieceBytes = 8 << 10
	minDirectBytes      = 128 << 10
	maxConcurrentSpans  = 8
	maxReadRequestBytes = 8 << 20
)

// storedPiece is a requested span of a shard's payload.
type storedPiece struct {
	extent   record.ExtentID
	shard    int
	position int64
	length   int
	// index and replyOffset locate the piece's status byte and data in the reply.
	index, replyOffset int
}

func (p storedPiece) getEndFrame() int64 {
	return divideRoundingUp(p.position+int64(p.length), payloadBytes)
}

// readFrames returns the frames that the shard file has in the given span, unchecked. The caller
// releases the buffer. An absent or damaged file has fewer frames; an error says nothing about the file.
func (s *store) readFrames(
	run *drive.Run, id record.ExtentID, firstFrame int64, frameCount int, mode drive.OpenFlags,
) ([]byte, error) {
	var frames []byte
	file, err := s.files.acquireFile(id, mode)
	if err == nil {
		frames = drive.GetBuffer(frameCount * frameBytes)
		var length int
		length, err = s.readShard(run, file, mode, frames, firstFrame*frameBytes)
		s.files.releaseFile(file)
		s.server.metrics.readBytes.Add(float64(length))
		frames = frames[:length-length%frameBytes]
	}
	if isDamageError(err) {
		s.reportDamage(id)
	}
	return frames, filterInconclusive(err)
}

// chooseReadMode bypasses the page cache for large bodies. Small ones go through
// it, because they are written through it and their neighbours are often read later.
func chooseReadMode(requestedBytes, pieceCount int) drive.OpenFlags {
	if requestedBytes >= max(minDirectBytes, pieceCount*minDirectPieceBytes) {
		return drive.Direct
	}
	return 0
}

// The status of a piece in a reply.
const (
	pieceDamaged = iota
	pieceRead
	// pieceAbsent means that the shard file ends before the piece does, so the journals may have it.
	pieceAbsent
)

// handleReadPieces replies with one status byte per piece, followed by the payload of every piece.
func (s *store) handleReadPieces(ctx context.Context, request []byte) ([]byte, error) {
	if !isBackground(ctx) {
		s.readCount.Add(1)
	}
	pieces, replyBytes, err := decodePieces(request)
	if err != nil {
		return nil, err
	}
	if err := s.getReadBuffers(ctx).Acquire(ctx, int64(replyBytes)); err != nil {
		return nil, err
	}
	defer s.getReadBuffers(ctx).Release(int64(replyBytes))
	reply := rpc.GetBuffer(replyBytes)
	slices.SortFunc(pieces, func(a, b storedPiece) int {
		return cmp.Or(cmp.Compare(a.extent, b.extent), cmp.Compare(a.position, b.position))
	})
	// On a hard disk, background work reads all of its spans in one run, in order.
	if count, _ := findSpan(pieces); count == len(pieces) || isBackground(ctx) && s.scheduler.IsHardDisk() {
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
			if err := s.readSpan(run, pieces[:count], endFrame, reply); err != nil {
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
		piece := storedPiece{readExtentID(reader), int(reader.Byte()), reader.Size(), int(reader.Size()), index, replyBytes}
		if replyBytes += piece.length; piece.length == 0 || replyBytes > rpc.MaxPayloadBytes {
			reader.Failf("piece %d has an invalid length of %d bytes", index, piece.length)
			break
		}
		pieces[index] = piece
	}
	return pieces, replyBytes, reader.Finish()
}

// findSpan returns how many of the sorted pieces one I/O serves, and where that I/O ends.
func findSpan(pieces []storedPiece) (count int, endFrame int64) {
	firstFrame, endFrame := pieces[0].position/payloadBytes, pieces[0].getEndFrame()
	for count = 1; count < len(pieces); count++ {
		next := pieces[count]
		if next.extent != pieces[0].extent || next.position/payloadBytes > endFrame+maxGapFrames ||
			next.getEndFrame()-firstFrame > maxIOFactor*ioFrames+maxGapFrames {
			break
		}
		endFrame = max(endFrame, next.getEndFrame())
	}
	return count, endFrame
}

func (s *store) readSpan(run *drive.Run, pieces []storedPiece, endFrame int64, reply []byte) error {
	shard := shardID{s.set, pieces[0].extent, pieces[0].shard}
	firstFrame, requestedBytes := pieces[0].position/payloadBytes, 0
	for _, piece := range pieces {
		requestedBytes += piece.length
	}
	mode := chooseReadMode(requestedBytes, len(pieces))
	frames, err := s.readFrames(run, shard.extent, firstFrame, int(endFrame-firstFrame), mode)
	if err != nil {
		return err
	}
	defer drive.ReleaseBuffer(frames)
	checkedFrame := int64(-1)
	for _, piece := range pieces {
		dst, position := reply[piece.replyOffset:][:piece.length], piece.position
		reply[piece.index] = pieceRead
		for len(dst) > 0 {
			frameIndex := position / payloadBytes
			frame := frames[min(int(frameIndex-firstFrame)*frameBytes, len(frames)):]
			if len(frame) == 0 {
				s.reportAbsence(shard.extent)
				reply[piece.index] = pieceAbsent
				break
			}
			if frameIndex != checkedFrame && shard.checkFrame(frame, frameIndex) == 0 {
				s.reportDamage(shard.extent)
				reply[piece.index] = pieceDamaged
				break
			}
			checkedFrame = frameIndex
			copied := copy(dst, frame[position%payloadBytes:payloadBytes])
			dst, position = dst[copied:], position+int64(copied)
		}
	}
	return nil
}

// handleReadWindow replies with the journal's pieces that overlap a logical span,
// a span of unchecked frames, and the length of the pieces.
func (s *store) handleReadWindow(ctx context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	id, firstFrame, frameCount := readExtentID(reader), reader.Size(), reader.Size()
	span := windowSpan{start: reader.Size(), end: reader.Size(), isDataOnly: reader.Bool()}
	if frameCount > maxReadRequestBytes/frameBytes {
		reader.Failf("window of %d frames exceeds the limit of %d bytes", frameCount, maxReadRequestBytes)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if err := s.getReadBuffers(ctx).Acquire(ctx, frameCount*frameBytes); err != nil {
		return nil, err
	}
	defer s.getReadBuffers(ctx).Release(frameCount * frameBytes)
	// A tail is released after its stripes are written, so reading in this order misses nothing.
	reply, err := s.journal.readPieces(id, span, int(frameCount)*frameBytes+windowSuffixBytes)
	if err != nil {
		return nil, err
	}
	piecesLength := len(reply)
	if frameCount > 0 {
		mode := chooseReadMode(int(frameCount*frameBytes), 1)
		s.mutex.Lock()
		if s.repairs[id] != nil {
			mode = drive.Direct // The page cache would hide damage on the disk from the repair.
		}
		s.mutex.Unlock()
		var frames []byte
		err := s.runScheduled(ctx, func(run *drive.Run) (err error) {
			frames, err = s.readFrames(run, id, firstFrame, int(frameCount), mode)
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
	shard := shardID{s.set, readExtentID(reader), int(reader.Size())}
	firstFrame, frameCount, ioFactor := reader.Size(), reader.Size(), min(max(reader.Size(), 1), maxIOFactor)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if firstFrame == 0 {
		s.files.invalidateExtent(shard.extent) // A cached descriptor would hide that the file was unlinked.
	}
	if err := s.getReadBuffers(ctx).Acquire(ctx, ioFactor*ioBytes); err != nil {
		return nil, err
	}
	defer s.getReadBuffers(ctx).Release(ioFactor * ioBytes)
	var intactCount int64
	var digest uint64
	isDifferent := false
	err := s.runScheduled(ctx, func(run *drive.Run) error {
		for isIntact := true; isIntact && intactCount < frameCount; {
			count := int(min(frameCount-intactCount, ioFactor*ioFrames))
			frames, err := s.readFrames(run, shard.extent, firstFrame+intactCount, count, drive.Direct)
			if err != nil {
				return err
			}
			length := 0
			for shard.checkFrame(frames[length:], firstFrame+intactCount) != 0 {
				length += frameBytes
				intactCount++
			}
			digest += digestFrames(frames[:length])
			isIntact = length == count*frameBytes
			if isDifferent = length < len(frames); isDifferent {
				s.reportDamage(shard.extent)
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
		prefix, err := s.synced.loadPrefix(shard.extent)
		if err := filterInconclusive(err); err != nil {
			return nil, err
		}
		isAbsent = !isDifferent || err == nil && prefix.fileBytes <= (firstFrame+intactCount)*frameBytes
	}
	return codec.AppendBool(codec.AppendUint64(encodeIntegers(intactCount), digest), isAbsent), nil
}
