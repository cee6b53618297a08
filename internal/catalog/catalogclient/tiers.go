package catalogclient

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// RequestRestore queues the creation of a local copy of a tiered version that lasts until
// expiry. If the copy exists, it changes only the expiry, and isStarted is false.
func (c *ObjectClient) RequestRestore(
	ctx context.Context, target catalog.Target, selector catalog.Selector, expiry time.Time,
) (isStarted bool, err error) {
	payload := codec.AppendVarint(selector.AppendTo(nil), expiry.UnixMilli())
	reply, err := c.callKey(ctx, &keyCall{op: catalog.OpRequestRestore, target: target, payload: payload, commutes: true})
	return codec.NewReader(reply).Bool(), err
}

// CommitRestore makes body the local copy of a task's version. It does nothing if
// the task is finished or the version is deleted.
func (c *ObjectClient) CommitRestore(ctx context.Context, task *catalog.Task, body catalog.Body) error {
	_, err := c.callKey(ctx, &keyCall{
		op: catalog.OpCommitRestore, target: task.Target, payload: task.Encode(), body: body,
	})
	return err
}

// IsTaskPending reports linearizably whether a task exists.
func (c *ObjectClient) IsTaskPending(ctx context.Context, task *catalog.Task) (bool, error) {
	stored, err := c.readRecord(ctx, task.Target, task.Kind, task.Sequence)
	return stored != nil, err
}

// CheckRemoteDelete decides linearizably whether the object of a pending delete may be deleted now.
func (c *ObjectClient) CheckRemoteDelete(ctx context.Context, task *catalog.Task) (catalog.RemoteDeleteVerdict, error) {
	if c.view.GetMap().GetFormatVersion() < clustermap.FormatVersion6 {
		if isPending, err := c.IsTaskPending(ctx, task); !isPending {
			return catalog.RemoteDeleteFinished, err
		}
		return catalog.RemoteDeleteAllowed, nil
	}
	reply, err := c.callKey(ctx, &keyCall{op: catalog.OpCheckRemoteDelete, target: task.Target, payload: task.Encode(), oldestEpoch: task.Version.Epoch})
	if err != nil {
		return catalog.RemoteDeleteDeferred, err
	} else if len(reply) != 1 || reply[0] > byte(catalog.RemoteDeleteCancelled) {
		return catalog.RemoteDeleteDeferred, fmt.Errorf("the verdict %x on a remote delete is unknown", reply)
	}
	return catalog.RemoteDeleteVerdict(reply[0]), nil
}

// FinishTask removes a pending delete whose object is deleted, or a restore that is
// due. It frees the restored copy unless a later request has changed its expiry. If the
// copy is not made yet, it cancels the restore, provided that the version is still at task.Remote.
func (c *ObjectClient) FinishTask(ctx context.Context, task *catalog.Task) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpFinishTask, target: task.Target, payload: task.Encode()})
	return err
}

// BeginTransition logs the intent and sets its Kind and Sequence.
func (c *ObjectClient) BeginTransition(ctx context.Context, transition *catalog.Transition, guard catalog.Guard) error {
	transition.Intent.Kind = record.KindIntent
	result, err := catalog.DecodeWriteResult(
		c.callGuarded(ctx, catalog.OpGuardedBeginTransition, transition.Intent.Target, guard, transition.Encode()))
	transition.Intent.Sequence = result.Sequence
	return err
}

// CommitTransition points the version to its verified remote object and frees its
// local body or its object in another tier. It fails with ErrPreconditionFailed if the
// intent was abandoned or the conditions no longer hold.
func (c *ObjectClient) CommitTransition(ctx context.Context, transition *catalog.Transition, guard catalog.Guard) error {
	_, err := c.callGuarded(ctx, catalog.OpGuardedCommitTransition, transition.Intent.Target, guard, transition.Encode())
	return err
}

// AbandonTransition queues the deletion of an intent's remote object, unless the
// transition has committed. It does so even if the intent was abandoned before,
// because a slow upload may have created the object after the first deletion.
//
// If the upload may still create the object, repeatTime is the Unix nanoseconds after which
// it cannot, and otherwise zero. An intent without a version repeats the deletion then.
func (c *ObjectClient) AbandonTransition(ctx context.Context, intent *catalog.Task, repeatTime int64) error {
	_, err := c.callKey(ctx, &keyCall{
		op: catalog.OpAbandonTransition, target: intent.Target,
		payload: codec.AppendVarint(intent.Encode(), repeatTime),
	})
	return err
}
