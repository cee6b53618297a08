package cli

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
)

func newSetCommand() *cobra.Command {
	return newParentCommand("set", "Recover from the loss of an erasure set",
		newSetRestoreCommand(), newSetLostCommand(),
		newReleaseHoldCommand(),
		newSetAbandonCommand(),
	)
}

func parseSetID(text string) (clustermap.SetID, error) {
	set, err := strconv.ParseUint(text, 10, 32)
	if err != nil || set == 0 {
		return 0, operatorUsageError{fmt.Errorf("set %q is invalid: use a set number from `poolstore status`", text)}
	}
	return clustermap.SetID(set), nil
}

func parseSetIDs(arguments []string) (sets []clustermap.SetID, err error) {
	for _, text := range splitNames(arguments) {
		set, err := parseSetID(text)
		if err != nil {
			return nil, err
		}
		sets = append(sets, set)
	}
	return sets, nil
}

func newReleaseHoldCommand() *cobra.Command {
	command := newOperatorCommand("release-hold control|SET...", "Resume lifecycle rules and deletes in locked buckets after a set has lost changes",
		func(s *operatorSession) error {
			var sets []clustermap.SetID
			for _, text := range splitNames(s.arguments) {
				set, err := parseGroup(text)
				if err != nil {
					return err
				}
				sets = append(sets, set)
			}
			request, err := control.NewSettingsRequest(settings.ReleaseDeletionHold{Sets: sets})
			if err != nil {
				return err
			}
			warning := "A version whose legal hold, retention period or tags were lost can then be deleted or expire."
			if slices.Contains(sets, 0) {
				warning += " All versions of a bucket whose creation the control group has lost are deleted, locked ones too."
			}
			if err := s.askConfirmation(warning); err != nil {
				return err
			}
			return s.executeCommand(request, "Released the deletion hold of {subject}. A lifecycle scan has started.")
		})
	command.Long = `Resume lifecycle rules and deletes in locked buckets after a set has lost changes.

A set that was restored, overridden or abandoned may have lost legal holds, retention periods and tags, and
an overridden control group changes of lifecycle rules. For the affected keys, lifecycle rules therefore take
no action, no object is deleted in a tier, and no version in a bucket with Object Lock can be deleted.
Apply the lost changes again, from your applications' records or the audit log, and then run this command.`
	return addConfirmationFlag(command)
}
