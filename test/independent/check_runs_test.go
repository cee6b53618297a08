package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunThatIgnoresAPauseIsFound(t *testing.T) {
	for _, lines := range [][2]string{{pauseLine, resumeLine}, {windowPrefix + "01:00-02:00", openWindowLine}} {
		for _, test := range []struct {
			state                              string
			movedCount, expectedViolationCount int
		}{{"paused", 5, 0}, {"paused", 6, 1}, {"running", 5, 1}} {
			f := &fixture{command: map[string]*command{}}
			f.addCommand("", command{Line: lines[0]})
			f.time += pauseDelay.Microseconds()
			f.addCommand("", command{Line: "status", Output: formatStatus(1, "paused", 5)})
			f.addCommand("", command{Line: "status", Output: formatStatus(1, test.state, test.movedCount)})
			f.addCommand("", command{Line: lines[1]})
			f.addCommand("", command{Line: "status", Output: formatStatus(1, "running", 9)})
			require.Len(t, checkPauses(f.commands), test.expectedViolationCount, "%s: %+v", lines[0], test)
		}
	}
}

func TestReportThatOmitsARunIsFound(t *testing.T) {
	const firstRun, secondRun = `{"run_id": 1, "account": {"moved": {"versions": 3}}}`, `{"run_id": 2, "account": {"moved": {"versions": 4}}}`
	for _, test := range []struct {
		runs                               string
		movedCount, expectedViolationCount int
	}{{firstRun + "," + secondRun, 7, 0}, {secondRun, 4, 1}, {firstRun + "," + secondRun, 4, 1}} {
		commands := []*command{
			{Line: "status", Output: `{"run": {"run_id": 1, "pool": "pool-1", "moved_versions": 3}}`},
			{Line: finalReport, Output: fmt.Sprintf(`{"run_id": 2, "pool": "pool-1", "moved_versions": 4,
				"drain": {"sealed": {"versions": %[1]d}, "moved": {"versions": %[1]d}, "runs": [%[2]s]}}`, test.movedCount, test.runs)},
		}
		require.Len(t, checkDrain(commands), test.expectedViolationCount, "%+v", test)
	}
}
