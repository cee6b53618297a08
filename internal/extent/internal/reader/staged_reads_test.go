package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
