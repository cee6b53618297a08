package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/settings"
)

func newTierCommand() *cobra.Command {
	return newParentCommand("tier", "Manage the remote S3 tiers of lifecycle transitions",
		newTierAddCommand(),
		newOperatorCommand("list", "List the tiers", func(s *operatorSession) error {
			tiers, err := s.client.ListTiers(s.ctx)
			if err != nil {
				return err
			}
			return s.printResult(tiers, func() {
				printTable(s.printer, "TIER\tURL\tREGION\tBUCKET\tPREFIX\tACCESS KEY", tiers, func(tier admin.TierInfo) []any {
					return []any{tier.Name, tier.Endpoint, tier.Region, tier.Bucket, tier.Prefix, tier.AccessKey}
				})
			})
		}),
		newOperatorCommand("pause NAME", "Stop a tier's transitions and remote deletes, to move it to another store", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.PauseTier{Name: s.getArgument(0)},
				"Paused tier {subject}. Next: synchronize its new store with the old one, and run `poolstore tier add` with the new URL.")
		}),
		newOperatorCommand("resume NAME", "Continue a paused tier's transitions and remote deletes", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.ResumeTier{Name: s.getArgument(0)}, "Resumed tier {subject}.")
		}),
		newOperatorCommand("lost", "Name the versions whose remote objects a scrub could not read", listLostVersions),
		newOperatorCommand("remove NAME", "Remove a tier that no rule or version uses", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindTierRemove, Name: s.getArgument(0)}, "Removed tier {subject}.")
		}))
}

func listLostVersions(s *operatorSession) error {
	versions, err := s.client.ListLostVersions(s.ctx)
	if err != nil {
		return err
	}
	return s.printResult(versions, func() {
		if len(versions) == 0 {
			s.printLine("No version is known to have lost its remote object. `poolstore scrub status` shows the last check.")
			return
		}
		printTable(s.printer, "BUCKET\tKEY\tVERSION ID\tFOUND\tCAUSE", versions, func(version admin.LostVersion) []any {
			return []any{version.Bucket, version.Key, version.VersionID, display.FormatTime(version.FoundTime), version.Cause}
		})
	})
}

// describeRemoteScrub summarizes a set's scrub of remote objects.
func describeRemoteScrub(progress *lifecycle.RemoteScrubProgress) string {
	switch {
	case progress == nil:
		return "unknown"
	case progress.StartTime.IsZero():
		return "never checked"
	}
	state := "running"
	if !progress.EndTime.IsZero() {
		state = "ended " + display.FormatTime(progress.EndTime)
	}
	return fmt.Sprintf("%s checked, %s lost, %s skipped; %s", humanize.Comma(progress.CheckedCount),
		humanize.Comma(progress.LostCount), humanize.Comma(progress.SkippedCount), state)
}

func newTierAddCommand() *cobra.Command {
	var tier clustermap.Tier
	var secretFile, caFile string
	command := newOperatorCommand("add NAME", "Test and add a tier, or change its URL or credentials; NAME is its storage class", func(s *operatorSession) (err error) {
		tier.Name, tier.AccessKey = s.getArgument(0), cmp.Or(tier.AccessKey, readTrimmedVariable("POOLSTORE_TIER_ACCESS_KEY"))
		if tier.Endpoint == "" || tier.Bucket == "" || tier.AccessKey == "" {
			return operatorUsageError{errors.New("--url, --bucket and --access-key of the remote store are required")}
		}
		if tier.SecretKey, err = readSecretInput(secretFile, "secret-key-file", "POOLSTORE_TIER_SECRET_KEY"); err != nil {
			return err
		}
		if tier.CACertificates, err = readRemoteCertificates(caFile); err != nil {
			return err
		}
		tier.StorageClass = strings.ToUpper(strings.TrimSpace(tier.StorageClass))
		if err := clustermap.ValidateTier(tier); err != nil {
			return operatorUsageError{err}
		}
		return s.executeCommand(control.Request{Kind: control.KindTierAdd, Tier: tier},
			"Added tier {subject}. Next: use {subject} as the StorageClass of a lifecycle transition.")
	})
	flags := command.Flags()
	flags.StringVar(&tier.Endpoint, "url", "", "`URL` of the remote S3 service")
	flags.StringVar(&tier.Region, "region", "us-east-1", "remote `region`")
	flags.StringVar(&tier.Bucket, "bucket", "", "existing remote `bucket`")
	flags.StringVar(&tier.Prefix, "prefix", "", "`prefix` of the remote object names")
	flags.StringVar(&tier.AccessKey, "access-key", "", "remote access `key` (default $POOLSTORE_TIER_ACCESS_KEY)")
	flags.StringVar(&secretFile, "secret-key-file", "", "`file` that holds the remote secret key (default: the value of $POOLSTORE_TIER_SECRET_KEY)")
	flags.StringVar(&tier.StorageClass, "storage-class", "", "remote storage `class` of new objects, such as GLACIER_IR")
	flags.StringVar(&caFile, "remote-ca-file", "", "PEM `file` with the certificates to trust instead of the system's")
	return command
}

func newLifecycleCommand() *cobra.Command {
	return newParentCommand("lifecycle", "Apply the buckets' lifecycle rules",
		newOperatorCommand("scan", "Start a lifecycle scan on every set now", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindLifecycleScan}, "Started a lifecycle scan on every set.")
		}))
}

// readRemoteCertificates returns the content of --remote-ca-file, or "" if path is empty.
func readRemoteCertificates(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	certificates, err := os.ReadFile(path)
	if err != nil || len(certificates) == 0 {
		return "", operatorUsageError{fmt.Errorf("--remote-ca-file %s: %w", path, cmp.Or(err, errors.New("the file is empty")))}
	}
	return string(certificates), nil
}
