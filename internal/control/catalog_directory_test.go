package control_test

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
)

func TestDeviceErrorOnTheCatalogDirectoryFailsItsDrives(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.driveCount = 2
		c.createCluster(3)
		s, catalogDevice := c.servers[0], drivetest.NewFS()
		c.crashServers(s)
		var err error
		s.Node, err = node.Start(node.Config{
			Name: s.name, Network: c.NewHost(s.address), Join: listAddresses(c.servers), CatalogFS: catalogDevice,
			Drives: []node.DriveConfig{{Path: "/d1", FS: s.drives[0]}, {Path: "/d2", FS: s.drives[1]}},
		})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)

		catalogDevice.FailOperations()
		c.putObjects(5, 100)
		time.Sleep(30 * time.Second)
		status, err := c.getAgent().GetStatus(t.Context())
		require.NoError(t, err)
		index := slices.IndexFunc(status.Nodes, func(other control.NodeStatus) bool { return other.Name == s.name })
		require.Len(t, status.Drives, 6)
		for _, reported := range status.Drives {
			require.Equal(t, reported.Node == s.name, reported.State == control.HealthFailed, "%+v", reported)
		}
		require.True(t, slices.ContainsFunc(status.Nodes[index].Faults, func(report fault.Report) bool {
			return report.Kind == fault.KindCatalogDirectoryFailed
		}))
	})
}

func TestReplicaWhoseVoteHasMovedIsDeleted(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		former := c.listCatalogVoters()[1]
		getLogSegments := func() []string { return former.drives[0].ListFiles("catalog/log") }
		c.crashServers(former)
		time.Sleep(9 * time.Minute)
		c.waitUntil("the vote moves", func() bool { return !slices.Contains(c.listCatalogVoters(), former) })
		time.Sleep(10 * time.Second)
		c.startServers(former)
		time.Sleep(30 * time.Second)
		require.NotEmpty(t, getLogSegments())
		time.Sleep(time.Minute)
		require.Empty(t, getLogSegments())
		c.requireObjectsReadable()
	})
}

func TestRestartWithoutTheCatalogDirectoryServesNoOlderCatalog(t *testing.T) {
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		for _, s := range c.servers {
			c.crashServers(s)
			s.ssd = drivetest.NewFS()
			c.startServers(s)
			time.Sleep(30 * time.Second)
			c.waitUntilHealthy()
		}
		c.putObjects(5, 100_000)

		c.crashServers(c.servers...)
		ssds := make([]*drivetest.FS, len(c.servers))
		for index, s := range c.servers {
			ssds[index], s.ssd = s.ssd, nil
		}
		c.startServers(c.servers...)
		time.Sleep(time.Minute)
		response := c.getGateway().sendS3Request(http.MethodGet, "/"+bucketName+"/key-24", nil)
		require.Equal(t, http.StatusServiceUnavailable, response.Code)

		c.crashServers(c.servers...)
		for index, s := range c.servers {
			s.ssd = ssds[index]
		}
		c.startServers(c.servers...)
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}
