package walk_test

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestWalkKilledAtEachStepResumesExactly(t *testing.T) {
	for _, step := range []string{"copy", "verify_data", "import", "verify_records", "remove"} {
		t.Run(step, func(t *testing.T) {
			t.Parallel() // most of the time passes while the leases of the killed writers expire
			f := startFixture(t, harness.SmallShape)
			session := f.LoadVersions(bench.Mixed(), 1500)
			f.setBreakpoint(step)
			f.MustRunCLI("decommission", "start", "pool-1")
			f.waitForBreakpoint(step)
			require.NoError(t, devcluster.KillNodes(f.Nodes...))
			f.clearBreakpoint(step)
			require.NoError(t, f.StartNodes(t.Context(), f.Nodes...))

			run, report := f.finishAndAudit(session)
			require.Equal(t, report.VersionCount, run.TotalVersions)
			require.Equal(t, report.VersionCount, run.MovedVersions)
			require.Equal(t, report.ByteCount, run.MovedBytes)
			require.Equal(t, report.VersionCount, f.getStatus().Sets[0].VersionCount)
		})
	}
}

func TestCorruptedTargetKeepsTheSourceReadableAndFailsTheRun(t *testing.T) {
	f := startFixture(t, harness.SmallShape)
	session := f.LoadVersions(bench.Small(), 1500)
	f.setBreakpoint("copy")
	f.MustRunCLI("decommission", "start", "pool-1")
	f.waitForBreakpoint("copy")
	for _, path := range f.listShardFiles("pool-2") {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("corrupted"), 100)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	f.clearBreakpoint("copy")

	require.Equal(t, 1, f.RunCLI("decommission", "status", "pool-1", "--wait").ExitCode)
	run := f.getStatus().Run
	require.EqualValues(t, "failed", run.State)
	require.Positive(t, run.FailedVersions)
	require.False(t, run.SafeToPowerOff)
	require.Contains(t, f.MustRunCLI("migration", "failures"), "stored data differs")
	var failures []admin.Failure
	require.NoError(t, json.Unmarshal([]byte(f.MustRunCLI("migration", "failures", "--json")), &failures))
	require.Len(t, failures, int(run.FailedVersions))
	require.Equal(t, clustermap.FailureUnverified, failures[0].Kind)
	f.RequireCleanAudit(session)

	f.MustRunCLI("decommission", "start", "pool-1")
	retried, _ := f.finishAndAudit(session)
	require.Equal(t, run.FailedVersions, retried.MovedVersions)
}

func TestLeaderKilledWith100000VersionsInFlight(t *testing.T) {
	const minInFlight = 100_000
	for role, getName := range map[string]func(control.ClusterStatus) string{
		"source": getSourceLeader, "target": getTargetLeader, "control": getControlLeader,
	} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, devcluster.DefaultShape)
			workload := bench.Small()
			workload.VersionsPerKey = 12_000 // few keys make few, large batches, which are all in flight at once
			session := f.LoadVersions(workload, 120_000)
			f.MustRunCLI("migration", "throttle", "max")
			f.setBreakpoint("verify_data")
			f.MustRunCLI("decommission", "start", "pool-1")
			traffic := session.StartTraffic(t.Context(), bench.TrafficOptions{Rate: 200})
			require.Eventually(t, func() bool { return f.countVersionsInFlight() >= minInFlight }, waitTimeout, 10*pollInterval)
			// Some chunks are then on both sets, and the other bodies are copied but unreferenced.
			f.setBreakpoint("import")
			f.clearBreakpoint("verify_data")
			f.waitForBreakpoint("import")
			victim, inFlight := f.findNode(getName), f.countVersionsInFlight()
			require.GreaterOrEqual(t, inFlight, minInFlight)
			t.Logf("killing %s with %d versions in flight", victim.Name, inFlight)
			require.NoError(t, victim.Kill())
			f.clearBreakpoint("import")
			require.Eventually(t, func() bool { return f.sumStepRecords("remove") > 0 }, waitTimeout, 10*pollInterval)
			require.NoError(t, f.StartNodes(t.Context(), victim))
			f.MustRunCLI("decommission", "status", "pool-1", "--wait")
			require.Zero(t, traffic.Stop().RefusalCount)

			run, report := f.finishAndAudit(session)
			require.Equal(t, run.TotalVersions, run.MovedVersions+run.DeletedVersions)
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				assert.Less(collect, float64(f.sumShardBytes("pool-2")), 1.1*1.5*float64(report.ByteCount))
			}, waitTimeout, 10*pollInterval)
		})
	}
}

// countVersionsInFlight returns the number of versions that are copied and not yet removed.
func (f *fixture) countVersionsInFlight() int {
	return f.sumStepRecords("copy") - f.sumStepRecords("remove")
}

func (f *fixture) sumStepRecords(step string) (sum int) {
	pattern := regexp.MustCompile(`poolstore_migration_step_records_total\{step="` + step + `"\} (\S+)`)
	for _, url := range f.GetURLs() {
		request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, url+"/_poolstore/metrics", nil)
		require.NoError(f.t, err)
		request.SetBasicAuth(f.AccessKey, f.SecretKey)
		response, err := http.DefaultClient.Do(request)
		require.NoError(f.t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(f.t, err)
		require.NoError(f.t, response.Body.Close())
		if match := pattern.FindSubmatch(text); match != nil {
			count, err := strconv.ParseFloat(string(match[1]), 64)
			require.NoError(f.t, err)
			sum += int(count)
		}
	}
	return sum
}
