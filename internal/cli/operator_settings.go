package cli

import (
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
)

func newKeyCommand() *cobra.Command {
	return newParentCommand("key", "Create, list and revoke access keys",
		newKeyCreateCommand(), newKeyPolicyCommand(),
		newOperatorCommand("list", "List the access keys", listKeys),
		newOperatorCommand("revoke ACCESS_KEY", "Revoke an access key on every node", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindKeyRevoke, Name: s.getArgument(0)}, "Revoked {subject}.")
		}))
}
