package migration

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// mover takes one batch through the five steps.
type mover struct {
	*worker
	batchHeader
	entries      []catalog.WalkEntry
	moveFailures []moveFailure // for each entry
	copies       []bodyCopy    // for each entry
}

// bodyCopy is the verified copy of an entry's body.
type bodyCopy struct {
	location record.Location
	// writer is nil if an earlier task has written and checked the bytes at location.
	writer *extent.Copy
}

// body is an entry's part of the ranges that a batch copies.
type body struct {
	value      *record.Value
	entryIndex int32
	rangeCount int32
}

// bodyGroup holds the bodies of a batch that go to one extent.
type bodyGroup struct {
	slots      clustermap.SlotRange
	bodies     []body
	segments   []groupedSegment
	objectKeys []record.Key // one for each object, in order
	copier     *copier
}

// groupedSegment is a segment's part of the ranges that a batch copies.
type groupedSegment struct {
	*segmentSource
	index, firstRange int
}

func (s *Service) newMover(
	leader clustermap.NodeID, attempt uint64, header batchHeader, entries []catalog.WalkEntry,
) *mover {
	return &mover{
		worker: &worker{Service: s, leader: leader, attempt: attempt}, batchHeader: header, entries: entries,
		moveFailures: make([]moveFailure, len(entries)), copies: make([]bodyCopy, len(entries)),
	}
}

// handleMoveBatch succeeds if every record is either removed or in one of the returned spans.
func (s *Service) handleMoveBatch(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
	ctx = admission.WithClass(ctx, admission.ClassMove)
	r := codec.NewReader(request)
	extension, attempt := readBatchPrefix(r)
	waiter := &worker{Service: s, leader: from, attempt: attempt}
	waiter.copiedBytes.Store(extension.copies.byteCount)
	if err := waiter.acquireSlots(ctx, s.batchSlots, 1); err != nil {
		return nil, cmp.Or(r.Err(), err)
	}
	releaseSlot := sync.OnceFunc(func() { s.batchSlots.Release(1) })
	defer releaseSlot()
	header, entries, err := decodeBatch(r)
	if err != nil {
		return nil, err
	}
	m := s.newMover(from, attempt, header, entries)
	m.isPaced.Store(waiter.isPaced.Load())
	if err := m.adoptCopies(extension.copies); err != nil {
		return nil, err
	}
	groups := m.groupBodies(extension.segments)
	var copies errgroup.Group
	for _, g := range groups {
		g.copier = m.newCopier(ctx, m.fence, g.slots, g.listRanges(), m.isScattered)
		// The extents stay open, and so cannot be dropped, until the imports reference them.
		defer g.copier.writer.Close()
		for _, key := range g.objectKeys {
			g.copier.addHint(key)
		}
		g.addRemoteRanges()
		copies.Go(func() error { return g.copier.copyAndVerify(ctx, len(g.bodies)) })
	}
	if err := copies.Wait(); err != nil {
		return nil, err
	}
	for _, g := range groups {
		m.checkBodies(g)
	}
	// The leader repeats a batch only while it has records, so the segments come first.
	segmentFailures, err := m.saveSegments(ctx, groups, len(extension.segments))
	if err != nil {
		return nil, err
	}
	if err := m.commitRecords(ctx, releaseSlot); err != nil {
		return nil, err
	}
	return extension.encodeResult(batchResult{m.listFailedSpans(), segmentFailures})
}

// groupBodies fails the damaged records, and divides the segments and the bodies that have no copy yet by slot group.
func (m *mover) groupBodies(segments []segmentSource) (groups []*bodyGroup) {
	byIndex := make([]*bodyGroup, record.PartitionSlots/m.groupSlots)
	addToGroup := func(slot clustermap.Slot, key record.Key) *bodyGroup {
		index := int(slot) % record.PartitionSlots / m.groupSlots
		if byIndex[index] == nil {
			byIndex[index] = &bodyGroup{slots: m.getSlotGroup(slot)}
			groups = append(groups, byIndex[index])
		}
		g := byIndex[index]
		if count := len(g.objectKeys); count == 0 || !bytes.Equal(g.objectKeys[count-1].Prefix(), key.Prefix()) {
			g.objectKeys = append(g.objectKeys, key)
		}
		return g
	}
	var location record.Location
	for i := range m.entries {
		entry := &m.entries[i]
		location = entry.Value.AppendRanges(location[:0])
		m.moveFailures[i] = cmp.Or(checkSourceRecord(entry.Value, location), m.moveFailures[i])
		if len(location) == 0 || m.moveFailures[i].isFailure() || len(m.copies[i].location) > 0 {
			continue
		}
		g := addToGroup(entry.Value.Slot(), entry.Key)
		g.bodies = append(g.bodies, body{&entry.Value, int32(i), int32(len(location))})
	}
	for index := range segments {
		g := addToGroup(segments[index].Body.Slot, segments[index].Body.Key)
		g.segments = append(g.segments, groupedSegment{segmentSource: &segments[index], index: index})
	}
	return groups
}

