package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestUndetectedRollbackAssignsNoVersionIDTwice(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		var versionIDs []string
		putVersions := func() {
			for range 20 {
				response := c.GetGateway().SendS3Request(http.MethodPut, largePath, nil) // An empty body opens no extent.
				require.Equal(t, http.StatusOK, response.Code)
				versionID := response.Result().Header.Get("X-Amz-Version-Id")
				require.NotContains(t, versionIDs, versionID)
				versionIDs = append(versionIDs, versionID)
			}
		}
		time.Sleep(time.Minute)
		restoreSSDs := copySSDs(c, c.Servers)
		drives := map[*nodetest.Server]*drivetest.FS{} // They hold the commit marks, which must not advance.
		for _, s := range c.Servers {
			drives[s] = s.Drives[0].CrashClone(nil)
		}
		putVersions()
		c.CrashServers(c.Servers...)
		for s, drive := range drives {
			s.Drives[0] = drive
		}
		restoreSSDs()
		putVersions()
	})
}

func TestChangeOfLeaderAfterAColdStartSkipsNoPositions(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		for _, s := range c.Servers {
			c.WaitUntilHealthy()
			c.CrashServers(s)
			time.Sleep(5 * time.Second)
			summary, err := c.GetGateway().GetServices().Catalog.GetSummary(t.Context(), 1)
			require.NoError(t, err)
			require.Len(t, summary.PositionSkips, 1)
			c.StartServers(s)
		}
	})
}

func TestIdleGatewayResolvesItsFirstWriteAfterAColdStart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		gateway := c.Servers[5]
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, largePath, nil).Code)
		c.CrashServers(c.Servers[:3]...)
		c.StartServers(c.Servers[:3]...)
		time.Sleep(time.Minute)
		_, err := gateway.GetServices().Catalog.GetSummary(t.Context(), 1) // connects to the leader
		require.NoError(t, err)
		c.SetConditions(rpctest.Conditions{Delay: 10 * time.Millisecond})
		time.AfterFunc(5*time.Millisecond, func() { c.ResetConnections(gateway.Address) })
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, largePath, nil).Code)
	})
}

func TestIdleGatewayWritesAfterAColdStartAlthoughTheLeaderPauses(t *testing.T) {
	for name, isConnected := range map[string]bool{"connected": true, "not connected": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				gateway := c.Servers[5]
				require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, largePath, nil).Code)
				c.CrashServers(c.Servers[:3]...)
				c.StartServers(c.Servers[:3]...)
				time.Sleep(time.Minute)
				caller := c.Servers[4]
				if isConnected {
					caller = gateway
				}
				summary, err := caller.GetServices().Catalog.GetSummary(t.Context(), 1)
				require.NoError(t, err)
				c.Pause(c.GetAgent().GetMap().GetNode(summary.Leader).Address)
				response := gateway.SendS3Request(http.MethodPut, largePath, nil)
				require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			})
		})
	}
}
