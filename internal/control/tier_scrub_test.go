package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// The sources count these versions as local, and their owners do not count them.
func TestScrubChecksVersionsThatTransitionedBeforeTheirMove(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for range lostVersionCount - len(c.Objects) {
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/archive/key", []byte("body")).Code)
		}
		c.RequireApplied(pauseMigration)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(startDecommission).State)
		transitionAndEmptyTier(t, c)
		startScrub(t, c)
		time.Sleep(time.Minute)
		require.Equal(t, lostVersionCount, countLostVersions(t, c))
	})
}