// listRanges returns the concatenation of the bodies and the segments.
func (g *bodyGroup) listRanges() record.Location {
	ranges := make(record.Location, 0, len(g.bodies))
	for _, body := range g.bodies {
		ranges = body.value.AppendRanges(ranges)
	}
	for index := range g.segments {
		g.segments[index].firstRange, ranges = len(ranges), append(ranges, g.segments[index].Ranges...)
	}
	return ranges
}

func (g *bodyGroup) addRemoteRanges() {
	start := 0
	for _, body := range g.bodies {
		g.copier.addRemoteRanges(start, start+int(body.rangeCount), findRemote(*body.value), 0)
		start += int(body.rangeCount)
	}
	for _, segment := range g.segments {
		g.copier.addRemoteRanges(segment.firstRange, segment.firstRange+len(segment.Ranges), segment.Remote, segment.Offset)
	}
}

// checkBodies notes where each copy is, and fails each body that was unreadable,
// was not stored correctly, or differs from its upload.
func (m *mover) checkBodies(g *bodyGroup) {
	start, arena := 0, make(record.Location, 0, len(g.copier.Ranges))
	for _, body := range g.bodies {
		end, arenaStart := start+int(body.rangeCount), len(arena)
		crc, failure := g.copier.joinResults(start, end)
		if !failure.isFailure() {
			failure = checkBodyCRC(*body.value, crc)
			arena = g.copier.AppendLocation(arena, start, end)
		}
		m.moveFailures[body.entryIndex], m.copies[body.entryIndex] = failure, bodyCopy{arena[arenaStart:], &g.copier.Copy}
		start = end
	}
}

// relocateEntries returns the entries in [start, end) that have not failed, with the
// locations of their verified copies. It fails an entry whose new location does not hold its body.
func (m *mover) relocateEntries(start, end int) []catalog.WalkEntry {
	relocated := make([]catalog.WalkEntry, 0, end-start)
	arena := make([]byte, 0, min((end-start)*(len(m.entries[start].Value.Bytes())+32), maxEntryBytes))
	var location record.Location
	for i := start; i < end; i++ {
		if m.moveFailures[i].isFailure() {
			continue
		}
		entry := m.entries[i]
		if entry.Value.HasLocation() {
			arena, entry.Value = entry.Value.RelocateInto(arena, m.copies[i].location)
			location = entry.Value.AppendRanges(location[:0])
			if m.moveFailures[i] = m.copies[i].checkLocation(location, entry.Value); m.moveFailures[i].isFailure() {
				continue
			}
		}
		relocated = append(relocated, entry)
	}
	return relocated
}

// checkLocation fails unless location, as it was decoded from the relocated value, holds the body of value.
func (c *bodyCopy) checkLocation(location record.Location, value record.Value) moveFailure {
	if !slices.Equal(location, c.location) || location.Size() != value.StoredSize() ||
		c.writer != nil && !c.writer.HasBody(location, value.DecodeSummary().BodyCRC) {
		return wrongLocation
	}
	return moveFailure{}
}

// acceptDeletedFailures clears the failure of each entry that a client has deleted,
// so that deleting an unreadable version lets the next run complete. It also clears that of an unreadable
// entry which an earlier attempt has verified and imported, as after an override of the source.
func (m *mover) acceptDeletedFailures(ctx context.Context, start int, receipts []catalog.Receipt) error {
	moveFailures := m.moveFailures[start : start+len(receipts)]
	if !slices.ContainsFunc(moveFailures, moveFailure.isFailure) {
		return nil
	}
	current, err := m.config.Catalog.ReadReceipts(ctx, m.fence, m.entries[start:start+len(receipts)])
	if err != nil {
		return fmt.Errorf("read receipts: %w", err)
	}
	for i := range current {
		if current[i].IsTombstone() {
			receipts[i], moveFailures[i] = current[i], moveFailure{}
		} else if moveFailures[i].Kind == clustermap.FailureUnreadable && current[i].CheckCovers(&m.entries[start+i]) == nil {
			receipts[i], moveFailures[i] = current[i], moveFailure{}
		}
	}
	return nil
}

// listFailedSpans joins neighbouring entries that failed for one cause.
func (m *mover) listFailedSpans() (spans []catalog.FailedSpan) {
	for i, cause := range m.moveFailures {
		switch key := m.entries[i].Key; {
		case !cause.isFailure():
		case i > 0 && !m.isScattered && m.moveFailures[i-1] == cause:
			spans[len(spans)-1].Last = key
			spans[len(spans)-1].RecordCount++
		default:
			spans = append(spans, cause.newSpan(m.fence, key, key, 1))
		}
	}
	return spans
}
