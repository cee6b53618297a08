package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// Transition moves the body of one version to a tier. Its intent is logged before the
// upload and is replaced, atomically, by either the version's pointer or a pending
// delete. Some record therefore names the remote object for as long as it can exist.
type Transition struct {
	Intent Task
	// Conditions must hold for the version that Selector picks, at the begin and at the commit.
	Selector   Selector
	Conditions Conditions
}

func (t *Transition) encode() []byte {
	return t.Conditions.appendTo(t.Selector.appendTo(t.Intent.encode()))
}

// BeginTransition logs the intent and sets its Kind and Sequence.
func (c *Client) BeginTransition(ctx context.Context, transition *Transition) error {
	transition.Intent.Kind = record.KindIntent
	result, err := decodeWriteResult(c.callKey(ctx, &keyCall{op: opBeginTransition, target: transition.Intent.Target, payload: transition.encode()}))
	transition.Intent.Sequence = result.Sequence
	return err
}

func evaluateBeginTransition(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	intent := readTask(r)
	if _, _, err := k.checkTransition(&intent, r); err != nil {
		return nil, err
	}
	if !slices.Contains(k.reader.state.settings.TransitionTiers, intent.Remote.Tier) {
		return nil, fmt.Errorf("%w: no lifecycle rule names tier %q", ErrPreconditionFailed, intent.Remote.Tier)
	}
	k.insertTask(&intent)
	return k.describeInsert(), nil
}

// checkTransition reads the rest of a Transition and returns its version if that may still transition.
func (k *keyContext) checkTransition(intent *Task, r *codec.Reader) (version *mergedRecord, mutable record.Mutable, err error) {
	selector, conditions := readSelector(r), readConditions(r)
	if err = r.Finish(); err == nil {
		err = k.checkConditions(selector, &conditions)
	}
	if err == nil {
		version, mutable, err = k.findMutable(Selector{Sequence: intent.Version})
	}
	if err == nil && (version == nil || version.value.IsMarker() || mutable.Remote.Tier == intent.Remote.Tier) {
		err = fmt.Errorf("%w: the version is deleted or already in that tier", ErrPreconditionFailed)
	}
	return version, mutable, err
}

// CommitTransition points the version to its verified remote object and frees its
// local body or its object in another tier. It fails with ErrPreconditionFailed if the
// intent was abandoned or the conditions no longer hold.
func (c *Client) CommitTransition(ctx context.Context, transition *Transition) error {
	_, err := c.callKey(ctx, &keyCall{op: opCommitTransition, target: transition.Intent.Target, payload: transition.encode()})
	return err
}

func evaluateCommitTransition(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	intent, stored, err := k.findTask(r)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return nil, fmt.Errorf("%w: the transition was abandoned", ErrPreconditionFailed)
	}
	version, mutable, err := k.checkTransition(&intent, r)
	if err != nil {
		return nil, err
	}
	if mutable.IsTiered() {
		k.insertPendingDelete(mutable.Remote)
	}
	mutable.Remote = intent.Remote
	k.replaceMutable(version, &mutable, nil)
	k.remove(stored)
	return nil, nil
}

// AbandonTransition queues the deletion of an intent's remote object, unless the
// transition has committed. It does so even if the intent was abandoned before,
// because a slow upload may have created the object after the first deletion.
//
// If the upload may still create the object, repeatTime is the Unix nanoseconds after which
// it cannot, and otherwise zero. An intent without a version repeats the deletion then.
func (c *Client) AbandonTransition(ctx context.Context, intent *Task, repeatTime int64) error {
	_, err := c.callKey(ctx, &keyCall{op: opAbandonTransition, target: intent.Target, payload: codec.AppendVarint(intent.encode(), repeatTime)})
	return err
}

func evaluateAbandonTransition(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	intent, stored, err := k.findTask(r)
	repeatTime := r.Varint()
	if err = cmp.Or(err, r.Finish()); err != nil {
		return nil, err
	}
	_, mutable, err := k.findMutable(Selector{Sequence: intent.Version})
	if err != nil || mutable.Remote == intent.Remote {
		return nil, err
	}
	if stored != nil {
		if k.remove(stored); repeatTime != 0 {
			k.insertTask(&Task{Kind: record.KindIntent, Remote: intent.Remote, DueTime: repeatTime})
		}
	}
	k.insertPendingDelete(intent.Remote)
	return nil, nil
}
