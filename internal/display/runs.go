package display

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// FailureAdvice accompanies a list of failed versions.
const FailureAdvice = "These versions stay on their source. Examine one with `poolstore object inspect BUCKET/KEY`; " +
	"an active run keeps retrying those that only wait, and starting again retries the others. " +
	"If a body is damaged for good, `poolstore migration accept-loss` lets its version move without it. " +
	"A row with `upload ID` belongs to an open multipart upload: if it is damaged, abort that upload."

// FormatRunTitle names a run.
func FormatRunTitle(run control.RunStatus) string {
	if run.Kind == clustermap.RunDecommission {
		return fmt.Sprintf("Decommission of %s (run %d)", run.Pool, run.RunID)
	}
	return fmt.Sprintf("Rebalance (run %d)", run.RunID)
}

// FormatPoolsAsSubject returns the pools of a decommission with the verb "is" or "are".
func FormatPoolsAsSubject(run control.RunStatus) string {
	if len(run.Pools) > 1 {
		return run.Pool + " are"
	}
	return run.Pool + " is"
}

// FormatETA returns a run's remaining time.
func FormatETA(run control.RunStatus) string {
	if run.ETASeconds == nil {
		return "unknown"
	}
	if run.State == control.RunPaused {
		return FormatSeconds(*run.ETASeconds) + " once resumed"
	}
	return FormatSeconds(*run.ETASeconds)
}

// ListRunStatistics returns a run's progress.
func ListRunStatistics(run control.RunStatus) []Statistic {
	statistics := []Statistic{
		{"Versions", fmt.Sprintf("%s of %s moved, %s deleted by clients, %s failed", humanize.Comma(run.MovedVersions),
			humanize.Comma(run.TotalVersions), humanize.Comma(run.DeletedVersions), humanize.Comma(run.FailedVersions))},
		{"Bytes", fmt.Sprintf("%s of %s moved", FormatBytes(run.MovedBytes), FormatBytes(run.TotalBytes))},
		{"Rate", fmt.Sprintf("%s versions/s, %s/s",
			humanize.Comma(int64(run.VersionsPerSecond)), FormatBytes(int64(run.BytesPerSecond)))},
		{"Elapsed", FormatSeconds(run.ElapsedSeconds)},
	}
	if run.BodilessVersions > 0 {
		statistics[0].Value += fmt.Sprintf(", %s lost", humanize.Comma(run.BodilessVersions))
	}
	if run.WaitingVersions > 0 {
		statistics[0].Value += fmt.Sprintf(", %s waiting", humanize.Comma(run.WaitingVersions))
	}
	if run.InFlightBytes > 0 {
		statistics[1].Value += fmt.Sprintf(", %s in flight", FormatBytes(run.InFlightBytes))
	}
	if lost := run.LostBodies; lost.VersionCount > 0 {
		statistics = append(statistics, Statistic{"Lost", fmt.Sprintf("the bodies of %s versions (%s), which move only as records",
			humanize.Comma(lost.VersionCount), FormatBytes(lost.Bytes))})
	}
	if run.IsActive() {
		statistics = append(statistics, Statistic{"ETA", FormatETA(run)})
	}
	if run.Limit != nil {
		statistics = append(statistics, Statistic{"Limit", formatLimit(*run.Limit)})
	}
	return statistics
}

// minFullShare is the use from which a resource counts as the limit. Stripes that wait for each other idle it for the rest.
const minFullShare = 0.7

func formatLimit(limit control.RunLimit) string {
	if limit.Node == "" {
		return fmt.Sprintf("the %s, %.0f%% used", limit.Resource, 100*limit.UsedShare)
	}
	if limit.Resource == admission.ResourceBacklog {
		return fmt.Sprintf("the %s; the cluster is overloaded, so the run yields %.0f%% of the time", limit.Resource, 100*limit.UsedShare)
	}
	text := fmt.Sprintf("the %s of %s", limit.Resource, limit.Node)
	if limit.Set != 0 {
		text += fmt.Sprintf(" in set %d", limit.Set)
	}
	text += fmt.Sprintf(", %.0f%% used (%.0f%% on average in %s)", 100*limit.UsedShare, 100*limit.PoolUsedShare, limit.Pool)
	if limit.UsedShare < minFullShare {
		return "no measured resource is full; the fullest is " + text
	}
	return text
}

