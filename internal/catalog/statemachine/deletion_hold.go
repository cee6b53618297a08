package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// A restore and an abandonment place their deletion hold before the keys are served. An override needs no control group,
// so the set records the loss in its own log, and acts as if the hold and the mark of lost tombstones existed
// until the control leader confirms that the sets have them.

// recordLostEntries ignores the repetition of an override's entry by a later leader. generation is zero without an override.
func (a *applyContext) recordLostEntries(generation uint64) {
	if generation > a.state.LastOverride.Generation {
		a.updateState(func(state *setState) {
			state.LastOverride = catalog.Override{Generation: generation, Epoch: state.Epoch, LastWriteTime: a.lastTime, NextExtent: a.nextExtent}
		})
	} else if generation != 0 {
		return
	}
	a.recordLoss(func(loss *clustermap.CatalogLoss) {
		if !loss.HasLostEntries {
			loss.HasLostEntries, loss.Epoch = true, a.state.Epoch
		}
	})
}

func (a *applyContext) recordLoss(update func(*clustermap.CatalogLoss)) {
	a.updateState(func(state *setState) {
		state.UnheldLoss.Position = a.position
		update(&state.UnheldLoss)
	})
}

func applyConfirmHold(a *applyContext, command catalog.ConfirmHoldCommand) (struct{}, error) {
	err := a.state.checkSettingsRevision(command.SettingsRevision)
	if err == nil && command.Position == a.state.UnheldLoss.Position {
		a.updateState(func(state *setState) { state.UnheldLoss = clustermap.CatalogLoss{} })
	}
	return struct{}{}, err
}

func (s *setState) hasUnheldLoss() bool { return s.UnheldLoss != clustermap.CatalogLoss{} }

// GetLastOverride returns the zero value if the locally applied log has none from format version 6 on.
func (s LocalReader) GetLastOverride() catalog.Override { return s.store.state.Load().LastOverride }

// IsDeletionHeld reports whether the locally applied state refuses the deletions in slot.
func (s LocalReader) IsDeletionHeld(slot clustermap.Slot) bool {
	state := s.store.state.Load()
	return state.hasUnheldLoss() || state.settings.FindDeletionHold(slot) != nil
}

// checkNoDeletionHold returns ErrObjectLocked while a settings.DeletionHold covers the key, or is about to.
func (k *keyContext) checkNoDeletionHold() error {
	if hold := k.reader.state.settings.FindDeletionHold(k.slot); hold != nil {
		return fmt.Errorf("%w: %s and may have lost a change that protects this key; deletes wait for `%s`",
			catalog.ErrObjectLocked, hold.DescribeCause(), hold.FormatReleaseCommand())
	}
	if k.reader.state.hasUnheldLoss() {
		return fmt.Errorf("%w: set %d may have lost a change that protects this key; deletes wait for the control group, "+
			"and then for `poolstore set release-hold`", catalog.ErrObjectLocked, k.reader.store.set)
	}
	return nil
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
