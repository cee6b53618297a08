package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	rebalanceStart = "rebalance start"
	reversedStart  = "decommission start pool-2"
	finalStart     = "decommission start pool-1"
	finalReport    = "migration report pool-1"
	runDuration    = 5 * time.Second
	// minMovingDuration is the least time between a run's first moved version and its stop.
	minMovingDuration = 3 * time.Second
	// moveTimeout bounds the wait for a moved version. Under a fixed rate, a run's first batches can share it for over runDuration.
	moveTimeout  = 18 * time.Second
	pollInterval = 100 * time.Millisecond
	// One run in earlyStopOdds is stopped during its first copies, unless a fault is waiting for a moved version.
	earlyStopOdds     = 5
	maxEarlyStopDelay = 300 * time.Millisecond
)

// phases lists the runs that each phase alternates between, and the time to completion that its throttle maintains.
var phases = []struct {
	name             string
	starts           []string
	remainingSeconds int64
}{
	{"rebalance", []string{rebalanceStart}, 50},
	{"reversed decommission", []string{reversedStart, rebalanceStart}, 15},
	{"decommission", []string{finalStart}, 50},
}

// scenario operates a cluster of three pools under the workload.
type scenario struct {
	operator
	workload *workload
	hold     runHold
}

// runScenario stores data on two pools. Under load it then rebalances onto a third, repeatedly
// decommissions pool-2 and reverses that, and finally decommissions pool-1.
func runScenario(o options, c *client) error {
	if len(o.pools) != 3 || o.prefixCount < 1 || o.rate < 1 {
		return fmt.Errorf("expected 3 --pool flags and positive --prefixes and --rate, got %d, %d and %d", len(o.pools), o.prefixCount, o.rate)
	}
	if o.tierEndpoint == "" {
		return errors.New("--tier is required")
	}
	s := scenario{operator{o.executable, c}, newWorkload(c, o.prefixCount), newRunHold(o.outputDirectory)}
	listServers := func(index int) string { return strings.ReplaceAll(o.pools[index], ",", " ") }
	err := s.requireCommands("cluster init "+listServers(0), "pool add "+listServers(1), rebalanceStart, "rebalance status --wait",
		"pool add "+listServers(2), "migration throttle 1MiB/s")
	if err != nil {
		return err
	}
	if err := s.workload.preload(o.preloadCount); err != nil {
		return err
	}
	if err := s.configureTier(o.tierEndpoint, listWorkloadRules()); err != nil {
		return err
	}
	log.Print("preload finished")
	stopScans := startTask(s.requestScans)
	defer stopScans()
	stopReplacing := startTask(func(ctx context.Context) { s.replaceDestroyedNodes(ctx, o.outputDirectory, o.spares) })
	stopLoad := startTask(func(ctx context.Context) { s.workload.runLoad(ctx, o.rate) })
	defer stopLoad()
	startTime := time.Now()
	for index, phase := range phases {
		log.Printf("phase %d: %s", index+1, strings.Join(phase.starts, ", "))
		stopPacing := startTask(func(ctx context.Context) { s.paceRuns(ctx, phase.remainingSeconds) })
		deadline := startTime.Add(o.duration * time.Duration(index+1) / time.Duration(len(phases)))
		s.cycleRuns(phase.starts, func() bool {
			return fileExists(filepath.Join(o.outputDirectory, fmt.Sprint("end-phase-", index+1))) || time.Now().After(deadline)
		})
		stopPacing()
	}
	stopReplacing()
	err = s.finishDecommission()
	stopLoad()
	err = errors.Join(err, s.finishExpiration())
	s.runCommand("migration failures")
	s.runCommand("migration history")
	return err
}

// startTask runs task in a goroutine. The returned function cancels it and waits for it.
func startTask(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() { cancel(); group.Wait() }
}

// paceRuns samples the status and sets the throttle in proportion to the remaining bytes,
// so that a run is always moving data and does not complete. A run whose stops are refused for long is slowed further.
func (s scenario) paceRuns(ctx context.Context, remainingSeconds int64) {
	for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		if run := s.runCommand("status").parseOutput().Run; run.State == "running" && run.TotalBytes > 0 {
			seconds := max(remainingSeconds, int64(2*run.ElapsedSeconds))
			s.runCommand(fmt.Sprintf("migration throttle %dKiB/s", max(64, run.Account.Remaining.Bytes/seconds>>10)))
		}
	}
}

