package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// FenceAbandonedSets logs command in set. It fails with ErrStaleSettings until the set has the command's settings.
func (c *ControlClient) FenceAbandonedSets(ctx context.Context, set clustermap.SetID, command catalog.FenceAbandonedSetsCommand) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpFenceAbandonedSets, command)
	return err
}

// ConfirmHold tells set that the deletion hold for its loss is in the settings.
func (c *ControlClient) ConfirmHold(ctx context.Context, set clustermap.SetID, command catalog.ConfirmHoldCommand) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpConfirmHold, command)
	return err
}

// MarkBodyLost gives up the body of a version that is on a source. It fails with ErrPreconditionFailed if the owner has a copy.
func (c *ObjectClient) MarkBodyLost(ctx context.Context, target catalog.Target, version record.Sequence) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpMarkBodyLost, target: target, payload: record.AppendSequence(nil, version), oldestEpoch: version.Epoch})
	return err
}
