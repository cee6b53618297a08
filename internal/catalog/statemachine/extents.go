package statemachine

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

func (a *applyContext) storeExtent(d *extent.Descriptor) {
	data := codec.AppendUint16(codec.AppendUint16(nil, uint16(d.Layout.Slots.First)), uint16(d.Layout.Slots.Last))
	data = codec.AppendUvarint(codec.AppendUvarint(data, d.Layout.DataShards), d.Layout.ParityShards)
	data = codec.AppendBytes(codec.AppendUvarint(data, d.Layout.CellBytes), d.Layout.Members)
	data = codec.AppendUvarint(codec.AppendUvarint(codec.AppendBool(data, d.Closed), d.Length), d.LiveBytes)
	if d.ListBytes > 0 {
		data = codec.AppendUvarint(data, d.ListBytes)
	}
	a.set(encodeNumberedKey(prefixExtent, uint64(d.ID)), data)
}

func (r *reader) decodeExtent(id record.ExtentID, data []byte) extent.Descriptor {
	fields := codec.NewReader(data)
	d := extent.Descriptor{ID: id}
	d.Layout.Slots = clustermap.SlotRange{
		First: clustermap.Slot(fields.Uint16()), Last: clustermap.Slot(fields.Uint16()),
	}
	d.Layout.DataShards, d.Layout.ParityShards = int(fields.Size()), int(fields.Size())
	d.Layout.CellBytes, d.Layout.Members = int(fields.Size()), slices.Clone(fields.Bytes())
	d.Closed, d.Length, d.LiveBytes = fields.Bool(), fields.Size(), fields.Size()
	if fields.Len() > 0 {
		d.ListBytes = fields.Size()
	}
	r.check(fields.Finish())
	return d
}

// getStoredExtent returns an extent without the changes in the counter journal.
// The descriptor of a dropped extent has the ID zero, here and below.
func (r *reader) getStoredExtent(id record.ExtentID) extent.Descriptor {
	if data := r.get(encodeNumberedKey(prefixExtent, uint64(id))); data != nil {
		return r.decodeExtent(id, data)
	}
	return extent.Descriptor{}
}

// editExtent returns the batch's copy of a descriptor. It is valid until the next call.
func (a *applyContext) editExtent(id record.ExtentID) *extent.Descriptor {
	if changed := a.changes.extents.find(id); changed != nil {
		return changed
	}
	descriptor, found := a.store.counters.dirtyExtents[id]
	if !found {
		descriptor = a.getStoredExtent(id)
	}
	a.changes.previousExtents = append(a.changes.previousExtents, descriptor)
	return a.changes.extents.insert(id, descriptor)
}

// checkLocation returns ErrInvalidLocation unless a record may reference location.
func (a *applyContext) checkLocation(location record.Location) error {
	for _, span := range location {
		if d := a.editExtent(span.Extent); d.ID == 0 || d.Closed && span.End() > d.Length {
			return fmt.Errorf("%w: set %d, extent %d, end offset %d", catalog.ErrInvalidLocation, a.store.set,
				span.Extent, span.End())
		}
	}
	return nil
}

func applyOpenExtent(a *applyContext, layout extent.Layout) (record.ExtentID, error) {
	id := a.nextExtent
	a.nextExtent++
	descriptor := a.editExtent(id)
	*descriptor = extent.Descriptor{ID: id, Layout: layout}
	a.storeExtent(descriptor)
	a.set(encodeNumberedKey(prefixOpenExtent, uint64(id)), nil)
	return id, nil
}

