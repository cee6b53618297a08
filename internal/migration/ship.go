package migration

import (
	"context"
	"os"
	"time"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

const (
	minShippedBytes     = 4 << 20
	minShippedLiveShare = 0.85
)

// getVariant selects a design for the comparison in journal/archive-moves.md: "key" repacks
// in key order, "ship" ships mostly live extents, and the default repacks in extent order.
func getVariant() string { return os.Getenv("WALK_VARIANT") }

// cutShippedSegments gives each mostly live extent a segment, and cuts the other ranges as cutSegments does.
func (w *worker) cutShippedSegments(ctx context.Context) (segments []*segment) {
	segmentBytes := w.segmentBytes
	w.segmentBytes = 1 << 60
	stream := w.cutSegments()
	if w.segmentBytes = segmentBytes; len(stream) == 0 {
		return nil
	}
	ranges, entryIndexes := stream[0].request.Ranges, stream[0].entryIndexes
	var room int64
	for first, end := 0, 0; first < len(ranges); first = end {
		for end < len(ranges) && ranges[end].Extent == ranges[first].Extent {
			end++
		}
		whole := w.findShippableExtent(ctx, ranges[first:end])
		for i := first; i < end; i++ {
			if whole != nil && i == first || whole == nil && room <= 0 {
				segments, room = append(segments, w.newSegment(0)), segmentBytes
			}
			s := segments[len(segments)-1]
			s.request.Whole, s.request.Ranges, s.entryIndexes = whole, append(s.request.Ranges, ranges[i]), append(s.entryIndexes, entryIndexes[i])
			if room -= ranges[i].Length; whole != nil {
				room = 0
			}
			if i+1 == len(ranges) || entryIndexes[i+1] != entryIndexes[i] {
				s.request.BodyCount++
			}
		}
	}
	return segments
}

func (w *worker) findShippableExtent(ctx context.Context, ranges record.Location) *extent.Descriptor {
	if ranges.Size() < minShippedBytes || ranges[0].Offset > ranges.Size()/4 {
		return nil
	}
	descriptor, found, err := w.config.Catalog.GetExtent(ctx, w.fence.Source.Set, ranges[0].Extent)
	if err != nil || !found || !descriptor.Closed || float64(ranges.Size()) < minShippedLiveShare*float64(descriptor.Length) {
		return nil
	}
	return &descriptor
}

// shipExtent serves a request whose ranges cover most of request.Whole.
func (c *copier) shipExtent(ctx context.Context) (result copyResult, err error) {
	start, request := time.Now(), &c.request
	writer, crcs, err := c.config.Extents.ShipExtent(ctx, extent.Shipment{
		SourceSet: request.Fence.Source.Set, TargetSet: request.Fence.Target, Source: *request.Whole, Ranges: request.Ranges,
		AwaitTurn: func(ctx context.Context, byteCount int64) error {
			return c.awaitTurn(ctx, throttle.Work{Bytes: byteCount}, copyCostShare)
		},
	})
	if err != nil {
		return result, err
	}
	defer writer.Close()
	c.metrics.finishStep(stepCopy, start, request.BodyCount)
	c.metrics.copiedBytes.Add(float64(request.Whole.Length))
	start = time.Now()
	if err := writer.Verify(); err != nil {
		return result, err
	}
	c.metrics.finishStep(stepVerifyData, start, request.BodyCount)
	result = copyResult{CRCs: crcs, OpenExtents: writer.DetachExtents()}
	for _, span := range request.Ranges {
		if last := len(result.Location) - 1; last >= 0 && result.Location[last].End() == span.Offset {
			result.Location[last].Length += span.Length
		} else {
			result.Location = append(result.Location, record.Range{Extent: result.OpenExtents[0].ID, Offset: span.Offset, Length: span.Length})
		}
	}
	return result, nil
}
