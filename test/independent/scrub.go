package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"
)

const (
	scrubStart   = "scrub start"
	scrubStatus  = "scrub status"
	scrubTimeout = time.Minute
)

// setStatus is one element of the output of scrubStatus.
type setStatus struct {
	Set                  int
	State                string
	IsRebuilding         bool  `json:"rebuilding"`
	OfflineDrives        int   `json:"offline_drives"`
	CheckedBytes         int64 `json:"checked_bytes"`
	CorruptShards        int   `json:"corrupt_shards"`
	UnrecoverableExtents int   `json:"unrecoverable_extents"`
}

func (s setStatus) lacksScrub() bool { return s.State != "completed" || s.CheckedBytes == 0 }

// awaitsRebuild is false for a set with evicted drives, whose rebuild cannot end.
func (s setStatus) awaitsRebuild() bool {
	return s.State == "unknown" || s.IsRebuilding && s.OfflineDrives == 0
}

// parseSets returns nil if the command failed.
func (c *command) parseSets() (sets []setStatus) {
	if json.Unmarshal([]byte(c.Output), &sets) != nil {
		return nil
	}
	return sets
}

// runScrub scrubs every set once the cluster reports no rebuild. The audit reads only the shards
// that it needs, so it cannot find a shard that a rebuild left incomplete on another drive.
func runScrub(o options, c *client) error {
	cli := operator{o.executable, c}
	if err := cli.waitForSets("rebuild", setStatus.awaitsRebuild); err != nil {
		return err
	}
	if err := cli.requireCommands(scrubStart); err != nil {
		return err
	}
	return cli.waitForSets("scrub", setStatus.lacksScrub)
}

// waitForSets polls until isPending is false for every set.
func (o operator) waitForSets(activity string, isPending func(setStatus) bool) error {
	for startTime := time.Now(); ; time.Sleep(time.Second) {
		status := o.runCommand(scrubStatus)
		if sets := status.parseSets(); len(sets) > 0 && !slices.ContainsFunc(sets, isPending) {
			return nil
		}
		if time.Since(startTime) > scrubTimeout {
			return fmt.Errorf("the %s did not end within %s: %s", activity, scrubTimeout, status.Output)
		}
	}
}

// checkScrubs requires a completed scrub that found no damage. No injected fault corrupts synced data.
func checkScrubs(commands []*command) (found violations) {
	var sets []setStatus
	for _, c := range commands {
		if c.Line == scrubStatus {
			sets = c.parseSets()
		}
	}
	if len(sets) == 0 || slices.ContainsFunc(sets, setStatus.lacksScrub) {
		found.addf("scrub-incomplete", "", "the last `%s` gave %+v", scrubStatus, sets)
	}
	for _, set := range sets {
		if set.CorruptShards > 0 || set.UnrecoverableExtents > 0 {
			found.addf("damaged-shard", "", "%+v", set)
		}
	}
	return found
}
