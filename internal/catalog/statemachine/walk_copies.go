package statemachine

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// A set stores a catalog.SavedCopy only while its run is active, and the set owns its slot and lists its source.
// The list of bodies has a key of its own, so that a change of the slot table does not read it.
//
//	key    prefix slot(2) source-set(4) seal-epoch(8) first-extent(8)
//	value  the location under prefixCopyLocation, and that list under prefixCopyBodies
const (
	prefixCopyLocation = 0x51
	prefixCopyBodies   = 0x52
	// copyPageBytes keeps a reply to OpListCopies short beside those to clients.
	copyPageBytes = 1 << 20
)

func getCopyOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpSaveCopy:
		return operation{command: newEntryHandler(decodeSaveCopy, applySaveCopy), minFormat: clustermap.FormatVersion5}
	case catalog.OpListCopies:
		return operation{query: serveListCopies}
	case catalog.OpDropCopies:
		return operation{command: newJSONCommand(applyDropCopies), minFormat: clustermap.FormatVersion5}
	}
	return operation{}
}

// storedCopy is a saved copy without its list of bodies. Its key is valid only during a visit.
type storedCopy struct {
	key      []byte
	slot     clustermap.Slot
	source   clustermap.Source
	location record.Location
}

func (c *storedCopy) getBodiesKey() []byte { return append([]byte{prefixCopyBodies}, c.key[1:]...) }

// scanCopies visits the copies of slots whose keys are not below cursor, until visit returns false.
func (r *reader) scanCopies(slots clustermap.SlotRange, cursor []byte, visit func(*storedCopy) bool) {
	lower := codec.AppendUint16([]byte{prefixCopyLocation}, uint16(slots.First))
	upper := record.GetPrefixEnd(codec.AppendUint16([]byte{prefixCopyLocation}, uint16(slots.Last)))
	if bytes.Compare(cursor, lower) > 0 && bytes.Compare(cursor, upper) < 0 {
		lower = cursor
	}
	r.scan(lower, upper, func(key, value []byte) bool {
		keyFields, fields := codec.NewReader(key[1:]), codec.NewReader(value)
		stored := storedCopy{key: key, slot: clustermap.Slot(keyFields.Uint16()), location: record.ReadLocation(fields)}
		stored.source = clustermap.Source{Set: clustermap.SetID(keyFields.Uint32()), SealEpoch: clustermap.Epoch(keyFields.Uint64())}
		r.check(keyFields.Err())
		r.check(fields.Finish())
		return r.err == nil && visit(&stored)
	})
}

type saveCopyCommand struct {
	fence catalog.Fence
	saved catalog.SavedCopy
}

func decodeSaveCopy(payload []byte) (command saveCopyCommand, err error) {
	command.fence, command.saved, err = catalog.DecodeSaveCopy(payload)
	return command, err
}

// applySaveCopy ignores a repetition: each copy has written extents of its own.
func applySaveCopy(a *applyContext, command saveCopyCommand) ([]byte, error) {
	fence, saved := command.fence, &command.saved
	if err := a.state.checkTargetFence(fence, []catalog.WalkEntry{{Value: record.NewTombstone(saved.Slot)}}); err != nil {
		return nil, err
	}
	key := codec.AppendUint32(codec.AppendUint16([]byte{prefixCopyLocation}, uint16(saved.Slot)), uint32(fence.Source.Set))
	stored := storedCopy{key: codec.AppendUint64(codec.AppendUint64(key, uint64(fence.Source.SealEpoch)), uint64(saved.Location[0].Extent))}
	if err := a.checkLocation(saved.Location); err != nil || a.get(stored.key) != nil {
		return nil, err
	}
	a.countReferences(stored.key, saved.Location, 1)
	a.set(stored.key, record.AppendLocation(nil, saved.Location))
	a.set(stored.getBodiesKey(), saved.Bodies)
	return nil, nil
}

func serveListCopies(s *Store, payload []byte) ([]byte, error) {
	var query catalog.ListCopiesQuery
	if err := codec.DecodeJSON(payload, &query); err != nil {
		return nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	var page, nextCursor []byte
	err := s.readView(func(view *reader) error {
		if err := view.state.checkTargetFence(query.Fence, nil); err != nil {
			return err
		}
		view.scanCopies(query.Fence.Slots, query.Cursor, func(stored *storedCopy) bool {
			if len(page) >= copyPageBytes {
				nextCursor = bytes.Clone(stored.key)
			} else if stored.source == query.Fence.Source {
				page = (&catalog.SavedCopy{Slot: stored.slot, Location: stored.location, Bodies: view.get(stored.getBodiesKey())}).AppendTo(page)
			}
			return nextCursor == nil
		})
		return nil
	})
	return append(codec.AppendBytes(nil, nextCursor), page...), err
}

// applyDropCopies is fenced only by the run, so that a late entry leaves the next run's copies alone.
// One within the run costs a copy: an import checks its location again.
func applyDropCopies(a *applyContext, fence catalog.Fence) (struct{}, error) {
	if err := catalog.ValidateSlotRange(fence.Slots); err != nil || a.state.Run != fence.Run {
		return struct{}{}, err
	}
	a.dropCopies(fence.Slots, func(stored *storedCopy) bool { return stored.source == fence.Source })
	return struct{}{}, nil
}

func (a *applyContext) dropCopies(slots clustermap.SlotRange, isDropped func(*storedCopy) bool) {
	a.scanCopies(slots, nil, func(stored *storedCopy) bool {
		if isDropped(stored) {
			a.countReferences(stored.key, stored.location, -1)
			a.delete(stored.getBodiesKey())
			a.delete(bytes.Clone(stored.key))
		}
		return true
	})
}

// dropCopiesOfEndedRun frees their space, which no client's delete could.
func (a *applyContext) dropCopiesOfEndedRun() {
	a.dropCopies(catalog.GetAllSlots(), func(*storedCopy) bool { return true })
}

// dropObsoleteCopies follows each change of the slot table.
func (a *applyContext) dropObsoleteCopies() {
	a.dropCopies(catalog.GetAllSlots(), func(stored *storedCopy) bool {
		state := a.state.Slots.GetState(stored.slot)
		return state.Status != catalog.SlotOwned || !slices.Contains(state.Sources, stored.source)
	})
}
