package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/repair"
)

// The members that did not answer a drain's poll may hold the only staged copies, even if they answer a concurrent poll.
func TestDrainIgnoresTheReportsOfAConcurrentPoll(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.HasSSDs, c.Parity = true, 1
		c.CreateCluster(6)
		time.Sleep(10 * time.Second) // The preferred leader takes over.
		voters := c.ListCatalogVoters()
		service := voters[0].GetServices().Repair
		c.WaitUntil("a drain completes", func() bool {
			progress, err := service.PollDrain(t.Context(), repair.DrainProgress{Set: 1})
			return err == nil && progress.IsComplete
		})

		nonVoters := slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return slices.Contains(voters, s) })
		for _, s := range nonVoters[:c.Parity+1] {
			c.Pause(s.Address)
		}
		progress, onlineCount, err := service.PollDrainWithInterleavedPoll(t.Context(), 1, func() {
			c.Heal()
			time.Sleep(10 * time.Second) // The leader reconnects.
		})
		require.NoError(t, err)
		require.Equal(t, len(c.Servers), onlineCount)
		require.False(t, progress.IsComplete, "only 4 members of a 5+1 set have reported")

		progress, _, err = service.PollDrainWithInterleavedPoll(t.Context(), 1, func() {})
		require.NoError(t, err)
		require.True(t, progress.IsComplete)
	})
}
