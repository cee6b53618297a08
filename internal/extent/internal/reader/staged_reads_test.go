package reader_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestOnlyReadsOfCodedPiecesWaitForASlot(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		small, large := c.PackAtMember(1, 10_000), c.PackAtMember(1, 2<<20)
		releases := c.Reader.OccupyCodedReads(t.Context(), extenttest.SetID)
		c.RequireSlice(small, 0, 10_000)
		_, err := c.Reader.ReadBody(t.Context(), extenttest.SetID, large.Location)
		require.ErrorIs(t, err, rpc.ErrOverloaded)
		time.AfterFunc(time.Second, releases[0])
		c.RequireSlice(large, 0, 2<<20)
		c.RequireSlice(large, 1<<20, 4096)
	})
}

func TestBegunReadWaitsForASlotWithoutATimeout(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		body := c.PackAtMember(1, 2<<20)
		// Without a budget, the stream reads one small block at a time.
		require.True(t, c.Reader.Buffers.TryAcquire(t.Context(), base.MaxStreamBufferBytes))
		stream := c.Reader.NewReader(t.Context(), extenttest.SetID, body.Location)
		defer func() { require.NoError(t, stream.Close()) }()
		_, err := stream.Read(make([]byte, 1))
		require.NoError(t, err)

		releases, startTime := c.Reader.OccupyCodedReads(t.Context(), extenttest.SetID), time.Now()
		time.AfterFunc(20*time.Second, releases[0])
		byteCount, err := io.Copy(io.Discard, stream)
		require.NoError(t, err)
		require.EqualValues(t, 2<<20-1, byteCount)
		require.GreaterOrEqual(t, time.Since(startTime), 20*time.Second)
	})
}