// RunReport is the account of a run, with the earlier decommission runs of its pool.
// Its sentences stay true whatever later runs do.
type RunReport struct {
	Title      string      `json:"title"`
	Times      []string    `json:"times"`
	Account    Table       `json:"account"`
	Runs       *Table      `json:"runs"` // nil unless Account sums several runs
	Statistics []Statistic `json:"figures"`
	Verdict    []string    `json:"verdict"`
}

// DescribeRunReport returns the report of a run.
func DescribeRunReport(run control.RunStatus) RunReport {
	account := run.Account
	if run.Drain != nil {
		account = run.Drain.RunAccount
	}
	report := RunReport{
		Title: fmt.Sprintf("%s: %s", FormatRunTitle(run), run.State),
		Times: []string{fmt.Sprintf("Started %s by %s", FormatTime(run.StartTime), run.StartedBy)},
		Account: newTable(Column{"", ColumnName}, Column{"Versions", ColumnNumber}, Column{"Markers", ColumnNumber},
			Column{"Tiered", ColumnNumber}, Column{"Bytes", ColumnNumber}),
		Statistics: []Statistic{{"Failed versions", humanize.Comma(run.FailedVersions)},
			{"Digest by sources", account.SourceDigest}, {"Digest by targets", account.TargetDigest}},
		Verdict: describeOutcome(run, account.Balanced),
	}
	if !run.IsActive() {
		report.Times = append(report.Times, fmt.Sprintf("Ended   %s by %s", FormatTime(run.EndTime), run.EndedBy))
	}
	addRow := func(label string, counts control.Counts) {
		report.Account.addRow(label, humanize.Comma(counts.Versions), humanize.Comma(counts.Markers),
			humanize.Comma(counts.Tiered), humanize.Comma(counts.Bytes))
	}
	if run.Drain == nil {
		addRow("At the seal", account.Sealed)
	} else {
		addRow("At the first seal", account.Sealed)
		addRow("Net change between runs", run.Drain.ChangedBetweenRuns)
		report.Runs = new(tabulateDrainRuns(run.Drain.Runs))
		report.Times = append(report.Times, fmt.Sprintf("This report covers the %d runs since %s began to drain at %s",
			len(run.Drain.Runs), run.Pool, FormatTime(run.Drain.Runs[0].StartTime)))
	}
	if account.Unchecked == (control.Counts{}) {
		addRow("Moved and verified", account.Moved)
	} else {
		verified := clustermap.VersionCounts(account.Moved)
		verified.Subtract(clustermap.VersionCounts(account.Unchecked))
		addRow("Moved and verified", control.Counts(verified))
		addRow("Unchecked after an override", account.Unchecked)
		report.Verdict = slices.Insert(report.Verdict, 1, "The counts do not show whether an override has lost the unchecked versions. "+
			"Any of them may be lost, in addition to those that are counted as missing.")
	}
	if account.Missing != (control.Counts{}) {
		addRow("Missing after an override", account.Missing)
	}
	if account.Bodiless != (control.Counts{}) {
		addRow("Lost, moved only as records", account.Bodiless)
	}
	if len(account.AbandonedSets) > 0 {
		addRow("Lost with abandoned sets", account.Abandoned)
		report.Verdict = append(report.Verdict, fmt.Sprintf("The lost versions were on the abandoned sets %s, and are counted from their last reports. "+
			"`poolstore set lost SET` names the slots whose keys are affected.", strings.Trim(fmt.Sprint(account.AbandonedSets), "[]")))
	}
	report.Verdict = append(report.Verdict, describeLostBodies(run.LostBodies)...)
	account.Deleted.Bytes -= account.DeletedPartBytes
	addRow("Deleted by clients", account.Deleted)
	if account.DeletedPartBytes > 0 {
		addRow("Parts completed, replaced or aborted", control.Counts{Bytes: account.DeletedPartBytes})
	}
	addRow("Still on the sources", account.Remaining)
	return report
}

