package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
)

func newReaddressCommand() *cobra.Command {
	var options serverOptions
	command := &cobra.Command{
		Use:   "readdress",
		Short: "Let this machine's node start at a new address",
		Long: `Let this machine's node start at a new address. Run it on that machine, with the
options of "poolstore server", and then start the server.

If the drives are a copy, first make sure that no server will run on the
originals again. Two servers that act as one node can lose writes.`,
		Example: "  poolstore node readdress --config /etc/poolstore/poolstore.yaml",
		Args:    refuseServerArguments,
		PreRunE: options.loadOptions,
		RunE: func(command *cobra.Command, _ []string) error {
			address := options.getPeerAddress()
			if err := permitAddress(options.Drives, address); err != nil {
				return err
			}
			if options.LogJSON {
				return printIndentedJSON(command, map[string]string{"node": options.Name, "address": address})
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Node %s may now start at %s.\n", options.Name, address)
			return err
		},
	}
	options.defineFlags(command.Flags())
	command.Flags().Lookup("json").Usage = "print the result as JSON"
	return command
}

// permitAddress succeeds if any of drives takes the permission, because the server starts with any working drive.
func permitAddress(drives []string, address string) error {
	var errs []error
	for _, path := range drives {
		if err := control.PermitAddress(drive.GetOSFS(path), address); errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, fmt.Errorf("drive %s belongs to no node", path))
		} else if err != nil {
			errs = append(errs, fmt.Errorf("drive %s: %w", path, err))
		}
	}
	if len(errs) < len(drives) {
		return nil
	}
	return errors.Join(errs...)
}
