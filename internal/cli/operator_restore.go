package cli

import (
	"encoding/csv"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/extent"
)

const truncationWarning = "The archive was suspended, so deleted versions may return without their bodies; or it has lost more than its parity, and then versions that moved into the set may be lost too."

func newSetRestoreCommand() *cobra.Command {
	command := newLastResortCommand("restore SET", "Rebuild the catalog of a set that has lost all its SSDs from its hard disks", restoreSet)
	command.Long = `Rebuild the catalog of a set that has lost all its SSDs, from the archive on its hard disks.

First start the set's nodes with new, empty SSDs; as many drives as the parity may be missing. The set loses
the requests after its recovery point, usually the last seconds: those versions disappear, and deleted ones
return. It also loses the bodies that were only staged on the SSDs, from at most the last 12 minutes.
"poolstore set lost" then lists both. Lifecycle rules, and deletes in locked buckets, wait for
"poolstore set release-hold".

The command proves itself with the cluster secret, and follows the restore to its end. Repeat it to continue
one that was interrupted. It is refused while the set has a leader, while a replica is at least as new as
the archive, and while any node reaches one whose replica does not answer.`
	return command
}

func restoreSet(s lastResortSession) error {
	set, err := parseSetID(s.getArgument(0))
	if err != nil {
		return err
	}
	request := archive.RestoreRequest{Set: set, LastResortOptions: s.options}
	request.IsDryRun = true
	status, err := s.client.RestoreSet(s.ctx, s.clusterSecret, request)
	if err != nil {
		return err
	} else if s.options.IsDryRun {
		return s.printResult(status, func() {
			s.printLine("%s", describeRestorePlan(status))
			s.printLine("This was a dry run: nothing was changed.")
		})
	}
	if request.IsDryRun = false; status.State == archive.RestoreReady {
		if err := s.askConfirmation(describeRestorePlan(status)); err != nil {
			return err
		}
		if status, err = s.client.RestoreSet(s.ctx, s.clusterSecret, request); err != nil {
			return err
		}
	}
	progress := s.newProgressDisplay()
	status, err = s.client.FollowRestore(s.ctx, s.clusterSecret, request, status, func(status archive.RestoreStatus, pollErr error) {
		notice := status.Obstacle
		if status.State == archive.RestoreCopying && len(status.AbsentNodes) > 0 {
			notice = "These voters are absent: " + strings.Join(status.AbsentNodes, ", ") + ". If the set has no other member " +
				"for their votes, it takes writes only once they are back, replaced or evicted."
		}
		progress.showLine(notice, describeRestoreProgress(status), pollErr)
	})
	if progress.endDisplay(); err != nil {
		return fmt.Errorf("the restore goes on, and repeating the command follows it: %w", err)
	} else if status.State == archive.RestoreFailed {
		return fmt.Errorf("the restore of set %d has failed on %s: %s. Remove that cause, and repeat the command", set, status.Node, status.Error)
	}
	return s.printResult(status, func() {
		s.printLine("Set %d is in service again.", set)
		s.printRestoreReport(status.Report)
		if len(status.AwaitedSets) > 0 {
			s.printLine("That, and a run, may wait for these unavailable sets: %s. Restore or repair them.", strings.Trim(fmt.Sprint(status.AwaitedSets), "[]"))
		}
		s.printLine("Next: `poolstore set lost %d`. Repeat the lost requests, and then run `poolstore set release-hold %d`.", set, set)
	})
}

func describeRestorePlan(status archive.RestoreStatus) string {
	if status.State != archive.RestoreReady {
		return "A restore is running. " + describeRestoreProgress(status)
	}
	plan := fmt.Sprintf("%s would rebuild the catalog of set %d from an archive of %s. The set would lose its requests after %s, "+
		"so versions that were deleted since then would return, and the bodies that were only staged, from about %s on.",
		status.Node, status.Set, display.FormatBytes(status.TotalBytes), display.FormatTime(status.RecoveryPoint),
		display.FormatTime(status.RecoveryPoint.Add(-extent.MaxStagingAge)))
	if len(status.AbsentNodes) > 0 {
		plan += " These nodes are absent, and whatever their SSDs hold would be given up: " + strings.Join(status.AbsentNodes, ", ") + "."
	}
	if status.IsTruncated {
		plan += " " + truncationWarning
	}
	return plan
}

