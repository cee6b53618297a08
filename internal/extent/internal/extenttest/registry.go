package extenttest

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/record"
)

// Registry is an extent table with the catalog's rules, without leases.
type Registry struct {
	mutex   sync.Mutex
	lastID  record.ExtentID
	extents map[record.ExtentID]base.Descriptor
}

// NewRegistry returns an empty table.
func NewRegistry() *Registry { return &Registry{extents: map[record.ExtentID]base.Descriptor{}} }

// OpenExtent implements extent.Registry.
func (r *Registry) OpenExtent(_ context.Context, _ clustermap.SetID, layout base.Layout) (record.ExtentID, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastID++
	r.extents[r.lastID] = base.Descriptor{ID: r.lastID, Layout: layout}
	return r.lastID, nil
}

// RenewExtents implements extent.Registry.
func (r *Registry) RenewExtents(
	_ context.Context,
	_ clustermap.SetID,
	ids []record.ExtentID,
) ([]record.ExtentID, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(
		ids,
		func(id record.ExtentID) bool { return r.extents[id].ID != 0 && !r.extents[id].Closed },
	), nil
}

// CloseExtent implements extent.Registry.
func (r *Registry) CloseExtent(
	ctx context.Context,
	set clustermap.SetID,
	id record.ExtentID,
	length int64,
) (base.Descriptor, error) {
	return r.FinishExtent(ctx, set, id, length, 0)
}

// FinishExtent implements extent.Registry.
func (r *Registry) FinishExtent(
	_ context.Context,
	_ clustermap.SetID,
	id record.ExtentID,
	length, listBytes int64,
) (base.Descriptor, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if descriptor, exists := r.extents[id]; exists && !descriptor.Closed {
		descriptor.Closed, descriptor.Length, descriptor.ListBytes = true, max(descriptor.Length, length), listBytes
		r.extents[id] = descriptor
	}
	return r.extents[id], nil
}

// GetExtent implements extent.Registry.
func (r *Registry) GetExtent(_ context.Context, _ clustermap.SetID, id record.ExtentID) (base.Descriptor, bool, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	descriptor, exists := r.extents[id]
	return descriptor, exists, nil
}

// PeekExtent implements extent.Registry.
func (r *Registry) PeekExtent(
	ctx context.Context, set clustermap.SetID, id record.ExtentID,
) (base.Descriptor, bool, error) {
	return r.GetExtent(ctx, set, id)
}

// commitLocation reports whether a record may reference location, and notes the reference.
func (r *Registry) commitLocation(location record.Location) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, span := range location {
		descriptor := r.extents[span.Extent]
		if descriptor.Closed && span.End() > descriptor.Length {
			return false
		}
		descriptor.Length = max(descriptor.Length, span.End())
		r.extents[span.Extent] = descriptor
	}
	return true
}

// ListExtents returns all descriptors, by ID.
func (r *Registry) ListExtents() []base.Descriptor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.SortedFunc(maps.Values(r.extents), func(a, b base.Descriptor) int { return int(a.ID) - int(b.ID) })
}

// DropExtent deletes a descriptor.
func (r *Registry) DropExtent(id record.ExtentID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.extents, id)
}
