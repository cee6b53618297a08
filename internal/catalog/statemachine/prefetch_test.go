package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

func TestRangeDeleteInvalidatesOnlyThePrefetchedReadsInItsRange(t *testing.T) {
	s := newOwnerStore(t, testSource)
	removed, other := s.importTombstones(0, "a", 2), s.importTombstones(1, "b", 1)
	fence := catalog.Fence{Source: clustermap.Source{Set: 1, SealEpoch: 3}}
	require.NoError(t, s.applyJSON(catalog.OpSeal, catalog.SealCommand{
		Epoch: 3, Slots: []clustermap.SlotRange{fence.Slots},
	}).err)
	position := s.GetPosition()
	receipt := catalog.ReadReceipt(codec.NewReader(catalog.AppendReceipt(nil, nil, removed[0].Value)))
	require.NoError(t, s.applyPayload(catalog.OpRemove,
		catalog.EncodeRemove(fence, removed, []catalog.Receipt{receipt, receipt})).err)

	require.True(t, s.applier.writes.mayHaveWritten(removed[1].Key, position))
	require.False(t, s.applier.writes.mayHaveWritten(removed[1].Key, position+1))
	require.False(t, s.applier.writes.mayHaveWritten(other[0].Key, position))
	require.True(t, s.restart().applier.writes.mayHaveWritten(other[0].Key, position))
}
