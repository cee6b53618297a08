// Command poolbench generates S3 load, audits a store against what its clients
// recorded, and runs poolstore's benchmarks and fault tests.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/governor"
)

// minProcessors keeps a burst of responses from queueing in poolbench, which would count as latency.
const minProcessors = 8

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop)         // A second signal ends the process at once.
	if !isEmulatorCommand(os.Args[1:]) { // The governor would change the emulator's timing.
		go governor.Run(ctx, minProcessors, func() {})
	}
	os.Exit(runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// runCommand returns the exit status: 0 for a clean run, 1 for a failed one, 2 for bad usage.
func runCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	failureStatus := 2
	root := &cobra.Command{
		Use:   "poolbench",
		Short: "Generate S3 load, audit the result, and run poolstore's benchmarks and fault tests",
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(command.ValidateRequiredFlags(), rejectNegativeFlags(command.Flags())); err != nil {
				return err
			}
			failureStatus = 1
			return nil
		},
		SilenceUsage: true,
	}
	root.AddCommand(
		newLoadCommand(), newSnapshotCommand(), newRunCommand(), newAuditCommand(), newPhaseCommand(), newReportCommand(),
		newWatchCommand(), newMoveCommand().Command, newServeCommand(), newSurveyCommand(), newDiskCommand(), newChaosCommand(), newHDDCommand())
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if root.ExecuteContext(ctx) != nil {
		return failureStatus
	}
	return 0
}

func rejectNegativeFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if value := flag.Value.String(); flag.Value.Type() != "string" && len(value) > 0 && value[0] == '-' {
			err = fmt.Errorf("--%s is %s, but must not be negative", flag.Name, value)
		}
	})
	return err
}

func newProgressLog(command *cobra.Command) *log.Logger {
	return log.New(command.ErrOrStderr(), "", log.Ltime|log.LUTC)
}

// outputFlags select where results go, besides standard output.
type outputFlags struct{ documentPath, plotPath string }

func (o *outputFlags) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.documentPath, "output", "",
		"save the results in this JSON `file` (compressed if it ends in .gz), for the report command")
}

func (o *outputFlags) registerWithPlot(flags *pflag.FlagSet) {
	o.registerFlags(flags)
	flags.StringVar(&o.plotPath, "plot", "", "draw the move rate and client latency in this SVG `file`")
}

// publishReport prints and saves the document, and fails if the run was not clean.
func (o *outputFlags) publishReport(command *cobra.Command, document *report.Document) error {
	_, err := fmt.Fprint(command.OutOrStdout(), document)
	if o.documentPath != "" {
		err = errors.Join(err, document.Save(o.documentPath))
	}
	if o.plotPath != "" {
		image, plotErr := document.Plot()
		if plotErr == nil {
			plotErr = os.WriteFile(o.plotPath, []byte(image), 0o644)
		}
		err = errors.Join(err, plotErr)
	}
	return errors.Join(err, document.Err())
}
