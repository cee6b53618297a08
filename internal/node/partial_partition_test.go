package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func cutLink(c *nodetest.Cluster, first, second *nodetest.Server) {
	c.Partition([]string{first.Address}, []string{second.Address})
}

func TestStatusNamesAFailedLinkToALeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second) // the preferred leader takes over
		gateway, leader := c.Servers[5], c.ListCatalogVoters()[0]
		cutLink(c, gateway, leader)
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, "/archive/key", nil).Code)
		require.Contains(t, fmt.Sprint(c.WaitForProblem(fault.LinkDown)), leader.Address)
		c.Heal()
		c.WaitUntilHealthy()
	})
}

func TestRunContinuesAfterItsSourcesLeaderRestartsWithoutALinkToTheControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 5000)
		c.SetThrottle(5000)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RemoveControlVotes(c.Servers[:3])
		leader, controlLeader := c.ListCatalogVoters()[0], c.GetLeader()
		c.CrashServers(leader)
		cutLink(c, leader, controlLeader)
		time.Sleep(10 * time.Second)
		c.StartServers(leader)
		getMovedCount := func() int64 {
			time.Sleep(time.Minute)
			status, err := controlLeader.GetAgent().GetStatus(t.Context())
			require.NoError(t, err)
			return status.Run.MovedVersions
		}
		require.Less(t, getMovedCount(), getMovedCount())
	})
}

func TestCutLinkStallsNoRequestForTwoSeconds(t *testing.T) {
	t.Parallel()
	for _, peerIndex := range []int{0, 1, 5} { // the leader and two followers, each with a drive
		for _, size := range []int{100, 300_000, 9 << 20} {
			t.Run(fmt.Sprint("voter ", peerIndex, ", ", size, " bytes"), func(t *testing.T) {
				nodetest.RunWithSSDs(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
					time.Sleep(10 * time.Second)
					gateway, body := c.Servers[8], strings.Repeat("x", size)
					for index := range 8 {
						if index == 2 {
							cutLink(c, gateway, c.ListCatalogVoters()[peerIndex])
						}
						startTime, path := time.Now(), fmt.Sprint("/archive/cut-", index)
						requireS3Success(t, gateway, http.MethodPut, path, body)
						require.True(t, body == gateway.SendS3Request(http.MethodGet, path, nil).Body.String(), "the body differs")
						require.Less(t, time.Since(startTime), 2*time.Second, "PUT and GET %d", index)
					}
				})
			})
		}
	}
}
