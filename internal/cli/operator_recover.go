package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// lastResortSession is the state of a command that gives up nodes, and proves itself with the cluster secret.
type lastResortSession struct {
	*operatorSession
	clusterSecret string
	options       control.LastResortOptions
}

// newSecretCommand returns a command with --cluster-secret-file and --yes. It needs no access key.
func newSecretCommand(usage, summary string, run func(s *operatorSession, clusterSecret string) error) *cobra.Command {
	var secretFile string
	command := newUnconnectedCommand(usage, summary, func(s *operatorSession) error {
		secret, err := readSecretInput(secretFile, "cluster-secret-file", "POOLSTORE_CLUSTER_SECRET")
		if err != nil {
			return err
		}
		if err := s.createClient("", ""); err != nil {
			return err
		}
		return run(s, secret)
	})
	addSecretFlag(command, &secretFile)
	return addConfirmationFlag(command)
}

// newLastResortCommand is newSecretCommand with --powered-off and --dry-run.
func newLastResortCommand(usage, summary string, run func(lastResortSession) error) *cobra.Command {
	var options control.LastResortOptions
	command := newSecretCommand(usage, summary, func(s *operatorSession, clusterSecret string) error {
		return run(lastResortSession{s, clusterSecret, options})
	})
	command.Flags().BoolVar(&options.IsPoweredOff, "powered-off", false,
		"state that the nodes which are given up do not run, so that no majority of the nodes has to answer")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "run the checks, show what would happen, and change nothing")
	return command
}

// confirmUnlessDryRun is askConfirmation for a command that would change something.
func (s lastResortSession) confirmUnlessDryRun(warning string) error {
	if s.options.IsDryRun {
		return nil
	}
	return s.askConfirmation(warning)
}

// parseGroup returns zero for the control group.
func parseGroup(text string) (clustermap.SetID, error) {
	set, err := strconv.ParseUint(text, 10, 32)
	if !strings.EqualFold(text, "control") && (err != nil || set == 0) {
		return 0, operatorUsageError{fmt.Errorf("group %q is invalid: use control or a set number from `poolstore status`", text)}
	}
	return clustermap.SetID(set), nil
}

func newClusterRecoverCommand() *cobra.Command {
	var fencedNodes []string
	var retainingNode string
	command := newLastResortCommand("recover control|SET", "Restart a group without voters that will never return",
		func(s lastResortSession) error {
			set, err := parseGroup(s.getArgument(0))
			if err != nil {
				return err
			}
			warning := "Writes that only lost or fenced voters hold will be lost."
			if retainingNode != "" {
				warning = "Versions that only the other replicas hold will disappear from the set. Their catalogs are kept."
			}
			if set == 0 && s.options.IsPoweredOff {
				warning += " Every admin key will be revoked."
			}
			if err := s.confirmUnlessDryRun(warning); err != nil {
				return err
			}
			plan, err := s.client.ForceRecovery(s.ctx, s.clusterSecret,
				control.RecoveryRequest{Set: set, Fence: splitNames(fencedNodes), Keep: strings.TrimSpace(retainingNode), LastResortOptions: s.options})
			if err != nil {
				return err
			}
			return s.printRecovery(plan)
		})
	command.Long = `Restart the control group or an erasure set from the best log among its running members.

This is the last resort after more drives than the parity were lost or rolled back. Acknowledged
writes that only lost or fenced voters hold are lost. The command proves itself with the cluster
secret. The override is logged and appears in the history.

It is refused while the group has a leader, while a replica is intact but cannot run, as on a full
filesystem, while a node of the group is absent that --fence does not name, and while any node reaches
a fenced one. A majority of the cluster's nodes must answer, unless you add --powered-off. For the control
group, that flag also revokes every admin key; "poolstore cluster create-key" then makes a new one.

--keep is for a set that answers 503 because its catalog replicas have diverged, or cannot all be
compared. It continues from the catalog on that node, and keeps the others under another name.`
	command.Flags().StringSliceVar(&fencedNodes, "fence", nil,
		"`nodes` whose absent voters can never return; keep them off until the group has recovered")
	command.Flags().StringVar(&retainingNode, "keep", "", "`node` whose catalog a diverged set continues from")
	return command
}

func (s lastResortSession) printRecovery(plan control.RecoveryPlan) error {
	group := strings.ToLower(s.getArgument(0))
	survivors, revokedKeys := strings.Join(plan.Survivors, ", "), strings.Join(plan.RevokedKeys, ", ")
	if s.options.IsDryRun {
		return s.printResult(plan, func() {
			s.printLine("%d of %d nodes answer. Group %s would continue from the best log on: %s.",
				plan.AnsweringNodeCount, plan.NodeCount, group, survivors)
			if revokedKeys != "" {
				s.printLine("These admin keys would be revoked: %s.", revokedKeys)
			}
			s.printLine("This was a dry run: nothing was changed.")
		})
	}
	result := struct {
		Recovered string `json:"recovered"`
		control.RecoveryPlan
	}{group, plan}
	return s.printResult(result, func() {
		if revokedKeys == "" {
			s.printLine("Group %s has a leader again. Next: `poolstore status`.", group)
			return
		}
		s.printLine("Group %s has a leader again. These admin keys are revoked: %s.", group, revokedKeys)
		s.printLine("Next: `poolstore cluster create-key`. Then check `poolstore key list`, because other revocations may be lost.")
	})
}
