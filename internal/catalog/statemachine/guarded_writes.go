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

// HasGuard reports whether the operation is a guarded write.
func (q *KeyOperation) HasGuard() bool { return catalog.GetUnguardedOpcode(q.Op) != q.Op }

// NeedsLeaderCheck reports whether q has a guard that the set's log cannot hold yet. Its entry is then
// that of the unguarded write, and the leader must evaluate q, after a read barrier, just before each proposal.
func (s *Store) NeedsLeaderCheck(q *KeyOperation) bool {
	return q.HasGuard() && s.GetFormatVersion() < clustermap.FormatVersion4
}

// removeGuard returns the unguarded form of a guarded write.
func (q *KeyOperation) removeGuard() *KeyOperation {
	unguarded, r := *q, codec.NewReader(q.Header.Payload)
	catalog.ReadGuard(r)
	unguarded.Op, unguarded.Header.Payload = catalog.GetUnguardedOpcode(q.Op), r.Rest()
	return &unguarded
}
