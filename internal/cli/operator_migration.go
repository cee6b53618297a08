package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
)

func newMigrationCommand() *cobra.Command {
	return newParentCommand("migration", "Throttle, pause and schedule runs, and examine their results",
		newOperatorCommand("throttle auto|max|RATE", "Set the speed of runs: what clients leave, unlimited, or at most a rate such as 50MiB/s", setThrottle),
		newOperatorCommand("pause", "Suspend the moving of data; pools keep their states, and it works while a node is down", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindPause}, "Migration is paused. `poolstore migration resume` continues it.")
		}),
		newOperatorCommand("resume", "Continue after a pause", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindResume}, "Migration is resumed.")
		}),
		newOperatorCommand("window HH:MM-HH:MM|always", "Move data only in this part of each day, in UTC", setWindow),
		newOperatorCommand("failures", "Name each version that the current or last run could not move, with the cause", listFailures),
		newAcceptLossCommand(),
		newRunReportCommand(),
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

func setWindow(s *operatorSession) error {
	window, err := clustermap.ParseWindow(s.getArgument(0))
	if err != nil {
		return operatorUsageError{err}
	}
	return s.executeCommand(control.Request{Kind: control.KindWindow, Window: window},
		fmt.Sprintf("The migration window is now {subject}. The time is %s UTC.", time.Now().UTC().Format("15:04")))
}

func (p *printer) printOperations(operations []control.Operation) {
	printTable(p, "TIME\tACCESS KEY\tCOMMAND\tSUBJECT\tRUN\tOUTCOME\tDETAIL", operations, func(operation control.Operation) []any {
		run := ""
		if operation.RunID != 0 {
			run = fmt.Sprint(operation.RunID)
		}
		return []any{display.FormatTime(operation.Time), operation.Actor, operation.Kind, operation.Subject, run, operation.State, operation.Message}
	})
}

func newRunReportCommand() *cobra.Command {
	command := newOperatorCommand("report [RUN|POOL]", "Show the account of a run (default: the last)", showRunReport)
	command.Flags().Bool("pool", false, "take a number as the name of a pool")
	command.Flags().Bool("run", false, "take a number as the ID of a run, although a pool has that name")
	command.MarkFlagsMutuallyExclusive("pool", "run")
	return command
}

// resolveRunQuery refuses a number that is also a pool's name, because the report says which machines can be powered off.
func (s *operatorSession) resolveRunQuery(argument string) (control.RunQuery, error) {
	byPool := control.RunQuery{Pool: argument}
	isPool, poolErr := s.command.Flags().GetBool("pool")
	isRun, runErr := s.command.Flags().GetBool("run")
	id, parseErr := strconv.ParseUint(argument, 10, 64)
	if err := errors.Join(poolErr, runErr); err != nil || isPool || parseErr != nil || id == 0 {
		return byPool, err
	}
	if !isRun {
		// That query fails unless the pool exists, or has been decommissioned.
		_, err := s.client.ListRuns(s.ctx, byPool)
		if err == nil {
			return byPool, fmt.Errorf("%s is both the name of a pool and the number of a run; add --pool or --run", argument)
		} else if refusal, isRefusal := errors.AsType[*admin.Error](err); !isRefusal || refusal.Code != admin.CodeRefused {
			return byPool, err
		}
	}
	return control.RunQuery{ID: clustermap.RunID(id)}, nil
}

func showRunReport(s *operatorSession) error {
	query, err := s.resolveRunQuery(s.getArgument(0))
	if err != nil {
		return err
	}
	run, err := s.client.GetRun(s.ctx, query)
	if err != nil {
		return err
	}
	return s.printResult(run, func() { s.printRunReport(run) })
}

func (p *printer) printRunReport(run control.RunStatus) {
	report := display.DescribeRunReport(run)
	p.printLine("%s\n%s\n", report.Title, strings.Join(report.Times, "\n"))
	p.printDisplayTable(report.Account)
	p.printLine("")
	if report.Runs != nil {
		p.printDisplayTable(*report.Runs)
		p.printLine("")
	}
	p.printStatistics("", report.Statistics)
	p.printLine("")
	for _, sentence := range report.Verdict {
		p.printLine("%s", quoteIfUnprintable(sentence))
	}
}

// listFailures prints each page as it arrives, because every version of a set may be waiting.
func listFailures(s *operatorSession) error {
	failureCount := 0
	for cursor := new(admin.FailureCursor); cursor != nil && s.writeErr == nil; {
		page, err := s.client.ListFailures(s.ctx, *cursor)
		if err != nil {
			return err
		}
		if s.isJSON {
			printJSONElements(s.printer, page.Failures, failureCount == 0)
		} else if len(page.Failures) > 0 {
			s.printDisplayTable(display.TabulateFailures(page.Failures))
		}
		failureCount, cursor = failureCount+len(page.Failures), page.Next
	}
	if failureCount == 0 {
		return s.printResult([]admin.Failure{}, func() { s.printLine("No version has failed in the current or last run.") })
	}
	if s.isJSON {
		s.printLine("]")
	} else {
		s.printLine("\n%s", display.FailureAdvice)
	}
	return s.writeErr
}

// printJSONElements prints a part of an array, one element on each line.
func printJSONElements[Element any](p *printer, elements []Element, isFirst bool) {
	for index, element := range elements {
		separator := ","
		if isFirst && index == 0 {
			separator = "["
		}
		encoded, err := json.Marshal(element)
		p.hasResult, p.writeErr = true, cmp.Or(p.writeErr, err)
		p.printLine("%s%s", separator, encoded)
	}
}
