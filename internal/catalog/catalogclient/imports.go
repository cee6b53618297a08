package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
)

// AppendExternal stores an imported version as the latest of its key.
func (c *ObjectClient) AppendExternal(ctx context.Context, request *catalog.ExternalAppend) (catalog.WriteResult, error) {
	for index := range request.Versions {
		if err := c.checkStorable(&request.Versions[index].Immutable); err != nil {
			return catalog.WriteResult{}, err
		}
	}
	call := keyCall{op: catalog.OpAppendExternal, target: request.Target, payload: request.Encode(), body: request.Body}
	if c.view.GetMap().Run == nil { // the slot has probably no source, so a dry run would find nothing to read
		call.oldestEpoch = catalog.ReadsNoVersion
	}
	return catalog.DecodeWriteResult(c.callKey(ctx, &call))
}

// ChangeExternal updates or deletes an imported version.
func (c *ObjectClient) ChangeExternal(ctx context.Context, request *catalog.ExternalChange) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpChangeExternal, target: request.Target, payload: request.Encode()})
	return err
}
