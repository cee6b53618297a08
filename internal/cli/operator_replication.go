package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	replicationPollInterval = 500 * time.Millisecond
	// progressLineInterval keeps a long wait to a few lines a minute.
	progressLineInterval = 5 * time.Second
)

func newSiteCommand() *cobra.Command {
	return newParentCommand("site", "Manage the other poolstore clusters with which buckets are replicated",
		newSiteAddCommand(), newSiteSyncCommand(),
		newOperatorCommand("list", "List the sites", func(s *operatorSession) error {
			sites, err := s.client.ListSites(s.ctx)
			if err != nil {
				return err
			}
			return s.printResult(sites, func() {
				printTable(s.printer, "SITE\tCLUSTER\tURLS\tACCESS KEY\tBUCKETS", sites, func(site admin.SiteInfo) []any {
					return []any{site.Name, site.ClusterID, strings.Join(site.URLs, ","), site.AccessKey, len(site.Buckets)}
				})
			})
		}),
		newOperatorCommand("remove NAME", "Remove a site to which no bucket is replicated", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.RemoveSite{Name: s.getArgument(0)}, "Removed site {subject}.")
		}))
}

func newSiteAddCommand() *cobra.Command {
	var site settings.Site
	var urls []string
	var secretFile, caFile string
	command := newOperatorCommand("add NAME", "Test and add a site, or replace its URLs and credentials", func(s *operatorSession) (err error) {
		site.Name = s.getArgument(0)
		for _, text := range urls {
			if text = strings.TrimRight(strings.TrimSpace(text), "/"); text != "" {
				site.URLs = append(site.URLs, text)
			}
		}
		if len(site.URLs) == 0 || site.AccessKey == "" {
			return operatorUsageError{errors.New("--url and --access-key of the other cluster are required")}
		}
		if site.SecretKey, err = readSecretInput(secretFile, "secret-key-file", "POOLSTORE_SITE_SECRET_KEY"); err != nil {
			return err
		}
		if site.CACertificates, err = readRemoteCertificates(caFile); err != nil {
			return err
		}
		if err := site.Validate(); err != nil {
			return operatorUsageError{err}
		}
		if site.ClusterID, err = s.client.CheckSite(s.ctx, site); err != nil {
			return err
		}
		return s.executeSettingsCommand(settings.AddSite{Site: site}, "Added site {subject}. Next: add this cluster as a site there, "+
			"and use arn:aws:iam::000000000000:role/{subject} as the Role of PutBucketReplication.")
	})
	flags := command.Flags()
	flags.StringSliceVar(&urls, "url", nil, "comma-separated `URLs` of the other cluster's nodes or load balancers")
	flags.StringVar(&site.AccessKey, "access-key", "", "an admin `key` of the other cluster")
	flags.StringVar(&secretFile, "secret-key-file", "", "`file` that holds its secret (default: the value of $POOLSTORE_SITE_SECRET_KEY)")
	flags.StringVar(&caFile, "remote-ca-file", "", "PEM `file` with the certificates to trust instead of the system's")
	flags.Int64Var(&site.MaxBacklog, "max-backlog", settings.DefaultSiteBacklog, "unreplicated `changes` of one bucket in one set at which its writes get SlowDown")
	return command
}

