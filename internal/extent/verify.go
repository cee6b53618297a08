package extent

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

// verifyFrames has a drive check a span of its frames, and returns their digest.
func verifyFrames(
	ctx context.Context, extent *extentHandle,
	shard int,
	firstFrame, frameCount, ioFactor int64,
) (uint64, error) {
	if frameCount <= 0 {
		return 0, nil
	}
	request := protocol.EncodeIntegers(int64(extent.id), int64(shard), firstFrame, frameCount, ioFactor)
	reply, err := extent.set.callMember(ctx, extent.Members[shard], rpc.ClassInteractive, protocol.MethodVerify, nil, request)
	if err != nil {
		return 0, err
	}
	reader := codec.NewReader(reply)
	intactCount, digest, isAbsent := reader.Size(), reader.Uint64(), reader.Bool()
	if err := reader.Finish(); err != nil {
		return 0, err
	}
	if isAbsent {
		return 0, fmt.Errorf(
			"%w: frame %d of shard %d of %v: %w",
			ErrVerificationFailed,
			firstFrame+intactCount,
			shard,
			extent,
			ErrShardLost,
		)
	}
	if intactCount != frameCount {
		return 0, fmt.Errorf(
			"%w: frame %d of shard %d of %v is missing or corrupt",
			ErrVerificationFailed,
			firstFrame+intactCount,
			shard,
			extent,
		)
	}
	return digest, nil
}

// reportCorruptFrames has each drive check the first frame of the window that the reader found corrupt. The drive
// sent it unchecked, and so does not know. It then reports the damage itself, unless the frame was being written.
func (w *window) reportCorruptFrames() {
	extent, client := w.extent, w.extent.set.client
	for shard, fills := range w.fills {
		if index := slices.Index(fills, 0); index >= 0 {
			frame := w.firstRow + int64(index)
			client.startTask(func() {
				ctx, cancel := context.WithTimeout(client.ctx, operationTimeout)
				defer cancel()
				_, _ = verifyFrames(
					ctx, extent,
					shard,
					frame,
					1,
					1,
				) // If the drive is unreachable, the next read tries again.
			})
		}
	}
}
