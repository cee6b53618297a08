package cli

import (
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
)

func newReleaseExtentsCommand() *cobra.Command {
	command := newOperatorCommand("release-extents SET|control", "Delete the bodies and replicas that a group has kept since it lost writes",
		func(s *operatorSession) error {
			if err := s.askConfirmation("The kept replicas and bodies will be deleted, so the lost writes can no longer be brought back."); err != nil {
				return err
			}
			return s.executeCommand(control.Request{Kind: control.KindReleaseExtents, Name: s.getArgument(0)},
				"The drives delete the kept files in the background.")
		})
	command.Long = `Delete the bodies and replicas that a group has kept since it lost writes.

After "cluster recover", or when the drives hold extents that the catalog has never opened, a set keeps
the shard files that the lost writes may have used. No version of its present catalog needs them.
It also ends the seven days for which a set keeps the uploads that a power loss has interrupted.
A node also keeps its former replica of a set or of the control group if that may hold lost writes.
One that is down during this command keeps it, and "poolstore status" shows it again.`
	return addConfirmationFlag(command)
}