func newSiteSyncCommand() *cobra.Command {
	var request replication.SyncRequest
	command := newOperatorCommand("sync NAME", "Copy keys, roles and the replicated buckets' settings to a site", func(s *operatorSession) error {
		request.Site = s.getArgument(0)
		items, err := s.client.SyncSite(s.ctx, request)
		if err != nil && len(items) == 0 {
			return err
		}
		printErr := s.printResult(items, func() {
			if len(items) == 0 {
				s.printLine("Site %s has the same keys, roles and bucket settings.", request.Site)
				return
			}
			printTable(s.printer, "ACTION\tSUBJECT\tNOTE", items, func(item replication.SyncItem) []any { return []any{item.Action, item.Subject, item.Message} })
			if request.IsDryRun {
				s.printLine("Dry run: nothing was changed.")
			}
		})
		if err == nil && slices.ContainsFunc(items, func(item replication.SyncItem) bool { return item.Action == replication.SyncFailed }) {
			err = fmt.Errorf("site %s still differs in the items that have failed", request.Site)
		}
		return cmp.Or(err, printErr)
	})
	command.Long = `Copy the access keys with their secrets, the roles and the OIDC providers to a site, so that clients work after a promotion.
Each bucket of which this site is the primary gives its replica its policy, public access block, quota, Object Lock
configuration, tags, and its CORS, lifecycle and notification rules. Tiers and targets must exist there.
A key that was revoked here is revoked there.

It copies once: run it after each change, or periodically. The exit status is 1 if anything could not be copied.`
	flags := command.Flags()
	flags.BoolVar(&request.IsDryRun, "dry-run", false, "list the differences and change nothing")
	flags.BoolVar(&request.ShouldPrune, "prune", false, "revoke and remove what only that site has, except its admin keys")
	flags.BoolVar(&request.AllowsPlaintext, "allow-plaintext", false, "send the secrets even if the site's URLs are http")
	return command
}

func newReplicationCommand() *cobra.Command {
	return newParentCommand("replication", "Inspect and promote buckets that are mirrored at a second site",
		newReplicationStatusCommand(),
		newOperatorCommand("compare BUCKET", "Compare every version at both sites; the exit status is 1 if any differs", compareSites),
		newOperatorCommand("repair BUCKET", "At the primary: copy what the replica lacks, and quarantine what only it has", func(s *operatorSession) error {
			if err := s.client.RepairReplication(s.ctx, s.getArgument(0)); err != nil {
				return err
			}
			return s.printResult(struct{}{}, func() {
				s.printLine("Started a scan. Next: `poolstore replication status %s --wait` follows it.", s.getArgument(0))
			})
		}),
		newPromoteCommand())
}

// newProgressPrinter returns a function that prints some of its lines to standard error.
func (s *operatorSession) newProgressPrinter() func(line string) {
	limiter := rate.Sometimes{Interval: progressLineInterval}
	return func(line string) { limiter.Do(func() { s.command.PrintErrln(line) }) }
}

