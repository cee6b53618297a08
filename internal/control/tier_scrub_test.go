package control_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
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

func TestCorruptionThatAGetFindsIsNamedByStatusAndTierLost(t *testing.T) {
	for name, runCluster := range map[string]func(*testing.T, []int, func(*testing.T, *nodetest.Cluster)){
		"plain": nodetest.RunWithCluster, "encrypted": nodetest.RunWithEncryption,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				putVersions(t, c)
				transitionVersions(t, c)
				stored := c.Tier.GetObjects()
				for key, data := range stored {
					stored[key] = bytes.Clone(data)
					stored[key][len(data)-1] ^= 1
				}
				c.Tier.SetObjects(stored)
				require.GreaterOrEqual(t, c.GetGateway().SendS3Request(http.MethodGet, "/archive/key", nil).Code, http.StatusInternalServerError)
				c.WaitForProblem(fault.KindRemoteObjectsLost)
				require.Equal(t, 1, countLostVersions(t, c))
			})
		})
	}
}
