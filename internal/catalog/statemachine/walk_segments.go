package statemachine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// A set stores a segment only while it owns the segment's slot and lists its source.
//
//	key    prefixWalk walkKeySegment slot(2) source-set(4) record-key offset(8)
//	value  offset crc(8) location

func encodeSegmentPrefix(request *catalog.SegmentRequest) []byte {
	prefix := codec.AppendUint16([]byte{prefixWalk, walkKeySegment}, uint16(request.Body.Slot))
	return codec.AppendBytes(codec.AppendUint32(prefix, uint32(request.Fence.Source.Set)), request.Body.Key)
}

func (r *reader) decodeSegment(value []byte) catalog.Segment {
	fields := codec.NewReader(value)
	segment := catalog.Segment{Offset: fields.Size(), CRC: fields.Uint64(), Location: record.ReadLocation(fields)}
	r.check(fields.Finish())
	return segment
}

func (r *reader) scanSegments(prefix []byte, visit func(key []byte, segment catalog.Segment)) {
	r.scan(prefix, record.GetPrefixEnd(prefix), func(key, value []byte) bool {
		segment := r.decodeSegment(value)
		if r.err == nil {
			visit(key, segment)
		}
		return r.err == nil
	})
}

func (s *setState) checkSegmentFence(request *catalog.SegmentRequest) error {
	entries := []catalog.WalkEntry{{Value: record.NewTombstone(request.Body.Slot)}}
	return cmp.Or(request.Validate(), s.checkTargetFence(request.Fence, entries))
}

// applySaveSegment ignores a segment that overlaps a stored one.
func applySaveSegment(a *applyContext, request catalog.SegmentRequest) (struct{}, error) {
	segment, prefix := &request.Segment, encodeSegmentPrefix(&request)
	if err := a.state.checkSegmentFence(&request); err != nil {
		return struct{}{}, err
	}
	if len(segment.Location) == 0 {
		return struct{}{}, fmt.Errorf("%w: segment has no location", catalog.ErrInvalidRequest)
	}
	overlaps := a.findEndOfLastSegment(prefix, segment.GetEnd()) > segment.Offset
	if err := a.checkLocation(segment.Location); err != nil || overlaps {
		return struct{}{}, err
	}
	key, value := codec.AppendUint64(prefix, uint64(segment.Offset)), codec.AppendUvarint(nil, segment.Offset)
	a.countReferences(key, segment.Location, 1)
	a.set(key, record.AppendLocation(codec.AppendUint64(value, segment.CRC), segment.Location))
	return struct{}{}, nil
}

// findEndOfLastSegment returns the end of the last segment under prefix that starts below offset, or zero.
func (r *reader) findEndOfLastSegment(prefix []byte, offset int64) int64 {
	iterator := r.openIterator(prefix, codec.AppendUint64(slices.Clip(prefix), uint64(offset)))
	defer r.closeIterator(iterator)
	if !iterator.Last() {
		return 0
	}
	segment := r.decodeSegment(iterator.Value())
	return segment.GetEnd()
}

func serveListSegments(s *Store, request catalog.SegmentRequest) (list catalog.SegmentList, err error) {
	err = s.readView(func(view *reader) error {
		if err := view.state.checkSegmentFence(&request); err != nil {
			return err
		}
		list.IsDeleted = view.getStored(request.Body.Key).IsTombstone()
		view.scanSegments(encodeSegmentPrefix(&request), func(_ []byte, segment catalog.Segment) {
			list.Segments = append(list.Segments, segment)
		})
		return nil
	})
	return list, err
}

// applyDropSegments needs no fence: a late drop costs a copy, and an import checks its location again.
func applyDropSegments(a *applyContext, request catalog.SegmentRequest) (struct{}, error) {
	a.scanSegments(encodeSegmentPrefix(&request), a.dropSegment)
	return struct{}{}, nil
}

func (a *applyContext) dropSegment(key []byte, segment catalog.Segment) {
	a.countReferences(key, segment.Location, -1)
	a.delete(bytes.Clone(key))
}

// dropObsoleteSegments follows each change of the slot table.
func (a *applyContext) dropObsoleteSegments() {
	a.scanSegments([]byte{prefixWalk, walkKeySegment}, func(key []byte, segment catalog.Segment) {
		slot := clustermap.Slot(binary.BigEndian.Uint16(key[2:]))
		set := clustermap.SetID(binary.BigEndian.Uint32(key[4:]))
		state := a.state.Slots.GetStates(clustermap.SlotRange{First: slot, Last: slot})[0]
		isListed := slices.ContainsFunc(state.Sources, func(source clustermap.Source) bool { return source.Set == set })
		if state.Status != catalog.SlotOwned || !isListed {
			a.dropSegment(key, segment)
		}
	})
}
