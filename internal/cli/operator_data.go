package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/objects"
)

func newScrubCommand() *cobra.Command {
	return newParentCommand("scrub", "Verify every stored byte and repair what is damaged",
		newOperatorCommand("start", "Start a scrub of every set now", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindScrubStart}, "Started a scrub of every set. Next: `poolstore scrub status`.")
		}),
		newOperatorCommand("status", "Show each set's scrub and repairs", showScrubStatus))
}

func newStagingCommand() *cobra.Command {
	return newParentCommand("staging", "Manage the bodies that wait on the SSDs",
		newOperatorCommand("drain", "Write all staged bodies to the drives, and wait for that", drainStaging))
}

func drainStaging(s *operatorSession) error {
	operation, err := s.client.Execute(s.ctx, control.Request{Kind: control.KindStagingDrain})
	if err != nil {
		return err
	}
	progress := s.newProgressDisplay()
	err = s.client.WaitUntilDrained(s.ctx, func(extentCount int, pollErr error) {
		progress.showLine("", fmt.Sprintf("Extents with staged bodies: %d", extentCount), pollErr)
	})
	if progress.endDisplay(); err != nil {
		return fmt.Errorf("some bodies may still be only on the SSDs: %w", err)
	}
	return s.printResult(operation, func() { s.printLine("Every body that was stored before the command is on the drives.") })
}

func showScrubStatus(s *operatorSession) error {
	statuses, err := s.client.ListScrubStatuses(s.ctx)
	if err != nil {
		return err
	}
	return s.printResult(statuses, func() {
		const header = "SET\tPOOL\tSCRUB\tSTARTED\tCHECKED\tBAD SHARDS\tREPAIRED\tSKIPPED\tREDUNDANCY\tREMOTE OBJECTS"
		printTable(s.printer, header, statuses, func(status admin.ScrubStatus) []any {
			started := ""
			if !status.StartTime.IsZero() {
				started = display.FormatTime(status.StartTime)
			}
			return []any{status.Set, status.Pool, status.State, started, display.FormatBytes(status.CheckedBytes) + " of " + display.FormatBytes(status.TotalBytes),
				status.CorruptShards, status.RepairedShards, status.SkippedShards, display.DescribeRedundancy(status), describeRemoteScrub(status.Remote)}
		})
	})
}

func newObjectCommand() *cobra.Command {
	return newParentCommand("object", "Examine stored objects",
		newOperatorCommand("inspect BUCKET/KEY", "Show every version of a key, where it lives, and the health of its shards", inspectObject),
		newObjectLostCommand())
}

func inspectObject(s *operatorSession) error {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(s.arguments[0], "s3://"), "/") // white space belongs to the key
	if bucket == "" || key == "" {
		return operatorUsageError{fmt.Errorf("%q is not of the form BUCKET/KEY", s.arguments[0])}
	}
	inspection, err := s.client.InspectObject(s.ctx, bucket, key)
	if err != nil {
		return err
	}
	if len(inspection.Versions) == 0 {
		return fmt.Errorf("key %q has no version in bucket %s", key, bucket)
	}
	return s.printResult(inspection, func() {
		s.printLine("%s/%s is in slot %d, owned by set %d of %s.\n", bucket, quoteIfUnprintable(key), inspection.Slot, inspection.OwnerSet, inspection.OwnerPool)
		printTable(s.printer, "VERSION ID\tMODIFIED\tSIZE\tETAG\tLOCATION", inspection.Versions, func(version objects.VersionReport) []any {
			return []any{version.VersionID, display.FormatTime(version.ModTime), humanize.Comma(version.Size), version.ETag, describeLocation(version)}
		})
		if len(inspection.Extents) > 0 {
			s.printLine("")
			printTable(s.printer, "SET\tEXTENT\tCODE\tSHARDS", inspection.Extents, func(extent objects.ExtentReport) []any {
				return []any{extent.Set, extent.ID, fmt.Sprintf("%d+%d", extent.DataShards, extent.ParityShards), describeShards(extent.Shards)}
			})
		}
	})
}

func describeLocation(version objects.VersionReport) string {
	if version.IsMarker {
		return "(delete marker)"
	}
	if version.IsBodyLost {
		return "(body lost)"
	}
	var locations []string
	if len(version.Ranges) > 0 {
		location := fmt.Sprintf("%s set %d extent %d", version.Pool, version.Set, version.Ranges[0].Extent)
		if len(version.Ranges) > 1 {
			location += fmt.Sprintf(" and %d more ranges", len(version.Ranges)-1)
		}
		locations = append(locations, location)
	}
	if version.Tier != "" {
		locations = append(locations, fmt.Sprintf("tier %s as %s", version.Tier, version.RemoteObject))
	}
	return strings.Join(locations, "; ")
}

func describeShards(shards []objects.ShardReport) string {
	var problems []string
	for _, shard := range shards {
		if shard.State != "ok" {
			problems = append(problems, fmt.Sprintf("; %s on %s (drive %d)", shard.State, shard.Node, shard.Drive))
		}
	}
	return fmt.Sprintf("%d of %d ok%s", len(shards)-len(problems), len(shards), strings.Join(problems, ""))
}
