package control_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
			require.Len(t, summary.PositionSkips, 2, "the offset of the set, and one random skip")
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
	t.Parallel()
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

// exchangeCatalogs restarts all servers with the catalogs of sources, and returns disks with those that they had.
func exchangeCatalogs(c *nodetest.Cluster, sources []*drivetest.FS) (previous []*drivetest.FS) {
	c.CrashServers(c.Servers...)
	for index, s := range c.Servers {
		previous = append(previous, s.Drives[0].CrashClone(nil))
		require.NoError(c.T, s.Drives[0].RemoveAll("catalog"))
		sourceFS, directory := sources[index].GetPebbleFS("catalog")
		targetFS, _ := s.Drives[0].GetPebbleFS("catalog")
		_, err := vfs.Clone(sourceFS, targetFS, directory, directory, vfs.CloneSync)
		require.NoError(c.T, err)
	}
	c.StartServers(c.Servers...)
	return previous
}

func TestOriginalCatalogsBringBackTheWritesOfAnUnnoticedRollback(t *testing.T) {
	for _, size := range []int{2000, 3 << 20} {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			time.Sleep(time.Minute)
			putVersion := func(body []byte) string {
				response := c.Servers[0].SendS3Request(http.MethodPut, largePath, body)
				require.Equal(t, http.StatusOK, response.Code)
				return largePath + "?versionId=" + response.Header().Get("X-Amz-Version-Id")
			}
			putVersion(bytes.Repeat([]byte{1}, size)) // opens the extent
			var copies []*drivetest.FS
			for _, s := range c.Servers {
				copies = append(copies, s.Drives[0].CrashClone(nil))
			}
			c.Objects[largePath] = bytes.Repeat([]byte{2}, size)
			path := putVersion(c.Objects[largePath])

			originals := exchangeCatalogs(c, copies)
			time.Sleep(10 * time.Minute)
			c.WaitUntilHealthy()
			require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)

			exchangeCatalogs(c, originals) // The marks have followed the copies.
			time.Sleep(time.Minute)
			require.NoError(t, c.GetGateway().RecoverGroup(1))
			time.Sleep(5 * time.Minute)
			c.RequireObjectsReadable()
		})
	}
}
