package reader

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Any k cells of a full stripe give its data. So a move reads the k members with the shortest queues, and
// decodes the rest. The data shards alone would keep the busiest drive or link full while the others wait for it.
// See journal/least-busy-shards.md.
const (
	// A stripe is read whole if a read needs minStripeShare of it. The rest costs less than the imbalance.
	minStripeShare = 0.85
	// An extent's other bytes come from their data shards, where a hard disk seeks once more for them.
	// So parity is read only if whole stripes have minWholeShare of what a read needs from the extent.
	minWholeShare = 0.7
	// A slow node is read only while the others have slowNodeBytes more to do, because its clients notice it most.
	// Other nodes get a share of that by their rpc.Transport.ComputeWorkCosts.
	slowNodeBytes = 2 * protocol.MaxReadRequestBytes
	// loadTimeout is several round trips of a busy machine. A member that takes longer is not read.
	loadTimeout = 100 * time.Millisecond
)

// memberLoad is a member's reply to protocol.MethodGetLoad.
type memberLoad struct {
	// A member that has not replied counts as a hard disk with math.MaxInt32.
	queuedBytes int64
	isHardDisk  bool
}

// wholeStripe is a full stripe of which a BulkRead requests k cells in place of its pieces.
type wholeStripe struct {
	extent *members.Extent
	start  int64
	pieces []piece // a part of BulkRead.pieces
	// shards are the k that are read. cells has the payload of each shard that has replied, and otherwise nil.
	shards []int
	cells  [][]byte
}

// fetchLoads asks every member that is up. One of an older build counts as busy, so its set is read as before.
func fetchLoads(ctx context.Context, set *members.Set) []memberLoad {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	loads := slices.Repeat([]memberLoad{{queuedBytes: math.MaxInt32, isHardDisk: true}}, set.CountMembers())
	nodes := make([]clustermap.Member, len(loads))
	base.RunConcurrently(len(loads), len(loads), func(member int) {
		nodes[member].Node = set.GetNode(uint8(member))
		if set.IsDown(uint8(member)) {
			return
		}
		// An error leaves reply nil. CallMember would take an unknown method for an unreachable drive.
		reply, _ := set.Client.Config.Transport.Call(ctx, nodes[member].Node, rpc.ClassInteractive,
			protocol.MethodGetLoad, set.GetRequestSuffix(ctx))
		reader := codec.NewReader(reply)
		if load := (memberLoad{reader.Size(), reader.Bool()}); reader.Finish() == nil {
			loads[member] = load
		}
	})
	transport := set.Client.Config.Transport
	costs := transport.ComputeWorkCosts(nodes)
	for member, load := range loads {
		// A hard disk is too scarce to idle for its node's role, and a walk starts streams by the queue of its leader's disk.
		if node := nodes[member].Node; load.queuedBytes < math.MaxInt32 && (!load.isHardDisk || transport.IsSlow(node)) {
			loads[member].queuedBytes += int64(slowNodeBytes * (costs[node] - 1) / (rpc.SlowWorkCost - 1))
		}
	}
	return loads
}

// HasHardDisks reports whether most of the drives of set may be hard disks, or have not answered.
func (c *ReadClient) HasHardDisks(ctx context.Context, set clustermap.SetID) bool {
	target, err := c.client.FindSet(set)
	if err != nil {
		return true
	}
	loads := fetchLoads(ctx, target)
	return len(slices.DeleteFunc(loads, func(load memberLoad) bool { return load.isHardDisk })) <= target.CountMembers()/2
}

// planWholeStripes returns, in order, the stripes of pieces for which parity replaces a busy data shard.
// It also reports whether it has found most members to be hard disks with a queue.
func planWholeStripes(ctx context.Context, set *members.Set, pieces []piece) (planned []*wholeStripe, hasQueues bool) {
	var loads []memberLoad
	for count := 0; len(pieces) > 0; pieces = pieces[count:] {
		extent := pieces[0].extent
		count = countLeadingPieces(pieces, func(next piece) bool { return next.extent == extent })
		stripes := findWholeStripes(pieces[:count])
		if len(stripes) == 0 {
			continue
		}
		if loads == nil {
			loads = fetchLoads(ctx, set)
			hasQueues = len(slices.DeleteFunc(slices.Clone(loads), func(load memberLoad) bool {
				return load.isHardDisk && load.queuedBytes > 0 && load.queuedBytes < math.MaxInt32
			})) < len(loads)/2
		}
		shards := selectLeastBusyShards(extent, loads, int64(len(stripes)*extent.CellBytes))
		if slices.Max(shards) >= extent.DataShards {
			for _, stripe := range stripes {
				stripe.shards, stripe.cells = shards, make([][]byte, len(extent.Members))
			}
			planned = append(planned, stripes...)
		}
	}
	return planned, hasQueues
}

