package statemachine

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
)

// applyAtCurrentFormat applies a command that the base format version lacks.
func (s *testStore) applyAtCurrentFormat(op catalog.Opcode, payload []byte) {
	entry, err := s.EncodeCommand(op, payload)
	require.NoError(s.t, err)
	require.NoError(s.t, s.applyAll(entry)[0].err)
}

// newStoreWithIDGap returns a store at format version 2 whose extent 1 is followed by a gap and an extent of lastLayout.
func newStoreWithIDGap(t *testing.T, lastLayout extent.Layout) *testStore {
	s := newOwnerStore(t)
	s.applyAtCurrentFormat(catalog.OpRaiseFormat, []byte{2})
	require.NoError(t, s.applyJSON(catalog.OpOpenExtent, extent.Layout{}).err)
	require.NoError(t, s.applyJSON(catalog.OpCloseExtent, catalog.CloseExtentCommand{ID: 1}).err)
	s.applyAtCurrentFormat(catalog.OpSkipExtentIDs, nil)
	require.NoError(t, s.applyJSON(catalog.OpOpenExtent, lastLayout).err)
	return s
}

func TestSecondOverrideKeepsTheExtentsOfOneAtFormat2(t *testing.T) {
	s := newStoreWithIDGap(t, extent.NewBoundaryLayout(2, 1))
	s.raiseFormat()
	require.True(t, s.GetLocalReader().GetKeptExtents().Contains(1))
	payload, err := json.Marshal(catalog.KeepExtentsCommand{IsOverride: true})
	require.NoError(t, err)
	s.applyAtCurrentFormat(catalog.OpKeepExtents, payload)
	require.True(t, s.GetLocalReader().GetKeptExtents().Contains(1), "after the second override")
}

// Dropped extents leave the same table as skipped IDs do.
func TestGapWithoutAnOverrideKeepsNothing(t *testing.T) {
	s := newStoreWithIDGap(t, extent.Layout{})
	kept, err := s.InferKeptExtents()
	require.NoError(t, err)
	require.Zero(t, kept)
	s.raiseFormat()
	require.Zero(t, s.GetLocalReader().GetKeptExtents())
}
