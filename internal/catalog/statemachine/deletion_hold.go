package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
)

// checkNoDeletionHold returns ErrObjectLocked while a settings.DeletionHold covers the key.
func (k *keyContext) checkNoDeletionHold() error {
	hold := k.reader.state.settings.FindDeletionHold(k.slot)
	if hold == nil {
		return nil
	}
	return fmt.Errorf("%w: set %d was %s and may have lost a legal hold or retention period of this key; "+
		"deletes wait for `poolstore set release-hold %[2]d`", catalog.ErrObjectLocked, hold.Set, hold.Cause)
}

// newLifecycleOperation is newGuardedOperation for a write that begins a lifecycle action, which a deletion hold refuses.
func newLifecycleOperation(unguarded operation) operation {
	held, write := unguarded, *unguarded.keyWrite
	write.apply = func(k *keyContext, payload []byte) ([]byte, error) {
		if err := k.checkNoDeletionHold(); err != nil {
			return nil, err
		}
		return unguarded.keyWrite.apply(k, payload)
	}
	held.keyWrite = &write
	return newGuardedOperation(held)
}