// findWholeStripes takes pieces of one extent. A short stripe has several versions, and so never qualifies.
func findWholeStripes(pieces []piece) (stripes []*wholeStripe) {
	extent, totalBytes := pieces[0].extent, sumPieceBytes(pieces)
	if slices.ContainsFunc(pieces, func(next piece) bool { return !next.isStriped() }) {
		return nil
	}
	var wholeBytes int64
	for count, end := 0, pieces[len(pieces)-1].getEnd(); len(pieces) > 0; pieces = pieces[count:] {
		start, stripeBytes := extent.GetStripeStart(pieces[0].offset), extent.GetStripeBytes()
		count = countLeadingPieces(pieces, func(next piece) bool { return extent.GetStripeStart(next.offset) == start })
		if size := sumPieceBytes(pieces[:count]); start+stripeBytes <= end && float64(size) >= minStripeShare*float64(stripeBytes) {
			stripes, wholeBytes = append(stripes, &wholeStripe{extent: extent, start: start, pieces: pieces[:count]}), wholeBytes+size
		}
	}
	if float64(wholeBytes) < minWholeShare*float64(totalBytes) {
		return nil
	}
	return stripes
}

func countLeadingPieces(pieces []piece, isIncluded func(piece) bool) (count int) {
	for count < len(pieces) && isIncluded(pieces[count]) {
		count++
	}
	return count
}

func sumPieceBytes(pieces []piece) (total int64) {
	for _, next := range pieces {
		total += int64(len(next.dst))
	}
	return total
}

// selectLeastBusyShards returns k shards, and adds shardBytes to their loads. Among equals it prefers data.
func selectLeastBusyShards(extent *members.Extent, loads []memberLoad, shardBytes int64) []int {
	shards := make([]int, len(extent.Members))
	for shard := range shards {
		shards[shard] = shard
	}
	slices.SortStableFunc(shards, func(a, b int) int {
		return cmp.Compare(loads[extent.Members[a]].queuedBytes, loads[extent.Members[b]].queuedBytes)
	})
	for _, shard := range shards[:extent.DataShards] {
		if load := &loads[extent.Members[shard]]; load.queuedBytes < math.MaxInt32 {
			load.queuedBytes += shardBytes
		}
	}
	return shards[:extent.DataShards]
}

// getCell returns the piece that requests the cell of shard. A parity cell has the offset of the
// last data cell, so the drive returns it only if it belongs to the full stripe.
func (s *wholeStripe) getCell(shard int) piece {
	dataShard := min(shard, s.extent.DataShards-1)
	return piece{
		extent: s.extent, offset: s.start + int64(dataShard*s.extent.CellBytes),
		dst: unfetchedBytes[:s.extent.CellBytes], shardOffset: shard - dataShard,
	}
}

// fillPieces decodes the data cells that were not read, and points the pieces at their cells. If a
// cell has not arrived, the pieces of the missing data cells stay unfetched.
func (s *wholeStripe) fillPieces() {
	dataShards, cellBytes := s.extent.DataShards, s.extent.CellBytes
	if !slices.ContainsFunc(s.shards, func(shard int) bool { return s.cells[shard] == nil }) {
		parity := slices.DeleteFunc(slices.Clone(s.cells[dataShards:]), func(cell []byte) bool { return cell == nil })
		buffer, decoded, missing := rpc.GetBuffer(len(parity)*cellBytes), slices.Clone(s.cells), []int(nil)
		defer rpc.ReleaseBuffer(buffer)
		for shard := range dataShards {
			if decoded[shard] == nil {
				decoded[shard], missing = buffer[len(missing)*cellBytes:][:0:cellBytes], append(missing, shard)
			}
		}
		if s.extent.Code.ReconstructData(decoded) == nil {
			for index, shard := range missing { // The parity's memory takes the data, so a read needs no more than without it.
				s.cells[shard] = append(parity[index][:0], decoded[shard]...)
			}
			s.extent.Set.Client.Metrics.DecodedBytes.Add(float64(len(buffer)))
		}
	}
	for index, next := range s.pieces {
		if shard, position, _ := s.extent.LocateOffset(next.offset); s.cells[shard] != nil {
			s.pieces[index].dst = s.cells[shard][position%int64(cellBytes):][:len(next.dst)]
		}
	}
}
