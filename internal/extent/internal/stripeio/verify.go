package stripeio

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

// VerifyFrames has a drive check a span of its frames, and returns their digest.
func VerifyFrames(
	ctx context.Context, extent *members.Extent,
	shard int,
	firstFrame, frameCount, ioFactor int64,
) (uint64, error) {
	if frameCount <= 0 {
		return 0, nil
	}
	request := protocol.EncodeIntegers(int64(extent.ID), int64(shard), firstFrame, frameCount, ioFactor)
	reply, err := extent.Set.CallMember(ctx, extent.Members[shard], rpc.ClassInteractive, protocol.MethodVerify, nil, request)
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
			base.ErrVerificationFailed,
			firstFrame+intactCount,
			shard,
			extent,
			base.ErrShardLost,
		)
	}
	if intactCount != frameCount {
		return 0, fmt.Errorf(
			"%w: frame %d of shard %d of %v is missing or corrupt",
			base.ErrVerificationFailed,
			firstFrame+intactCount,
			shard,
			extent,
		)
	}
	return digest, nil
}

// ReportCorruptFrames has each drive check the first frame of the window that the reader found corrupt. The drive
// sent it unchecked, and so does not know. It then reports the damage itself, unless the frame was being written.
func (w *Window) ReportCorruptFrames() {
	extent, client := w.Extent, w.Extent.Set.Client
	for shard, fills := range w.fills {
		if index := slices.Index(fills, 0); index >= 0 {
			frame := w.FirstRow + int64(index)
			client.StartTask(func() {
				ctx, cancel := context.WithTimeout(client.Context, members.OperationTimeout)
				defer cancel()
				_, _ = VerifyFrames(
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
