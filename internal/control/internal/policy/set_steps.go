package policy

import (
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// SetStepKind names a call of the leader to a set.
type SetStepKind string

// The steps, in the order of their priority. Each ends by reading the set's summary.
const (
	stepReadSummary     SetStepKind = "read the summary"
	StepApplySettings   SetStepKind = "apply the settings"
	StepFenceAbandoned  SetStepKind = "fence the abandoned sets"
	StepAdvanceHandoffs SetStepKind = "advance handoffs"
	StepApplyEpoch      SetStepKind = "apply the epoch"
	StepNone            SetStepKind = "nothing"
)

// SetStep is the next call that a set needs.
type SetStep struct {
	Kind     SetStepKind
	Handoffs []controlstate.Handoff // to seal if they have no Output, and else to acquire
}

// ChooseSetStep depends only on the logged state and the sets' last answers, so any leader continues alike.
func ChooseSetStep(s *controlstate.State, set clustermap.SetID, getObservation func(clustermap.SetID) clusterhealth.SetObservation) SetStep {
	observation := getObservation(set)
	handoffs := slices.Concat(s.ListUnsealed(set), s.ListAcquirable(set))
	// The run ID starts the walk, which would be refused by a target that has not
	// acquired yet. A target that is down must not hold up the walk to the others.
	isTargetAwaited := func(h controlstate.Handoff) bool { return h.ID.Source == set && !getObservation(h.ID.Target).IsDown() }
	switch {
	case observation.Err != nil:
		return SetStep{Kind: stepReadSummary}
	case observation.Summary.SettingsRevision < s.Settings.Revision:
		return SetStep{Kind: StepApplySettings}
	// Such a set refuses seals, and perhaps other steps. Their errors would keep its hold from being placed.
	case observation.Summary.UnheldLoss != nil:
		return SetStep{Kind: StepNone}
	// The set is new, or an override has removed the fence from its log. A pending abandonment may lack its deletion hold.
	case observation.Summary.AbandonmentEpoch < s.Map.GetAbandonmentEpoch() && !s.Map.HasPendingAbandonment():
		return SetStep{Kind: StepFenceAbandoned}
	case len(handoffs) > 0:
		return SetStep{StepAdvanceHandoffs, handoffs}
	case observation.Summary.Epoch < s.Map.Epoch && !slices.ContainsFunc(s.Handoffs, isTargetAwaited):
		return SetStep{Kind: StepApplyEpoch}
	}
	return SetStep{Kind: StepNone}
}

// BuildEpochCommand counts the slots that set is about to get back as kept, so that they never enter the run's total.
func BuildEpochCommand(s *controlstate.State, set clustermap.SetID) catalog.EpochCommand {
	command := catalog.EpochCommand{Epoch: s.Map.Epoch}
	if s.Map.Run == nil {
		return command
	}
	command.Run, command.DivertedSlots = s.Map.Run.ID, s.Map.ListDivertedSlots(set)
	for _, h := range s.Handoffs {
		if h.ID.Target == set {
			command.DivertedSlots = append(command.DivertedSlots, h.Slots...)
		}
	}
	return command
}
