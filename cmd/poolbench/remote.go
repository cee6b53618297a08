package main

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/wait"
)

func newLoadCommand() *cobra.Command {
	var remote remoteFlags
	var output outputFlags
	var versionCount int64
	command := &cobra.Command{
		Use: "load", Short: "Create the bucket and store versions in a running store", Args: cobra.NoArgs,
		RunE: remote.bindSession(func(command *cobra.Command, session *bench.Session) error {
			if err := session.CreateBucket(command.Context()); err != nil {
				return err
			}
			result, err := session.Load(command.Context(), versionCount)
			return errors.Join(err, output.publishReport(command, &report.Document{Load: result}))
		}),
	}
	remote.registerFlags(command)
	remote.registerWorkload(command.Flags(), "small")
	output.registerFlags(command.Flags())
	command.Flags().Int64Var(&versionCount, "versions", 100_000, "number of versions, delete markers included")
	// One part at a time, a version of several GiB keeps a whole cluster waiting for minutes. The aws CLI sends 10.
	command.Flags().IntVar(&remote.partConcurrency, "part-concurrency", 10, "parts of one multipart upload in flight")
	command.Flags().StringVar(&remote.config.TierName, "tier", "",
		"`name` of the tier that a lifecycle rule sends the workload's tiered share to")
	return command
}

func newSnapshotCommand() *cobra.Command {
	var remote remoteFlags
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Record a listing of every version, so that the audit requires the same times and order",
		Args:  cobra.NoArgs,
		RunE: remote.bindSession(func(command *cobra.Command, session *bench.Session) error {
			return session.Snapshot(command.Context())
		}),
	}
	remote.registerFlags(command)
	return command
}

func newRunCommand() *cobra.Command {
	var remote remoteFlags
	var output outputFlags
	var options bench.TrafficOptions
	var duration time.Duration
	command := &cobra.Command{
		Use:   "run",
		Short: "Send and record traffic, until the duration ends or SIGINT or SIGTERM arrives",
		Args:  cobra.NoArgs,
		RunE: remote.bindSession(func(command *cobra.Command, session *bench.Session) error {
			if err := session.CreateBucket(command.Context()); err != nil {
				return err
			}
			traffic := session.StartTraffic(command.Context(), options)
			_ = wait.Sleep(command.Context(), duration) // A signal is a normal end.
			return output.publishReport(command, &report.Document{Traffic: traffic.Stop()})
		}),
	}
	remote.registerFlags(command)
	remote.registerWorkload(command.Flags(), "small")
	output.registerWithPlot(command.Flags())
	command.Flags().Float64Var(&options.Rate, "rate", 1000,
		"operations per second, open loop; 0 sends as fast as the connections allow")
	command.Flags().BoolVar(&options.IsBalanced, "least-connections", false,
		"send each request to the endpoint with the fewest in flight, as a load balancer would")
	command.Flags().DurationVar(&duration, "duration", time.Minute, "how long to send")
	return command
}

func newAuditCommand() *cobra.Command {
	var remote remoteFlags
	var output outputFlags
	var options bench.AuditOptions
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check the store and every recorded response against the recorded writes and deletes",
		Args:  cobra.NoArgs,
		RunE: remote.bindSession(func(command *cobra.Command, session *bench.Session) error {
			verdict, err := session.Audit(command.Context(), options)
			if err != nil {
				return err
			}
			if verdict.EventCount == 0 {
				return fmt.Errorf("%s contains no record", remote.config.Directory)
			}
			return output.publishReport(command, &report.Document{Audit: verdict})
		}),
	}
	remote.registerFlags(command)
	output.registerFlags(command.Flags())
	registerAuditFlags(command.Flags(), &options, 1)
	return command
}

