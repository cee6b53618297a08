package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"

	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/control"
)

// minServingPools is how many pools remain when a decommission completes.
const minServingPools = 2

// maxMovedRatio bounds what a run moves without faults, relative to its plan and the clients' requests.
const maxMovedRatio = 1.25

type pool struct{ Name, State string }

// command is a start or a stop.
type command struct {
	move  target.Move
	start bool
}

func (c command) String() string {
	return fmt.Sprintf("%s %s %s", c.move.GetName(), map[bool]string{true: "start", false: "stop"}[c.start], c.move.Pool)
}

// clusterState is what the operator sees.
type clusterState struct {
	serving, retired []string
	move             target.Move // the rebalance, unless a pool is draining
	status           target.MoveStatus
}

func (s clusterState) isMoving() bool {
	return s.status.State == "running" || s.status.State == "stalled"
}

func (r *runner) readState(ctx context.Context) (state clusterState, err error) {
	err = target.RetryUntil(ctx, recoveryTimeout, func() error {
		var pools []pool
		output, err := r.cli.Run(ctx, "pool", "list", "--json")
		if err != nil {
			return err
		}
		if err := json.Unmarshal(output, &pools); err != nil {
			return err
		}
		state = clusterState{}
		for _, current := range pools {
			if current.State == "retired" {
				state.retired = append(state.retired, current.Name)
				continue
			}
			state.serving = append(state.serving, current.Name)
			if current.State == "draining" {
				state.move.Pool = current.Name
			}
		}
		if slices.ContainsFunc(pools, func(p pool) bool { return p.State == "draining" || p.State == "rebalancing" }) {
			state.status, err = r.cli.GetMoveStatus(ctx, state.move)
		}
		return err
	})
	return state, err
}

// chooseCommand stops a running move, which reverses a decommission, or starts one.
func (r *runner) chooseCommand(state clusterState) command {
	next := command{move: state.move, start: !state.isMoving()}
	if state.status.State == "" && len(state.serving) > minServingPools && r.adaptive.IntN(3) > 0 {
		next.move.Pool = state.serving[r.adaptive.IntN(len(state.serving))]
	}
	return next
}

func (r *runner) sendCommand(ctx context.Context, next command) (err error) {
	if next.start {
		err = r.cli.StartMove(ctx, next.move)
	} else {
		err = r.cli.StopMove(ctx, next.move)
	}
	if err == nil {
		r.Log.Printf("  %v: accepted", next)
	} else {
		r.Log.Printf("  %.200q", err)
	}
	return err
}

// expectRefusal checks that a start or stop needs every node: sent while one
// is unreachable, it must not succeed, and a refusal must change nothing. It
// returns the second check, to be run after the fault has ended.
func (r *runner) expectRefusal(ctx context.Context, before clusterState) (checkUnchanged func() error, err error) {
	next := r.chooseCommand(before)
	commandErr := r.sendCommand(ctx, next)
	exit, _ := errors.AsType[*exec.ExitError](commandErr)
	// A rebalance of a balanced cluster, and a stop of a run that has just ended, may succeed by doing nothing.
	if commandErr == nil && next.start && next.move.Pool != "" {
		return nil, fmt.Errorf("%v succeeded while a node was unreachable", next)
	}
	return func() error {
		if commandErr != nil && (exit == nil || exit.ExitCode() != 1) {
			return nil // The outcome is unknown: the command may be completed after the fault.
		}
		after, err := r.readState(ctx)
		if err != nil {
			return err
		}
		changed := after.isMoving()
		if !next.start {
			status, err := r.cli.GetMoveStatus(ctx, next.move)
			changed = err == nil && status.State == "stopped"
		}
		if changed {
			return fmt.Errorf("%v took effect although a node was unreachable (its result: %v)", next, commandErr)
		}
		r.refusalCount++
		return nil
	}, nil
}

// checkRunHasNotFailed precedes the next start, which would hide a failed run. No injected fault may fail one.
func (r *runner) checkRunHasNotFailed(ctx context.Context) error {
	var status control.ClusterStatus
	err := target.RetryUntil(ctx, recoveryTimeout, func() (err error) {
		status, err = r.cli.GetStatus(ctx)
		return err
	})
	if err == nil && status.Run != nil && status.Run.State == control.RunFailed {
		return fmt.Errorf("the %s has failed: %s", status.Run.Kind, status.Run.Message)
	}
	return err
}

// completeMove starts the move unless it is running, and requires that it completes.
func (r *runner) completeMove(ctx context.Context, move target.Move) error {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	plannedCount, requestsBefore := int64(0), r.session.GetProgress()
	err := target.RetryUntil(ctx, recoveryTimeout, func() error {
		state, err := r.readState(ctx)
		if err == nil && slices.Contains(state.retired, move.Pool) {
			state.status, err = r.cli.GetMoveStatus(ctx, move)
		}
		if err == nil && state.isMoving() && state.move.Pool != move.Pool {
			return fmt.Errorf("the %s is still running", state.move.GetName())
		}
		plannedCount = state.status.TotalVersions
		if err != nil || state.isMoving() || slices.Contains(state.retired, move.Pool) {
			return err
		}
		plan, err := r.cli.PlanMove(ctx, move)
		if err != nil {
			return err
		}
		plannedCount = plan.TotalVersions
		return r.sendCommand(ctx, command{move: move, start: true})
	})
	if err != nil {
		return err
	}
	samples, err := target.WaitForMove(ctx, r.cli, move)
	if err != nil {
		return err
	}
	return checkMovedCount(move, samples[len(samples)-1].Versions, plannedCount, r.session.GetProgress()-requestsBefore)
}

func checkMovedCount(move target.Move, movedCount, plannedCount, requestCount int64) error {
	if float64(movedCount) > maxMovedRatio*float64(plannedCount+requestCount) {
		return fmt.Errorf("the %s moved %d versions, more than its plan of %d and %d requests explain",
			move.GetName(), movedCount, plannedCount, requestCount)
	}
	return nil
}

// finishMoves checks that the cluster still makes progress: it completes a
// decommission and switches the pool off.
func (r *runner) finishMoves(ctx context.Context) error {
	state, err := r.readState(ctx)
	if err != nil {
		return err
	}
	if err := r.setThrottle(ctx, "auto"); err != nil {
		return err
	}
	if state.move.Pool == "" {
		if state.status.State != "" {
			if err := r.completeMove(ctx, state.move); err != nil {
				return err
			}
		}
		state.move.Pool = state.serving[0]
	}
	if err := r.completeMove(ctx, state.move); err != nil {
		return err
	}
	return r.switchOff(append(state.retired, state.move.Pool))
}

func (r *runner) setThrottle(ctx context.Context, throttle string) error {
	return target.RetryUntil(ctx, recoveryTimeout, func() error {
		_, err := r.cli.Run(ctx, "migration", "throttle", throttle)
		return err
	})
}
