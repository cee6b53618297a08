package drivestore

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
)

// handleWriteCells is handleWrite for frames of which some or all come from the drive's own journal.
func (s *store) handleWriteCells(ctx context.Context, encoded []byte) ([]byte, error) {
	request, err := protocol.DecodeCellsRequest(encoded)
	if err != nil {
		return nil, err
	}
	size := len(request.Frames) + request.CellCount*request.Layout.GetCellFrames()*format.FrameBytes
	reservedBytes := int64(min(size, s.clientWrites.limitBytes))
	if err := s.cellBuffers.Acquire(ctx, reservedBytes); err != nil {
		return nil, fmt.Errorf("%w: it is being detached", protocol.ErrNoDrive)
	}
	defer s.cellBuffers.Release(reservedBytes)
	buffer := drive.GetBuffer(size)
	defer drive.ReleaseBuffer(buffer)
	write := request.WriteRequest
	write.Frames = append(buffer[:0], request.Frames...)
	for range request.CellCount {
		if write.Frames, err = s.appendCell(ctx, write.Frames, request); err != nil {
			return nil, err
		}
	}
	return nil, s.appendToShard(ctx, write)
}

// appendCell appends the cell that follows frames, within their capacity.
func (s *store) appendCell(ctx context.Context, frames []byte, request protocol.CellsRequest) ([]byte, error) {
	layout, shard := request.Layout, format.ShardID{Set: s.set, Extent: request.Extent, Shard: request.Shard}
	firstFrame := (request.Offset + int64(len(frames))) / format.FrameBytes
	header := staging.Header{
		Extent: request.Extent, Offset: firstFrame / int64(layout.GetCellFrames()) * layout.GetStripeBytes(),
		Length: int(layout.GetStripeBytes()), DataPieces: uint8(layout.DataShards), Index: uint8(request.Shard),
	}
	err := s.journal.journals[0].VisitPiece(ctx, header, func(cell []byte) {
		for index := range layout.GetCellFrames() {
			frames = frames[:len(frames)+format.FrameBytes]
			frame := frames[len(frames)-format.FrameBytes:]
			copy(frame[:format.PayloadBytes], cell[index*format.PayloadBytes:])
			shard.SealFrame(frame, firstFrame+int64(index), header.Length)
		}
	})
	return frames, err
}
