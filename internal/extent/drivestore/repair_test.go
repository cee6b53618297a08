package drivestore

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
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
