package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxSegments bounds the ranges in the new location of one huge body.
	maxSegments = 1024
	// streamsPerNode is the number of segments of one batch that a node copies at once.
	streamsPerNode = 2
)

var errBodyChecksum = errors.New("source body does not match the checksum of its upload")

// position is where a body starts on the source. It is zero for a record without a body.
type position struct {
	extent record.ExtentID
	offset int64
}

func getPosition(location record.Location) position {
	if len(location) == 0 {
		return position{}
	}
	return position{location[0].Extent, location[0].Offset}
}

func (p position) compare(other position) int {
	if p.extent != other.extent {
		return cmp.Compare(p.extent, other.extent)
	}
	return cmp.Compare(p.offset, other.offset)
}

// body is an entry's part of the stream, which is the concatenation of a batch's bodies.
type body struct {
	position
	entryIndex int
}

// segment is the part of the stream that one node copies.
type segment struct {
	request      copyRequest
	entryIndexes []int // for each of request.Ranges
	result       copyResult
	closeExtents func() // nil until the segment is copied
}

// orderBodies sorts the bodies by their position on the source, so that its drives
// read in ascending order, and assigns their offsets in the stream.
func (w *worker) orderBodies() (bodies []body, byteCount int64) {
	bodies = make([]body, 0, len(w.entries))
	var location record.Location
	for i := range w.entries {
		value := &w.entries[i].Value
		switch location = value.AppendRanges(location[:0]); {
		case len(location) == 0 || w.failures[i] != nil:
		case location.Size() != value.Size():
			w.failures[i] = fmt.Errorf("source location has %d bytes and the version has %d", location.Size(), value.Size())
		default:
			bodies = append(bodies, body{getPosition(location), i})
		}
	}
	slices.SortFunc(bodies, func(a, b body) int { return a.compare(b.position) })
	for _, body := range bodies {
		w.bodyOffsets[body.entryIndex] = byteCount
		byteCount += w.entries[body.entryIndex].Value.Size()
	}
	return bodies, byteCount
}

// cutSegments divides the stream evenly into segments of about w.segmentBytes. There is
// only one unless the batch has a huge body.
func (w *worker) cutSegments() (segments []*segment) {
	bodies, byteCount := w.orderBodies()
	count := int64(w.countSegments(byteCount))
	var current *segment
	var room int64
	var location record.Location
	for _, body := range bodies {
		location = w.entries[body.entryIndex].Value.AppendRanges(location[:0])
		for _, span := range location {
			for span.Length > 0 {
				if room == 0 {
					current, room = w.newSegment(len(bodies)/int(count)), (byteCount+count-1)/count
					segments = append(segments, current)
				}
				length := min(span.Length, room)
				current.request.Ranges = append(current.request.Ranges, record.Range{Extent: span.Extent, Offset: span.Offset, Length: length})
				current.entryIndexes = append(current.entryIndexes, body.entryIndex)
				span.Offset, span.Length, room = span.Offset+length, span.Length-length, room-length
			}
		}
		if current != nil {
			current.request.BodyCount++
		}
	}
	return segments
}

func (w *worker) newSegment(capacity int) *segment {
	return &segment{
		request: copyRequest{
			Leader: w.leader, Pass: w.pass, Fence: w.fence, Ranges: make(record.Location, 0, capacity),
			StepRecords: w.stepRecords, UsesLargeIO: w.isScattered && w.stepRecords > throttledStepRecords,
		},
		entryIndexes: make([]int, 0, capacity),
	}
}

// copySegments shares the segments among the nodes of this node's set. An error means
// that the attempt should be repeated.
func (w *worker) copySegments(ctx context.Context, segments []*segment) error {
	pending := make(chan *segment, len(segments))
	for _, s := range segments {
		pending <- s
	}
	close(pending)
	nodes := slices.Repeat(w.listCopyNodes(), streamsPerNode)
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes[:min(len(nodes), len(segments))] {
		group.Go(func() error {
			for s := range pending {
				if err := w.copySegment(ctx, node, s); err != nil && node != nodes[0] && ctx.Err() == nil {
					return w.copySegment(ctx, nodes[0], s) // and node gets no further segment
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// listCopyNodes returns this node, followed by the other nodes of its side of the move.
func (w *worker) listCopyNodes() []clustermap.NodeID {
	nodes := []clustermap.NodeID{w.config.Transport.GetNodeID()}
	for _, id := range []clustermap.SetID{w.fence.Source.Set, w.fence.Target} {
		set := w.config.View.GetMap().GetSet(id)
		if set == nil {
			continue
		}
		if self := slices.IndexFunc(set.Members, func(member clustermap.Member) bool { return member.Node == nodes[0] }); self >= 0 {
			for _, member := range slices.Concat(set.Members[self+1:], set.Members[:self]) {
				nodes = append(nodes, member.Node)
			}
			break
		}
	}
	return nodes
}

func (w *worker) copySegment(ctx context.Context, node clustermap.NodeID, s *segment) (err error) {
	if node == w.config.Transport.GetNodeID() {
		s.result, err = w.handleCopy(ctx, node, s.request)
	} else {
		s.result, err = rpc.CallJSON[copyResult](ctx, w.config.Transport, node, rpc.ClassBulk, methodCopy, s.request)
	}
	if err == nil {
		s.closeExtents, err = w.config.Extents.AdoptExtents(ctx, w.fence.Target, s.result.OpenExtents)
	}
	return err
}

// checkSegments sets w.copied, and the failure of each body that was unreadable, was
// not stored correctly, or differs from its upload.
func (w *worker) checkSegments(segments []*segment) {
	var crc uint64
	var byteCount int64
	for _, s := range segments {
		w.copied = append(w.copied, s.result.Location...)
		for i, span := range s.request.Ranges {
			index := s.entryIndexes[i]
			if cause, hasFailed := s.result.Failures[i]; hasFailed {
				w.failures[index] = errors.New(cause)
			}
			crc = checksum.CombineCRC64(crc, s.result.CRCs[i], span.Length)
			if byteCount += span.Length; byteCount == w.entries[index].Value.Size() {
				if w.failures[index] == nil && crc != w.entries[index].Value.DecodeSummary().BodyCRC {
					w.failures[index] = errBodyChecksum
				}
				crc, byteCount = 0, 0
			}
		}
	}
}

func closeSegments(segments []*segment) {
	for _, s := range segments {
		if s.closeExtents != nil {
			s.closeExtents()
		}
	}
}
