package statemachine

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func getLossOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpMarkBodyLost:
		return operation{keyWrite: newEntryHandler(decodeSequence, evaluateMarkBodyLost), minFormat: clustermap.FormatVersion5}
	case catalog.OpRestoreAliases:
		return operation{command: newJSONCommand(applyRestoreAliases), minFormat: clustermap.FormatVersion5}
	case catalog.OpConfirmHold:
		return operation{command: newJSONCommand(applyConfirmHold), minFormat: clustermap.FormatVersion6}
	case catalog.OpCheckRemoteDelete:
		return operation{keyRead: evaluateCheckRemoteDelete, ignoresBucket: true}
	case catalog.OpPurgeUnreachable:
		purge := newLifecycleOperation(operation{keyWrite: newEntryHandler(decodeUnreachable, evaluatePurgeUnreachable), ignoresBucket: true})
		purge.minFormat = clustermap.FormatVersion6
		return purge
	case catalog.OpRenewLostCopy:
		return operation{keyWrite: newEntryHandler(decodeLostCopy, evaluateRenewLostCopy), minFormat: clustermap.FormatVersion6}
	case catalog.OpDropLostPart:
		return operation{keyWrite: newEntryHandler(decodeLostPart, evaluateDropLostPart), ignoresBucket: true, minFormat: clustermap.FormatVersion5}
	}
	return operation{command: newJSONCommand(applyFenceAbandonedSets), minFormat: clustermap.FormatVersion5}
}

func applyFenceAbandonedSets(a *applyContext, command catalog.FenceAbandonedSetsCommand) (struct{}, error) {
	if err := a.state.checkSettingsRevision(command.SettingsRevision); err != nil || command.Epoch <= a.state.AbandonmentEpoch {
		return struct{}{}, err
	}
	a.updateState(func(state *setState) { state.AbandonmentEpoch, state.AbandonedSets = command.Epoch, command.Sets })
	a.updateSlots(catalog.GetAllSlots(), func(state *catalog.SlotState) {
		for _, set := range command.Sets {
			state.Sources = slices.DeleteFunc(slices.Clone(state.Sources), func(source clustermap.Source) bool { return source.Set == set })
			state.RetrySources = omitRetrySource(state.RetrySources, set)
		}
	})
	a.countRevisionsWithoutSources(catalog.GetAllSlots())
	return struct{}{}, nil
}

// checkHandoffEpoch refuses a step of a handoff that an abandonment has replaced. The control leader
// derives the new handoffs from the sets' slot tables, so no earlier step may change those afterwards.
func (s *setState) checkHandoffEpoch(epoch clustermap.Epoch) error {
	if s.AbandonmentEpoch != 0 && epoch <= s.AbandonmentEpoch {
		return fmt.Errorf("%w: the handoff of epoch %d precedes the abandonment of epoch %d", catalog.ErrFenced, epoch, s.AbandonmentEpoch)
	}
	return nil
}

// checkTargetNotAbandoned refuses a removal or release on the word of a set whose copies are lost.
func (s *setState) checkTargetNotAbandoned(fence catalog.Fence) error {
	if slices.Contains(s.AbandonedSets, fence.Target) {
		return fmt.Errorf("%w: target set %d is abandoned", catalog.ErrFenced, fence.Target)
	}
	return nil
}

// GetAbandonmentEpoch returns the epoch of the last locally applied catalog.FenceAbandonedSetsCommand, or zero.
func (s *Store) GetAbandonmentEpoch() clustermap.Epoch { return s.state.Load().AbandonmentEpoch }
