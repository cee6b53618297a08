package extent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// shipWindowFrames is the size of one read on a source drive and one write on a target drive.
const shipWindowFrames = 4 * ioFrames

// ErrNotShippable means that the target set cannot take an extent's layout.
var ErrNotShippable = errors.New("target set has another erasure code or an unavailable drive")

// Shipment copies a closed extent to another set, each shard from drive to drive.
type Shipment struct {
	SourceSet, TargetSet clustermap.SetID
	Source               Descriptor
	Ranges               record.Location // of Source; the drives compute their CRCs
	AwaitTurn            func(ctx context.Context, byteCount int64) error
}

type shipRequest struct {
	Layout         Layout
	Source, Target record.ExtentID
	TargetSet      clustermap.SetID
	TargetNode     clustermap.NodeID
	Shard          int
	Start, End     int64 // logical offsets; Start is at a stripe boundary
	IsLast         bool
}

// ShipExtent returns a finished Writer of the copy, and the CRC64NVME of each range.
func (c *Client) ShipExtent(ctx context.Context, shipment Shipment) (*Writer, []uint64, error) {
	w := c.NewWriter(ctx, shipment.TargetSet, shipment.Source.Layout.Slots, 0)
	w.UseLargeIO()
	segment, err := w.openShippedExtent(shipment.Source.Layout)
	if err != nil {
		return nil, nil, err
	}
	crcs, length := make([]uint64, len(shipment.Ranges)), shipment.Source.Length
	windowBytes := int64(shipWindowFrames/segment.extent.getCellFrames()) * segment.extent.getStripeBytes()
	for start := int64(0); start < length; start += windowBytes {
		if err := c.shipWindow(ctx, &shipment, segment, start, min(start+windowBytes, length), crcs); err != nil {
			w.Close()
			return nil, nil, err
		}
	}
	segment.synced, w.isFinished = length, true
	return w, crcs, nil
}

func (w *Writer) openShippedExtent(layout Layout) (*writerSegment, error) {
	set, err := w.client.awaitSet(w.ctx, w.setID)
	if err != nil {
		return nil, err
	}
	members := set.selectWritableMembers(w.ctx)
	if len(members) != len(set.health) || len(members) != len(layout.Members) || set.parityShards != layout.ParityShards {
		return nil, ErrNotShippable
	}
	rotation := rand.IntN(len(members))
	layout.Members = slices.Concat(members[rotation:], members[:rotation])
	id, err := w.client.config.Registry.OpenExtent(w.ctx, set.id, layout)
	if err != nil {
		return nil, err
	}
	extent, err := set.newHandle(id, layout)
	if err != nil {
		return nil, err
	}
	extent.stallTime = batchStallTime
	set.addLease(extent)
	w.segments = []*writerSegment{{extent: extent, syncedDigests: make([]uint64, len(members))}}
	return w.segments[0], nil
}

func (c *Client) shipWindow(ctx context.Context, shipment *Shipment, segment *writerSegment, start, end int64, crcs []uint64) error {
	source, err := c.awaitSet(ctx, shipment.SourceSet)
	if err = errors.Join(err, shipment.AwaitTurn(ctx, end-start)); err != nil {
		return err
	}
	var clipped record.Location
	var rangeIndexes []int
	for index, span := range shipment.Ranges {
		if first, last := max(span.Offset, start), min(span.End(), end); first < last {
			clipped, rangeIndexes = append(clipped, record.Range{Offset: first, Length: last - first}), append(rangeIndexes, index)
		}
	}
	target, members, encodedRanges := segment.extent, shipment.Source.Layout.Members, record.AppendLocation(nil, clipped)
	replies := make([]*codec.Reader, len(members))
	err = source.runOnShards(ctx, members, batchStallTime, func(ctx context.Context, shard int) error {
		request, err := json.Marshal(shipRequest{
			target.Layout, shipment.Source.ID, target.id, target.set.id, target.set.getNode(target.Members[shard]), shard, start, end, end == shipment.Source.Length,
		})
		if err != nil {
			return err
		}
		reply, err := source.callMember(ctx, members[shard], rpc.ClassInteractive, methodShip, encodedRanges, request)
		replies[shard] = codec.NewReader(reply)
		return err
	})
	if err != nil {
		return err
	}
	for index, span := range clipped {
		var crc uint64
		for _, reply := range replies[:target.DataShards] {
			crc ^= reply.Uint64()
		}
		crcs[rangeIndexes[index]] = checksum.CombineCRC64(crcs[rangeIndexes[index]], crc, span.Length)
	}
	for shard, reply := range replies {
		segment.syncedDigests[shard] += reply.Uint64()
		err = errors.Join(err, reply.Finish())
	}
	return err
}

