package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func evaluateBeginTransition(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	intent := catalog.ReadTask(r)
	if _, _, err := k.checkTransition(&intent, r); err != nil {
		return nil, err
	}
	if !slices.Contains(k.reader.state.settings.TransitionTiers, intent.Remote.Tier) {
		return nil, fmt.Errorf("%w: no lifecycle rule names tier %q", catalog.ErrPreconditionFailed, intent.Remote.Tier)
	}
	k.insertTask(&intent)
	return k.describeInsert(), nil
}

// checkTransition reads the rest of a Transition and returns its version if that may still transition.
func (k *keyContext) checkTransition(intent *catalog.Task, r *codec.Reader) (version *mergedRecord, mutable record.Mutable, err error) {
	selector, conditions := catalog.ReadSelector(r), catalog.ReadConditions(r)
	if err = r.Finish(); err == nil {
		err = k.checkConditions(selector, &conditions)
	}
	if err == nil {
		version, mutable, err = k.findMutable(catalog.Selector{Sequence: intent.Version})
	}
	if err == nil && (version == nil || version.value.IsMarker() || mutable.Remote.Tier == intent.Remote.Tier) {
		err = fmt.Errorf("%w: the version is deleted or already in that tier", catalog.ErrPreconditionFailed)
	}
	return version, mutable, err
}

func evaluateCommitTransition(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	intent, stored, err := k.findTask(r)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return nil, fmt.Errorf("%w: the transition was abandoned", catalog.ErrPreconditionFailed)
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

func evaluateAbandonTransition(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	intent, stored, err := k.findTask(r)
	repeatTime := r.Varint()
	if err = cmp.Or(err, r.Finish()); err != nil {
		return nil, err
	}
	_, mutable, err := k.findMutable(catalog.Selector{Sequence: intent.Version})
	if err != nil || mutable.Remote == intent.Remote {
		return nil, err
	}
	if stored != nil {
		if k.remove(stored); repeatTime != 0 {
			k.insertTask(&catalog.Task{Kind: record.KindIntent, Remote: intent.Remote, DueTime: repeatTime})
		}
	}
	k.insertPendingDelete(intent.Remote)
	return nil, nil
}