// cycleRuns stops the current run and starts the next of starts, until hasEnded returns true.
func (s scenario) cycleRuns(starts []string, hasEnded func() bool) {
	for index := 0; !hasEnded(); time.Sleep(500 * time.Millisecond) {
		if !s.stopRun() {
			continue
		}
		line := starts[index%len(starts)]
		if s.runCommand(line).ExitCode != 0 {
			continue
		}
		if pool, ok := strings.CutPrefix(line, "decommission start "); ok {
			s.probePlacement(pool)
		}
		index++
		stopTime := time.Now().Add(runDuration)
		if rand.IntN(earlyStopOdds) == 0 && !s.hold.isRequested() {
			if time.Sleep(rand.N(maxEarlyStopDelay)); s.runCommand("status").parseOutput().Run.MovedVersions == 0 {
				s.stopRun()
				continue
			}
		}
		s.waitForFirstMove()
		s.keepRun(max(time.Until(stopTime), minMovingDuration))
	}
}

// waitForFirstMove returns when the run has moved a version or has ended, or after moveTimeout.
func (s scenario) waitForFirstMove() {
	for startTime := time.Now(); time.Since(startTime) < moveTimeout; time.Sleep(pollInterval) {
		run := s.runCommand("status").parseOutput().Run
		if s.hold.grant(run); run.MovedVersions > 0 || run.hasEnded() {
			return
		}
	}
}

// keepRun returns after duration, but not while the run is active and held.
func (s scenario) keepRun(duration time.Duration) {
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		if s.hold.isRequested() {
			if run := s.runCommand("status").parseOutput().Run; !run.hasEnded() {
				s.hold.grant(run)
				continue
			}
		}
		if time.Since(startTime) >= duration {
			return
		}
	}
}

func (r runStatus) hasEnded() bool { return r.State == "completed" || r.State == "failed" }

// waitForMove returns when a run has just moved versions. cycleRuns does not stop that run until the caller removes holdFileName.
func waitForMove(o options, c *client) error {
	hold := newRunHold(o.outputDirectory)
	if err := hold.request(); err != nil {
		return err
	}
	var previous runStatus
	for startTime := time.Now(); time.Since(startTime) < moveTimeout; time.Sleep(pollInterval) {
		run := operator{o.executable, c}.runCommand("status").parseOutput().Run
		if run.allowsFault(previous, hold.getRunID()) {
			log.Printf("run %d is held and moving after %d ms", run.RunID, time.Since(startTime).Milliseconds())
			return nil
		}
		previous = run
	}
	return errors.Join(fmt.Errorf("no held run moved a version within %s; last status: %+v", moveTimeout, previous), hold.release())
}

// allowsFault reports whether r is the held run and has moved a version since the status previous.
func (r runStatus) allowsFault(previous runStatus, heldRunID int64) bool {
	return previous.RunID != 0 && r.hasMovedSince(previous) && r.RunID == heldRunID
}

// stopRun reports whether no run is active afterwards.
func (s scenario) stopRun() bool {
	status := s.runCommand("status")
	run := status.parseOutput().Run
	if run.State == "failed" {
		s.runCommand("migration failures")
	}
	if run.State == "running" || run.State == "paused" || run.State == "stalled" || run.State == "failed" && run.Pool != "" {
		return s.runCommand(strings.TrimSpace(run.Kind+" stop "+run.Pool)).ExitCode == 0
	}
	return status.ExitCode == 0
}

// probePlacement writes a new key through every node, and records which pool holds it.
func (s scenario) probePlacement(drainingPool string) {
	var group sync.WaitGroup
	for _, endpoint := range *s.client.endpoints.Load() {
		group.Go(func() {
			writeID := s.workload.lastWriteID.Add(1)
			o := &operation{
				Kind: kindPut, Endpoint: endpoint, Key: fmt.Sprintf("versioned/placement/%d", writeID),
				Versioning: versioningEnabled, Sent: version{WriteID: writeID, Size: 100},
			}
			if s.client.executeOperation(o); o.isSuccess() {
				s.executeCommand(&command{Line: "object inspect " + o.Key, DrainingPool: drainingPool})
			}
		})
	}
	group.Wait()
}

// finishDecommission evicts the nodes that are still down and drains pool-1 at full speed.
func (s scenario) finishDecommission() error {
	status := s.runCommand("status").parseOutput()
	var lines, downNodes []string
	for _, node := range status.Nodes {
		if node.State == "down" {
			downNodes = append(downNodes, node.Name)
		}
	}
	if len(downNodes) > 0 {
		s.evictNodes(downNodes)
	}
	if status.Run.Pool != "pool-1" {
		s.stopRun()
	}
	if status.Run.Pool != "pool-1" || status.Run.State == "stopped" {
		lines = append(lines, finalStart)
	}
	return s.requireCommands(append(lines, "migration throttle max", "decommission status pool-1 --wait", finalReport, "status")...)
}
