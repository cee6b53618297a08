package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestOnlyHeavyUnitsChangeTheirOrder(t *testing.T) {
	sizes := []int64{500 << 20, 520 << 20, 900 << 20, 480 << 20, 4000 << 20, 530 << 20}
	var units []catalog.Fence
	for index := range sizes {
		units = append(units, catalog.Fence{Slots: clustermap.SlotRange{First: clustermap.Slot(index), Last: clustermap.Slot(index)}})
	}
	advanceHeavyUnits(units, func(slots clustermap.SlotRange) int64 { return sizes[slots.First] })
	var order []clustermap.Slot
	for _, unit := range units {
		order = append(order, unit.Slots.First)
	}
	require.Equal(t, []clustermap.Slot{4, 2, 0, 1, 3, 5}, order)
}
