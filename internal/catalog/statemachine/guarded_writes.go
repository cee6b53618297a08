package statemachine

import (
	"cmp"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// guardedWrite is a key write that takes effect only if guard holds.
type guardedWrite struct {
	guard   catalog.Guard
	payload []byte // of the unguarded opcode
}

// newGuardedOperation returns unguarded, which must be a key write, with the check of a catalog.Guard.
func newGuardedOperation(unguarded operation) operation {
	decode := func(payload []byte) (guardedWrite, error) {
		r := codec.NewReader(payload)
		write := guardedWrite{catalog.ReadGuard(r), r.Rest()}
		return write, cmp.Or(r.Err(), unguarded.keyWrite.check(write.payload))
	}
	guarded := unguarded
	guarded.minFormat = clustermap.FormatVersion4
	guarded.keyWrite = newEntryHandler(decode, func(k *keyContext, write guardedWrite) ([]byte, error) {
		if err := k.checkGuard(write.guard); err != nil {
			return nil, err
		}
		k.isLifecycleAction = true
		return unguarded.keyWrite.apply(k, write.payload)
	})
	return guarded
}

func (k *keyContext) checkGuard(guard catalog.Guard) error {
	if revision := k.reader.state.settings.Revision; revision != guard.SettingsRevision {
		return fmt.Errorf("%w: it has revision %d, and the action was decided at revision %d",
			catalog.ErrSettingsChanged, revision, guard.SettingsRevision)
	}
	if guard.NewerVersion.IsZero() {
		return nil
	}
	newer, err := k.findVersion(catalog.Selector{Sequence: guard.NewerVersion})
	if newer == nil && err == nil {
		return fmt.Errorf("%w: the newer version %s is deleted", catalog.ErrPreconditionFailed, guard.NewerVersion.FormatID())
	}
	return err
}

// removeGuard returns the unguarded form of a guarded write, and any other write as it is.
func (q *KeyOperation) removeGuard() *KeyOperation {
	op := catalog.GetUnguardedOpcode(q.Op)
	if op == q.Op {
		return q
	}
	unguarded, r := *q, codec.NewReader(q.Header.Payload)
	catalog.ReadGuard(r)
	unguarded.Op, unguarded.Header.Payload = op, r.Rest()
	return &unguarded
}
