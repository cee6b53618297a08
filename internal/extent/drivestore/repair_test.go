package drivestore

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestFenceDoesNotTruncateAShardOfUnknownSize(t *testing.T) {
	const set, id = 1, 1
	disk, server := drivetest.NewFS(), NewServer(ServerConfig{Transport: rpctest.NewCluster(t, 1).RestartNode(1)})
	require.NoError(t, server.AttachDrive(set, disk))
	defer server.Close()
	s := server.stores[set]
	write := protocol.WriteRequest{Extent: id, Length: 1, Flags: protocol.WriteSync}
	_, err := s.handleWrite(t.Context(), append(make([]byte, format.FrameBytes), write.EncodeSuffix()...))
	require.NoError(t, err)
	s.appends[id].allocatedBytes = 2 * format.FrameBytes // as for an upload that has announced its size

	var hasFailed atomic.Bool
	disk.SetFaultHook(func(_ drivetest.Operation, name string) error {
		if name == format.GetShardPath(id) && !hasFailed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	_, err = s.handleFence(t.Context(), protocol.EncodeIntegers(id, 1, format.FrameBytes, 0))
	require.NoError(t, err)
	size, err := s.getShardSize(id)
	require.NoError(t, err)
	require.EqualValues(t, format.FrameBytes, size)
}

func TestOnlyACompleteRepairClearsAnAbsenceThatAReadFoundMeanwhile(t *testing.T) {
	const set, id, token = 1, 1, 1
	server := NewServer(ServerConfig{Transport: rpctest.NewCluster(t, 1).RestartNode(1)})
	require.NoError(t, server.AttachDrive(set, drivetest.NewFS()))
	defer server.Close()
	s := server.stores[set]
	commitEmptyShard := func(shard int) error {
		_, err := s.handleFence(t.Context(), protocol.EncodeIntegers(id, token, format.FrameBytes, 0))
		require.NoError(t, err)
		s.reportAbsence(id)
		request := protocol.CommitRequest{
			Extent: id, Token: token, Shard: shard, Length: 1, IsFinal: true,
			Layout: format.Layout{DataShards: 2, CellBytes: format.PayloadBytes},
		}
		_, err = s.handleCommitRepair(t.Context(), request.Encode())
		return err
	}
	// An extent of one byte has a frame in shard 0, and none in shard 1.
	require.ErrorIs(t, commitEmptyShard(0), protocol.ErrVerificationFailed)
	require.Len(t, s.absent, 1)
	require.NoError(t, commitEmptyShard(1))
	require.Empty(t, s.absent)
}

// A new leader lists a drive without sizes if its predecessor has compared them.
func TestTruncatedShardIsListedAsEmptyAlsoInLaterListingsWithoutSizes(t *testing.T) {
	const set, id = 1, 1
	disk, server := drivetest.NewFS(), NewServer(ServerConfig{Transport: rpctest.NewCluster(t, 1).RestartNode(1)})
	require.NoError(t, server.AttachDrive(set, disk))
	defer server.Close()
	s := server.stores[set]
	write := protocol.WriteRequest{Extent: id, Length: 1, Flags: protocol.WriteSync}
	_, err := s.handleWrite(t.Context(), append(make([]byte, format.FrameBytes), write.EncodeSuffix()...))
	require.NoError(t, err)
	requireListedLength := func(firstSized, expectedLength int64) {
		t.Helper()
		reply, err := s.handleListShards(t.Context(), protocol.EncodeIntegers(id, id, firstSized, 0))
		require.NoError(t, err)
		require.Equal(t, protocol.EncodeIntegers(id, expectedLength), reply)
	}
	requireListedLength(id, 1)
	requireListedLength(id+1, 1)

	file, err := disk.Open(format.GetShardPath(id), 0)
	require.NoError(t, err)
	require.NoError(t, file.Truncate(0))
	require.NoError(t, file.Close())
	requireListedLength(id, 0)
	requireListedLength(id+1, 0)
}

// attachSyncedShards returns a store that has, for each of ids, a synced shard of two frames with the logical length 1.
func attachSyncedShards(t *testing.T, ids ...record.ExtentID) (*store, *drivetest.FS) {
	disk, server := drivetest.NewFS(), NewServer(ServerConfig{Transport: rpctest.NewCluster(t, 1).RestartNode(1)})
	require.NoError(t, server.AttachDrive(1, disk))
	t.Cleanup(server.Close)
	for _, id := range ids {
		write := protocol.WriteRequest{Extent: id, Length: 1, Flags: protocol.WriteSync}
		_, err := server.stores[1].handleWrite(t.Context(), append(make([]byte, 2*format.FrameBytes), write.EncodeSuffix()...))
		require.NoError(t, err)
	}
	return server.stores[1], disk
}

func TestListingReplacesBadBlocksOfTheSyncedTableAndKeepsTheOtherPrefixes(t *testing.T) {
	const id = 2 * drive.BlockSize / prefixSlotBytes // in the third block
	s, disk := attachSyncedShards(t, id)
	disk.FailBlock(getTablePath(id), 0)
	disk.FailBlock(getTablePath(id), drive.BlockSize)
	reply, err := s.handleListShards(t.Context(), protocol.EncodeIntegers(id, id, 0, 0))
	require.NoError(t, err)
	require.Equal(t, protocol.EncodeIntegers(id, 1), reply)
	_, err = readFile(disk, getTablePath(id))
	require.NoError(t, err)
}

func TestRepairThatTruncatesAShardDuringAListingIsNoDamage(t *testing.T) {
	const id, token = 1, 7
	s, disk := attachSyncedShards(t, id)
	s.files.invalidateExtent(id)
	var hasRepaired atomic.Bool
	disk.SetFaultHook(func(_ drivetest.Operation, name string) error {
		if name == format.GetShardPath(id) && !hasRepaired.Swap(true) { // The listing has read the table.
			_, err := s.handleFence(t.Context(), protocol.EncodeIntegers(id, token, format.FrameBytes, 0))
			require.NoError(t, err)
			layout := format.Layout{DataShards: 2, CellBytes: format.PayloadBytes}
			commit := protocol.CommitRequest{Extent: id, Token: token, Shard: 1, Layout: layout, Length: 1, IsFinal: true}
			_, err = s.handleCommitRepair(t.Context(), commit.Encode())
			require.NoError(t, err)
		}
		return nil
	})
	_, err := s.handleListShards(t.Context(), protocol.EncodeIntegers(id, id, 0, 0))
	require.NoError(t, err)
	require.True(t, hasRepaired.Load())
	require.Empty(t, s.inventory.damaged)
}
