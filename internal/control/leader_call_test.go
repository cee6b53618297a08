package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestLeaderOfAnEarlierReleaseIsNotReportedAsUnavailable(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			err := s.GetAgent().QueryUnknownMethod(t.Context())
			require.ErrorIs(t, err, rpc.ErrUnknownMethod)
			require.NotErrorIs(t, err, control.ErrUnavailable)
			require.ErrorContains(t, err, "earlier release")
		}
	})
}
