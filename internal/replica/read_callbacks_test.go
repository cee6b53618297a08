package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWithABlockedReadHandsOverUntilItReturns(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		require.EqualValues(t, 1, c.findLeader())
		func() {
			release := make(chan struct{})
			defer close(release)
			c.getReplica(1).ReadBarrierAsync(func(error) { <-release })
			time.Sleep(8 * time.Second) // A gateway fails a read after 13 s.
			for range 60 {
				require.Contains(t, []nodeID{2, 3}, c.findLeader())
				time.Sleep(time.Second)
			}
		}()
		c.waitUntil("the preferred leader's return", func() bool { return c.findLeader() == 1 })
	})
}
