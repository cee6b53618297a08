package target

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/wait"
)

// Alternation runs and pauses a move in turn, so that both states see the same drift of the machines.
type Alternation struct {
	Period   time.Duration // of each state; 0 never pauses
	Duration time.Duration // after which the move is left running unobserved; 0 waits for its end
	// PauseCommand and ResumeCommand are arguments of the poolstore program.
	PauseCommand, ResumeCommand []string
}

// RunMove is the function RunMove with the alternation. The move is never left paused.
func (a Alternation) RunMove(ctx context.Context, cli *CLI, move Move) (report.Phase, error) {
	moveContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if a.Duration > 0 {
		defer time.AfterFunc(a.Duration, cancel).Stop()
	}
	var pauses []report.Interval
	var pauser errgroup.Group
	if a.Period > 0 {
		pauser.Go(func() (err error) {
			defer cancel()
			pauses, err = a.pauseRepeatedly(moveContext, cli)
			return err
		})
	}
	phase, err := RunMove(moveContext, cli, move)
	if err != nil && moveContext.Err() != nil && len(phase.Samples) > 0 {
		phase.Name, phase.HasFailed, phase.IsUnfinished, err = move.GetName(), false, true, ctx.Err()
	}
	cancel()
	err = errors.Join(err, pauser.Wait())
	phase.Pauses = pauses
	return phase, err
}

func (a Alternation) pauseRepeatedly(ctx context.Context, cli *CLI) (pauses []report.Interval, err error) {
	commandContext := context.WithoutCancel(ctx)
	for due := time.Now().Add(a.Period); err == nil && wait.Sleep(ctx, time.Until(due)) == nil; due = due.Add(2 * a.Period) {
		if _, err = cli.Run(commandContext, a.PauseCommand...); err == nil {
			start := time.Now()
			_ = wait.Sleep(ctx, time.Until(due.Add(a.Period))) // The loop's condition sees the end of ctx.
			pauses = append(pauses, report.Interval{Start: start, End: time.Now()})
		}
		_, resumeErr := cli.Run(commandContext, a.ResumeCommand...)
		err = errors.Join(err, resumeErr)
	}
	return pauses, err
}
