package cli

import (
	"fmt"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

func newMigrationCommand() *cobra.Command {
	return newParentCommand("migration", "Control the speed of runs and examine their results",
		newOperatorCommand("throttle auto|max|RATE", "Set the speed of runs: by client latency, unlimited, or a rate such as 50MiB/s", setThrottle),
		newOperatorCommand("failures", "Name each version that the current or last run could not move, with the cause", listFailures),
		newOperatorCommand("report [RUN|POOL]", "Show the account of a run (default: the last)", showRunReport),
		newOperatorCommand("history", "Show which key ran which command, and when", func(s *operatorSession) error {
			operations, err := s.client.ListOperations(s.ctx, "")
			if err != nil {
				return err
			}
			return s.printResult(operations, func() { s.printOperations(operations) })
		}))
}

func setThrottle(s *operatorSession) error {
	throttle, err := clustermap.ParseThrottle(s.getArgument(0))
	if err != nil {
		return operatorUsageError{err}
	}
	return s.executeCommand(control.Request{Kind: control.KindThrottle, Throttle: throttle}, "The throttle is now {subject}.")
}

func (p *printer) printOperations(operations []control.Operation) {
	printTable(p, "TIME\tACCESS KEY\tCOMMAND\tSUBJECT\tRUN\tOUTCOME\tDETAIL", operations, func(operation control.Operation) []any {
		run := ""
		if operation.RunID != 0 {
			run = fmt.Sprint(operation.RunID)
		}
		return []any{formatTime(operation.Time), operation.Actor, operation.Kind, operation.Subject, run, operation.State, operation.Message}
	})
}

func showRunReport(s *operatorSession) error {
	query := control.RunQuery{Pool: s.getArgument(0)}
	if id, err := strconv.ParseUint(query.Pool, 10, 64); err == nil && id != 0 {
		query = control.RunQuery{ID: clustermap.RunID(id)}
	}
	run, err := s.client.GetRun(s.ctx, query)
	if err != nil {
		return err
	}
	return s.printResult(run, func() { s.printRunReport(run) })
}

func (p *printer) printRunReport(run control.RunStatus) {
	p.printLine("%s: %s", formatRunTitle(run), run.State)
	p.printLine("Started %s by %s", formatTime(run.StartTime), run.StartedBy)
	if !run.IsActive() {
		p.printLine("Ended   %s by %s", formatTime(run.EndTime), run.EndedBy)
	}
	type accountRow struct {
		label  string
		counts control.Counts
	}
	account := run.Account
	rows := []accountRow{{"At the seal", account.Sealed}, {"Moved and verified", account.Moved},
		{"Deleted by clients", account.Deleted}, {"Still on the sources", account.Remaining}}
	p.printLine("")
	printTable(p, "\tVERSIONS\tMARKERS\tTIERED\tBYTES", rows, func(row accountRow) []any { return append([]any{row.label}, formatCounts(row.counts)...) })
	p.printLine("\nFailed versions:    %s", humanize.Comma(run.FailedVersions))
	p.printLine("Digest by sources:  %s\nDigest by targets:  %s\n", account.SourceDigest, account.TargetDigest)
	if account.Balanced {
		p.printLine("The account balances: every sealed version is accounted for, and the digests match.")
	} else {
		p.printLine("The account does NOT balance.")
	}
	if run.Message != "" {
		p.printLine("Reason: %s", quoteIfUnprintable(run.Message))
	}
	if run.SafeToPowerOff {
		p.printLine("A final scan found %s empty. It is safe to power off.", run.Pool)
	} else if run.Kind == clustermap.RunDecommission {
		p.printLine("This run has not retired %s. Keep its nodes running.", run.Pool)
	}
}
