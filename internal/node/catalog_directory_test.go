package node_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestDeviceErrorOnTheCatalogDirectoryFailsItsDrives(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3)
		s, catalogDevice := c.Servers[0], drivetest.NewFS()
		c.CrashServers(s)
		require.NoError(t, c.StartServerWith(s, func(config *node.Config) { config.CatalogFS = catalogDevice }))
		time.Sleep(30 * time.Second)

		catalogDevice.FailOperations()
		c.PutObjects(5, 100)
		time.Sleep(30 * time.Second)
		status, err := c.GetAgent().GetStatus(t.Context())
		require.NoError(t, err)
		index := slices.IndexFunc(status.Nodes, func(other control.NodeStatus) bool { return other.Name == s.Name })
		require.Len(t, status.Drives, 6)
		for _, reported := range status.Drives {
			require.Equal(t, reported.Node == s.Name, reported.State == control.HealthFailed, "%+v", reported)
		}
		require.True(t, slices.ContainsFunc(status.Nodes[index].Faults, func(report fault.Report) bool {
			return report.Kind == fault.KindCatalogDirectoryFailed
		}))
	})
}

func TestReplicaWhoseVoteHasMovedIsDeleted(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7}, func(t *testing.T, c *nodetest.Cluster) {
		former := c.ListCatalogVoters()[1]
		getLogSegments := func() []string { return former.Drives[0].ListFiles("catalog/log") }
		c.CrashServers(former)
		time.Sleep(9 * time.Minute)
		c.WaitUntil("the vote moves", func() bool { return !slices.Contains(c.ListCatalogVoters(), former) })
		time.Sleep(10 * time.Second)
		c.StartServers(former)
		time.Sleep(30 * time.Second)
		require.NotEmpty(t, getLogSegments())
		time.Sleep(time.Minute)
		require.Empty(t, getLogSegments())
		c.RequireObjectsReadable()
	})
}

func TestRestartWithoutTheCatalogDirectoryServesNoOlderCatalog(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			c.CrashServers(s)
			s.SSD = drivetest.NewFS()
			c.StartServers(s)
			time.Sleep(30 * time.Second)
			c.WaitUntilHealthy()
		}
		c.PutObjects(5, 100_000)

		c.CrashServers(c.Servers...)
		ssds := make([]*drivetest.FS, len(c.Servers))
		for index, s := range c.Servers {
			ssds[index], s.SSD = s.SSD, nil
		}
		c.StartServers(c.Servers...)
		time.Sleep(time.Minute)
		response := c.GetGateway().SendS3Request(http.MethodGet, "/"+nodetest.BucketName+"/key-24", nil)
		require.Equal(t, http.StatusServiceUnavailable, response.Code)

		c.CrashServers(c.Servers...)
		for index, s := range c.Servers {
			s.SSD = ssds[index]
		}
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}
