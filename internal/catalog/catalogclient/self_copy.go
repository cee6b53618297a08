package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
)

// PutSelfCopy is PutVersion for a copy of a version of the same key. It fails with ErrSourceChanged
// unless source still holds, so that the copy cannot undo a write that followed its read.
func (c *ObjectClient) PutSelfCopy(
	ctx context.Context, request *catalog.PutRequest, source catalog.SourceCondition,
) (catalog.WriteResult, error) {
	if err := c.checkStorable(&request.Immutable); err != nil {
		return catalog.WriteResult{}, err
	}
	return catalog.DecodeWriteResult(c.callKey(ctx, &keyCall{
		op: catalog.OpPutSelfCopy, target: request.Target, body: request.Body,
		payload: appendPutPayload(source.AppendTo(nil), request),
	}))
}
