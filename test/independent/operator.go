package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	commandTimeout = 5 * time.Minute
	exitRefused    = 1
	exitUnknown    = 3
)

type versionCounts struct {
	Versions, Markers, Bytes int64
	TieredVersions           int64 `json:"tiered_versions"`
}

func (c versionCounts) add(other versionCounts) versionCounts {
	return versionCounts{c.Versions + other.Versions, c.Markers + other.Markers, c.Bytes + other.Bytes, c.TieredVersions + other.TieredVersions}
}

type runStatus struct {
	RunID          int64     `json:"run_id"`
	Kind           string    `json:"kind"`
	Pool           string    `json:"pool"`
	State          string    `json:"state"`
	ElapsedSeconds float64   `json:"elapsed_seconds"`
	TotalBytes     int64     `json:"total_bytes"`
	MovedBytes     int64     `json:"moved_bytes"`
	MovedVersions  int64     `json:"moved_versions"`
	FailedVersions int64     `json:"failed_versions"`
	SafeToPowerOff bool      `json:"safe_to_power_off"`
	StartTime      time.Time `json:"start_time"`
	Account        runAccount
}

type runAccount struct {
	Sealed, Moved, Remaining versionCounts
	Deleted                  versionCounts `json:"deleted_by_clients"`
	Lost                     versionCounts `json:"lost_with_abandoned_sets"`
	SourceDigest             string        `json:"source_digest"`
	TargetDigest             string        `json:"target_digest"`
}

// hasMovedSince reports whether r is active and has moved a version since the status earlier.
func (r runStatus) hasMovedSince(earlier runStatus) bool {
	if earlier.RunID < r.RunID {
		earlier = runStatus{RunID: r.RunID}
	}
	return r.State == "running" && r.RunID == earlier.RunID && r.MovedVersions > earlier.MovedVersions && r.Account.Remaining.Versions > 0
}

// commandOutput is the union of the JSON objects that the CLI prints.
type commandOutput struct {
	runStatus
	OperationID      string `json:"operation_id"`
	Command, Outcome string
	Health           string
	Run              runStatus
	Nodes            []struct{ Name, State, Endpoint string }
	Drives           []struct {
		Node, Pool string
		Set        int
	}
	Pools    []poolOutput
	Versions []struct{ Pool string }
	Drain    struct {
		runAccount
		Changed versionCounts `json:"changed_between_runs"`
		Runs    []runStatus
	}
}

// poolOutput is an object in the cluster's status, and only a name in that of a run.
type poolOutput struct {
	Name         string
	ParityShards int `json:"parity_shards"`
}

// UnmarshalJSON implements json.Unmarshaler.
func (p *poolOutput) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &p.Name) == nil {
		return nil
	}
	type fields poolOutput
	return json.Unmarshal(data, (*fields)(p))
}

// parseOutput returns the zero value if the output is not a JSON object.
func (c *command) parseOutput() commandOutput {
	var output commandOutput
	if json.Unmarshal([]byte(c.Output), &output) != nil {
		return commandOutput{}
	}
	return output
}

func (c *command) isStart() bool { return c.isRunCommand("start") }
func (c *command) isStop() bool  { return c.isRunCommand("stop") }

func (c *command) isRunCommand(verb string) bool {
	return strings.HasPrefix(c.Line, "rebalance "+verb) || strings.HasPrefix(c.Line, "decommission "+verb)
}

// operator runs and records CLI commands.
type operator struct {
	executable string
	client     *client
}

func (o operator) runCommand(line string) *command { return o.executeCommand(&command{Line: line}) }

func (o operator) requireCommands(lines ...string) error {
	for _, line := range lines {
		if c := o.runCommand(line); c.ExitCode != 0 {
			return fmt.Errorf("%s: exit status %d: %s", line, c.ExitCode, c.Output)
		}
	}
	return nil
}

// executeCommand passes the endpoints in random order, so that every node handles commands.
func (o operator) executeCommand(c *command) *command {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	endpoints := slices.Clone(*o.client.endpoints.Load())
	if !strings.HasPrefix(c.Line, "cluster init") && !strings.HasPrefix(c.Line, "pool add") {
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	}
	process := exec.CommandContext(ctx, o.executable, append(strings.Fields(c.Line), "--json", "--endpoint", strings.Join(endpoints, ","))...)
	c.Start = getTime()
	output, err := process.Output()
	c.End, c.ExitCode, c.Output = getTime(), process.ProcessState.ExitCode(), strings.Join(strings.Fields(string(output)), " ")
	o.client.recorder.appendEvent(event{Command: c})
	if err != nil && !strings.HasPrefix(c.Line, "node check") {
		log.Printf("%s: %v after %d ms: %.400s", c.Line, err, (c.End-c.Start)/1000, c.Output)
	} else if c.isStart() || c.isStop() {
		log.Printf("%s: done after %d ms", c.Line, (c.End-c.Start)/1000)
	}
	return c
}
