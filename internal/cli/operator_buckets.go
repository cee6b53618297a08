package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/settings"
)

func newBucketCommand() *cobra.Command {
	return newParentCommand("bucket", "Examine and limit buckets", newUsageCommand(), newBucketPublicAccessCommand(),
		newParentCommand("quota", "Limit the bytes of a bucket's versions and open uploads",
			newOperatorCommand("set BUCKET SIZE...", "Set a bucket's quota, such as 50TiB", setQuota),
			newOperatorCommand("clear BUCKET", "Remove a bucket's quota", func(s *operatorSession) error {
				return s.executeSettingsCommand(settings.SetQuota{Bucket: s.getBucketArgument()}, "Removed the quota of {subject}.")
			})))
}

func setQuota(s *operatorSession) error {
	var size byteSizeFlag
	if err := size.Set(strings.TrimSpace(strings.Join(s.arguments[1:], " "))); err != nil { // as in 50 TiB without quotes
		return operatorUsageError{err}
	}
	return s.executeSettingsCommand(settings.SetQuota{Bucket: s.getBucketArgument(), Bytes: int64(size)},
		fmt.Sprintf("The quota of {subject} is %s (%s bytes).", display.FormatBytes(int64(size)), humanize.Comma(int64(size))))
}

func newUsageCommand() *cobra.Command {
	var month string
	command := newOperatorCommand("usage [BUCKET]", "Show each bucket's versions, bytes and quota, and its traffic by key", func(s *operatorSession) error {
		month = strings.TrimSpace(month)
		if _, err := time.Parse(control.MonthLayout, month); err != nil && month != "" {
			return operatorUsageError{fmt.Errorf("--month %q must have the form YYYY-MM", month)}
		}
		usage, err := s.client.GetUsage(s.ctx, admin.UsageQuery{Bucket: s.getBucketArgument(), IncludesTraffic: true, Month: month})
		if err != nil {
			return err
		}
		return s.printResult(usage, func() { s.printUsage(usage) })
	})
	command.Flags().StringVar(&month, "month", "", "`YYYY-MM` whose traffic to show (default: this month, in UTC)")
	return command
}

func (s *operatorSession) printUsage(usage admin.Usage) {
	table, note := display.TabulateUsage(usage)
	s.printDisplayTable(table)
	if note != "" {
		s.printLine("\n%s", note)
	}
	switch traffic := usage.Traffic; {
	case traffic == nil:
	case traffic.Error != "":
		s.printLine("\nThe traffic is unknown: %s", traffic.Error)
	case len(traffic.Rows) == 0 && len(traffic.Months) > 0 && !slices.Contains(traffic.Months, traffic.Month):
		s.printLine("\nNo traffic is stored for %s, only for %s.", traffic.Month, strings.Join(traffic.Months, ", "))
	case len(traffic.Rows) > 0:
		s.printLine("\nTraffic in %s:", traffic.Month)
		printTable(s.printer, "BUCKET\tPRINCIPAL\tREQUESTS\tBYTES IN\tBYTES OUT", traffic.Rows, func(row clustermap.TrafficRow) []any {
			return []any{row.Bucket, strings.ReplaceAll(row.Principal, settings.AnonymousPrincipal, "(anonymous)"), humanize.Comma(row.Requests),
				display.FormatBytes(row.ReceivedBytes), display.FormatBytes(row.SentBytes)}
		})
	}
	if usage.Traffic != nil && len(usage.Traffic.UnreportedNodes) > 0 {
		s.printLine("\nThe latest traffic of %s is missing.", strings.Join(usage.Traffic.UnreportedNodes, ", "))
	}
}
