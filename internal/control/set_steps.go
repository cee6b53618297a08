package control

import (
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

type setStepKind string

// The steps, in the order of their priority. Each ends by reading the set's summary.
const (
	stepReadSummary     setStepKind = "read the summary"
	stepApplySettings   setStepKind = "apply the settings"
	stepAdvanceHandoffs setStepKind = "advance handoffs"
	stepApplyEpoch      setStepKind = "apply the epoch"
	stepNone            setStepKind = "nothing"
)

// setStep is the next call that a set needs.
type setStep struct {
	kind     setStepKind
	handoffs []handoff // to seal if they have no Output, and else to acquire
}

// chooseSetStep depends only on the logged state and the sets' last answers, so any leader continues alike.
func (s *state) chooseSetStep(set clustermap.SetID, getObservation func(clustermap.SetID) setObservation) setStep {
	observation := getObservation(set)
	handoffs := slices.Concat(s.listUnsealed(set), s.listAcquirable(set))
	// The run ID starts the walk, which would be refused by a target that has not
	// acquired yet. A target that is down must not hold up the walk to the others.
	isTargetAwaited := func(h handoff) bool { return h.ID.Source == set && !getObservation(h.ID.Target).isDown() }
	switch {
	case observation.err != nil:
		return setStep{kind: stepReadSummary}
	case observation.summary.SettingsRevision < s.Settings.Revision:
		return setStep{kind: stepApplySettings}
	case len(handoffs) > 0:
		return setStep{stepAdvanceHandoffs, handoffs}
	case observation.summary.Epoch < s.Map.Epoch && !slices.ContainsFunc(s.Handoffs, isTargetAwaited):
		return setStep{kind: stepApplyEpoch}
	}
	return setStep{kind: stepNone}
}

// buildEpochCommand counts the slots that set is about to get back as kept, so that they never enter the run's total.
func (s *state) buildEpochCommand(set clustermap.SetID) catalog.EpochCommand {
	command := catalog.EpochCommand{Epoch: s.Map.Epoch}
	if s.Map.Run == nil {
		return command
	}
	command.Run, command.KeptSlots = s.Map.Run.ID, s.Map.ListKeptSlots(set)
	for _, h := range s.Handoffs {
		if h.ID.Target == set {
			command.KeptSlots = append(command.KeptSlots, h.Slots...)
		}
	}
	return command
}
