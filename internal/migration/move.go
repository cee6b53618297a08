package migration

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// mover takes one batch through the five steps.
type mover struct {
	*worker
	batchHeader
	entries      []catalog.WalkEntry
	moveFailures []moveFailure // for each entry
	// The verified copy of the body of entry i is at bodyOffsets[i] of copied.
	copied      record.Location
	bodyOffsets []int64
	// written has, for each entry, the copy against which its new location is checked.
	written []*writtenRanges
}

// body is an entry's part of the ranges that a batch copies.
type body struct {
	position
	value      *record.Value
	entryIndex int32
	rangeCount int32
}

// bodyGroup holds the bodies of a batch that go to one extent.
type bodyGroup struct {
	slots      clustermap.SlotRange
	bodies     []body
	objectKeys []record.Key // one for each object, in order
	copier     *copier
}

func (s *Service) newMover(
	leader clustermap.NodeID, attempt uint64, header batchHeader, entries []catalog.WalkEntry,
) *mover {
	return &mover{
		worker: &worker{Service: s, leader: leader, attempt: attempt}, batchHeader: header, entries: entries,
		moveFailures: make([]moveFailure, len(entries)), bodyOffsets: make([]int64, len(entries)),
		written: make([]*writtenRanges, len(entries)),
	}
}

// handleMoveBatch succeeds if every record is either removed or in one of the returned spans.
func (s *Service) handleMoveBatch(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
	ctx = admission.WithClass(ctx, admission.ClassMove)
	r := codec.NewReader(request)
	r.ExpectVersion("migration batch", formatVersion)
	attempt := r.Uint64()
	if err := (&worker{Service: s, leader: from, attempt: attempt}).acquireSlots(ctx, s.batchSlots, 1); err != nil {
		return nil, cmp.Or(r.Err(), err)
	}
	defer s.batchSlots.Release(1)
	header, entries, err := decodeBatch(r)
	if err != nil {
		return nil, err
	}
	m := s.newMover(from, attempt, header, entries)
	groups := m.groupBodies()
	var copies errgroup.Group
	for _, g := range groups {
		g.copier = m.newCopier(ctx, m.fence, g.slots, g.orderRanges(), m.isScattered)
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
	if err := m.commitRecords(ctx); err != nil {
		return nil, err
	}
	return json.Marshal(m.listFailedSpans())
}

// groupBodies fails the damaged records, and divides the bodies of the others by slot group.
func (m *mover) groupBodies() (groups []*bodyGroup) {
	byIndex := make([]*bodyGroup, record.PartitionSlots/m.groupSlots)
	var location record.Location
	for i := range m.entries {
		entry := &m.entries[i]
		location = entry.Value.AppendRanges(location[:0])
		if m.moveFailures[i] = checkSourceRecord(entry.Value, location); len(location) == 0 || m.moveFailures[i].isFailure() {
			continue
		}
		index := int(entry.Value.Slot()) % record.PartitionSlots / m.groupSlots
		if byIndex[index] == nil {
			byIndex[index] = &bodyGroup{slots: m.getSlotGroup(entry.Value.Slot())}
			groups = append(groups, byIndex[index])
		}
		g := byIndex[index]
		g.bodies = append(g.bodies, body{getPosition(location), &entry.Value, int32(i), int32(len(location))})
		if count := len(g.objectKeys); count == 0 || !bytes.Equal(g.objectKeys[count-1].Prefix(), entry.Key.Prefix()) {
			g.objectKeys = append(g.objectKeys, entry.Key)
		}
	}
	return groups
}

// orderRanges sorts the bodies by their position on the source, so that its drives read in
// ascending order, and returns their concatenation.
func (g *bodyGroup) orderRanges() record.Location {
	slices.SortFunc(g.bodies, func(a, b body) int { return a.compare(b.position) })
	ranges := make(record.Location, 0, len(g.bodies))
	for _, body := range g.bodies {
		ranges = body.value.AppendRanges(ranges)
	}
	return ranges
}

func (g *bodyGroup) addRemoteRanges() {
	start := 0
	for _, body := range g.bodies {
		g.copier.addRemoteRanges(start, start+int(body.rangeCount), findRemote(*body.value), 0)
		start += int(body.rangeCount)
	}
}

// checkBodies notes where each copy is, and fails each body that was unreadable,
// was not stored correctly, or differs from its upload.
func (m *mover) checkBodies(g *bodyGroup) {
	start, offset := 0, m.copied.Size()
	m.copied = append(m.copied, g.copier.location...)
	for _, body := range g.bodies {
		crc, failure := g.copier.joinResults(start, start+int(body.rangeCount))
		if !failure.isFailure() {
			failure = checkBodyCRC(*body.value, crc)
		}
		m.moveFailures[body.entryIndex], m.bodyOffsets[body.entryIndex] = failure, offset
		m.written[body.entryIndex] = &g.copier.written
		start, offset = start+int(body.rangeCount), offset+body.value.StoredSize()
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
			location = m.copied.AppendSlice(location[:0], m.bodyOffsets[i], entry.Value.StoredSize())
			arena, entry.Value = entry.Value.RelocateInto(arena, location)
			location = entry.Value.AppendRanges(location[:0])
			if m.moveFailures[i] = m.written[i].checkLocation(location, entry.Value.DecodeSummary().BodyCRC); m.moveFailures[i].isFailure() {
				continue
			}
		}
		relocated = append(relocated, entry)
	}
	return relocated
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