func newPhaseCommand() *cobra.Command {
	var output outputFlags
	var binary string
	var move target.Move
	var alternation target.Alternation
	var pauseCommand, resumeCommand string
	command := &cobra.Command{
		Use:   "phase {rebalance | decommission POOL}",
		Short: "Start a move on the poolstore cluster at POOLSTORE_ENDPOINT and record its progress",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 2 {
				move.Pool = arguments[1]
			}
			if len(arguments) == 0 || len(arguments) > 2 || arguments[0] != move.GetName() {
				return fmt.Errorf("arguments %q: expected \"rebalance\" or \"decommission POOL\"", arguments)
			}
			return nil
		},
		RunE: func(command *cobra.Command, _ []string) error {
			cli, err := target.NewCLI(binary)
			if err != nil {
				return err
			}
			alternation.PauseCommand, alternation.ResumeCommand = strings.Fields(pauseCommand), strings.Fields(resumeCommand)
			// Both only explain the result, and the move reports any cause of their failure.
			sets, _ := cli.ListSets(command.Context())
			plan, _ := cli.PlanMove(command.Context(), move)
			phase, err := alternation.RunMove(command.Context(), cli, move)
			if len(phase.Samples) == 0 {
				return err
			}
			phase.Sets, phase.PredictedSeconds = sets, plan.EstimatedSeconds
			return errors.Join(err, output.publishReport(command, &report.Document{Phases: []report.Phase{phase}}))
		},
	}
	output.registerFlags(command.Flags())
	command.Flags().StringVar(&binary, "binary", "", "the poolstore program (default: beside poolbench, or on PATH)")
	command.Flags().DurationVar(&alternation.Period, "alternate", 0, "run and pause the move in turn, each for this long")
	command.Flags().DurationVar(&alternation.Duration, "duration", 0,
		"stop measuring after this long, and leave the move running (default: wait for its end)")
	command.Flags().StringVar(&pauseCommand, "pause-command", "migration pause", "poolstore's `arguments` that pause the move")
	command.Flags().StringVar(&resumeCommand, "resume-command", "migration resume", "poolstore's `arguments` that resume it")
	return command
}

func newReportCommand() *cobra.Command {
	var output outputFlags
	var faults []string
	var counters string
	command := &cobra.Command{
		Use:   "report FILE...",
		Short: "Merge the --output files of any commands and machines, and print the figures",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			counterPattern, err := regexp.Compile(counters)
			if err != nil {
				return fmt.Errorf("--counters: %w", err)
			}
			var merged report.Document
			for _, text := range faults {
				fault, err := parseFault(text)
				if err != nil {
					return err
				}
				merged.Faults = append(merged.Faults, fault)
			}
			for _, path := range paths {
				document, err := report.Load(path)
				if err != nil {
					return err
				}
				merged.Merge(document)
			}
			if counters != "" {
				command.Print(merged.FormatCounters(counterPattern))
			}
			return output.publishReport(command, &merged)
		},
	}
	output.registerWithPlot(command.Flags())
	command.Flags().StringVar(&counters, "counters", "", "also print the rates of the nodes' counters that match this `regexp`")
	command.Flags().StringArrayVar(&faults, "fault", nil,
		"an injected fault as `START,END,NAME` with times in Unix seconds; may be repeated")
	return command
}

func parseFault(text string) (report.Interval, error) {
	if parts := strings.SplitN(text, ",", 3); len(parts) == 3 {
		start, startErr := strconv.ParseFloat(strings.TrimSpace(parts[0]), 64)
		end, endErr := strconv.ParseFloat(strings.TrimSpace(parts[1]), 64)
		if startErr == nil && endErr == nil && start <= end {
			return report.Interval{
				Name:  strings.TrimSpace(parts[2]),
				Start: time.UnixMilli(int64(start * 1000)),
				End:   time.UnixMilli(int64(end * 1000)),
			}, nil
		}
	}
	return report.Interval{}, fmt.Errorf("--fault %q: expected START,END,NAME with START <= END in Unix seconds", text)
}
