package browser_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/console"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
	"github.com/poolstore/poolstore/test/harness"
)

// WebDriver's key codes.
const (
	keyTab        = "\ue004"
	keyEnter      = "\ue007"
	keyArrowRight = "\ue014"
)

func (b *browser) submitLogin(accessKey, secretKey string) {
	b.waitForText("body", "Sign in")
	b.typeText("#access-key", accessKey)
	b.typeText("#secret-key", secretKey+"\n")
}

func TestConsoleFollowsADecommissionOnARealCluster(t *testing.T) {
	b := startBrowser(t)
	// pool-1 has about 12 MiB. The run must outlast every step up to the node's failure, however slow the browser is.
	versionCount, rate, throttle, progress := int64(5000), 100.0, "64KiB/s", `[1-9]\.\d%`
	if *screenshotDirectory != "" { // a longer run fills the charts
		versionCount, rate, throttle, progress = 90_000, 500, "6MiB/s", `[6-9]\d\.\d%`
	}
	cluster := harness.StartCluster(t, 3, devcluster.DefaultShape)
	traffic := cluster.LoadVersions(bench.Mixed(), versionCount).StartTraffic(t.Context(), bench.TrafficOptions{Rate: rate})
	defer traffic.Stop()
	served := cluster.GetPoolNodes("pool-3")[0]
	b.openURL(served.GetURL())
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
	b.waitForText("#run", `(?s)Decommission of pool-1 \(run 2\)\s+running.*`+progress)
	b.waitForText("#usage", `STANDARD\s+[\d,]+`)
	require.NotRegexp(t, "NaN|undefined|`", b.readText("body"))
	b.saveScreenshot("console")
	cluster.MustRunCLI("migration", "pause")
	b.waitForText("#run", `(?s)paused.*poolstore migration resume`)
	b.saveScreenshot("paused")
	if *screenshotDirectory == "" {
		cluster.MustRunCLI("migration", "throttle", "4KiB/s")
	}
	cluster.MustRunCLI("migration", "resume")
	b.waitForText("#run", "running")

	// Focus survives the polls that change the page around it.
	b.runScript(`document.querySelector("#node-filter").focus()`)
	b.pressKeys(keyTab, keyArrowRight)
	second := cluster.GetPoolNodes("pool-1")[1].Name
	b.waitForChange("#run", func() { cluster.MustRunCLI("migration", "pause") })
	require.Equal(t, second+": up", b.runScript("return document.activeElement.ariaLabel"))
	b.pressKeys(keyEnter)
	b.waitForText("#drives", second+`\s.*\sup`)
	b.pressKeys(keyEnter)
	b.runScript(`document.querySelector('[data-run="2"]').focus()`)
	b.waitForChange("#history", func() { cluster.MustRunCLI("migration", "resume") })
	b.pressKeys(keyTab, keyEnter)
	b.waitForText("#report", `Rebalance \(run 1\)`)

	killed := cluster.GetPoolNodes("pool-2")[1]
	require.NoError(t, traffic.Stop().Err())
	require.NoError(t, killed.Kill())
	b.waitForText("#problems", `(?s)`+killed.Name+`.*Data is safe.*can take 1 more failure.*The run continues.*Next: `)
	b.waitForText("#drives", killed.Name+`\s.*\sdown`)
	b.waitForText("#sets", `^[^\d]*2\s+pool-2\s+degraded\s.*5/6\s+1\s`)
	b.saveScreenshot("node-down")

	cluster.MustRunCLI("migration", "throttle", "max")
	b.waitForText("#pools", `pool-1\s+retired.*\s+Safe to power off: node-1, node-2`)
	b.emulateScreen(768, 1024)
	require.True(t, b.runScript(`const box = document.querySelector("#pools .table"); return box.scrollWidth <= box.clientWidth`).(bool), "the pools fit a tablet")
	b.saveScreenshot("tablet")
	b.emulateScreen(1280, 1200)
	require.Contains(t, b.readText("#report"), "Rebalance (run 1)", "the selected report outlasts the end of the current run")
	b.sendCommand(http.MethodPost, "/refresh", object{}, nil)
	b.waitForText("#report", `Rebalance \(run 1\)`)
	b.clickElement(`[data-run="2"]`)
	b.waitForText("#report", "found pool-1 empty. It is safe to power off")
	storedUsage, _, _ := strings.Cut(cluster.MustRunCLI("bucket", "usage"), "Traffic in ") // The console shows no traffic.
	for _, line := range strings.Split(storedUsage, "\n")[1:] {
		b.waitForText("#usage", strings.Join(strings.Fields(regexp.QuoteMeta(line)), `\s+`))
	}

	token := b.runScript(`return sessionStorage.getItem("poolstore-session")`).(string)
	otherURL := cluster.GetPoolNodes("pool-3")[1].GetURL() + console.PathPrefix
	require.Equal(t, http.StatusOK, fetchStateStatus(t, otherURL, token))
	b.clickElement("#sign-out")
	require.NotContains(t, b.readText("body"), "pool-1")
	require.Eventually(t, func() bool { return fetchStateStatus(t, otherURL, token) == http.StatusUnauthorized }, waitTimeout, pollInterval)

	b.submitLogin(cluster.AccessKey, cluster.SecretKey)
	b.waitForText("#summary", "degraded")
	require.NoError(t, served.Kill())
	b.waitForText("#error", `(?s)does not answer.*unknown.*as it was \d+s ago.*Try another node: node-`)
	b.waitForText("#summary", "^unknown")
	b.saveScreenshot("unreachable")
}

