package cli

import (
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
)

func newReleaseExtentsCommand() *cobra.Command {
	command := newOperatorCommand("release-extents SET", "Delete the bodies that a set has kept since it lost writes",
		func(s *operatorSession) error {
			if err := s.askConfirmation("A newer copy of the set's catalog will no longer find its bodies."); err != nil {
				return err
			}
			return s.executeCommand(control.Request{Kind: control.KindReleaseExtents, Name: s.getArgument(0)},
				"The drives delete the kept files in the background.")
		})
	command.Long = `Delete the bodies that a set has kept since it lost writes.

After "cluster recover", or when the drives hold extents that the catalog has never opened, a set keeps
the shard files that the lost writes may have used. No version of its present catalog needs them.`
	return addConfirmationFlag(command)
}
