package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestRebuiltHandoffNamesTheFormatVersionAsASealDoes(t *testing.T) {
	for active, expected := range map[clustermap.FormatVersion]clustermap.FormatVersion{
		clustermap.BaseFormatVersion: 0, clustermap.FormatVersion3: clustermap.FormatVersion3,
	} {
		m := &clustermap.Map{
			Epoch: 3, FormatVersion: active, Assignments: []clustermap.Assignment{{Slots: catalog.GetAllSlots(), Owner: 2}},
		}
		sealed := catalog.SlotState{Slots: catalog.GetAllSlots(), Status: catalog.SlotSealed, Epoch: 2}
		handoffs := reassignSlots(m, findSlotHolders([]clustermap.SetID{1}, [][]catalog.SlotState{{sealed}}))
		require.Equal(t, expected, handoffs[0].Output[0].FormatVersion)
	}
}
