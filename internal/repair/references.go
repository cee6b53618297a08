package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// maxReferenceKeys bounds the keys of one copy, and those held for all later rewrites.
	maxReferenceKeys = 1 << 17
	// hintsPerStep takes about as long as RecordsPerScanStep.
	hintsPerStep = RecordsPerScanStep / 8
)

// findReferences prepares the first of the pending rewrites to run, from its sources' record lists. Without
// those it scans whole partitions. The same scan prepares as many other rewrites as maxReferenceKeys allows.
func findReferences(ctx context.Context, pending []*rewrite, pace extent.Pace) error {
	first := pending[0]
	if !first.hasKeys && !first.needsScan {
		err := first.findListedReferences(ctx, pace)
		// A list may lie in a lost stripe.
		if !errors.Is(err, extent.ErrUnrecoverable) && !errors.Is(err, codec.ErrMalformed) {
			return err
		}
	}
	if first.hasKeys {
		return nil
	}
	return newReferenceScan(pending, maxReferenceKeys).run(ctx, pace)
}

// findListedReferences costs one lookup for each listed object, however many records the set has.
func (r *rewrite) findListedReferences(ctx context.Context, pace extent.Pace) error {
	var location record.Location
	for _, source := range r.sources {
		hints, err := r.extents.ReadRecordHints(ctx, r.set.ID(), source)
		if err != nil && !errors.Is(err, extent.ErrDropped) {
			return err
		}
		for step := range slices.Chunk(hints, hintsPerStep) {
			err := r.set.VisitHintedRecords(step, func(key record.Key, value record.Value) {
				location = value.AppendRanges(location[:0])
				if slices.ContainsFunc(location, func(span record.Range) bool { return span.Extent == source.ID }) {
					r.keys = append(r.keys, bytes.Clone(key))
				}
			})
			if err := cmp.Or(err, pace(ctx)); err != nil {
				return err
			}
		}
	}
	slices.SortFunc(r.keys, func(a, b record.Key) int { return bytes.Compare(a, b) })
	r.keys, r.hasKeys = slices.CompactFunc(r.keys, func(a, b record.Key) bool { return bytes.Equal(a, b) }), true
	return nil
}

// referenceScan collects the keys of the records that reference the sources of some rewrites.
type referenceScan struct {
	slots     clustermap.SlotRange
	rewrites  []*rewrite
	bySource  map[record.ExtentID]*rewrite
	keyLimit  int
	heldCount int // keys of the pending rewrites other than the first
	location  record.Location
}

func newReferenceScan(pending []*rewrite, keyLimit int) *referenceScan {
	s := &referenceScan{
		slots:    getScannedSlots(pending[0].slots),
		bySource: map[record.ExtentID]*rewrite{},
		keyLimit: keyLimit,
	}
	for _, planned := range pending {
		isWithin := s.slots.Contains(planned.slots.First) && s.slots.Contains(planned.slots.Last)
		if planned != pending[0] && planned.hasKeys {
			s.heldCount += len(planned.keys)
		} else if planned == pending[0] || planned.needsScan && isWithin {
			s.rewrites, planned.keys = append(s.rewrites, planned), nil
			for id := range planned.isSource {
				s.bySource[id] = planned
			}
		}
	}
	return s
}

func (s *referenceScan) run(ctx context.Context, pace extent.Pace) error {
	first := s.rewrites[0]
	for isDone := false; !isDone; isDone = first.resumeKey == nil || len(first.keys) >= s.keyLimit {
		after, visitedCount := first.resumeKey, 0
		first.resumeKey = nil
		err := first.set.ScanRecords(s.slots, after, func(key record.Key, value record.Value) bool {
			s.visitRecord(key, value)
			visitedCount++
			if visitedCount == RecordsPerScanStep || len(first.keys) >= s.keyLimit {
				first.resumeKey = bytes.Clone(key)
			}
			return first.resumeKey == nil
		})
		if err == nil {
			err = pace(ctx)
		}
		if err != nil {
			return err
		}
	}
	for first.resumeKey != nil && len(s.rewrites) > 1 {
		s.excludeLastRewrite()
	}
	for _, planned := range s.rewrites {
		planned.hasKeys = true
	}
	return nil
}

func (s *referenceScan) visitRecord(key record.Key, value record.Value) {
	s.location = value.AppendRanges(s.location[:0])
	for _, span := range s.location {
		planned := s.bySource[span.Extent]
		if planned == nil || len(planned.keys) > 0 && bytes.Equal(planned.keys[len(planned.keys)-1], key) {
			continue
		}
		planned.keys = append(planned.keys, bytes.Clone(key))
		if planned != s.rewrites[0] {
			s.heldCount++
		}
	}
	for s.heldCount > s.keyLimit && len(s.rewrites) > 1 {
		s.excludeLastRewrite()
	}
}

// excludeLastRewrite leaves the rewrite that runs last to a later scan.
func (s *referenceScan) excludeLastRewrite() {
	last := s.rewrites[len(s.rewrites)-1]
	for id := range last.isSource {
		delete(s.bySource, id)
	}
	s.heldCount -= len(last.keys)
	s.rewrites, last.keys = s.rewrites[:len(s.rewrites)-1], nil
}