func applyCloseExtent(a *applyContext, command catalog.CloseExtentCommand) (extent.Descriptor, error) {
	descriptor := a.editExtent(command.ID)
	switch {
	case descriptor.ID == 0:
		return *descriptor, fmt.Errorf("%w: set %d, extent %d", catalog.ErrNoSuchExtent, a.store.set, command.ID)
	case descriptor.Closed:
		return *descriptor, nil
	case command.Length != extent.CloseAtReferencedLength && command.Length < descriptor.Length:
		return *descriptor, fmt.Errorf("%w: length %d of extent %d is below the referenced offset %d",
			catalog.ErrInvalidRequest, command.Length, command.ID, descriptor.Length)
	}
	descriptor.Closed, descriptor.Length = true, max(descriptor.Length, command.Length)
	descriptor.ListBytes = min(max(command.ListBytes, 0), descriptor.Length)
	a.storeExtent(descriptor)
	a.delete(encodeNumberedKey(prefixOpenExtent, uint64(command.ID)))
	return *descriptor, nil
}

func applyDropExtents(a *applyContext, ids []record.ExtentID) (dropped []record.ExtentID, err error) {
	for _, id := range ids {
		descriptor := a.editExtent(id)
		if descriptor.Closed && descriptor.LiveBytes == 0 {
			*descriptor = extent.Descriptor{}
			a.delete(encodeNumberedKey(prefixExtent, uint64(id)))
		}
		if descriptor.ID == 0 && id < a.nextExtent {
			dropped = append(dropped, id)
		}
	}
	return dropped, nil
}

// ListExtents returns up to limit extents with IDs above after, in ID order, from
// the locally applied state.
func (s LocalReader) ListExtents(after record.ExtentID, limit int) ([]extent.Descriptor, error) {
	page, err := s.store.listExtents(catalog.ListExtentsQuery{After: after, Limit: limit})
	return page.Extents, err
}

func serveListExtents(s *Store, query catalog.ListExtentsQuery) (catalog.ExtentPage, error) {
	return s.listExtents(query)
}

func (s *Store) listExtents(query catalog.ListExtentsQuery) (page catalog.ExtentPage, err error) {
	// The map is taken before the view, because a checkpoint replaces it. Each entry
	// is then at least as new as the start of this call.
	s.counters.mu.Lock()
	dirtyExtents := s.counters.dirtyExtents
	s.counters.mu.Unlock()
	err = s.readView(func(view *reader) error {
		upper := []byte{prefixExtent + 1}
		if query.Last != 0 {
			upper = encodeNumberedKey(prefixExtent, uint64(query.Last)+1)
		}
		view.scan(encodeNumberedKey(prefixExtent, uint64(query.After)+1), upper, func(key, value []byte) bool {
			page.Extents = append(page.Extents, view.decodeExtent(record.ExtentID(decodeKeyNumber(key)), value))
			return len(page.Extents) < query.Limit
		})
		stored, err := decodeProgress(view.get([]byte{prefixProgress}))
		page.NextID = stored.nextExtent
		return err
	})
	s.counters.mu.Lock()
	defer s.counters.mu.Unlock()
	for i, stored := range page.Extents {
		if dirty := dirtyExtents[stored.ID]; dirty.ID != 0 {
			page.Extents[i] = dirty
		}
	}
	return page, err
}

// ListOpenExtents returns the IDs of the open extents, in order.
func (r *reader) listOpenExtents() (ids []record.ExtentID) {
	r.scanPrefix(prefixOpenExtent, func(key, _ []byte) bool {
		ids = append(ids, record.ExtentID(decodeKeyNumber(key)))
		return true
	})
	return ids
}

// ListOpenExtents returns the IDs of the open extents, in order.
func (s *Store) ListOpenExtents() (open []record.ExtentID, err error) {
	err = s.readView(func(view *reader) error { open = view.listOpenExtents(); return nil })
	return open, err
}

// SelectClosedExtents returns those of ids that are closed or dropped.
func (s *Store) SelectClosedExtents(ids []record.ExtentID) (closed []record.ExtentID, err error) {
	err = s.readView(func(view *reader) error {
		for _, id := range ids {
			if descriptor := view.getStoredExtent(id); descriptor.ID == 0 || descriptor.Closed {
				closed = append(closed, id)
			}
		}
		return nil
	})
	return closed, err
}
