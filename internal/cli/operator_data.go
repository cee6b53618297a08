package cli

import (
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
)

func newScrubCommand() *cobra.Command {
	return newParentCommand("scrub", "Verify every stored byte and repair what is damaged",
		newOperatorCommand("start", "Start a scrub of every set now", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindScrubStart}, "Started a scrub of every set. Next: `poolstore scrub status`.")
		}))
}
