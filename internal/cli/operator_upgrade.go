package cli

import (
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
)

func newClusterUpgradeCommand() *cobra.Command {
	command := newOperatorCommand("upgrade", "Raise the cluster's format version", func(s *operatorSession) error {
		return s.executeCommand(control.Request{Kind: control.KindClusterUpgrade}, "The cluster has {subject}.")
	})
	command.Long = `Raise the cluster's format version to the newest that every node supports.

Run it after the new release has been installed on every node. Until then nodes write only the old
formats, and can go back to the old release. Afterwards they cannot. Every node must acknowledge
the new version, or the command is refused. "poolstore node list" shows what each node supports.`
	return command
}
