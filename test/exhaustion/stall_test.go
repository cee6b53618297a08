package exhaustion_test

import (
	"errors"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/s3client"
	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestHungDeviceIsNamedAndDoesNotStopAMove(t *testing.T) {
	for name, getVolume := range map[string]func(*cluster, *devcluster.Node) *volume.Volume{
		"disk": (*cluster).getDrive, "SSD": (*cluster).getSSD,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, largeVolumeBytes, largeVolumeBytes)
			c.addPool()
			c.MustRunCLI("migration", "throttle", "1KiB/s")
			c.MustRunCLI("decommission", "start", "pool-1")
			node := c.GetPoolNodes("pool-2")[1]
			stopTraffic, hung := c.startTraffic(nil), getVolume(c, node)
			require.NoError(t, hung.Freeze())
			for _, problem := range c.waitForProblem("drive_hung", hung.Directory, `\w`) {
				require.NotEqual(t, control.ProblemNodeDown, problem.Kind, "%v", problem)
				require.Subset(t, []string{node.Name}, problem.Nodes, "a healthy node is blamed: %v", problem)
			}
			require.NoError(t, hung.Thaw())
			c.MustRunCLI("migration", "throttle", "max")
			c.MustRunCLI("decommission", "status", "pool-1", "--wait")
			c.WaitUntilHealthy(conditionTimeout)
			stopTraffic()
			require.NoError(t, devcluster.KillNodes(c.GetPoolNodes("pool-1")...))
			c.RequireCleanAudit(c.session)
		})
	}
}

func TestIdleConnectionsBeyondTheDescriptorLimitFailNoVersion(t *testing.T) {
	const connectionCount = 1100
	c := startCluster(t, largeVolumeBytes, largeVolumeBytes, "ulimit -n 1024")
	c.addPool()
	var connections []net.Conn
	closeConnections := func() {
		for _, conn := range connections {
			require.NoError(t, conn.Close())
		}
		connections = nil
	}
	defer closeConnections()
	for _, node := range c.GetPoolNodes("pool-1") {
		for range connectionCount {
			conn, err := net.Dial("tcp", node.Endpoint)
			require.NoError(t, err)
			connections = append(connections, conn)
		}
	}
	require.NoError(t, c.session.SetEndpoints(devcluster.ListURLs(c.GetPoolNodes("pool-2"))))
	stopTraffic := c.startTraffic(nil)
	c.waitForProblem("connection_limit", `connections`, `(?i)ulimit|NOFILE|limit`)
	c.retireFirstPool()
	stopTraffic()
	closeConnections()
	c.RequireCleanAudit(c.session)
}

func TestHungTierIsNamedAndDelaysOnlyItsOwnReads(t *testing.T) {
	const tieredReadCount = 300
	c := startCluster(t, largeVolumeBytes, largeVolumeBytes)
	remote := &cluster{Cluster: harness.StartCluster(t, 1, harness.SmallShape), t: t}
	require.NoError(t, remote.sendProbe(http.MethodPut, "", nil))
	result := harness.RunCLI(t, append(c.GetCLIEnvironment(),
		"POOLSTORE_TIER_ACCESS_KEY="+remote.AccessKey, "POOLSTORE_TIER_SECRET_KEY="+remote.SecretKey),
		"tier", "add", "COLD", "--url", remote.Nodes[0].GetURL(), "--bucket", probeBucket)
	require.Zero(t, result.ExitCode, result.Stderr)
	c.storeTieredObject("tiered")

	stopTraffic := c.startTraffic(nil)
	require.NoError(t, remote.Nodes[0].Pause())
	statuses := make(chan error, tieredReadCount)
	for range tieredReadCount {
		go func() { statuses <- c.sendProbe(http.MethodGet, "tiered", nil) }()
	}
	c.waitForProblem("tier_unavailable", "COLD", `\w`)
	for range tieredReadCount {
		require.ErrorContains(t, <-statuses, "503")
	}
	require.NoError(t, remote.Nodes[0].Resume())
	c.WaitUntilHealthy(conditionTimeout)
	c.waitUntil("the tiered object is read", func() error { return c.sendProbe(http.MethodGet, "tiered", nil) })
	stopTraffic()
}

func (c *cluster) storeTieredObject(key string) {
	c.t.Helper()
	conn := c.connect()
	defer conn.Close()
	require.NoError(c.t, sendProbe(conn, http.MethodPut, key, make([]byte, 4<<20)))
	_, err := conn.Exchange(
		s3client.Request{Method: http.MethodPut, Bucket: probeBucket, Query: []s3client.Field{{Name: "lifecycle"}}},
		"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>"+
			"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>",
	)
	require.NoError(c.t, err)
	c.MustRunCLI("lifecycle", "scan")
	c.waitUntil("the object is tiered", func() error {
		response, err := conn.Do(&s3client.Request{Method: http.MethodHead, Bucket: probeBucket, Key: key})
		if err == nil && string(response.GetHeader("x-amz-storage-class")) != "COLD" {
			err = errors.New("it has no storage class")
		}
		return err
	})
}
