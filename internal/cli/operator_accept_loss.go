package cli

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/display"
)

func newAcceptLossCommand() *cobra.Command {
	var isDryRun bool
	command := newOperatorCommand("accept-loss", "Let the versions whose bodies are damaged beyond repair move without them",
		func(s *operatorSession) error { return s.acceptLosses(isDryRun) })
	command.Long = `Let the versions whose bodies are damaged beyond repair move without them.

It reads each version again that "poolstore migration failures" lists as source_unreadable, and gives up the body only
if that read proves it damaged. The version keeps its ID, time, metadata, tags and Object Lock, and can be listed and
deleted as before. A GET then says that its body is lost. The next run moves it, and frees the damaged copy.

This cannot be undone. Until then, ranged GETs still return the intact parts of a body, and its original drives may help.`
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "read the bodies, name those that would be given up, and change nothing")
	return addConfirmationFlag(command)
}

// lossTotals counts the outcomes of `migration accept-loss`.
type lossTotals struct{ outcomeCount, lostCount, lostBytes, blockingCount int64 }

// acceptLosses prints each page as it arrives, because a damaged drive can have many versions.
func (s *operatorSession) acceptLosses(isDryRun bool) error {
	if !isDryRun {
		if err := s.askConfirmation("Each damaged body will be deleted as a whole. Its intact ranges can still be read: " +
			"save them first, with ranged GETs. --dry-run names the versions."); err != nil {
			return err
		}
	}
	var totals lossTotals
	var err error
	for cursor := new(admin.FailureCursor); cursor != nil && err == nil && s.writeErr == nil; {
		var page admin.FailurePage
		if page, err = s.client.ListFailures(s.ctx, *cursor); err == nil {
			cursor, err = page.Next, s.acceptPage(page.Failures, isDryRun, &totals)
		}
	}
	switch {
	case totals.outcomeCount == 0 && err == nil:
		return s.printResult([]admin.LossOutcome{}, func() { s.printLine("The current or last run has found no damaged version.") })
	case totals.outcomeCount == 0:
	case s.isJSON:
		s.printLine("]")
	case isDryRun:
		s.printLine("\nThe bodies of %s versions (%s) would be given up. This was a dry run: nothing was changed.",
			humanize.Comma(totals.lostCount), display.FormatBytes(totals.lostBytes))
	default:
		s.printLine("\nThe bodies of %s versions (%s) are given up.\nNext: start the rebalance or decommission again, which moves their records.",
			humanize.Comma(totals.lostCount), display.FormatBytes(totals.lostBytes))
	}
	if err == nil && totals.blockingCount > 0 {
		return fmt.Errorf("%s versions would still fail; each row has its reason", humanize.Comma(totals.blockingCount))
	}
	return err
}

func (s *operatorSession) acceptPage(failures []admin.Failure, isDryRun bool, totals *lossTotals) error {
	failures = slices.DeleteFunc(failures, func(failure admin.Failure) bool { return failure.Kind != clustermap.FailureUnreadable })
	for batch := range slices.Chunk(failures, admin.MaxAcceptedVersions) {
		request := admin.AcceptLossRequest{IsDryRun: isDryRun}
		var uploads []admin.LossOutcome
		for _, failure := range batch {
			if name := (admin.VersionName{Bucket: failure.Bucket, Key: failure.Key, VersionID: failure.VersionID}); failure.UploadID == "" {
				request.Versions = append(request.Versions, name)
			} else {
				uploads = append(uploads, admin.LossOutcome{VersionName: name, NeedsAction: true,
					Reason: "it is a part of an open upload; abort upload " + failure.UploadID})
			}
		}
		outcomes, err := s.client.AcceptLoss(s.ctx, request)
		if err != nil {
			return err
		}
		s.printLossOutcomes(append(outcomes, uploads...), totals)
	}
	return nil
}

func (s *operatorSession) printLossOutcomes(outcomes []admin.LossOutcome, totals *lossTotals) {
	if s.isJSON {
		printJSONElements(s.printer, outcomes, totals.outcomeCount == 0)
	} else {
		printTable(s.printer, "BUCKET\tKEY\tVERSION\tSIZE\tOUTCOME", outcomes, func(outcome admin.LossOutcome) []any {
			verdict := "body lost"
			if !outcome.IsLost {
				verdict = "kept: " + outcome.Reason
			}
			return []any{outcome.Bucket, outcome.Key, outcome.VersionID, display.FormatBytes(outcome.Size), verdict}
		})
	}
	for _, outcome := range outcomes {
		if totals.outcomeCount++; outcome.IsLost {
			totals.lostCount, totals.lostBytes = totals.lostCount+1, totals.lostBytes+outcome.Size
		} else if outcome.NeedsAction {
			totals.blockingCount++
		}
	}
}
