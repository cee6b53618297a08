// Package cli implements the poolstore command line.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
)

const (
	exitStatusFailed = 1
	exitStatusUsage  = 2
)

// operatorAnnotation marks the commands whose --json also covers errors.
const operatorAnnotation = "operator"

// Run executes a command line and returns the exit status. The first SIGINT or
// SIGTERM cancels the command's context, and the second ends the process.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return executeRoot(ctx, newRootCommand(), arguments)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "poolstore",
		Short:         "A versioned S3 object store whose pools are added, rebalanced and retired under traffic",
		Version:       describeBuild(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addCommandGroup(root, "Run nodes:", newServerCommand(), newDevCommand(), newDemoCommand())
	addCommandGroup(root, "Operate a cluster:", newOperatorCommands()...)
	splitAllListsAtLines(root)
	return root
}

func splitAllListsAtLines(command *cobra.Command) {
	splitListsAtLines(command.Flags())
	for _, subcommand := range command.Commands() {
		splitAllListsAtLines(subcommand)
	}
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// executeRoot treats every error that precedes a command's RunE as a usage error.
// An error with an ExitCode method chooses its own status.
func executeRoot(ctx context.Context, root *cobra.Command, arguments []string) int {
	root.SetArgs(arguments)
	status := exitStatusUsage
	instrumentCommands(root, func() { status = exitStatusFailed })
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	// A flag error ends the parsing, so the flag's own value may be unset.
	if status == exitStatusUsage && command.Annotations[operatorAnnotation] != "" &&
		(slices.Contains(arguments, "--json") || slices.Contains(arguments, "--json=true")) {
		(&printer{isJSON: true, output: command.OutOrStdout()}).printJSONError(
			&admin.Error{Code: admin.CodeInvalidRequest, Message: err.Error()})
	}
	var coded interface{ ExitCode() int }
	if errors.As(err, &coded) && coded.ExitCode() > 0 {
		status = coded.ExitCode()
	}
	root.PrintErrln("Error:", err)
	if status == exitStatusUsage {
		root.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	}
	return status
}

func instrumentCommands(parent *cobra.Command, onRun func()) {
	for _, command := range parent.Commands() {
		instrumentCommands(command, onRun)
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				onRun()
				return run(command, arguments)
			}
		} else if command.HasSubCommands() {
			command.RunE = rejectMissingSubcommand
		}
	}
}

// rejectMissingSubcommand replaces cobra's default of exiting 0 on a mistyped subcommand.
func rejectMissingSubcommand(command *cobra.Command, arguments []string) error {
	var names []string
	for _, subcommand := range command.Commands() {
		names = append(names, subcommand.Name())
	}
	if len(arguments) > 0 {
		return fmt.Errorf("unknown subcommand %q; expected one of: %s", arguments[0], strings.Join(names, ", "))
	}
	return fmt.Errorf("missing subcommand; expected one of: %s", strings.Join(names, ", "))
}
