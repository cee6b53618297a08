package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
)

// AppendForeign stores an imported version as the latest of its key.
func (c *ObjectClient) AppendForeign(ctx context.Context, request *catalog.ForeignAppend) (catalog.WriteResult, error) {
	for index := range request.Versions {
		if err := c.checkStorable(&request.Versions[index].Immutable); err != nil {
			return catalog.WriteResult{}, err
		}
	}
	call := keyCall{op: catalog.OpAppendForeign, target: request.Target, payload: request.Encode(), body: request.Body}
	if c.view.GetMap().Run == nil { // the slot has probably no source, so a dry run would find nothing to read
		call.oldestEpoch = catalog.ReadsNoVersion
	}
	return catalog.DecodeWriteResult(c.callKey(ctx, &call))
}

// ChangeForeign updates or deletes an imported version.
func (c *ObjectClient) ChangeForeign(ctx context.Context, request *catalog.ForeignChange) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpChangeForeign, target: request.Target, payload: request.Encode()})
	return err
}
