package display

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/record"
)

// TabulateSets has one row for each set, the least healthy first. It has a column
// of recovery points, which note explains, only if a set archives its catalog.
func TabulateSets(sets []control.SetStatus) (table Table, note string) {
	table = newTable(Column{"Set", ColumnName}, Column{"Pool", ColumnName}, Column{"State", ColumnState}, Column{"Leader", ColumnName},
		Column{"Drives up", ColumnNumber}, Column{"Failures tolerated", ColumnNumber}, Column{"Versions", ColumnNumber})
	if slices.ContainsFunc(sets, func(set control.SetStatus) bool { return set.HasArchive }) {
		table.Columns = append(table.Columns, Column{"Recovery point", ColumnNumber})
		note = "A set that loses all its SSDs can be restored to its recovery point."
	}
	order := []control.Health{control.Unavailable, control.Degraded, control.Healthy}
	for _, set := range slices.SortedStableFunc(slices.Values(sets), func(a, b control.SetStatus) int {
		return cmp.Compare(slices.Index(order, a.State), slices.Index(order, b.State))
	}) {
		cells := []string{fmt.Sprint(set.ID), set.Pool, string(set.State), set.Leader, fmt.Sprintf("%d/%d", set.DrivesUp, set.DriveCount),
			fmt.Sprint(set.FailuresTolerated), FormatStatistic(humanize.Comma(set.VersionCount), set.Age), formatRecoveryPoint(set)}
		table.addRow(cells[:len(table.Columns)]...)
	}
	return table, note
}

// TabulateRebuilds has one row for each of statuses, which names the recovering drives of its set.
// A set's progress is the share of its extents that need no repair. It is empty until the set has found some that do.
func TabulateRebuilds(drives []control.DriveStatus, statuses []admin.ScrubStatus) Table {
	table := newTable(Column{"Set", ColumnName}, Column{"Pool", ColumnName}, Column{"Drives", ColumnText},
		Column{"Extents complete", ColumnProgress}, Column{"Redundancy", ColumnText})
	for _, status := range statuses {
		var names []string
		for _, drive := range drives {
			if drive.Set == status.Set && drive.State == control.HealthRecovering {
				names = append(names, drive.Node+":"+drive.Path)
			}
		}
		progress, redundancy := "", DescribeRedundancy(status)
		if status.PendingExtents > 0 {
			progress = FormatProgress(1 - float64(status.PendingExtents)/float64(max(status.TotalExtents, status.PendingExtents)))
		} else if redundancy == fullRedundancy {
			redundancy = "the shards are complete; a catalog replica may still be catching up"
		}
		table.addRow(fmt.Sprint(status.Set), status.Pool, strings.Join(names, ", "), progress, redundancy)
	}
	return table
}

const fullRedundancy = "full"

// DescribeRedundancy says what a set's shards lack, and how far their repair is.
func DescribeRedundancy(status admin.ScrubStatus) string {
	if status.State == "unknown" {
		return "the set does not answer"
	}
	var conditions []string
	if status.UnrecoverableExtents > 0 {
		conditions = append(conditions, fmt.Sprintf("%d extents are unrecoverable", status.UnrecoverableExtents))
	}
	if status.OfflineDrives > 0 {
		conditions = append(conditions, fmt.Sprintf("%d drives offline", status.OfflineDrives))
	}
	// An unrecoverable extent stays pending for good.
	if status.Rebuilding && (status.UnrecoverableExtents == 0 || status.PendingExtents > status.UnrecoverableExtents) {
		conditions = append(conditions,
			fmt.Sprintf("rebuilding: %d extents queued, %s written", status.PendingExtents, FormatBytes(status.RepairedBytes)))
	}
	return cmp.Or(strings.Join(conditions, "; "), fullRedundancy)
}

// TabulateBacklogs has one row for each of backlogs. note is empty if there are rows, and every set has answered.
func TabulateBacklogs(backlogs []admin.QueueBacklog, unknownSets []clustermap.SetID) (table Table, note string) {
	table = newTable(Column{"Bucket", ColumnName}, Column{"Destination", ColumnName}, Column{"Backlog", ColumnNumber},
		Column{"Oldest", ColumnNumber}, Column{"Writes", ColumnState}, Column{"Last error", ColumnNote})
	for _, backlog := range backlogs {
		destination, unit, writes := "target "+backlog.Target, "events", "accepted"
		switch backlog.Kind {
		case record.KindChange:
			destination, unit = "second site", "changes"
		case record.KindResync:
			destination, unit = "second site", "keys of a scan"
		}
		if backlog.IsFull {
			writes = "refused"
		}
		table.addRow(backlog.Bucket, destination, humanize.Comma(backlog.Count)+" "+unit, FormatSeconds(backlog.AgeSeconds), writes, backlog.LastError)
	}
	if len(unknownSets) > 0 {
		note = fmt.Sprintf("These figures lack the sets that do not answer: %s.", strings.Trim(fmt.Sprint(unknownSets), "[]"))
	} else if len(backlogs) == 0 {
		note = "No event or change waits for its delivery."
	}
	return table, note
}
