package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// WaitUntilArchived returns once a restore of target would keep what receipts attest. It must precede each removal that
// relies on them. It takes up to a few seconds on hard disks, and fails with catalog.ErrReceiptLost after a restore.
func (c *WalkClient) WaitUntilArchived(ctx context.Context, target clustermap.SetID, receipts []catalog.Receipt) error {
	if c.view.GetMap().GetFormatVersion() < clustermap.FormatVersion5 {
		return nil
	}
	return c.waitForArchivedPositions(ctx, target, catalog.OpWaitUntilArchived, catalog.ListReceiptPositions(receipts))
}

// ExpediteArchive sends catalog.OpExpediteArchive, which needs format version 5.
func (c *WalkClient) ExpediteArchive(ctx context.Context, set clustermap.SetID) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpExpediteArchive, struct{}{})
	return err
}

// WaitUntilStateArchived returns once a restore of set would keep its present state.
func (c *ReportClient) WaitUntilStateArchived(ctx context.Context, set clustermap.SetID) error {
	summary, err := callSetJSON[clustermap.SetSummary](ctx, c.router, set, catalog.OpGetSummary, struct{}{})
	if err != nil {
		return err
	}
	return c.waitForArchivedPositions(ctx, set, catalog.OpWaitUntilArchived, []uint64{summary.Position})
}

// WaitUntilDeletesArchived is WaitUntilStateArchived for a waiting client, and does not wait for a suspended archive. It needs format version 6.
func (c *ReportClient) WaitUntilDeletesArchived(ctx context.Context, set clustermap.SetID) error {
	summary, err := callSetJSON[clustermap.SetSummary](ctx, c.router, set, catalog.OpGetSummary, struct{}{})
	if err != nil || summary.Archive == nil {
		return err
	}
	if _, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpExpediteArchive, struct{}{}); err != nil {
		return err
	}
	return c.waitForArchivedPositions(ctx, set, catalog.OpWaitUntilDeletesArchived, []uint64{summary.Position})
}

// WaitUntilPositionArchived returns once a restore of set would keep its entries up to position.
func (c *ReportClient) WaitUntilPositionArchived(ctx context.Context, set clustermap.SetID, position uint64) error {
	if c.view.GetMap().GetFormatVersion() < clustermap.FormatVersion5 {
		return nil
	}
	return c.waitForArchivedPositions(ctx, set, catalog.OpWaitUntilArchived, []uint64{position})
}

func (c *router) waitForArchivedPositions(ctx context.Context, set clustermap.SetID, op catalog.Opcode, positions []uint64) error {
	for len(positions) > 0 {
		if isArchived, err := callSetJSON[bool](ctx, c, set, op, positions); isArchived || err != nil {
			return err
		}
	}
	return nil
}
