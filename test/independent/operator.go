package main

import (
	"context"
	"encoding/json"
	"log"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	commandTimeout = 3 * time.Minute
	exitRefused    = 1
	exitUnknown    = 3
)

type runStatus struct {
	RunID          int64  `json:"run_id"`
	Kind           string `json:"kind"`
	Pool           string `json:"pool"`
	State          string `json:"state"`
	TotalBytes     int64  `json:"total_bytes"`
	MovedBytes     int64  `json:"moved_bytes"`
	MovedVersions  int64  `json:"moved_versions"`
	FailedVersions int64  `json:"failed_versions"`
	SafeToPowerOff bool   `json:"safe_to_power_off"`
	Account        struct {
		Sealed, Moved, Remaining struct{ Versions, Bytes int64 }
		Deleted                  struct{ Versions, Bytes int64 } `json:"deleted_by_clients"`
		SourceDigest             string                          `json:"source_digest"`
		TargetDigest             string                          `json:"target_digest"`
	}
}

// commandOutput is the union of the JSON objects that the CLI prints.
type commandOutput struct {
	runStatus
	OperationID      string `json:"operation_id"`
	Command, Outcome string
	Health           string
	Run              runStatus
	Nodes            []struct{ Name, State string }
	Versions         []struct{ Pool string }
}

// parseOutput returns the zero value if the output is not a JSON object.
func (c *command) parseOutput() commandOutput {
	var output commandOutput
	if json.Unmarshal([]byte(c.Output), &output) != nil {
		return commandOutput{}
	}
	return output
}

func (c *command) isStart() bool { return strings.Contains(c.Line, " start") }
func (c *command) isStop() bool  { return strings.Contains(c.Line, " stop") }

// operator runs and records CLI commands.
type operator struct {
	executable string
	client     *client
}

func (o operator) runCommand(line string) *command { return o.executeCommand(&command{Line: line}) }

// executeCommand passes the endpoints in random order, so that every node handles commands.
func (o operator) executeCommand(c *command) *command {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	endpoints := slices.Clone(o.client.endpoints)
	if !strings.HasPrefix(c.Line, "cluster init") && !strings.HasPrefix(c.Line, "pool add") {
		rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	}
	process := exec.CommandContext(ctx, o.executable, append(strings.Fields(c.Line), "--json", "--endpoint", strings.Join(endpoints, ","))...)
	c.Start = getTime()
	output, err := process.Output()
	c.End, c.ExitCode, c.Output = getTime(), process.ProcessState.ExitCode(), strings.Join(strings.Fields(string(output)), " ")
	o.client.recorder.appendEvent(event{Command: c})
	if err != nil {
		log.Printf("%s: %v after %d ms: %.400s", c.Line, err, (c.End-c.Start)/1000, c.Output)
	} else if c.isStart() || c.isStop() {
		log.Printf("%s: done after %d ms", c.Line, (c.End-c.Start)/1000)
	}
	return c
}