func (b *browser) waitForChange(selector string, causeChange func()) {
	previous := b.readText(selector)
	causeChange()
	require.Eventually(b.t, func() bool { return b.readText(selector) != previous }, waitTimeout, pollInterval)
}

func fetchStateStatus(t *testing.T, consoleURL, token string) int {
	request, err := http.NewRequest(http.MethodGet, consoleURL+"api/state", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

// buildLargeStatus describes 5 pools of 200 nodes with 8 drives each. node-317 is
// down, and node-702 has a failed drive and a recovering one.
func buildLargeStatus() control.ClusterStatus {
	status := control.ClusterStatus{
		ClusterID: "synthetic", Health: control.Degraded, ControlLeader: "node-1",
		ProblemDetails: []control.Problem{{Severity: control.SeverityWarning, Cause: "node-317 is down", Impact: "Data is safe.", Remedy: "run `systemctl start poolstore` there"}},
		Sets: []control.SetStatus{
			{ID: 1, Pool: "pool-1", State: control.Healthy, HasArchive: true},
			{ID: 2, Pool: "pool-2", State: control.Degraded, HasArchive: true, RecoveryPointAgeSeconds: new(int64(12))},
		},
		Run: &control.RunStatus{RunID: 500, Kind: clustermap.RunDecommission, Pool: "pool-1", State: control.RunFailed, TotalVersions: 60_000_000, MovedVersions: 59_999_997, FailedVersions: 1,
			BodilessVersions: 2},
	}
	for index := range 1000 {
		node := control.NodeStatus{Name: fmt.Sprint("node-", index+1), Pool: fmt.Sprint("pool-", index/200+1), State: control.HealthUp}
		if index%200 == 0 {
			status.Pools = append(status.Pools, control.PoolStatus{Name: node.Pool, State: clustermap.PoolActive, NodeCount: 200,
				UsedBytes: int64(index+195) << 40, CapacityBytes: 1 << 50, Age: control.Age{AgeSeconds: new(0.0)}})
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
	status.Pools[0].AgeSeconds, status.Run.LostBodies.VersionCount = nil, 2
	status.Drives[701*8].State = control.HealthFailed
	status.Drives[701*8+1].State = control.HealthRecovering
	return status
}

const markupKey = `<b id="injected">a & b</b><img src=x>`

// openLargeConsole signs in over TLS to a console with buildLargeStatus, 500 runs and 1,000 failures with long keys.
// While isLeaderLost is true, the status fails as it does without a control quorum.
func openLargeConsole(t *testing.T, isLeaderLost *atomic.Bool, buckets ...admin.BucketUsage) *browser {
	b := startBrowser(t)
	keys := settingstest.BuildWithKeys(clustermap.AccessKey{ID: "admin", Secret: "secret", Permission: clustermap.PermissionAdmin},
		clustermap.AccessKey{ID: "viewer", Secret: "secret", Permission: clustermap.PermissionMetrics})
	server := httptest.NewTLSServer(console.NewHandler(console.Config{
		Sync:            func(context.Context) error { return nil },
		FetchUnknownKey: func(context.Context, string) error { return nil },
		ConfirmChanges:  func(context.Context, control.OperationKind, string) error { return nil },
		ConfirmKey:      func(context.Context, string, time.Duration) error { return nil },
		GetSettings:     func() *settings.Settings { return keys },
		GetStatus: func(context.Context) (control.ClusterStatus, error) {
			if isLeaderLost.Load() {
				return control.ClusterStatus{}, control.ErrUnavailable
			}
			return buildLargeStatus(), nil
		},
		ListRuns: func(_ context.Context, query control.RunQuery) (runs []control.RunStatus, _ error) {
			if query.ID > 500 {
				return nil, nil
			} else if query.ID != 0 {
				return []control.RunStatus{{RunID: query.ID, Kind: clustermap.RunDecommission, Pool: "pool-1", State: control.RunFailed}}, nil
			}
			for index := range cmp.Or(query.Limit, 500) {
				runs = append(runs, control.RunStatus{RunID: clustermap.RunID(500 - index), Kind: clustermap.RunDecommission, Pool: "pool-1", State: control.RunFailed})
			}
			return runs, nil
		},
		GetUsage: func(context.Context, admin.UsageQuery) (admin.Usage, error) {
			if len(buckets) == 0 {
				return admin.Usage{}, errors.New("the usage is unknown")
			}
			return admin.Usage{Buckets: slices.Clone(buckets), IsExact: true}, nil
		},
		GetScrubStatuses: func(_ context.Context, sets []clustermap.SetID) []admin.ScrubStatus {
			return []admin.ScrubStatus{{Set: sets[0], Pool: "pool-4", Rebuilding: true, PendingExtents: 250, TotalExtents: 1000, RepairedBytes: 3 << 30}}
		},
		ListBacklogs: func(context.Context) ([]admin.QueueBacklog, []clustermap.SetID) {
			backlog := admin.BacklogInfo{Count: 1200, AgeSeconds: 90, IsFull: true, LastError: markupKey}
			return []admin.QueueBacklog{{Kind: record.KindChange, BucketBacklog: admin.BucketBacklog{Bucket: "videos", BacklogInfo: backlog}}}, []clustermap.SetID{7}
		},
		SampleLatency: func(context.Context) (int64, time.Duration) { return 0, 0 },
		Now:           time.Now,
		ListFailures: func(context.Context, admin.FailureCursor) (admin.FailurePage, error) {
			failure := admin.Failure{Bucket: "videos", Key: markupKey + "\u202e\u200b" + strings.Repeat("masters/", 20), VersionID: strings.Repeat("0", 32), Cause: markupKey}
			return admin.FailurePage{Failures: slices.Repeat([]admin.Failure{failure}, 1000)}, nil
		},
	}))
	t.Cleanup(server.Close)
	b.openURL(server.URL + console.PathPrefix)
	b.submitLogin("admin", "secret")
	b.waitForText("#failures", regexp.QuoteMeta(markupKey+`\u202e\u200b`))
	return b
}

func TestConsoleShowsAThousandNodesAndKeepsKeysAsText(t *testing.T) {
	var isLeaderLost atomic.Bool
	b := openLargeConsole(t, &isLeaderLost)
	require.Zero(t, b.countElements("#injected, #failures img"))
	require.NotRegexp(t, "(?i)safe to power off|Keep its nodes|`", b.readText("body"))
	require.Equal(t, []int{998, 1, 1}, []int{b.countElements(".tile.good"), b.countElements(".tile.warning"), b.countElements(".tile.bad")})
	require.Equal(t, 5, b.countElements(`.tile[tabindex="0"]`))
	require.Equal(t, 10, b.countElements("#drives tbody tr"))
	require.Regexp(t, `(?s)node-702:/mnt/disk1\s+75\.0%\s+rebuilding: 250 extents queued, 3\.0 GiB written`, b.readText("#rebuilds"))
	require.Regexp(t, `(?s)pool-2\s+degraded.*12s ago.*pool-1\s+healthy.*unknown`, b.readText("#sets"))
	require.Regexp(t, `(?s)do not answer: 7.*videos\s+second site\s+1,200 changes\s+1m30s\s+refused\s+`+regexp.QuoteMeta(markupKey), b.readText("#backlogs"))
	require.Regexp(t, `(?s)pool-1\s.*\sunknown\s.*pool-5\s.*97\.2%`, b.readText("#pools"))
	require.Equal(t, 1, b.countElements("#pools progress.warning"))
	require.Contains(t, b.readText("#usage"), "unknown")
	require.Regexp(t, `(?s)59,999,997 of 60,000,000 moved.*1 failed, 2 lost.*Lost\s+the bodies of 2 versions`, b.readText("#run"))
	b.saveScreenshot("thousand-nodes")
	b.clickElement(`[data-node="node-7"]`)
	require.Equal(t, 8, b.countElements("#drives tbody tr"))

	b.clickElement("#older-runs")
	b.waitForText("#history", `\(run 1\)`)
	b.clickElement(`[data-run="1"]`)
	b.waitForText("#report", `\(run 1\)`)

	isLeaderLost.Store(true)
	b.waitForText("#summary", "^unknown")
	isLeaderLost.Store(false)
	b.waitForText("#summary", "^degraded")
}

// leastContrastScript returns the least WCAG contrast ratio of the elements that have a tinted background.
const leastContrastScript = `
	const canvas = new OffscreenCanvas(1, 1).getContext("2d");
	const getLuminance = (color) => {
		canvas.fillStyle = color;
		canvas.fillRect(0, 0, 1, 1);
		const [r, g, b] = [...canvas.getImageData(0, 0, 1, 1).data].map((value) => ((value / 255 + 0.055) / 1.055) ** 2.4);
		return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
	};
	return Math.min(...["good", "busy", "warning", "bad", "neutral"].flatMap((tone) => ["badge", "notice", "tile"].map((kind) => {
		const element = Object.assign(document.createElement("span"), { className: kind + " " + tone });
		const style = getComputedStyle(document.body.appendChild(element));
		const ratio = getLuminance(style.color) / getLuminance(style.backgroundColor);
		element.remove();
		return Math.max(ratio, 1 / ratio);
	})));`

func TestConsoleIsReadableOnAPhoneInBothThemes(t *testing.T) {
	b := openLargeConsole(t, new(atomic.Bool))
	b.emulatePhone()
	require.EqualValues(t, 390, b.runScript("return document.documentElement.scrollWidth"))
	require.Less(t, b.runScript("return document.body.offsetHeight"), 9000.0)
	require.Greater(t, b.runScript(`return document.querySelector("#failures td.text").offsetWidth`), 300.0)
	b.saveScreenshot("phone")
	for _, theme := range []string{"light", "dark"} {
		b.sendDevToolsCommand("Emulation.setEmulatedMedia", object{"features": []object{{"name": "prefers-color-scheme", "value": theme}}})
		require.GreaterOrEqual(t, b.runScript(leastContrastScript), 4.5, theme)
	}
}

func (b *browser) emulatePhone() { b.emulateScreen(390, 844) }

func (b *browser) emulateScreen(width, height int) {
	b.sendDevToolsCommand("Emulation.setDeviceMetricsOverride", object{"width": width, "height": height, "deviceScaleFactor": 1, "mobile": true})
}

// isOnScreen reports whether the centre of an element is in the viewport, and nothing covers it.
func (b *browser) isOnScreen(selector string) bool {
	return b.runScript(`const element = document.querySelector(arguments[0]), box = element.getBoundingClientRect();
		return element.contains(document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2))`, selector).(bool)
}

func TestConsoleKeepsPoolsSelectionFocusAndErrorsVisibleOnAPhone(t *testing.T) {
	var isLeaderLost atomic.Bool
	b := openLargeConsole(t, &isLeaderLost)
	b.emulatePhone()
	assert.Zero(t, b.runScript(`const box = document.querySelector("#pools .table"); return box.scrollHeight - box.clientHeight`))

	b.runScript(`document.querySelector("#older-runs").focus()`)
	b.pressKeys(keyEnter)
	b.waitForText("#history", `\(run 1\)`)
	assert.Equal(t, "490", b.runScript("return document.activeElement.dataset.run"))
	b.clickElement(`[data-run="490"]`)
	b.waitForText("#report", `\(run 490\)`)
	assert.True(t, b.isOnScreen("#report h2"))
	assert.Equal(t, 1, b.countElements(`[data-run="490"][aria-current="true"]`))

	isLeaderLost.Store(true)
	b.waitForText("#summary", "^unknown")
	assert.True(t, b.isOnScreen("#error"))
}

func TestConsoleSortsBucketsByTheirSizeInAllTiers(t *testing.T) {
	newBucket := func(name string, localBytes, coldBytes int64) admin.BucketUsage {
		return admin.BucketUsage{Bucket: name, Tiers: []admin.TierUsage{
			{Tier: "STANDARD", UsageCounts: admin.UsageCounts{Bytes: localBytes}},
			{Tier: "COLD", UsageCounts: admin.UsageCounts{Bytes: coldBytes}},
		}, UsageCounts: admin.UsageCounts{Bytes: localBytes + coldBytes}}
	}
	buckets := []admin.BucketUsage{newBucket("clips", 300, 100), newBucket("masters", 200, 700)}
	b := openLargeConsole(t, new(atomic.Bool), append(buckets, slices.Repeat([]admin.BucketUsage{newBucket("proxies", 1, 1)}, 20)...)...)
	require.NotZero(t, b.runScript(`const box = document.querySelector("#usage .table"); box.scrollTop = 500; return box.scrollTop`))
	require.Regexp(t, `(?s)clips\s+\(all\)[\s0]+400 B.*masters\s+\(all\)[\s0]+900 B`, b.readText("#usage"))
	b.clickElement("#bucket-order")
	b.waitForText("#usage", `(?s)masters.*clips`)
	require.Zero(t, b.runScript(`return document.querySelector("#usage .table").scrollTop`))
	b.saveScreenshot("buckets")
}

func TestChartsUseUTCAndDrawNoLineAcrossAnOutage(t *testing.T) {
	b := openLargeConsole(t, new(atomic.Bool))
	b.sendDevToolsCommand("Emulation.setTimezoneOverride", object{"timezoneId": "Asia/Tokyo"})
	require.Equal(t, []any{2.0, "12:00:00 UTC"}, b.runScript(`return import("./charts.js").then(({ renderCharts }) => {
		const samples = ["00", "02", "04", "24", "26"].map((second) => ({ time: "2027-01-01T12:00:" + second + "Z", versions_per_second: 5 }));
		const [chart] = renderCharts({ samples });
		return [chart.querySelectorAll("polyline").length, chart.querySelector('[text-anchor="start"]').textContent];
	})`))
}
