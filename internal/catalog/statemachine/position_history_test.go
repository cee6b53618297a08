package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/replica"
)

// applyIndexes applies the entries first to last in one batch. Each has index%3 commands.
func (s *testStore) applyIndexes(first, last uint64) {
	var commands []replica.Command
	for index := first; index <= last; index++ {
		for range index % 3 {
			commands = append(commands, replica.Command{Index: index, Data: EncodeCommandHeader(catalog.OpStartScrub, 0)})
		}
	}
	require.NoError(s.t, s.Apply(commands, last))
}

func (s *testStore) computeOffsetOf(other *testStore) (int64, error) {
	answer, err := serveReadCopy(other.Store, NewProgressQuery())
	require.NoError(s.t, err)
	return s.ComputePositionOffset(answer)
}

func (s *testStore) requireOffset(other *testStore, expected int64) {
	offset, err := s.computeOffsetOf(other)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, offset, "at index %d", other.GetAppliedIndex())
}

func TestPositionOffsetDependsOnNeitherLagNorBatches(t *testing.T) {
	const lastIndex = 4 * minRetainedPositions
	local, other := newOwnerStore(t), newOwnerStore(t)
	local.applyIndexes(local.GetAppliedIndex()+1, lastIndex)
	_, err := local.computeOffsetOf(other)
	require.Error(t, err, "the index has left the history")
	_, err = other.computeOffsetOf(local)
	require.Error(t, err, "the index is not applied")
	other.applyIndexes(other.GetAppliedIndex()+1, lastIndex-minRetainedPositions)
	for index := other.GetAppliedIndex() + 1; index <= lastIndex; index++ {
		other.applyIndexes(index, index)
		local.requireOffset(other, 0)
	}
}

func TestPositionOffsetShowsEntriesThatWereAppliedOnTopOfASnapshot(t *testing.T) {
	leader, follower := newOwnerStore(t), newOwnerStore(t)
	restoreFollower := func() {
		snapshot, err := leader.OpenSnapshot()
		require.NoError(t, err)
		require.NoError(t, follower.Restore(readSnapshot(t, snapshot)))
	}
	leader.applyIndexes(leader.GetAppliedIndex()+1, 20)
	restoreFollower()
	follower.applyIndexes(10, 10)
	follower.applyIndexes(21, 30)
	leader.applyIndexes(21, 30)
	follower = follower.restart()
	leader.requireOffset(follower, 1)
	follower.requireOffset(leader, -1)

	loadCount := follower.GetLoadCount()
	restoreFollower()
	follower.requireOffset(leader, 0)
	require.NotEqual(t, loadCount, follower.GetLoadCount())
}
