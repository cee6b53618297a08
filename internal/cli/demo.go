package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/demo"
)

// minDemoVersions makes it all but certain that every kind of version is drawn.
const minDemoVersions = 1000

func newDemoCommand() *cobra.Command {
	var config demo.Config
	var printJSON bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Add, rebalance and retire pools under traffic on a temporary cluster, then audit it",
		Args:  cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error {
			if config.VersionCount < minDemoVersions || !(config.Rate > 0) {
				return fmt.Errorf("--versions must be at least %d, and --rate must be positive", minDemoVersions)
			}
			return nil
		},
		RunE: func(command *cobra.Command, _ []string) error {
			if config.Output = command.OutOrStdout(); printJSON {
				config.Output = command.ErrOrStderr()
			}
			result, err := demo.Run(command.Context(), config)
			if printJSON {
				return errors.Join(err, printIndentedJSON(command, result))
			}
			return err
		},
	}
	command.Flags().Int64Var(&config.VersionCount, "versions", 10_000, "versions to store before the moves")
	command.Flags().Float64Var(&config.Rate, "rate", 300, "client requests per second during the moves")
	command.Flags().BoolVar(&printJSON, "json", false, "print the result as JSON, and the progress on standard error")
	return command
}
