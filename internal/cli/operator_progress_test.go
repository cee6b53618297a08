package cli

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
)

func buildRunningStatus() control.RunStatus {
	return control.RunStatus{RunID: 1, State: control.RunRunning, TotalVersions: 40000, MovedVersions: 19000, DeletedVersions: 1000,
		Progress: 0.5, VersionsPerSecond: 250, BytesPerSecond: 5 << 20, ETASeconds: new(80.0)}
}

func TestProgressBarFitsTheTerminal(t *testing.T) {
	require.Equal(t, "[#####-----]  50.0%  20,000/40,000 versions  250/s  ETA 1m20s  5.0 MiB/s", formatProgressBar(buildRunningStatus(), 80))
	for width := range 200 {
		require.LessOrEqual(t, len(formatProgressBar(buildRunningStatus(), width)), width)
	}
}

func TestPlainProgressReportsEachConditionOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		progress, run := newProgressDisplay(&output), buildRunningStatus()
		pollForTwoSeconds := func(pollErr error) {
			for range 10 {
				progress.showStatus(run, pollErr)
				time.Sleep(200 * time.Millisecond)
			}
		}
		pollForTwoSeconds(nil)
		pollForTwoSeconds(errors.New("no endpoint answers"))
		run.State, run.Message = control.RunStalled, "waiting for set 2"
		pollForTwoSeconds(nil)
		require.NotContains(t, output.String(), "\r")
		require.Equal(t, 1, strings.Count(output.String(), "no endpoint answers"))
		require.Equal(t, 1, strings.Count(output.String(), "stalled: waiting for set 2"))
		require.Equal(t, 4, strings.Count(output.String(), "versions"), "one line a second while the cluster answers")
	})
}
