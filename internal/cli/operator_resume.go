package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

func newClusterResumeCommand() *cobra.Command {
	command := newSecretCommand("resume SET|all", "Start a set that waits for the control group or another pool",
		func(s *operatorSession, clusterSecret string) error {
			text := s.getArgument(0)
			set, err := strconv.ParseUint(text, 10, 32)
			if !strings.EqualFold(text, "all") && (err != nil || set == 0) {
				return operatorUsageError{fmt.Errorf("set %q is invalid: use all or a set number from `poolstore status`", text)}
			}
			if err := s.askConfirmation("If a set's drives and SSDs were restored from a copy, it will answer from that copy, " +
				"and can delete remote objects and the source copies of moved versions for good."); err != nil {
				return err
			}
			result, err := s.client.ResumeSets(s.ctx, clusterSecret, control.ResumeRequest{Set: clustermap.SetID(set)})
			if err != nil {
				return err
			}
			return s.printResult(result, func() {
				for _, set := range result.Sets {
					s.printLine("Set %d has a leader again.", set)
				}
			})
		})
	command.Long = `Start an erasure set, or all that wait, without the witnesses that do not answer.

After most of its voters have restarted, as in a power loss, a set answers 503 until the control group, and
usually the other pools, have confirmed that its drives are not a restored copy. Use this command if they
cannot return now, and you know that the set runs on its original drives and SSDs. It proves itself with the
cluster secret, and needs no control leader.

On the original devices it loses nothing. A restored copy serves like any set until a witness returns and
stops it: it gives old answers, and its lifecycle rules, deletes and moves can destroy remote objects and
other pools' copies that the originals need.

It holds until the set's next such restart. It is refused for a set that waits for its own voters, or that
a witness has shown to be behind.`
	return command
}
