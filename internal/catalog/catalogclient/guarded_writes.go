package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func (c *ObjectClient) callGuarded(
	ctx context.Context, op catalog.Opcode, target catalog.Target, guard catalog.Guard, payload []byte,
) ([]byte, error) {
	return c.callKey(ctx, &keyCall{op: op, target: target, payload: append(guard.AppendTo(nil), payload...)})
}

// ExpireVersion is DeleteVersion for a lifecycle rule.
func (c *ObjectClient) ExpireVersion(
	ctx context.Context, request *catalog.DeleteRequest, guard catalog.Guard,
) (catalog.WriteResult, error) {
	payload := codec.AppendBool(request.Conditions.AppendTo(request.Version.AppendTo(nil)), false)
	return catalog.DecodeWriteResult(c.callGuarded(ctx, catalog.OpGuardedDeleteVersion, request.Target, guard, payload))
}

// ExpireUpload is AbortUpload for a lifecycle rule.
func (c *ObjectClient) ExpireUpload(ctx context.Context, target catalog.Target, upload record.Sequence, guard catalog.Guard) error {
	_, err := c.callGuarded(ctx, catalog.OpGuardedAbortUpload, target, guard, record.AppendSequence(nil, upload))
	return err
}

// FinishRemoteTask is FinishTask after an answer of the task's tier.
func (c *ObjectClient) FinishRemoteTask(ctx context.Context, task *catalog.Task, guard catalog.Guard) error {
	_, err := c.callGuarded(ctx, catalog.OpGuardedFinishTask, task.Target, guard, task.Encode())
	return err
}

// GetSettingsRevision linearizably reads the revision of the settings that a key's owner has applied.
func (c *ObjectClient) GetSettingsRevision(ctx context.Context, target catalog.Target) (uint64, error) {
	_, owner := c.GetOwner(target.Bucket, target.Key)
	summary, err := callSetJSON[clustermap.SetSummary](ctx, c.router, owner, catalog.OpGetSummary, struct{}{})
	return summary.SettingsRevision, err
}
