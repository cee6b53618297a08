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
	for _, isStopped := range []bool{false, true} {
		nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
			putVersions(t, c)
			c.RequireApplied(pauseMigration)
			require.Equal(t, control.OperationApplied, c.ExecuteCommand(startDecommission).State)
			transitionVersions(t, c)
			if isStopped {
				c.RequireApplied(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"})
			}
			c.Tier.SetObjects(map[string][]byte{})
			startScrub(t, c)
			time.Sleep(time.Minute)
			require.Equal(t, lostVersionCount, countLostVersions(t, c))
		})
	}
}

func TestScrubRequestDuringAScrubChecksEveryVersionAgain(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		putVersions(t, c)
		transitionVersions(t, c)
		startScrub(t, c)
		isHalfChecked := func() bool { return c.Tier.ReadCount.Load() > lostVersionCount/2 }
		for c.Tier.ReadCount.Store(0); !isHalfChecked(); {
			time.Sleep(10 * time.Millisecond)
		}
		c.Tier.SetObjects(map[string][]byte{})
		response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"execute",
			[]byte(`{"operation_id":"second","command":"scrub start"}`))
		require.Equal(t, http.StatusOK, response.Code, response.Body)
		time.Sleep(time.Minute)
		require.Equal(t, lostVersionCount, countLostVersions(t, c))
	})
}
