package extent

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// These benchmarks compare two ways to move fully live extents: repacking their
// bytes, as the walk does, and shipping each shard from drive to drive. Both sync
// and verify the copy. journal/archive-moves.md has the results.

const methodShipShard = rpc.MethodBaseExtent + 0xff

type shipRequest struct {
	Source, Target record.ExtentID
	Shard          int
	TargetNode     clustermap.NodeID
	FrameCount     int64
}

// shipShard sends a checked shard to its target drive, and returns the digest that the copy must have.
func (s *Server) shipShard(ctx context.Context, _ clustermap.NodeID, request shipRequest) (digest uint64, err error) {
	source, target := shardID{testSet, request.Source, request.Shard}, shardID{testSet, request.Target, request.Shard}
	for first := int64(0); first < request.FrameCount && err == nil; first += ioFrames {
		count := min(request.FrameCount-first, ioFrames)
		frames := s.stores[testSet].readFrames(request.Source, first, int(count), drive.Direct)
		for index := range count {
			frame := frames[min(int(index)*frameBytes, len(frames)):]
			fill := source.checkFrame(frame, first+index)
			if fill == 0 {
				return 0, fmt.Errorf("frame %d is corrupt", first+index)
			}
			target.sealFrame(frame, first+index, fill)
		}
		write := writeRequest{extent: request.Target, offset: first * frameBytes}
		if first+count == request.FrameCount {
			write.flags = writeSync | writeFinal
		}
		_, err = s.config.Transport.Call(ctx, request.TargetNode, rpc.ClassBulk, methodWrite, frames, write.encodeSuffix(), encodeRequestSuffix(testSet))
		digest += digestFrames(frames)
		drive.ReleaseBuffer(frames)
	}
	return digest, err
}

func shipExtent(ctx context.Context, client *Client, whole record.Range) error {
	set, err := client.findSet(testSet)
	if err != nil {
		return err
	}
	source := set.findCachedExtent(whole.Extent)
	layout := source.Layout
	layout.Members = append(append([]uint8(nil), layout.Members[1:]...), layout.Members[0])
	id, err := client.config.Registry.OpenExtent(ctx, testSet, layout)
	if err != nil {
		return err
	}
	target, err := set.newHandle(id, layout)
	if err != nil {
		return err
	}
	copied := writerSegment{extent: target, synced: whole.Length, syncedDigests: make([]uint64, len(layout.Members))}
	errs := make([]error, len(layout.Members))
	runConcurrently(len(errs), len(errs), func(shard int) {
		request := shipRequest{source.id, id, shard, set.getNode(layout.Members[shard]), layout.countFrames(shard, whole.Length)}
		copied.syncedDigests[shard], errs[shard] = rpc.CallJSON[uint64](ctx, client.config.Transport, set.getNode(source.Members[shard]), rpc.ClassInteractive, methodShipShard, request)
	})
	return errors.Join(getFirstError(errs), (&Writer{ctx: ctx, stepBytes: 1 << 30}).verifySegment(&copied))
}

func repackExtent(ctx context.Context, client *Client, whole record.Range) error {
	reader, writer := client.NewReader(ctx, testSet, record.Location{whole}), client.NewWriter(ctx, testSet, allSlots, whole.Length)
	defer writer.Close()
	_, copyErr := reader.WriteTo(writer)
	_, finishErr := writer.Finish()
	return errors.Join(copyErr, reader.Close(), finishErr, writer.Verify())
}

func benchmarkMove(b *testing.B, moveExtent func(context.Context, *Client, record.Range) error) {
	runVariants(b, func(b *testing.B, set *benchmarkSet, _ string) {
		for _, server := range set.servers {
			rpc.HandleJSON(server.config.Transport, methodShipShard, server.shipShard)
		}
		locations, errs := set.writeLargeBodies(b, 8), make([]error, b.N)
		measure(b, largeBodyBytes, func() {
			runConcurrently(b.N, 8, func(index int) { errs[index] = moveExtent(b.Context(), set.client, locations[index][0]) })
		})
		require.NoError(b, getFirstError(errs))
	})
}

func BenchmarkMoveByRepacking(b *testing.B) { benchmarkMove(b, repackExtent) }

func BenchmarkMoveByShipping(b *testing.B) { benchmarkMove(b, shipExtent) }
