package browser_test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/console"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func (b *browser) submitLogin(accessKey, secretKey string) {
	b.waitForText("body", "Sign in")
	b.typeText("#access-key", accessKey)
	b.typeText("#secret-key", secretKey+"\n")
}

func TestConsoleFollowsADecommissionOnARealCluster(t *testing.T) {
	b := startBrowser(t)
	versionCount, rate, throttle, progress := int64(5000), 100.0, "512KiB/s", `[1-9]\.\d%`
	if *screenshotDirectory != "" { // a longer run fills the charts
		versionCount, rate, throttle, progress = 90_000, 500, "6MiB/s", `[6-9]\d\.\d%`
	}
	cluster := harness.StartCluster(t, 3, devcluster.DefaultShape)
	traffic := cluster.LoadVersions(bench.Mixed(), versionCount).StartTraffic(t.Context(), bench.TrafficOptions{Rate: rate})
	defer traffic.Stop()
	served := cluster.GetPoolNodes("pool-3")[0]
	b.openURL(served.GetURL() + console.PathPrefix)
	b.submitLogin(cluster.AccessKey, "wrong")
	b.waitForText("#error", "secret key is wrong")
	require.NotContains(t, b.readText("body"), "pool-1")
	b.saveScreenshot("login")
	b.submitLogin(cluster.AccessKey, cluster.SecretKey)
	b.waitForText("#summary", "healthy")
	b.waitForText("#charts", `p99\s+[\d.]+ m?s`)

	cluster.MustRunCLI("migration", "throttle", throttle)
	cluster.MustRunCLI("decommission", "start", "pool-1")
	b.waitForText("#pools", `pool-1\s+draining`)
	b.waitForText("#run", `(?s)Decommission of pool-1\s+running.*`+progress)
	require.NotRegexp(t, "NaN|undefined", b.readText("body"))
	b.saveScreenshot("console")

	cluster.MustRunCLI("migration", "throttle", "max")
	b.waitForText("#report", "pool-1 is empty. It is safe to power off")
	b.clickElement(`[data-run="1"]`)
	b.waitForText("#report", "Report of run 1")
	require.NoError(t, traffic.Stop().Err())
	killed := cluster.GetPoolNodes("pool-2")[1]
	require.NoError(t, killed.Kill())
	b.waitForText("#drives", killed.Name+`\s.*\sdown`)
	b.saveScreenshot("node-down")

	require.NoError(t, served.Kill())
	b.waitForText("#error", "Cannot update")
	b.clickElement("#sign-out")
	require.NotContains(t, b.readText("body"), "pool-1")
}

// buildLargeStatus describes 5 pools of 200 nodes with 8 drives each. node-317 is
// down, and node-702 has a failed drive.
func buildLargeStatus() control.ClusterStatus {
	status := control.ClusterStatus{
		ClusterID: "synthetic", Health: control.Degraded, ControlLeader: "node-1", Problems: []string{"node-317 is down"},
		Sets: []control.SetStatus{{ID: 1, State: control.Degraded}},
		Run:  &control.RunStatus{RunID: 1, Pool: "pool-1", State: control.RunFailed, TotalVersions: 60_000_000, MovedVersions: 59_999_999, FailedVersions: 1},
	}
	for index := range 1000 {
		node := control.NodeStatus{Name: fmt.Sprint("node-", index+1), Pool: fmt.Sprint("pool-", index/200+1), State: control.HealthUp}
		if index%200 == 0 {
			status.Pools = append(status.Pools, control.PoolStatus{Name: node.Pool, State: clustermap.PoolActive, NodeCount: 200, UsedBytes: int64(index+90) << 40, CapacityBytes: 1 << 50})
		}
		if node.Name == "node-317" {
			node.State = control.HealthDown
		} else {
			status.Pools[index/200].NodesUp++
		}
		status.Nodes = append(status.Nodes, node)
		for drive := range 8 {
			status.Drives = append(status.Drives, control.DriveStatus{Node: node.Name, Pool: node.Pool, Set: 1, Path: fmt.Sprint("/mnt/disk", drive), State: node.State})
		}
	}
	status.Drives[701*8].State = control.HealthFailed
	return status
}

func TestConsoleShowsAThousandNodesAndKeepsKeysAsText(t *testing.T) {
	const markupKey = `<b id="injected">a & b</b><img src=x>`
	b := startBrowser(t)
	settings := &clustermap.Settings{Keys: map[string]*clustermap.AccessKey{"admin": {ID: "admin", Secret: "secret", Permission: clustermap.PermissionAdmin}}}
	server := httptest.NewServer(console.NewHandler(console.Config{
		GetSettings:   func() *clustermap.Settings { return settings },
		GetStatus:     func(context.Context) (control.ClusterStatus, error) { return buildLargeStatus(), nil },
		ListRuns:      func(context.Context, control.RunQuery) ([]control.RunStatus, error) { return nil, nil },
		SampleLatency: func(context.Context) (int64, time.Duration) { return 0, 0 },
		Now:           time.Now,
		ListFailures: func(context.Context, admin.FailureCursor) (admin.FailurePage, error) {
			return admin.FailurePage{Failures: []admin.Failure{{Bucket: "videos", Key: markupKey, Cause: markupKey}}}, nil
		},
	}))
	defer server.Close()
	b.openURL(server.URL + console.PathPrefix)
	b.submitLogin("admin", "secret")
	b.waitForText("#failures", regexp.QuoteMeta(markupKey))
	require.Zero(t, b.countElements("#injected, #failures img"))
	require.NotContains(t, b.readText("#report"), "safe to power off")
	require.Equal(t, []int{998, 1, 1}, []int{b.countElements(".tile.good"), b.countElements(".tile.warning"), b.countElements(".tile.bad")})
	require.Equal(t, 9, b.countElements("#drives tbody tr"))
	b.saveScreenshot("thousand-nodes")
	b.clickElement(`[data-node="node-7"]`)
	require.Equal(t, 8, b.countElements("#drives tbody tr"))
}
