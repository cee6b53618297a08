package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

func TestRebuiltHandoffNamesTheFormatVersionAsASealDoes(t *testing.T) {
	for active, expected := range map[clustermap.FormatVersion]clustermap.FormatVersion{
		clustermap.FormatVersion3: clustermap.FormatVersion4, clustermap.FormatVersion5: clustermap.FormatVersion5,
	} {
		m := &clustermap.Map{
			Epoch: 3, FormatVersion: active, Assignments: []clustermap.Assignment{{Slots: catalog.GetAllSlots(), Owner: 2}},
		}
		sealed := catalog.SlotState{Slots: catalog.GetAllSlots(), Status: catalog.SlotSealed, Epoch: 2}
		handoffs := reassignSlots(m, findLastOwners([]clustermap.SetID{1}, [][]catalog.SlotState{{sealed}}))
		require.Equal(t, expected, handoffs[0].Output[0].FormatVersion)
	}
}

func TestHandoffsAreRebuiltAgainIfTheTargetHasAcquiredAReplacedOne(t *testing.T) {
	sets, slots := []clustermap.SetID{1, 2}, catalog.GetAllSlots()
	s := &controlstate.State{Map: &clustermap.Map{Epoch: 3, Assignments: []clustermap.Assignment{{Slots: slots, Owner: 2, Epoch: 2}}}}
	tables := slotTables{1: {{Slots: slots, Status: catalog.SlotSealed, Epoch: 2}}, 2: {{Slots: slots}}}
	findOwners := func() []lastOwner { return findLastOwners(sets, [][]catalog.SlotState{tables[1], tables[2]}) }
	s.Handoffs = reassignSlots(s.Map, findOwners())
	require.False(t, tables.needsNewHandoffs(s, findOwners()))

	// Set 2 now refuses the acquisition at epoch 3, because it owns the slots and is not among their sources.
	tables[2] = catalog.SlotTable{{Slots: slots, Status: catalog.SlotOwned, Epoch: 2, Sources: []clustermap.Source{{Set: 1, SealEpoch: 2}}}}
	require.True(t, tables.needsNewHandoffs(s, findOwners()))
	s.Handoffs = reassignSlots(s.Map, findOwners())
	require.Empty(t, s.Handoffs)
	require.False(t, tables.needsNewHandoffs(s, findOwners()))
}
