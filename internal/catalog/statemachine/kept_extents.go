package statemachine

import (
	"slices"
	"sort"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// SkippedExtentIDs covers the drives that did not answer. It is what a set opens
// in weeks at the highest rate, and adds 256 empty pages to an inventory.
const SkippedExtentIDs = 1 << 20

// applySkipExtentIDs follows an override at format version 2. inferKeptExtents finds the gap that it leaves.
func applySkipExtentIDs(a *applyContext, _ struct{}) ([]byte, error) {
	a.nextExtent += SkippedExtentIDs
	return nil, nil
}

// inferKeptExtents stands in for setState.KeptExtents, which format version 2 cannot store. An override leaves a gap of
// SkippedExtentIDs in the extent table, and then a boundary extent. That one counts as unknown too, so nothing drops it.
// The gap may include dropped IDs, which only keeps more.
func (r *reader) inferKeptExtents(nextID record.ExtentID) (kept catalog.KeptExtents) {
	findStoredID := func(first record.ExtentID) record.ExtentID {
		found := nextID
		r.scan(encodeNumberedKey(prefixExtent, uint64(first)), []byte{prefixExtent + 1}, func(key, _ []byte) bool {
			found = record.ExtentID(decodeKeyNumber(key))
			return false
		})
		return found
	}
	// Every such gap contains one of these probes.
	for probe := record.ExtentID(SkippedExtentIDs); probe < nextID; probe += SkippedExtentIDs {
		end := findStoredID(probe)
		first := 1 + record.ExtentID(sort.Search(int(probe), func(id int) bool { return findStoredID(record.ExtentID(id+1)) == end }))
		if end-first >= SkippedExtentIDs && first > kept.UnfinishedBelow && extent.IsBoundaryLayout(r.getStoredExtent(end).Layout) {
			kept.Unknown, kept.UnfinishedBelow = append(kept.Unknown, catalog.ExtentIDRange{First: first, Last: end}), first
		}
	}
	return kept
}

// InferKeptExtents returns what the locally applied state keeps at format version 2.
func (s *Store) InferKeptExtents() (kept catalog.KeptExtents, err error) {
	err = s.readView(func(view *reader) error {
		stored, err := decodeProgress(view.get([]byte{prefixProgress}))
		kept = view.inferKeptExtents(stored.nextExtent)
		return err
	})
	return kept, err
}

// storeInferredKeptExtents is part of the entry that raises the format to version 3.
func (a *applyContext) storeInferredKeptExtents() {
	if kept := a.inferKeptExtents(a.nextExtent); len(kept.Unknown) > 0 {
		a.updateState(func(state *setState) { state.KeptExtents = kept })
	}
}

func applyKeepExtents(a *applyContext, command catalog.KeepExtentsCommand) (struct{}, error) {
	if !command.IsOverride && command.HighestStoredID < a.nextExtent {
		return struct{}{}, nil
	}
	unknown := catalog.ExtentIDRange{First: a.nextExtent, Last: max(a.nextExtent, command.HighestStoredID) + SkippedExtentIDs}
	a.nextExtent = unknown.Last + 1
	unfinished := slices.Concat(a.state.KeptExtents.Unfinished, a.listOpenExtents())
	slices.Sort(unfinished)
	a.updateState(func(state *setState) {
		kept := &state.KeptExtents
		kept.Unknown, kept.Unfinished = append(slices.Clip(kept.Unknown), unknown), slices.Compact(unfinished)
	})
	return struct{}{}, nil
}

func applyReleaseKeptExtents(a *applyContext, _ struct{}) ([]byte, error) {
	a.updateState(func(state *setState) { state.KeptExtents = catalog.KeptExtents{} })
	return nil, nil
}

// GetKeptExtents returns the locally applied value, which the caller must not change.
func (s LocalReader) GetKeptExtents() catalog.KeptExtents { return s.store.state.Load().KeptExtents }
