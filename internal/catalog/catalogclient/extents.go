package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

var _ extent.Registry = (*ExtentClient)(nil)

// OpenExtent implements extent.Registry. A retry after a lost reply leaves an empty
// extent, which is closed when its lease expires.
func (c *ExtentClient) OpenExtent(
	ctx context.Context, set clustermap.SetID, layout extent.Layout,
) (record.ExtentID, error) {
	return callSetJSON[record.ExtentID](ctx, c.router, set, catalog.OpOpenExtent, layout)
}

// CloseExtent implements extent.Registry. A dropped extent gives ErrNoSuchExtent.
func (c *ExtentClient) CloseExtent(
	ctx context.Context, set clustermap.SetID, id record.ExtentID, length int64,
) (extent.Descriptor, error) {
	return c.FinishExtent(ctx, set, id, length, 0)
}

// FinishExtent implements extent.Registry.
func (c *ExtentClient) FinishExtent(
	ctx context.Context, set clustermap.SetID, id record.ExtentID, length, listBytes int64,
) (extent.Descriptor, error) {
	command := catalog.CloseExtentCommand{ID: id, Length: length, ListBytes: listBytes}
	return callSetJSON[extent.Descriptor](ctx, c.router, set, catalog.OpCloseExtent, command)
}

// GetExtent implements extent.Registry. Every narrow client has it.
func (c *router) GetExtent(
	ctx context.Context, set clustermap.SetID, id record.ExtentID,
) (extent.Descriptor, bool, error) {
	extents, _, err := (&ExtentClient{c}).ListExtents(ctx, set, id-1, 1)
	if err != nil || len(extents) == 0 || extents[0].ID != id {
		return extent.Descriptor{}, false, err
	}
	return extents[0], true, nil
}

// PeekExtent implements extent.Registry. An extent's layout never changes, so only its absence needs a read barrier.
func (c *router) PeekExtent(
	ctx context.Context, set clustermap.SetID, id record.ExtentID,
) (extent.Descriptor, bool, error) {
	query := catalog.ListExtentsQuery{After: id - 1, Last: id, Limit: 1}
	page, err := callSetJSON[catalog.ExtentPage](ctx, c, set, catalog.OpPeekExtents, query)
	if err != nil {
		return extent.Descriptor{}, false, err
	}
	if len(page.Extents) == 1 && page.Extents[0].ID == id {
		return page.Extents[0], true, nil
	}
	return c.GetExtent(ctx, set, id)
}

// ListExtents is Set.ListExtents, read linearizably. An ID below nextID that is in
// the listed span and not listed is permanently dropped.
func (c *ExtentClient) ListExtents(
	ctx context.Context, set clustermap.SetID, after record.ExtentID, limit int,
) (extents []extent.Descriptor, nextID record.ExtentID, err error) {
	page, err := callSetJSON[catalog.ExtentPage](ctx, c.router, set, catalog.OpListExtents, catalog.ListExtentsQuery{
		After: after, Limit: limit,
	})
	return page.Extents, page.NextID, err
}

// ListExtentRange is ListExtents for all extents with IDs from first, which must be positive, to last.
func (c *ExtentClient) ListExtentRange(
	ctx context.Context, set clustermap.SetID, first, last record.ExtentID,
) (catalog.ExtentPage, error) {
	query := catalog.ListExtentsQuery{After: first - 1, Last: last, Limit: int(last-first) + 1}
	return callSetJSON[catalog.ExtentPage](ctx, c.router, set, catalog.OpListExtents, query)
}

// RenewExtents implements extent.Registry.
func (c *ExtentClient) RenewExtents(
	ctx context.Context, set clustermap.SetID, ids []record.ExtentID,
) ([]record.ExtentID, error) {
	return callSetJSON[[]record.ExtentID](ctx, c.router, set, catalog.OpRenewExtents, ids)
}