func describeRestoreProgress(status archive.RestoreStatus) string {
	switch status.State {
	case archive.RestoreReading:
		return fmt.Sprintf("%s is reading the archive: %s of %s.", status.Node, display.FormatBytes(status.DoneBytes), display.FormatBytes(status.TotalBytes))
	case archive.RestoreStarting:
		return "The restored catalog is starting."
	case archive.RestoreCopying:
		return "The set answers reads, and its other voters are copying the catalog."
	case archive.RestoreChecking:
		return "The set takes writes, and is looking for versions whose bodies are gone."
	}
	return ""
}

func (p *printer) printRestoreReport(report archive.Report) {
	procedure, versions := "restore", "whose bodies were only on the SSDs, and are gone"
	if report.IsOverride {
		procedure, versions = "override", "whose bodies are gone"
	}
	p.printLine("Requests to set %d between %s and its %s at %s may be lost.",
		report.Set, display.FormatTime(report.RecoveryPoint), procedure, display.FormatTime(report.RestoreTime))
	if report.HasMoreVersions {
		versions += ", of which only the first are listed"
	}
	if report.IsTruncated {
		p.printLine("%s", truncationWarning)
	}
	switch {
	case !report.IsChecked:
		p.printLine("The set is still looking for older versions whose bodies are gone.")
	case report.LostVersionCount == 0:
		p.printLine("Every older version has its body.")
	default:
		p.printLine("Older versions and parts %s: %s (%s).",
			versions, humanize.Comma(report.LostVersionCount), display.FormatBytes(report.LostBytes))
		if report.AbsentMemberCount > 0 {
			p.printLine("%d of the set's drives were absent. If their nodes return with their SSDs, some of those bodies return too.", report.AbsentMemberCount)
		}
	}
}

func newSetLostCommand() *cobra.Command {
	var isCSV bool
	var replicaDirectory string
	command := newOperatorCommand("lost SET", "List what a set has lost by a restore, an override or its abandonment", func(s *operatorSession) error {
		set, err := parseSetID(s.getArgument(0))
		if err != nil {
			return err
		} else if isCSV && s.isJSON {
			return errTwoOutputFormats
		} else if replicaDirectory != "" {
			return s.streamLossesOfReplica(set, replicaDirectory, isCSV)
		}
		losses, err := s.listSetLosses(set)
		if err == nil && (losses.Abandonment != nil || slices.ContainsFunc(losses.Restores, func(report archive.Report) bool { return report.HasLostHandoffs })) {
			err = s.appendBodilessVersions(set, &losses)
		}
		if err != nil {
			return err
		} else if isCSV {
			return s.writeLossesAsCSV(losses)
		}
		return s.printResult(losses, func() { s.printLosses(set, losses) })
	})
	command.Long = `List what a set has lost in its restores and overrides: the interval of each, and the versions whose bodies are gone.
For an abandoned set, show what it last held, the slots whose keys are affected, and the versions in those that
another set has a record of, but no body.

If a replica of an abandoned set has survived, run the command on its machine with --catalog. It then lists
every version of that replica that the cluster lacks, also one that a client has deleted since. The replica's
directory is catalog-UUID in catalog-dir, or else "catalog" on the drive. It is not changed: the command works
on a copy in TMPDIR, for which it links the large files if that is the same filesystem. It refuses the replica of
another set, and exits with 1 after the list if the replica lacks changes that the set is known to have committed.

A listed version keeps its ID, lock and metadata, and a GET of it fails. Delete it, and upload it again; a run
moves its record only after "poolstore migration accept-loss". The list stays as it was after the restore,
also once the set's pool is retired, but marks each ID under which a version is readable by now. The audit log names the requests of an interval.

--csv writes one row for each interval, version, part and slot range. A key that a spreadsheet would take for a formula
starts with an apostrophe there; the column key_url has every key exactly, percent-encoded.`
	command.Flags().BoolVar(&isCSV, "csv", false, "print the list as CSV")
	command.Flags().StringVar(&replicaDirectory, "catalog", "", "the `directory` of a surviving replica of the abandoned set")
	return command
}

