package display

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// FormatImportTitle names an import and its pass.
func FormatImportTitle(status importer.Status) string {
	return fmt.Sprintf("Import of %s from %s/%s (pass %d)",
		status.Bucket, strings.Join(status.SourceURLs, ","), status.SourceBucket, status.Pass)
}

// FormatImportProgress returns one line about a pass that is running.
func FormatImportProgress(status importer.Status) string {
	line := fmt.Sprintf("%s versions compared  %s copied  %s failed  %s/s  %s/s", humanize.Comma(status.Versions),
		humanize.Comma(status.CopiedVersions), humanize.Comma(status.FailedVersions),
		humanize.Comma(int64(status.VersionsPerSecond)), FormatBytes(int64(status.BytesPerSecond)))
	if status.ETASeconds != nil {
		line += "  ETA " + FormatSeconds(*status.ETASeconds)
	}
	return line
}

// ListImportStatistics returns the figures of an import's newest pass.
func ListImportStatistics(status importer.Status) []Statistic {
	statistics := []Statistic{
		{"Source", fmt.Sprintf("%s versions, of which %s markers; %s",
			humanize.Comma(status.Versions), humanize.Comma(status.Markers), FormatBytes(status.Bytes))},
		{"Changes", fmt.Sprintf("%s copied (%s), %s with new tags or locks, %s deleted, %s changed while being read",
			humanize.Comma(status.CopiedVersions), FormatBytes(status.CopiedBytes),
			humanize.Comma(status.UpdatedVersions),
			humanize.Comma(status.DeletedVersions), humanize.Comma(status.SkippedVersions))},
		{"Failed", humanize.Comma(status.FailedVersions)},
		{"Rate", fmt.Sprintf("%s versions/s, %s/s",
			humanize.Comma(int64(status.VersionsPerSecond)), FormatBytes(int64(status.BytesPerSecond)))},
		{"Elapsed", FormatSeconds(status.ElapsedSeconds)},
	}
	if status.ETASeconds != nil {
		statistics = append(statistics, Statistic{"ETA", FormatSeconds(*status.ETASeconds)})
	}
	if status.Message != "" {
		statistics = append(statistics, Statistic{"Reason", status.Message})
	}
	return statistics
}

// DescribeImportOutcome says whether an import is proven, and what to do next. It is empty while a pass runs.
func DescribeImportOutcome(status importer.Status) string {
	switch {
	case status.IsActive():
		return ""
	case status.State == importer.StateFinished:
		return "The import is finished: its last pass found no difference. The bucket takes writes."
	case status.State == importer.StateAborted:
		return "The import was aborted: the bucket takes writes, and may differ from its source."
	case status.CanFinish && status.UncheckedVersions > 0:
		return fmt.Sprintf("This pass found no difference, but the copies of %s versions could not be checked. "+
			"`poolstore import compare %[2]s` names them. If the source took no writes since the pass began, "+
			"run `poolstore import finish %[2]s --accept-unchecked`.", humanize.Comma(status.UncheckedVersions), status.Bucket)
	case status.CanFinish:
		return fmt.Sprintf("This pass found no difference. If the source took no writes since it began, "+
			"run `poolstore import finish %s`.", status.Bucket)
	}
	return fmt.Sprintf("The import cannot be finished yet: %s.", status.RefusalReason)
}

// ListImportProof returns what the comparison of a pass rests on.
func ListImportProof(status importer.Status) []Statistic {
	attributes := "compared for every version"
	if status.UncomparedVersions > 0 {
		attributes = fmt.Sprintf("not compared for %s versions", humanize.Comma(status.UncomparedVersions))
	}
	return []Statistic{
		{"Bodies", fmt.Sprintf("each was read back after its copy; %s had no ETag or checksum that could be recomputed, "+
			"or metadata that the source withholds",
			humanize.Comma(status.UncheckedVersions))},
		{"Parts", fmt.Sprintf("%s multipart versions have none, because the source does not reveal them",
			humanize.Comma(status.PartlessVersions))},
		{"Tags and locks", attributes},
		{"Keys", fmt.Sprintf("the source's listing, and %s versions that it omits; only a manifest or a keys file reveals others",
			humanize.Comma(status.UnlistedVersions))},
	}
}

// TabulateImportFailures has one row for each version that a pass could not import.
func TabulateImportFailures(failures []clustermap.ImportFailure) Table {
	table := newTable(Column{"Key", ColumnText}, Column{"Version ID", ColumnName}, Column{"Cause", ColumnText})
	for _, failure := range failures {
		table.addRow(failure.Key, failure.VersionID, failure.Cause)
	}
	return table
}

