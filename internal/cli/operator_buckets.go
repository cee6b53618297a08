package cli

import (
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
)

func newBucketCommand() *cobra.Command {
	return newParentCommand("bucket", "Examine buckets",
		newOperatorCommand("usage [BUCKET]", "Show the versions and bytes of each bucket and tier", showUsage))
}

func showUsage(s *operatorSession) error {
	bucket := strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(s.getArgument(0)), "s3://"), "/")
	usage, err := s.client.GetUsage(s.ctx, admin.UsageQuery{Bucket: bucket})
	if err != nil {
		return err
	}
	return s.printResult(usage, func() {
		var rows [][]any
		addRows := func(bucket string, tiers []admin.TierUsage, uploads string) {
			if len(tiers) == 0 {
				tiers = []admin.TierUsage{{}}
			}
			for _, tier := range tiers {
				rows = append(rows, []any{bucket, tier.Tier, humanize.Comma(tier.Versions), humanize.Comma(tier.Markers),
					formatBytes(tier.Bytes), uploads})
				uploads = ""
			}
		}
		for _, bucket := range usage.Buckets {
			addRows(bucket.Bucket, bucket.Tiers, formatBytes(bucket.UploadBytes))
		}
		if len(usage.Buckets) != 1 {
			addRows("(all)", usage.Tiers, "")
		}
		printTable(s.printer, "BUCKET\tTIER\tVERSIONS\tMARKERS\tBYTES\tOPEN UPLOADS", rows, func(row []any) []any { return row })
		if !usage.IsExact {
			s.printLine("\nA move is unfinished, so these figures include some versions twice, and some that were deleted.")
		}
	})
}
