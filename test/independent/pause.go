package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	pauseLine      = "migration pause"
	resumeLine     = "migration resume"
	windowPrefix   = "migration window "
	openWindowLine = windowPrefix + "always"
	// pauseDelay covers the second within which a pause takes effect, and the age of a status's counters.
	pauseDelay = 3 * time.Second
	// resumeTimeout is several times the interval between two batches under paceRuns' throttle.
	resumeTimeout = 20 * time.Second
)

// runPause suspends the active run, first by a pause and then by a closed window, and records its status.
// A member node must be down meanwhile, so that cycleRuns cannot stop the run.
func runPause(o options, c *client) error {
	cli := operator{o.executable, c}
	now := time.Now().UTC()
	closedWindowLine := windowPrefix + now.Add(2*time.Hour).Format("15:04-") + now.Add(3*time.Hour).Format("15:04")
	for _, lines := range [][2]string{{pauseLine, resumeLine}, {closedWindowLine, openWindowLine}} {
		if err := cli.requireCommands(lines[0]); err != nil {
			return err
		}
		var paused runStatus
		for startTime := time.Now(); time.Since(startTime) < pauseDelay+runDuration; time.Sleep(500 * time.Millisecond) {
			paused = cli.runCommand("status").parseOutput().Run
		}
		if err := cli.requireCommands(lines[1]); err != nil {
			return err
		}
		if err := cli.waitForResumption(paused); err != nil {
			return fmt.Errorf("%s: %w", lines[1], err)
		}
	}
	return nil
}

func (o operator) waitForResumption(paused runStatus) error {
	var run runStatus
	for startTime := time.Now(); time.Since(startTime) < resumeTimeout; time.Sleep(200 * time.Millisecond) {
		run = o.runCommand("status").parseOutput().Run
		if run.RunID == paused.RunID && run.MovedVersions > paused.MovedVersions {
			return nil
		}
	}
	return fmt.Errorf("the paused run %+v moved no version within %s; last status: %+v", paused, resumeTimeout, run)
}

// checkPauses requires that a run is paused, and moves nothing, from a pause or a closed window until its reversal.
func checkPauses(commands []*command) (found violations) {
	var pause *command
	var first runStatus
	for _, c := range commands {
		switch {
		case c.isResumption():
			pause = nil
		case c.ExitCode != 0:
		case c.Line == pauseLine || strings.HasPrefix(c.Line, windowPrefix):
			pause, first = c, runStatus{}
		case c.Line == "status" && pause != nil && c.Start > pause.End+pauseDelay.Microseconds() && !overlapsResumption(c, commands):
			run := c.parseOutput().Run
			if first.RunID == 0 {
				first = run
			}
			if run.State != "paused" || run.RunID != first.RunID || run.MovedVersions != first.MovedVersions {
				found.addf("not-paused", "", "after %q at %d, the run went from %+v to %+v at %d", pause.Line, pause.End, first, run, c.Start)
			}
		}
	}
	return found
}

func (c *command) isResumption() bool { return c.Line == resumeLine || c.Line == openWindowLine }

func overlapsResumption(status *command, commands []*command) bool {
	return slices.ContainsFunc(commands, func(c *command) bool {
		return c.isResumption() && status.Start <= c.Start && c.Start <= status.End
	})
}
