package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// skippedExtentIDs covers the drives that did not answer. It is what a set opens
// in weeks at the highest rate, and adds 256 empty pages to an inventory.
const skippedExtentIDs = 1 << 20

// applySkipExtentIDs replays the entry with which the release of format version 2 followed an override.
func applySkipExtentIDs(a *applyContext, _ struct{}) ([]byte, error) {
	a.nextExtent += skippedExtentIDs
	return nil, nil
}

// unconfirmedExtentIDs exceeds the extents that a set opens before any of them has an acknowledged byte.
const unconfirmedExtentIDs = 1 << 14

func applySkipUnconfirmedExtentIDs(a *applyContext, _ struct{}) ([]byte, error) {
	a.nextExtent += unconfirmedExtentIDs
	return nil, nil
}

func getDeferralOperation(op catalog.Opcode) operation {
	if op == catalog.OpQuarantineExtents {
		return operation{command: newJSONCommand(applyQuarantineExtents), minFormat: clustermap.FormatVersion5}
	}
	return operation{command: newJSONCommand(applyEndDeferrals), minFormat: clustermap.FormatVersion5}
}

func applyQuarantineExtents(a *applyContext, command catalog.QuarantineCommand) (struct{}, error) {
	deletion := catalog.DeferredDeletion{
		NotBefore: command.NotBefore, Extents: slices.Sorted(slices.Values(a.listOpenExtents())),
		Ranges: []catalog.ExtentIDRange{{First: a.nextExtent, Last: a.nextExtent + unconfirmedExtentIDs - 1}},
	}
	a.nextExtent += unconfirmedExtentIDs
	a.updateState(func(state *setState) {
		state.RetainedExtents.Deferred, state.QuarantineIndex = state.RetainedExtents.Deferred.Push(deletion), a.entryIndex
	})
	return struct{}{}, nil
}

func applyEndDeferrals(a *applyContext, dueTime int64) (struct{}, error) {
	a.updateState(func(state *setState) {
		_, state.RetainedExtents.Deferred = state.RetainedExtents.Deferred.SplitAt(dueTime)
	})
	return struct{}{}, nil
}

// HasQuarantinedAfter reports whether an entry after index has quarantined extents.
func (s *Store) HasQuarantinedAfter(index uint64) bool { return s.state.Load().QuarantineIndex > index }

// applyKeepExtents also occurs in logs of format version 2, so its minFormat must stay.
func applyKeepExtents(a *applyContext, command catalog.KeepExtentsCommand) (struct{}, error) {
	if !command.IsOverride && command.HighestStoredID < a.nextExtent {
		return struct{}{}, nil
	}
	if command.HasLostEntries {
		a.recordLostEntries(command.Generation)
	}
	unknown := catalog.ExtentIDRange{First: a.nextExtent, Last: max(a.nextExtent, command.HighestStoredID) + skippedExtentIDs}
	a.nextExtent = unknown.Last + 1
	unfinished := slices.Concat(a.state.RetainedExtents.Unfinished, a.listOpenExtents())
	slices.Sort(unfinished)
	a.updateState(func(state *setState) {
		kept := &state.RetainedExtents
		kept.KeepsAllBodies = kept.KeepsAllBodies || command.KeepsAllBodies
		kept.RestoreTime = cmp.Or(command.RestoreTime, kept.RestoreTime)
		kept.Unknown, kept.Unfinished = append(slices.Clip(kept.Unknown), unknown), slices.Compact(unfinished)
	})
	return struct{}{}, nil
}

func applySkipPositions(a *applyContext, command catalog.SkipPositionsCommand) (struct{}, error) {
	if !a.skipPositions(command.Count) {
		return struct{}{}, fmt.Errorf("%w: cannot skip %d positions at position %d", catalog.ErrInvalidRequest, command.Count, a.position)
	}
	return struct{}{}, nil
}

// GetPositionSkips implements replica.HistoryKeeper.
func (s *Store) GetPositionSkips() clustermap.PositionSkips { return *s.positionSkips.Load() }

// HasReleasedExtentsAfter reports whether an entry after index has released the kept extents.
func (s *Store) HasReleasedExtentsAfter(index uint64) bool {
	return s.state.Load().ReleaseIndex > index
}

func applyReleaseRetainedExtents(a *applyContext, _ struct{}) ([]byte, error) {
	a.updateState(func(state *setState) {
		state.RetainedExtents = catalog.RetainedExtents{}
		if a.formatVersion >= clustermap.FormatVersion4 {
			state.ReleaseIndex = a.entryIndex
		}
	})
	return nil, nil
}

func applyReleaseRetainedExtentsForKey(a *applyContext, accessKey string) (struct{}, error) {
	if !a.state.settings.HasKey(accessKey) {
		return struct{}{}, catalog.ErrAccessKeyRevoked
	}
	_, err := applyReleaseRetainedExtents(a, struct{}{})
	return struct{}{}, err
}

// GetRetainedExtents returns the locally applied value, which the caller must not change.
func (s LocalReader) GetRetainedExtents() catalog.RetainedExtents {
	return s.store.state.Load().RetainedExtents
}

// HasAccessKey reports whether the locally applied settings have the access key with the given ID.
func (s LocalReader) HasAccessKey(id string) bool {
	return s.store.state.Load().settings.HasKey(id)
}
