package repair

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	copyRequestVersion = 1
	// copyGracePeriod is how long a member keeps the extent of its copy open, so that it is not dropped before the
	// leader's first relocation. If that comes later, the catalog may reject it, and the sources stay.
	copyGracePeriod = 2 * time.Second
)

// rangeCopy copies the live bytes of a rewrite into a new extent. It needs no catalog, so any node can run it.
type rangeCopy struct {
	set    clustermap.SetID
	slots  clustermap.SlotRange
	ranges record.Location // distinct
	hints  []extent.RecordHint

	// written is the verified copy, and offsets has the offset in it of each range that could be read.
	written record.Location
	offsets map[record.Range]int64
	// readErr is why a range could not be read.
	readErr error
}

// runLocally returns a Writer that the caller closes once records reference the copy.
func (c *rangeCopy) runLocally(ctx context.Context, extents *extent.Client, pace extent.Pace) (*extent.Writer, error) {
	writer := extents.NewWriter(ctx, c.set, c.slots, c.ranges.Size())
	for _, hint := range c.hints {
		writer.AddRecordHint(hint)
	}
	writer.AllowReservedSpace()
	writer.UseLargeIO()
	err := c.copyRanges(ctx, extents, writer, pace)
	if err == nil {
		c.written, err = writer.Finish()
	}
	if err == nil {
		err = writer.Verify()
	}
	if err != nil {
		writer.Close()
		return nil, err
	}
	return writer, nil
}

// runOnNode succeeds only if node has copied and verified every range.
func (c *rangeCopy) runOnNode(ctx context.Context, transport *rpc.Transport, node clustermap.NodeID) error {
	request := codec.AppendUvarint([]byte{copyRequestVersion}, c.set)
	request = codec.AppendUint16(codec.AppendUint16(request, uint16(c.slots.First)), uint16(c.slots.Last))
	request = codec.AppendUvarint(record.AppendLocation(request, c.ranges), len(c.hints))
	for _, hint := range c.hints {
		request = codec.AppendString(codec.AppendUvarint(request, hint.Bucket), hint.Key)
	}
	reply, err := transport.Call(ctx, node, rpc.ClassBulk, methodCopyRanges, request)
	if err != nil {
		return err
	}
	reader := codec.NewReader(reply)
	c.written, c.offsets = record.ReadLocation(reader), make(map[record.Range]int64, len(c.ranges))
	var size int64
	for _, span := range c.ranges {
		c.offsets[span] = size
		size += span.Length
	}
	if c.written.Size() != size {
		reader.Failf("the copy has %d bytes, expected %d", c.written.Size(), size)
	}
	return reader.Finish()
}

func (s *Service) handleCopyRanges(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	reader.ExpectVersion("copy request", copyRequestVersion)
	c := rangeCopy{set: clustermap.SetID(reader.Uvarint())}
	c.slots = clustermap.SlotRange{First: clustermap.Slot(reader.Uint16()), Last: clustermap.Slot(reader.Uint16())}
	c.ranges, c.hints = record.ReadLocation(reader), make([]extent.RecordHint, reader.Count())
	for index := range c.hints {
		c.hints[index] = extent.RecordHint{Bucket: clustermap.BucketID(reader.Uvarint()), Key: string(reader.Bytes())}
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	ctx = admission.WithClass(ctx, admission.ClassCompaction)
	writer, err := c.runLocally(ctx, s.config.Extents, context.Context.Err)
	if err != nil {
		return nil, err
	}
	if len(c.offsets) != len(c.ranges) {
		writer.Close()
		return nil, fmt.Errorf("only %d of %d ranges are readable", len(c.offsets), len(c.ranges))
	}
	time.AfterFunc(copyGracePeriod, writer.Close)
	return record.AppendLocation(nil, c.written), nil
}

// delegateCopy runs c on a member that leads no set, and reports whether that succeeded.
func (w *setWorker) delegateCopy(ctx context.Context, c *rangeCopy) bool {
	config, node := w.service.config, w.getRepairNode(rand.IntN(math.MaxInt32))
	if node == config.Transport.GetNodeID() {
		return false
	}
	err := c.runOnNode(ctx, config.Transport, node)
	if err != nil {
		w.logger.Debug("a member's copy for compaction failed", "node", node, "error", err)
	}
	return err == nil
}

// copyRanges writes the ranges to writer, and sets offsets.
func (c *rangeCopy) copyRanges(ctx context.Context, extents *extent.Client, writer *extent.Writer, pace extent.Pace) error {
	ranges, offsets := c.ranges, make(map[record.Range]int64, len(c.ranges))
	buffer := rpc.GetBuffer(int(min(ranges.Size(), rewriteBufferBytes)))
	defer rpc.ReleaseBuffer(buffer)
	var streamOffset, consumed int64 // consumed counts the bytes of ranges[0] that were already read
	for len(ranges) > 0 {
		var parts, wholes []record.Range
		for freeBytes := int64(len(buffer)); freeBytes > 0 && len(ranges) > 0; {
			whole := ranges[0]
			length := min(whole.Length-consumed, freeBytes)
			parts, wholes = append(
				parts,
				record.Range{Extent: whole.Extent, Offset: whole.Offset + consumed, Length: length},
			), append(
				wholes,
				whole,
			)
			freeBytes, consumed = freeBytes-length, consumed+length
			if consumed == whole.Length {
				ranges, consumed = ranges[1:], 0
			}
		}
		readErrors, data := extents.ReadRanges(ctx, c.set, parts, buffer), buffer
		for index, part := range parts {
			if part.Offset == wholes[index].Offset {
				offsets[wholes[index]] = streamOffset
			}
			if readErrors != nil && readErrors[index] != nil {
				delete(offsets, wholes[index])
				if !errors.Is(readErrors[index], extent.ErrDropped) {
					c.readErr = readErrors[index]
				}
			}
			if _, isIntact := offsets[wholes[index]]; isIntact {
				if _, err := writer.Write(data[:part.Length]); err != nil {
					return err
				}
				streamOffset += part.Length
			}
			data = data[part.Length:]
		}
		if err := pace(ctx); err != nil {
			return err
		}
	}
	c.offsets = offsets
	return nil
}