// TabulateDifferences has one row for each version that a comparison names.
func TabulateDifferences(differences []importer.Difference) Table {
	table := newTable(Column{"Key", ColumnText}, Column{"Version ID", ColumnName}, Column{"Kind", ColumnText},
		Column{"Cause", ColumnText})
	for _, difference := range differences {
		table.addRow(difference.Key, difference.VersionID, string(difference.Kind), difference.Cause)
	}
	return table
}

func describeSource(survey importer.Survey) Statistic {
	return Statistic{"Source", fmt.Sprintf("%s keys; %s versions, of which %s markers; %s", humanize.Comma(survey.Keys),
		humanize.Comma(survey.Versions), humanize.Comma(survey.Markers), FormatBytes(survey.Bytes))}
}

// ListComparisonStatistics returns the counts of a comparison.
func ListComparisonStatistics(found importer.Comparison) []Statistic {
	extent := "its first"
	if found.ObjectListing.HasEnded {
		extent = "its"
	}
	statistics := []Statistic{
		describeSource(found.Survey),
		{"Bucket", fmt.Sprintf("%s imported versions, and %s written since the import",
			humanize.Comma(found.ImportedVersions), humanize.Comma(found.LocalVersions))},
		{"Differences", fmt.Sprintf("%s missing, %s extra, %s different, %s unverified",
			humanize.Comma(found.MissingVersions), humanize.Comma(found.ExtraVersions),
			humanize.Comma(found.DifferentVersions), humanize.Comma(found.UnverifiedVersions))},
		{"Object listing", fmt.Sprintf("%s of %s %s keys are missing", humanize.Comma(found.MissingObjects), extent,
			humanize.Comma(found.ObjectListing.KeyCount))},
		{"Unchecked", humanize.Comma(found.UncheckedVersions)},
		{"Unordered", humanize.Comma(found.UnorderedVersions)},
	}
	if found.UnscannedVersions+found.DanglingVersions > 0 {
		statistics = append(statistics, Statistic{"Manifest", fmt.Sprintf("%s unscanned; %s dangling, which the source does not have",
			humanize.Comma(found.UnscannedVersions), humanize.Comma(found.DanglingVersions))})
	}
	return statistics
}

// ListSurveyStatistics returns what a dry run has found.
func ListSurveyStatistics(survey importer.Comparison) []Statistic {
	statistics := []Statistic{
		describeSource(survey.Survey),
		{"Changes", fmt.Sprintf("%s to copy, %s to update, %s to delete", humanize.Comma(survey.MissingVersions),
			humanize.Comma(survey.DifferentVersions), humanize.Comma(survey.ExtraVersions))},
		{"Tiered", fmt.Sprintf("%s versions, %s, to be read through the source",
			humanize.Comma(survey.TieredVersions), FormatBytes(survey.TieredBytes))},
		{"Later passes", fmt.Sprintf("the listing, a HEAD of each version, and requests for the tags and locks of %s versions",
			humanize.Comma(survey.HeadVersions))},
	}
	if survey.EncryptedVersions > 0 {
		statistics = append(statistics, Statistic{"Encrypted", fmt.Sprintf("%s versions, which a pass stores as plaintext "+
			"with --accept-plaintext, and refuses without", humanize.Comma(survey.EncryptedVersions))})
	}
	for _, class := range slices.Sorted(maps.Keys(survey.StorageClasses)) {
		total := survey.StorageClasses[class]
		statistics = append(statistics, Statistic{"Storage class",
			fmt.Sprintf("%s: %s versions, %s", class, humanize.Comma(total.Versions), FormatBytes(total.Bytes))})
	}
	return statistics
}

// ListUncopiedSettings names the source bucket's settings that an import does not copy, and those that it could not read.
func ListUncopiedSettings(settings []source.UncopiedSetting) (statistics []Statistic) {
	namesByError := map[string][]string{}
	for _, setting := range settings {
		namesByError[setting.ReadError] = append(namesByError[setting.ReadError], setting.Name)
	}
	for _, readError := range slices.Sorted(maps.Keys(namesByError)) {
		if names := strings.Join(namesByError[readError], ", "); readError == "" {
			statistics = append(statistics, Statistic{"Settings not copied", names})
		} else {
			statistics = append(statistics, Statistic{"Not readable, not copied", fmt.Sprintf("%s (%s)", names, readError)})
		}
	}
	return statistics
}