// setLosses is the result of `set lost`.
type setLosses struct {
	Restores    []archive.Report      `json:"restores"`
	Versions    []archive.LostVersion `json:"versions"`
	Abandonment *control.AbandonedSet `json:"abandonment,omitempty"`
}

func (s *operatorSession) listSetLosses(set clustermap.SetID) (setLosses, error) {
	first, err := s.client.ListSetLosses(s.ctx, archive.LossQuery{Set: set})
	losses := setLosses{first.Restores, first.Versions, first.Abandonment}
	for index := 1; index < first.PageCount && err == nil; index++ {
		var page archive.LossPage
		page, err = s.client.ListSetLosses(s.ctx, archive.LossQuery{Set: set, Page: index})
		losses.Versions = append(losses.Versions, page.Versions...)
	}
	return losses, err
}

// appendBodilessVersions adds the versions of which the cluster has a record but no body, unless losses has them.
func (s *operatorSession) appendBodilessVersions(set clustermap.SetID, losses *setLosses) error {
	isListed := map[[3]string]bool{}
	for _, version := range losses.Versions {
		isListed[[3]string{version.Bucket, version.Key, version.VersionID}] = true
	}
	return s.scanBodilessVersions(set)(func(versions []archive.LostVersion) error {
		losses.Versions = append(losses.Versions, slices.DeleteFunc(versions, func(version archive.LostVersion) bool {
			return isListed[[3]string{version.Bucket, version.Key, version.VersionID}]
		})...)
		return nil
	})
}

func (p *printer) printLosses(set clustermap.SetID, losses setLosses) {
	if abandoned := losses.Abandonment; abandoned != nil {
		p.printLine("Set %d was abandoned at %s. If a replica of its catalog has survived, --catalog names all its lost versions.", set, display.FormatTime(abandoned.Time))
		p.printAbandonedSet(*abandoned)
	} else if len(losses.Restores) == 0 {
		p.printLine("Set %d has been neither restored nor abandoned.", set)
	}
	for _, report := range losses.Restores {
		p.printRestoreReport(report)
	}
	if len(losses.Versions) == 0 {
		return
	}
	p.printLine("")
	p.printLostVersions(losses.Versions)
}

func (p *printer) writeLossesAsCSV(losses setLosses) error {
	rows := [][]string{lossColumns}
	if abandoned := losses.Abandonment; abandoned != nil {
		for _, slots := range abandoned.SlotRanges {
			rows = append(rows, []string{"abandoned", "", "", "", "", "", "", "", formatCSVTime(abandoned.Time), slots})
		}
	}
	for _, report := range losses.Restores {
		if !report.IsChecked {
			return fmt.Errorf("set %d is still looking for the versions whose bodies are gone; try again later", report.Set)
		}
		rows = append(rows, []string{"interval", "", "", "", "", "", "", formatCSVTime(report.RecoveryPoint), formatCSVTime(report.RestoreTime), ""})
	}
	return csv.NewWriter(p.output).WriteAll(append(rows, formatLostVersionRows(losses.Versions)...))
}

// encodeKey percent-encodes key, and also a leading minus sign, which would start a formula.
func encodeKey(key string) string {
	encoded := strings.ReplaceAll(url.QueryEscape(key), "+", "%20")
	if rest, hasSign := strings.CutPrefix(encoded, "-"); hasSign {
		return "%2D" + rest
	}
	return encoded
}

// escapeFormula keeps a spreadsheet from evaluating users' text, and a terminal from interpreting it.
func escapeFormula(text string) string {
	if text = quoteIfUnprintable(text); text != "" && strings.ContainsRune("=+-@", rune(text[0])) {
		return "'" + text
	}
	return text
}
