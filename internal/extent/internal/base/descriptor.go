package base

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// Layout is fixed when an extent is opened.
type Layout = format.Layout

// Descriptor is the catalog's entry for an extent.
type Descriptor struct {
	ID     record.ExtentID `json:"ID"`
	Layout Layout          `json:"Layout"`
	Closed bool            `json:"Closed"`
	// Length is the final logical length if Closed, otherwise the end of the
	// highest range that a record has referenced.
	Length    int64 `json:"Length"`
	LiveBytes int64 `json:"LiveBytes"` // logical bytes that records reference now
	// ListBytes is the part of Length that holds the record list, or 0 if the extent has none.
	ListBytes int64 `json:"ListBytes,omitempty"`
}

// GetDeadBytes returns the logical bytes that a rewrite of the extent would free.
func (d *Descriptor) GetDeadBytes() int64 { return max(d.Length-d.ListBytes-d.LiveBytes, 0) }

// CloseAtReferencedLength makes CloseExtent use the end of the highest range that
// a record has referenced. It closes the extent of a writer that has failed.
const CloseAtReferencedLength = -1

// Registry is the extent table in each set's log. The catalog client implements it.
type Registry interface {
	OpenExtent(ctx context.Context, set clustermap.SetID, layout Layout) (record.ExtentID, error)
	// RenewExtents keeps extents open and returns those that are already closed or dropped.
	RenewExtents(ctx context.Context, set clustermap.SetID, ids []record.ExtentID) (closed []record.ExtentID, err error)
	// CloseExtent is idempotent: the first close decides the returned length.
	CloseExtent(ctx context.Context, set clustermap.SetID, id record.ExtentID, length int64) (Descriptor, error)
	// FinishExtent is CloseExtent for a writer, whose last logical bytes may be a record list of ListBytes.
	FinishExtent(
		ctx context.Context,
		set clustermap.SetID,
		id record.ExtentID,
		length, listBytes int64,
	) (Descriptor, error)
	// PeekExtent is a faster GetExtent that may return an outdated descriptor, also of a dropped extent.
	PeekExtent(ctx context.Context, set clustermap.SetID, id record.ExtentID) (Descriptor, bool, error)
	// GetExtent reads linearizably. found is false for a dropped extent.
	GetExtent(
		ctx context.Context,
		set clustermap.SetID,
		id record.ExtentID,
	) (descriptor Descriptor, found bool, err error)
}
