package extent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
)

func TestBodiesAreStoredAndReadWithoutOptionalBuffersWhileMemoryIsShort(t *testing.T) {
	bufferpool.SetMemoryShort(true) // This package has no other test, which that would affect.
	t.Cleanup(func() { bufferpool.SetMemoryShort(false) })
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		for range 3 {
			c.PackAtMember(1, 12<<20)
		}
		require.False(t, c.Reader.Buffers.TryAcquire(t.Context(), 1<<20))
		c.WriteBulk(20 << 20)
		c.RequireBodies(c.Reader)
	})
}
