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
	for positions := catalog.ListReceiptPositions(receipts); len(positions) > 0; {
		if isArchived, err := callSetJSON[bool](ctx, c.router, target, catalog.OpWaitUntilArchived, positions); isArchived || err != nil {
			return err
		}
	}
	return nil
}
