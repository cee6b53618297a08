package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func decodeTransition(payload []byte) (catalog.Transition, error) {
	r := codec.NewReader(payload)
	transition := catalog.Transition{
		Intent: catalog.ReadTask(r), Selector: catalog.ReadSelector(r), Conditions: catalog.ReadConditions(r),
	}
	return transition, r.Finish()
}

func evaluateBeginTransition(k *keyContext, transition catalog.Transition) ([]byte, error) {
	intent := transition.Intent
	if _, _, err := k.checkTransition(&transition); err != nil {
		return nil, err
	}
	if !k.reader.state.settings.AllowsTransition(intent.Remote.Tier) {
		return nil, fmt.Errorf("%w: no lifecycle rule names tier %q", catalog.ErrPreconditionFailed, intent.Remote.Tier)
	}
	k.insertTask(&intent)
	return k.describeInsert(), nil
}

// checkTransition returns the version of a transition if that may still transition.
func (k *keyContext) checkTransition(t *catalog.Transition) (version *mergedRecord, mutable record.Mutable, err error) {
	intent := &t.Intent
	err = k.checkConditions(t.Selector, &t.Conditions)
	if err == nil {
		version, mutable, err = k.findMutable(catalog.Selector{Sequence: intent.Version})
	}
	if err == nil && (version == nil || version.value.IsMarker() || mutable.Remote.Tier == intent.Remote.Tier) {
		err = fmt.Errorf("%w: the version is deleted or already in that tier", catalog.ErrPreconditionFailed)
	}
	if err == nil && mutable.IsBodyLost {
		err = fmt.Errorf("%w: the body of the version is lost", catalog.ErrPreconditionFailed)
	}
	return version, mutable, err
}

func evaluateCommitTransition(k *keyContext, transition catalog.Transition) ([]byte, error) {
	stored, err := k.findTask(&transition.Intent)
	if err != nil {
		return nil, err
	}
	if stored == nil {
		return nil, fmt.Errorf("%w: the transition was abandoned", catalog.ErrPreconditionFailed)
	}
	version, mutable, err := k.checkTransition(&transition)
	if err != nil {
		return nil, err
	}
	if mutable.IsTiered() {
		k.insertPendingDelete(version.key.Sequence(), mutable.Remote)
	}
	mutable.Remote = transition.Intent.Remote
	k.replaceMutable(version, &mutable, nil)
	k.remove(stored)
	k.emitWriteEvent(clustermap.EventTransition)
	return nil, nil
}

type abandonment struct {
	intent     catalog.Task
	repeatTime int64
}

func decodeAbandonment(payload []byte) (abandonment, error) {
	r := codec.NewReader(payload)
	request := abandonment{catalog.ReadTask(r), r.Varint()}
	return request, r.Finish()
}

func evaluateAbandonTransition(k *keyContext, request abandonment) ([]byte, error) {
	intent, repeatTime := request.intent, request.repeatTime
	stored, err := k.findTask(&intent)
	if err != nil {
		return nil, err
	}
	_, mutable, err := k.findMutable(catalog.Selector{Sequence: intent.Version})
	if err != nil || mutable.Remote == intent.Remote {
		return nil, err
	}
	if stored != nil {
		k.remove(stored)
		if repeatTime != 0 {
			k.insertTask(&catalog.Task{Kind: record.KindIntent, Remote: intent.Remote, DueTime: repeatTime})
		}
	}
	k.insertPendingDelete(intent.Version, intent.Remote)
	return nil, nil
}
