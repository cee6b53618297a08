package statemachine

import (
	"math/bits"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// getSetOffset returns what a set adds to its position when it reaches format version 6, so that no two sets assign the same
// version ID. The reversed bits of the IDs spread the offsets evenly over the lower half of clustermap.ImportSequenceSpan:
// among the first 128 sets, each has 2^40 positions of its own.
func getSetOffset(set clustermap.SetID) uint64 {
	return uint64(bits.Reverse32(uint32(set))) * (clustermap.ImportSequenceSpan / 2 >> 32)
}

// skipPositions also expires every request ID. The outcome of a request from before lost entries is unknown.
func (a *applyContext) skipPositions(count uint64) (isSkipped bool) {
	if count >= clustermap.ImportSequenceSpan-min(a.position, clustermap.ImportSequenceSpan) {
		return false
	}
	a.position += count
	a.pruneRequests()
	a.updateState(func(state *setState) {
		state.PositionSkips = state.PositionSkips.AppendSkip(clustermap.PositionSkip{Index: a.entryIndex, Position: a.position, Count: count})
	})
	return true
}

// HasUsedPositionsAfter reports whether the store has applied a key write or a random skip above index.
// index must be at least the one at which the store was opened.
func (s *Store) HasUsedPositionsAfter(index uint64) bool {
	for _, skip := range *s.positionSkips.Load() {
		// A restored copy adds the same offset as its original, so that skip separates no histories.
		if skip.Index > index && skip.Count != getSetOffset(s.set) {
			return true
		}
	}
	return s.keyWriteIndex.Load() > index
}
