package statemachine

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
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

// The request journal has one key for each batch, and each replica forms its own batches.
func TestRequestIsResolvedAfterARestoreWithOtherBatches(t *testing.T) {
	formerLeader, newLeader := newOwnerStore(t), newOwnerStore(t)
	var ids []catalog.RequestID
	var entries [][]byte
	for range 3 {
		header := formerLeader.newHeader("key", encodeDeletePayload(catalog.Selector{}))
		entry := appendKeyWrite(nil, catalog.OpDeleteVersion, 1, header, nil, &sourceRecords{})
		require.NoError(t, formerLeader.applyAll(entry)[0].err)
		ids, entries = append(ids, header.ID), append(entries, entry)
	}
	newLeader.applyAll(entries...)
	requireApplied := func(id catalog.RequestID) {
		_, isApplied, err := formerLeader.findResult(id)
		require.NoError(t, err)
		require.True(t, isApplied, "the request that was sent at position %d", id.Position)
	}
	requireApplied(ids[2])

	snapshot, err := newLeader.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, formerLeader.Restore(readSnapshot(t, snapshot)))
	requireApplied(ids[0])
}

func TestSnapshotCarriesTheReleaseOfRetainedExtents(t *testing.T) {
	leader, follower := newOwnerStore(t), newOwnerStore(t)
	coldStartIndex := follower.GetAppliedIndex()
	require.NoError(t, leader.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion4)}).err)
	require.NoError(t, leader.applyPayload(catalog.OpReleaseRetainedExtents, nil).err)
	snapshot, err := leader.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, follower.Restore(readSnapshot(t, snapshot)))
	require.True(t, follower.HasReleasedExtentsAfter(coldStartIndex))
	require.False(t, follower.HasReleasedExtentsAfter(follower.GetAppliedIndex()))
}
