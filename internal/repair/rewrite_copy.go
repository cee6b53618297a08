package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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

	// locations has the verified copy of each range that could be read.
	locations map[record.Range]record.Location
	// readErr is why a range could not be read.
	readErr error
	// isLost has the ranges whose read has failed with extent.ErrUnrecoverable.
	isLost map[record.Range]bool
}

// runLocally returns a Writer that the caller closes once records reference the copy.
func (c *rangeCopy) runLocally(ctx context.Context, extents *extent.Client, pace extent.Pace) (*extent.Writer, error) {
	writer := extents.NewWriter(ctx, c.set, c.slots, c.ranges.Size())
	for _, hint := range c.hints {
		writer.AddRecordHint(hint)
	}
	writer.AllowReservedSpace()
	writer.UseLargeIO()
	copied := &extent.Copy{
		Source: c.set, Ranges: c.ranges, BufferBytes: rewriteBufferBytes, BufferCount: 1,
		AfterWrite:  func(ctx context.Context, _ int64) error { return pace(ctx) },
		IsSkippable: func(error) bool { return true },
	}
	err := copied.Store(ctx, writer)
	if err == nil {
		err = cmp.Or(writer.Verify(), c.collectLocations(copied))
	}
	if err != nil {
		writer.Close()
		return nil, err
	}
	return writer, nil
}

// collectLocations sets locations, readErr and isLost.
func (c *rangeCopy) collectLocations(copied *extent.Copy) error {
	c.locations, c.isLost = make(map[record.Range]record.Location, len(c.ranges)), map[record.Range]bool{}
	for index, span := range c.ranges {
		crc, err := copied.GetCRC(index, index+1)
		if err != nil {
			if !errors.Is(err, extent.ErrDropped) {
				c.readErr, c.isLost[span] = err, errors.Is(err, extent.ErrUnrecoverable)
			}
			continue
		}
		if c.locations[span] = copied.AppendLocation(nil, index, index+1); !copied.HasBody(c.locations[span], crc) {
			return fmt.Errorf("%w: location %v does not hold the copy of range %v", extent.ErrVerificationFailed, c.locations[span], span)
		}
	}
	return nil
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
	written, size := record.ReadLocation(reader), int64(0)
	c.locations = make(map[record.Range]record.Location, len(c.ranges))
	for _, span := range c.ranges {
		c.locations[span], size = written.Slice(size, span.Length), size+span.Length
	}
	if written.Size() != size {
		reader.Failf("the copy has %d bytes, expected %d", written.Size(), size)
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
	if len(c.locations) != len(c.ranges) {
		writer.Close()
		return nil, fmt.Errorf("only %d of %d ranges are readable", len(c.locations), len(c.ranges))
	}
	time.AfterFunc(copyGracePeriod, writer.Close)
	var written record.Location
	for _, span := range c.ranges {
		for _, part := range c.locations[span] {
			written = written.AppendJoined(part)
		}
	}
	return record.AppendLocation(nil, written), nil
}

// delegateCopy runs c on a member where clients notice it least, and reports whether that succeeded.
func (w *setWorker) delegateCopy(ctx context.Context, c *rangeCopy) bool {
	config, candidates := w.service.config, w.listWorkerMembers()
	costs := config.Transport.ComputeWorkCosts(candidates)
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	node := slices.MinFunc(candidates, func(a, b clustermap.Member) int { return cmp.Compare(costs[a.Node], costs[b.Node]) }).Node
	if node == config.Transport.GetNodeID() {
		return false
	}
	err := c.runOnNode(ctx, config.Transport, node)
	if err != nil {
		w.logger.Debug("a member's copy for compaction failed", "node", node, "error", err)
	}
	return err == nil
}
