package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestOffsetOfASetIsAddedOnceAndReplacesNoRandomSkip(t *testing.T) {
	s := newOwnerStore(t)
	index, position := s.GetAppliedIndex(), s.GetPosition()
	for range 2 {
		require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion6)}).err)
	}
	require.Equal(t, position+2+getSetOffset(s.set), s.GetPosition())
	require.True(t, s.GetPositionSkips().IsSkipped(position+1))
	require.False(t, s.HasUsedPositionsAfter(index))
	skip, err := s.EncodeCommand(catalog.OpSkipPositions, []byte(`{"Count":100}`))
	require.NoError(t, err)
	require.NoError(t, s.applyAll(skip)[0].err)
	require.True(t, s.HasUsedPositionsAfter(index))
}
