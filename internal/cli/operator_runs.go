package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
)

func newRebalanceCommand() *cobra.Command {
	return newParentCommand("rebalance", "Equalize the fill of all pools",
		newRunStartCommand("start", "Start or resume a rebalance", control.KindRebalanceStart),
		newOperatorCommand("stop", "Stop moving data; a later start resumes", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindRebalanceStop},
				"Stopped the rebalance. Every version stays readable; `poolstore rebalance start` resumes it.")
		}),
		newRunStatusCommand("status", clustermap.RunRebalance))
}

func newDecommissionCommand() *cobra.Command {
	return newParentCommand("decommission", "Move all data off pools and retire them",
		newRunStartCommand("start POOL...", "Start to drain one or more pools in one run, or retry after a failure", control.KindDecommissionStart),
		newOperatorCommand("stop POOL...", "Stop the decommission, whose pools then all take new writes again; `migration pause` keeps them draining",
			func(s *operatorSession) error {
				return s.executeCommand(newRunRequest(control.KindDecommissionStop, s.arguments, nil),
					"Stopped the decommission; new writes go to {subject} again.\nVersions that have already moved stay readable; `poolstore rebalance start` moves them back.")
			}),
		newRunStatusCommand("status POOL", clustermap.RunDecommission))
}

// newRunRequest uses Request.Drain only where Name does not suffice, because format version 4 lacks it.
func newRunRequest(kind control.OperationKind, pools, targets []string) control.Request {
	drain := clustermap.Drain{Pools: splitNames(pools), Targets: splitNames(targets)}
	if len(drain.Pools) > 1 || len(drain.Targets) > 0 {
		return control.Request{Kind: kind, Drain: drain}
	}
	return control.Request{Kind: kind, Name: strings.Join(drain.Pools, "")}
}

func newRunStartCommand(usage, summary string, kind control.OperationKind) *cobra.Command {
	var isDryRun, shouldWait bool
	var targets []string
	command := newOperatorCommand(usage, summary, func(s *operatorSession) error {
		request := newRunRequest(kind, s.arguments, targets)
		if s.command.Flags().Changed("to") && len(request.Drain.Targets) == 0 {
			return operatorUsageError{errors.New("--to names no pool")}
		}
		if !isDryRun {
			return s.startRun(request, shouldWait)
		}
		plan, err := s.client.PlanRun(s.ctx, request)
		if err != nil {
			return err
		}
		return s.printResult(plan, func() { s.printPlan(plan) })
	})
	if kind == control.KindDecommissionStart {
		command.Flags().StringSliceVar(&targets, "to", nil, "the only `pools` that receive the data (default: all others)")
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show what would move, and change nothing")
	command.Flags().BoolVar(&shouldWait, "wait", false, "follow the run to its end")
	return command
}

func (s *operatorSession) startRun(request control.Request, shouldWait bool) error {
	operation, err := s.client.Execute(s.ctx, request)
	if err != nil {
		return err
	}
	s.printWarning(operation.Message)
	kind := strings.TrimSuffix(string(request.Kind), " start")
	if !s.isJSON {
		s.printLine("Started %s run %d. Every node has acknowledged it.", kind, operation.RunID)
	}
	if shouldWait {
		return s.followRun(control.RunQuery{ID: operation.RunID})
	}
	return s.printResult(operation, func() {
		firstPool, _, _ := strings.Cut(operation.Subject, ",")
		s.printLine("Next: `poolstore %s --wait` follows it.", strings.TrimSpace(kind+" status "+firstPool))
	})
}

func newRunStatusCommand(usage string, kind clustermap.RunKind) *cobra.Command {
	var shouldWait bool
	command := newOperatorCommand(usage, fmt.Sprintf("Show the current or last %s", kind), func(s *operatorSession) error {
		query := control.RunQuery{Kind: kind, Pool: s.getArgument(0)}
		if shouldWait {
			return s.followRun(query)
		}
		status, err := s.client.GetRun(s.ctx, query)
		if err != nil {
			return err
		}
		if err := s.printResult(status, func() { s.printRun(status) }); err != nil || status.State != control.RunFailed {
			return err
		}
		return admin.CheckRunCompleted(status)
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "follow the run to its end")
	return command
}

func (s *operatorSession) followRun(query control.RunQuery) error {
	progress := s.newProgressDisplay()
	status, err := s.client.FollowRun(s.ctx, query, progress.showStatus)
	progress.endDisplay()
	if status.RunID == 0 || status.State.IsActive() {
		return err
	}
	return errors.Join(err, s.printResult(status, func() { s.printRun(status) }))
}

func (p *printer) printRun(run control.RunStatus) {
	p.printLine("%s: %s", display.FormatRunTitle(run), run.State)
	statistics := display.ListRunStatistics(run)
	if run.Message != "" {
		statistics = append(statistics, display.Statistic{Label: "Reason", Value: run.Message})
	}
	p.printStatistics("  ", statistics)
	if run.SafeToPowerOff {
		p.printLine("%s empty, retired and safe to power off. `poolstore migration report` shows the proof.", display.FormatPoolsAsSubject(run))
	}
}

func (p *printer) printPlan(plan control.RunPlan) {
	if len(plan.Flows) == 0 {
		p.printLine("No version would move.")
	} else {
		p.printLine("%s versions (%s) would move in about %s, at %s.\n", humanize.Comma(plan.TotalVersions), display.FormatBytes(plan.TotalBytes),
			display.FormatSeconds(plan.EstimatedSeconds), plan.EstimateBasis)
		printTable(p, "FROM\tTO\tVERSIONS\tMARKERS\tTIERED\tBYTES", plan.Flows, func(flow control.PlannedFlow) []any {
			return append([]any{flow.From, flow.To}, formatCounts(flow.Counts)...)
		})
	}
	var totalBytes int64
	for _, pool := range plan.Pools {
		totalBytes += pool.UsedBytesAfter
	}
	p.printLine("")
	printTable(p, "POOL\tCAPACITY\tUSED BEFORE\tUSED AFTER\tFILL BEFORE\tFILL AFTER\tSHARE AFTER", plan.Pools, func(pool control.PlannedFill) []any {
		return []any{pool.Name, display.FormatBytes(pool.CapacityBytes), display.FormatBytes(pool.UsedBytesBefore), display.FormatBytes(pool.UsedBytesAfter),
			display.FormatPercent(pool.UsedBytesBefore, pool.CapacityBytes), display.FormatPercent(pool.UsedBytesAfter, pool.CapacityBytes), display.FormatPercent(pool.UsedBytesAfter, totalBytes)}
	})
	if len(plan.Replacements) > 0 {
		p.printLine("\nIf you mean to retire one of these pools next, skip the rebalance. Replacing it directly is quicker:")
		printTable(p, "COMMAND\tMOVES\tIN ABOUT\tINSTEAD OF\tIN ABOUT", plan.Replacements, func(direct control.DirectReplacement) []any {
			return []any{fmt.Sprintf("poolstore decommission start %s --to %s", direct.Pool, strings.Join(direct.Targets, ",")),
				display.FormatBytes(direct.TotalBytes), display.FormatSeconds(direct.EstimatedSeconds),
				display.FormatBytes(direct.IndirectBytes), display.FormatSeconds(direct.IndirectSeconds)}
		})
	}
	p.printLine("\nThis was a dry run: nothing was changed.")
}

func formatCounts(counts control.Counts) []any {
	return []any{humanize.Comma(counts.Versions), humanize.Comma(counts.Markers), humanize.Comma(counts.Tiered), humanize.Comma(counts.Bytes)}
}
