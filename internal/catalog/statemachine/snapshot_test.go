package statemachine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/replica"
)

func readSnapshot(t *testing.T, snapshot replica.Snapshot) *bytes.Buffer {
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, snapshot.Close())
	return &stream
}

// A leader can be deposed and restored between opening a snapshot and streaming it.
func TestSnapshotKeepsItsStateWhenItsStoreIsRestored(t *testing.T) {
	deposedLeader, newLeader, follower := newOwnerStore(t), newOwnerStore(t), newOwnerStore(t)
	for i := range 100 {
		deposedLeader.applyAll(deposedLeader.encodePut(fmt.Sprint(i)))
	}
	delayedSnapshot, err := deposedLeader.OpenSnapshot()
	require.NoError(t, err)
	expectedIndex := deposedLeader.GetAppliedIndex()

	newSnapshot, err := newLeader.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, deposedLeader.Restore(readSnapshot(t, newSnapshot)))

	require.NoError(t, follower.Restore(readSnapshot(t, delayedSnapshot)))
	require.Equal(t, expectedIndex, follower.GetAppliedIndex())
	require.Equal(t, 100, follower.requireCountersMatchRecords())
}
