package cli

import (
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/display"
)

func newBucketCommand() *cobra.Command {
	return newParentCommand("bucket", "Examine and limit buckets", newBucketPublicAccessCommand(),
		newOperatorCommand("usage [BUCKET]", "Show the versions and bytes of each bucket and tier", showUsage))
}

func showUsage(s *operatorSession) error {
	bucket := s.getBucketArgument()
	usage, err := s.client.GetUsage(s.ctx, admin.UsageQuery{Bucket: bucket})
	if err != nil {
		return err
	}
	return s.printResult(usage, func() {
		table, note := display.TabulateUsage(usage)
		s.printDisplayTable(table)
		if note != "" {
			s.printLine("\n%s", note)
		}
	})
}
