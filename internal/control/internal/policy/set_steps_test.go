package policy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
)

// A refused acquisition marks the set as down, and the loss of a set that is down gets no hold.
func TestAcquisitionWaitsForTheHoldOfItsTarget(t *testing.T) {
	state := &controlstate.State{Map: &clustermap.Map{}, Settings: &settings.Settings{}, Handoffs: []controlstate.Handoff{
		{ID: controlstate.HandoffID{Source: 2, Target: 1}, Output: []catalog.Handoff{{}}},
	}}
	var observation clusterhealth.SetObservation
	getObservation := func(clustermap.SetID) clusterhealth.SetObservation { return observation }
	require.Equal(t, StepAdvanceHandoffs, ChooseSetStep(state, 1, getObservation).Kind)

	observation.Summary.UnheldLoss = &clustermap.CatalogLoss{HasLostEntries: true}
	require.Equal(t, StepNone, ChooseSetStep(state, 1, getObservation).Kind)
}
