package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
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

// PurgeUnreachable deletes a version if its bucket does not exist or, for record.KindPart, the parts of the upload with sequence if that does not.
func (c *ObjectClient) PurgeUnreachable(ctx context.Context, target catalog.Target, kind record.Kind, sequence record.Sequence, guard catalog.Guard) error {
	_, err := c.callGuarded(ctx, catalog.OpPurgeUnreachable, target, guard, record.AppendSequence([]byte{byte(kind)}, sequence))
	return err
}

// RenewLostCopy gives up the restored copy that lost has in bodySet, and queues another. It may be repeated.
func (c *ObjectClient) RenewLostCopy(ctx context.Context, lost *record.Record, bodySet clustermap.SetID) error {
	payload := codec.AppendUint32(record.AppendSequence(nil, lost.Sequence), uint32(bodySet))
	_, err := c.callKey(ctx, &keyCall{
		op: catalog.OpRenewLostCopy, target: catalog.Target{Bucket: lost.Bucket, Key: lost.Key},
		payload: codec.AppendUvarint(payload, uint64(lost.Location[0].Extent)),
	})
	return err
}

// ListDamagedExtents returns what the leader of set knows. Before format version 6 that is nothing.
func (c *ObjectClient) ListDamagedExtents(ctx context.Context, set clustermap.SetID) (catalog.ExtentDamage, error) {
	if c.view.GetMap().GetFormatVersion() < clustermap.FormatVersion6 {
		return catalog.ExtentDamage{}, nil
	}
	return callSetJSON[catalog.ExtentDamage](ctx, c.router, set, catalog.OpListDamagedExtents, struct{}{})
}
