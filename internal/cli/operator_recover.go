package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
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
	var discardsArchive bool
	command := newLastResortCommand("recover control|SET", "Restart a group without voters that will never return",
		func(s lastResortSession) error {
			set, err := parseGroup(s.getArgument(0))
			if err != nil {
				return err
			}
			request := control.RecoveryRequest{Set: set, Fence: splitNames(fencedNodes), Keep: strings.TrimSpace(retainingNode),
				DiscardsArchive: discardsArchive, LastResortOptions: s.options}
			warning := "Writes that only lost or fenced voters hold will be lost."
			if set != 0 && request.Keep == "" && !discardsArchive {
				check := request
				check.IsDryRun = true
				switch plan, err := s.client.ForceRecovery(s.ctx, s.clusterSecret, check); {
				case err != nil:
					return err
				case plan.NewerArchive.NeedsRestore():
					return s.restoreNewerArchive(plan)
				case s.options.IsDryRun:
					return s.printRecovery(plan)
				case plan.NewerArchive.IsForked:
					warning += " " + describeForkedArchive(plan.NewerArchive)
				}
			}
			if retainingNode != "" {
				warning = "Versions that only the other replicas hold will disappear from the set. Their catalogs are kept."
			}
			if set == 0 && s.options.IsPoweredOff {
				warning += " Every admin key will be revoked."
			}
			if err := s.confirmUnlessDryRun(warning); err != nil {
				return err
			}
			plan, err := s.client.ForceRecovery(s.ctx, s.clusterSecret, request)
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

If a set's archive is newer than every log, the command runs "poolstore set restore" instead. Either
way, deletions then wait for "poolstore set release-hold".

--keep is for a set that answers 503 because its catalog replicas have diverged, or cannot all be
compared. It continues from the catalog on that node, and keeps the others under another name.`
	command.Flags().StringSliceVar(&fencedNodes, "fence", nil,
		"`nodes` whose absent voters can never return; keep them off until the group has recovered")
	command.Flags().StringVar(&retainingNode, "keep", "", "`node` whose catalog a diverged set continues from")
	command.Flags().BoolVar(&discardsArchive, "discard-archive", false, "continue from the set's logs although its archive is newer")
	return command
}

func describeForkedArchive(newer control.NewerArchive) string {
	return fmt.Sprintf("These logs are from before an override, restore or rollback. The set's requests since then, which its archive has up to %s, "+
		"would be lost; `poolstore set restore` keeps those instead.", display.FormatTime(newer.RecoveryPoint))
}

func (s lastResortSession) restoreNewerArchive(plan control.RecoveryPlan) error {
	if !s.isJSON {
		s.printLine("The set's archive is newer than the logs on %s, so the set continues from the archive.", strings.Join(plan.Survivors, ", "))
	}
	return restoreSet(s)
}

func (s lastResortSession) printRecovery(plan control.RecoveryPlan) error {
	group := strings.ToLower(s.getArgument(0))
	survivors, revokedKeys := strings.Join(plan.Survivors, ", "), strings.Join(plan.RevokedKeys, ", ")
	if s.options.IsDryRun {
		return s.printResult(plan, func() {
			source := "the best log on: " + survivors
			if survivors == "" {
				source = "the nodes' map and settings, because no log is left; its history and run reports would be lost"
			}
			s.printLine("%d of %d nodes answer. Group %s would continue from %s.", plan.AnsweringNodeCount, plan.NodeCount, group, source)
			if plan.NewerArchive.IsForked {
				s.printLine("%s", describeForkedArchive(plan.NewerArchive))
			}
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
			s.printLine("Group %s has a leader again. Next: `poolstore status`, which also shows a deletion hold.", group)
			return
		}
		s.printLine("Group %s has a leader again. These admin keys are revoked: %s.", group, revokedKeys)
		s.printLine("Next: `poolstore cluster create-key`. Then check `poolstore key list`, because other revocations may be lost.")
	})
}