// handleShip sends a window of a shard to its target drive. It replies with a data shard's
// term of each range's CRC, and with the digest that the copy must have.
func (s *store) handleShip(ctx context.Context, encoded []byte) (reply []byte, err error) {
	reader := codec.NewReader(encoded)
	ranges := record.ReadLocation(reader)
	var request shipRequest
	if err := errors.Join(json.Unmarshal(reader.Rest(), &request), reader.Err()); err != nil {
		return nil, err
	}
	firstFrame := request.Layout.countFrames(0, request.Start)
	frameCount := request.Layout.countFrames(request.Shard, request.End) - firstFrame
	var frames []byte
	if frameCount > 0 {
		if err := s.readBuffers.Acquire(ctx, frameCount*frameBytes); err != nil {
			return nil, err
		}
		defer s.readBuffers.Release(frameCount * frameBytes)
		frames = s.readFrames(request.Source, firstFrame, int(frameCount), drive.Direct)
		defer drive.ReleaseBuffer(frames)
	}
	source, target := shardID{s.set, request.Source, request.Shard}, shardID{request.TargetSet, request.Target, request.Shard}
	for index := range frameCount {
		frame := frames[min(int(index)*frameBytes, len(frames)):]
		fill := source.checkFrame(frame, firstFrame+index)
		stripeStart := (firstFrame + index) / int64(request.Layout.getCellFrames()) * request.Layout.getStripeBytes()
		if int64(fill) != min(request.End-stripeStart, request.Layout.getStripeBytes()) {
			return nil, fmt.Errorf("frame %d of extent %d is missing, corrupt or of another stripe version", firstFrame+index, request.Source)
		}
		target.sealFrame(frame, firstFrame+index, fill)
	}
	if request.Shard < request.Layout.DataShards {
		for _, span := range ranges {
			reply = codec.AppendUint64(reply, request.computeCRCTerm(frames, firstFrame, span))
		}
	}
	write := writeRequest{extent: request.Target, offset: firstFrame * frameBytes, length: request.End}
	if request.IsLast {
		write.flags = writeSync | writeFinal
	}
	if firstFrame+frameCount > 0 {
		if _, err := s.server.config.Transport.Call(ctx, request.TargetNode, rpc.ClassBulk, methodWrite, frames, write.encodeSuffix(), encodeRequestSuffix(request.TargetSet)); err != nil {
			return nil, fmt.Errorf("target drive: %s", err.Error()) // The error's identity would blame this drive.
		}
	}
	return codec.AppendUint64(reply, digestFrames(frames)), nil
}

// computeCRCTerm returns this shard's term of the CRC of span. A CRC is linear, so the terms add up by XOR.
func (r *shipRequest) computeCRCTerm(frames []byte, firstFrame int64, span record.Range) (term uint64) {
	termEnd := span.Offset
	for offset := span.Offset; offset < span.End(); {
		shard, position, remaining := r.Layout.locateOffset(offset)
		length := min(int64(remaining), span.End()-offset)
		if offset += length; shard != r.Shard {
			continue
		}
		var crc uint64
		for end := position + length; position < end; {
			payload := frames[(position/payloadBytes-firstFrame)*frameBytes:][position%payloadBytes : payloadBytes]
			payload = payload[:min(int64(len(payload)), end-position)]
			crc, position = checksum.UpdateCRC64(crc, payload), position+int64(len(payload))
		}
		term, termEnd = checksum.CombineCRC64(term, crc, offset-termEnd), offset
	}
	return checksum.CombineCRC64(term, 0, span.End()-termEnd)
}