func newReplicationStatusCommand() *cobra.Command {
	var shouldWait bool
	command := newOperatorCommand("status BUCKET", "Show both sites' roles, and the backlog with its age", func(s *operatorSession) error {
		printProgress := s.newProgressPrinter()
		for {
			status, err := s.client.GetReplicationStatus(s.ctx, s.getArgument(0))
			failure, isAPIError := errors.AsType[*admin.Error](err)
			switch {
			case err != nil && (!shouldWait || !isAPIError || failure.Code != admin.CodeUnavailable):
				return err
			case err != nil:
				printProgress(err.Error())
			case !shouldWait || status.State == replication.StateSynchronized:
				return s.printResult(status, func() { s.printStatistics("", describeReplication(&status)) })
			default:
				printProgress(quoteIfUnprintable(status.State + ": " + cmp.Or(status.Problem, describeBacklog(&status.Backlog))))
			}
			if err := wait.Sleep(s.ctx, replicationPollInterval); err != nil {
				return err
			}
		}
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "wait until the replica has every change, which needs a pause in the writes")
	return command
}

func describeBacklog(backlog *replication.Backlog) string {
	text := humanize.Comma(backlog.ChangeCount) + " changes"
	if backlog.ChangeCount > 0 {
		text += fmt.Sprintf(", the oldest from %.1f s ago", backlog.AgeSeconds)
	}
	if backlog.QueuedKeyCount > 0 {
		text += fmt.Sprintf("; %s keys that a scan has queued", humanize.Comma(backlog.QueuedKeyCount))
	}
	if backlog.Scan != nil {
		text += fmt.Sprintf("; a scan has compared %s keys", humanize.Comma(backlog.Scan.KeyCount))
	}
	if backlog.IsFull {
		text += "; it is full, so writes get SlowDown"
	}
	if len(backlog.UnknownSets) > 0 {
		text += fmt.Sprintf("; sets %v do not answer", backlog.UnknownSets)
	}
	return text
}

func describeReplication(status *replication.Status) (statistics []display.Statistic) {
	siteRole := "unknown"
	if status.SiteRole != "" {
		siteRole = fmt.Sprintf("%s, generation %d", status.SiteRole, status.SiteGeneration)
	}
	for _, row := range [][2]string{
		{"State", status.State}, {"Problem", status.Problem},
		{"This site", fmt.Sprintf("bucket %s: %s, generation %d", status.Bucket, status.Role, status.Generation)},
		{"Site " + cmp.Or(status.Site, "(undefined)"), fmt.Sprintf("bucket %s: %s", status.SiteBucket, siteRole)},
		{"Backlog", describeBacklog(&status.Backlog)}, {"Last error", status.Backlog.LastError},
		{"Quarantines here", strings.Join(status.Quarantines, ", ")}, {"Quarantines there", strings.Join(status.SiteQuarantines, ", ")},
	} {
		if row[1] != "" {
			statistics = append(statistics, display.Statistic{Label: row[0], Value: row[1]})
		}
	}
	return statistics
}

func compareSites(s *operatorSession) error {
	printProgress := s.newProgressPrinter()
	result, err := s.client.CompareSites(s.ctx, s.getArgument(0), func(sum replication.Comparison) {
		if sum.Next != "" {
			printProgress(fmt.Sprintf("Compared %s keys.", humanize.Comma(sum.KeyCount)))
		}
	})
	if err != nil {
		return err
	}
	if err := s.printResult(result, func() {
		s.printLine("Compared %s keys: %s differ, and %s have a change on its way. %s versions are equal.", humanize.Comma(result.KeyCount),
			humanize.Comma(result.DifferingKeyCount), humanize.Comma(result.PendingKeyCount), humanize.Comma(result.VersionCount))
		if len(result.Differences) > 0 {
			formatIDs := func(ids []string) string { return cmp.Or(strings.Join(ids, ","), "-") }
			printTable(s.printer, "KEY\tONLY AT THE PRIMARY\tONLY AT THE REPLICA\tCHANGED", result.Differences, func(d replication.Difference) []any {
				return []any{d.Key, formatIDs(d.OnlyAtPrimary), formatIDs(d.OnlyAtReplica), formatIDs(d.Changed)}
			})
		}
	}); err != nil || result.DifferingKeyCount == 0 {
		return err
	}
	return fmt.Errorf("%d keys differ; if the primary is right, run `poolstore replication repair %s` there; "+
		"if it has lost versions, run `poolstore replication promote --compare-later` at the replica", result.DifferingKeyCount, s.getArgument(0))
}

func newPromoteCommand() *cobra.Command {
	var options admin.PromotionOptions
	command := newOperatorCommand("promote BUCKET", "Make this site the one that takes the bucket's writes", func(s *operatorSession) error {
		result, err := s.client.PromoteBucket(s.ctx, s.getArgument(0), options, s.newProgressPrinter())
		if err != nil {
			return err
		}
		if s.printWarning(result.Warning); options.IsForced {
			s.printWarning("what the other site had not replicated is missing here; repeat its last deletes, tags, retention periods and legal holds")
		}
		return s.printResult(result, func() {
			s.printLine("This site is the primary of %s, in generation %d. Point the clients at it.", s.getArgument(0), result.Generation)
			if ended := result.EndedUploads; ended.Count > 0 {
				s.printLine("%d open uploads at the other site were aborted:", ended.Count)
				printTable(s.printer, "KEY\tUPLOAD ID", ended.Uploads, func(upload replication.EndedUpload) []any { return []any{upload.Key, upload.UploadID} })
			}
		})
	})
	command.Long = `Make this site the one that takes the bucket's writes, and the other its replica.

It stops the writes at the other site, waits for the backlog, compares every version and exchanges the roles,
so it loses nothing. With --force it needs no other site. When that returns, it becomes the replica, and the
versions that only it has move to a quarantine bucket there. Its unreplicated deletes, tags and legal holds are undone;
the quarantine gets a copy with those tags and holds. Of two forced promotions, the later wins.`
	command.Flags().BoolVar(&options.ComparesLater, "compare-later", false,
		"take writes once the backlog is empty; a scan then copies what the other site lacks, and quarantines what only it has")
	command.Flags().BoolVar(&options.IsForced, "force", false, "promote without the other site, and so without its latest changes")
	return command
}
