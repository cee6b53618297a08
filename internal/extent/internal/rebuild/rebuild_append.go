package rebuild

import (
	"context"

	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/rpc"
)

// planAppend selects k shards that are synced past a window, and the shards whose files end before it.
// It returns no targets if any shard that responds is of neither kind.
func (r *extentRepair) planAppend(start, end int64) (sources []uint8, targets []int) {
	for shard, member := range r.extent.Members {
		switch state := r.shards[shard]; {
		case r.memberErrors[member] != nil:
		case state.syncedLength == r.length || state.syncedLength >= end && end < r.length:
			sources = append(sources, member)
		case state.fileBytes <= r.extent.GetShardBytes(shard, start):
			targets = append(targets, shard)
		default:
			return nil, nil
		}
	}
	if len(sources) < r.extent.DataShards {
		return nil, nil
	}
	return sources[:r.extent.DataShards], targets
}

// appendSpan is repairWindow for the usual case of an empty drive: it reads only k shards,
// computes only the missing ones, and writes each of those at once. It reports false, having
// written nothing, if the case is another one or a source has an invalid frame.
func (r *extentRepair) appendSpan(ctx context.Context, start, end int64) bool {
	extent := r.extent
	sources, targets := r.planAppend(start, end)
	if len(targets) == 0 {
		return false
	}
	readStep, shardBytes := extent.GetChunkBytes(largeReadIOFactor), extent.GetShardBytes(0, end-start)
	readBytes := int64(len(sources)) * extent.GetShardBytes(0, min(readStep, end-start))
	release, err := r.reserveBuffers(ctx, readBytes+int64(len(targets))*shardBytes)
	if err != nil {
		return false
	}
	defer release()
	rebuilt := make([][]byte, len(extent.Members))
	for _, shard := range targets {
		rebuilt[shard] = rpc.GetBuffer(int(shardBytes))[:0]
		defer rpc.ReleaseBuffer(rebuilt[shard])
	}
	for offset := start; offset < end; offset += readStep {
		if !r.decodeWindow(ctx, rebuilt, sources, offset, min(offset+readStep, end)) {
			return false
		}
	}
	r.forEachShard(ctx, func(ctx context.Context, shard int) error {
		if len(rebuilt[shard]) == 0 {
			return nil
		}
		return r.writeFrames(ctx, shard, extent.GetShardBytes(0, start), rebuilt[shard])
	})
	return true
}

// decodeWindow reads whole stripes from sources, and appends their frames to the non-nil elements of rebuilt.
func (r *extentRepair) decodeWindow(ctx context.Context, rebuilt [][]byte, sources []uint8, start, end int64) bool {
	extent := r.extent
	stored := stripeio.NewWindow(extent, stripeio.WindowSpan{FirstRow: extent.CountFrames(0, start), EndRow: extent.CountFrames(0, end)})
	defer stored.Release()
	if stored.Load(ctx, sources, func() bool { return false }) != nil {
		return false
	}
	for offset := start; offset < end; offset += extent.GetStripeBytes() {
		if !stored.AppendStripe(rebuilt, extent.CountFrames(0, offset), int(min(end-offset, extent.GetStripeBytes()))) {
			return false
		}
	}
	return true
}