func describeLostBodies(lost control.LostBodies) (sentences []string) {
	if lost.VersionCount == 0 {
		return nil
	}
	sentences = append(sentences, fmt.Sprintf("The bodies of %s versions (%s) are lost, and only their records move:",
		humanize.Comma(lost.VersionCount), FormatBytes(lost.Bytes)))
	for _, version := range lost.Versions {
		sentences = append(sentences, fmt.Sprintf("  %s/%s, version %s", version.Bucket, version.Key, version.VersionID))
	}
	if omittedCount := lost.VersionCount - int64(len(lost.Versions)); omittedCount > 0 {
		sentences = append(sentences, fmt.Sprintf("  and %s more, which `poolstore migration accept-loss` has printed", humanize.Comma(omittedCount)))
	}
	return sentences
}

func tabulateDrainRuns(runs []control.DrainRun) Table {
	table := newTable(Column{"Run", ColumnName}, Column{"State", ColumnState}, Column{"Sealed", ColumnNumber},
		Column{"Moved", ColumnNumber}, Column{"Deleted", ColumnNumber}, Column{"Remaining", ColumnNumber},
		Column{"Balanced", ColumnName})
	for _, run := range runs {
		account, balanced := run.Account, "NO"
		if account.Balanced {
			balanced = "yes"
		}
		moved := humanize.Comma(account.Moved.Versions)
		if account.Bodiless.Versions > 0 {
			moved += fmt.Sprintf(" + %s lost", humanize.Comma(account.Bodiless.Versions))
		}
		table.addRow(fmt.Sprint(run.RunID), string(run.State), humanize.Comma(account.Sealed.Versions),
			moved, humanize.Comma(account.Deleted.Versions),
			humanize.Comma(account.Remaining.Versions), balanced)
	}
	return table
}

func describeOutcome(run control.RunStatus, isBalanced bool) []string {
	sentences := []string{"The account does NOT balance."}
	if isBalanced {
		sentences[0] = "The account balances: every sealed version is accounted for, and the digests match."
	}
	if run.Message != "" {
		sentences = append(sentences, "Reason: "+run.Message+".")
	}
	switch {
	case run.SafeToPowerOff && len(run.Pools) > 1:
		return append(sentences, fmt.Sprintf("A final scan found %s empty. They are safe to power off.", run.Pool))
	case run.SafeToPowerOff:
		return append(sentences, fmt.Sprintf("A final scan found %s empty. It is safe to power off.", run.Pool))
	case run.Kind != clustermap.RunDecommission, run.State == control.RunCompleted && run.Message != "":
		return sentences
	case run.IsActive():
		return append(sentences, fmt.Sprintf("This run has not retired %s yet. Keep its nodes running.", run.Pool))
	}
	return append(sentences, fmt.Sprintf("This report is no proof that %s empty. The list of pools has its "+
		"present state.", FormatPoolsAsSubject(run)))
}

// TabulateRuns has one row for each of runs, in their order.
func TabulateRuns(runs []control.RunStatus) Table {
	table := newTable(Column{"Run", ColumnName}, Column{"State", ColumnState}, Column{"Started", ColumnName},
		Column{"Moved", ColumnNumber})
	for _, run := range runs {
		table.addRow(FormatRunTitle(run), string(run.State), FormatTime(run.StartTime), humanize.Comma(run.MovedVersions))
	}
	return table
}

// TabulateFailures has one row for each version that a run left on its source.
func TabulateFailures(failures []admin.Failure) Table {
	table := newTable(Column{"Bucket", ColumnName}, Column{"Key", ColumnText}, Column{"Version ID", ColumnName},
		Column{"Stays on", ColumnName}, Column{"Cause", ColumnText})
	for _, failure := range failures {
		id := failure.VersionID
		if failure.UploadID != "" {
			id = "upload " + failure.UploadID
		}
		table.addRow(failure.Bucket, failure.Key, id,
			fmt.Sprintf("%s set %d", failure.SourcePool, failure.SourceSet), failure.Cause)
	}
	return table
}
