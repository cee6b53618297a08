package catalogclient

import (
	"context"
	"encoding/json"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// SaveCopy stores a verified copy at the target.
func (c *WalkClient) SaveCopy(ctx context.Context, fence catalog.Fence, saved *catalog.SavedCopy) error {
	_, err := c.callSet(ctx, fence.Target, rpc.ClassBulk, catalog.OpSaveCopy, saved.AppendTo(fence.AppendTo(nil)))
	return err
}

// ListCopies returns the copies that the target stores for the slots and the source of fence.
func (c *WalkClient) ListCopies(ctx context.Context, fence catalog.Fence) (copies []catalog.SavedCopy, err error) {
	for query := (catalog.ListCopiesQuery{Fence: fence}); ; {
		payload, err := json.Marshal(query)
		if err != nil {
			return nil, err
		}
		reply, err := c.callSet(ctx, fence.Target, rpc.ClassBulk, catalog.OpListCopies, payload)
		if err != nil {
			return nil, err
		}
		r := codec.NewReader(reply)
		for query.Cursor = r.Bytes(); r.Len() > 0 && r.Err() == nil; {
			copies = append(copies, catalog.ReadSavedCopy(r))
		}
		if err := r.Finish(); err != nil || len(query.Cursor) == 0 {
			return copies, err
		}
	}
}

// DropCopies removes those copies. A record that references their extents keeps those.
func (c *WalkClient) DropCopies(ctx context.Context, fence catalog.Fence) error {
	_, err := callSetJSON[struct{}](ctx, c.router, fence.Target, catalog.OpDropCopies, fence)
	return err
}
