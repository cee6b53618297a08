package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
)

func newTargetCommand() *cobra.Command {
	return newParentCommand("target", "Manage the webhooks that receive the buckets' events",
		newTargetAddCommand(), newOperatorCommand("list", "List the targets and their backlogs", listTargets),
		newTargetRemoveCommand(), newDropBacklogCommand())
}

func (s *operatorSession) executeSettingsCommand(command settings.Command, message string) error {
	request, err := control.NewSettingsRequest(command)
	if err != nil {
		return err
	}
	return s.executeCommand(request, message)
}

func newTargetAddCommand() *cobra.Command {
	target := settings.NewTarget("", "")
	var tokenFile, caFile string
	command := newOperatorCommand("add NAME", "Add a target, or replace all its settings; its backlog stays", func(s *operatorSession) (err error) {
		if target.Name, target.URL = s.getArgument(0), strings.TrimSpace(target.URL); target.URL == "" {
			return operatorUsageError{errors.New("--webhook URL is required")}
		}
		if tokenFile != "" {
			if target.Token, err = readSecretInput(tokenFile, "token-file", ""); err != nil {
				return err
			}
		}
		if target.CACertificates, err = readRemoteCertificates(caFile); err != nil {
			return err
		}
		if err := target.Validate(); err != nil {
			return operatorUsageError{err}
		}
		return s.executeSettingsCommand(settings.AddTarget{Target: target}, "Added target {subject}. Next: name "+
			clustermap.FormatTargetARN("us-east-1", "{subject}")+" as the queue of a bucket's notification rule.")
	})
	flags := command.Flags()
	flags.StringVar(&target.URL, "webhook", "", "`URL` to which the events are posted")
	flags.StringVar(&tokenFile, "token-file", "", "`file` that holds the bearer token, or a whole Authorization value such as \"Basic ...\"")
	flags.StringVar(&caFile, "remote-ca-file", "", "PEM `file` with the certificates to trust instead of the system's")
	flags.DurationVar(&target.Timeout, "request-timeout", target.Timeout, "`duration` after which a request to the webhook fails")
	flags.IntVar(&target.BatchSize, "batch-size", target.BatchSize, "most `events` in one request; use 1 for a receiver that reads only Records[0]")
	flags.IntVar(&target.Concurrency, "concurrency", target.Concurrency, "most `requests` that each erasure set has in progress")
	flags.Int64Var(&target.MaxBacklog, "max-backlog", target.MaxBacklog, "undelivered `events` of one bucket in one set at which its writes get SlowDown")
	return command
}

func listTargets(s *operatorSession) error {
	list, err := s.client.ListTargets(s.ctx)
	if err != nil {
		return err
	}
	if len(list.UnknownSets) > 0 {
		s.printWarning(fmt.Sprintf("sets %v do not answer, so their backlogs are missing", list.UnknownSets))
	}
	return s.printResult(list.Targets, func() {
		printTable(s.printer, "TARGET\tARN\tURL\tBACKLOG\tOLDEST", list.Targets, func(target admin.TargetInfo) []any {
			return []any{target.Name, target.ARN, cmp.Or(target.URL, "(removed)"), target.Count, formatBacklogAge(target.BacklogInfo)}
		})
		for _, target := range list.Targets {
			if len(target.Buckets) == 0 {
				continue
			}
			s.printLine("")
			s.printLine("Backlog of %s:", target.Name)
			printTable(s.printer, "BUCKET\tBACKLOG\tOLDEST\tWRITES\tLAST ERROR", target.Buckets, func(bucket admin.BucketBacklog) []any {
				writes := "accepted"
				if bucket.IsFull {
					writes = "refused"
				}
				return []any{bucket.Bucket, bucket.Count, formatBacklogAge(bucket.BacklogInfo), writes, cmp.Or(bucket.LastError, "-")}
			})
		}
	})
}

func formatBacklogAge(backlog admin.BacklogInfo) string {
	if backlog.Count == 0 {
		return "-"
	}
	return (time.Duration(backlog.AgeSeconds) * time.Second).String()
}

func newTargetRemoveCommand() *cobra.Command {
	var remove settings.RemoveTarget
	command := newOperatorCommand("remove NAME", "Remove a target that no rule names", func(s *operatorSession) error {
		if remove.Name = s.getArgument(0); !remove.DropsBacklog {
			if err := checkNoBacklog(s, remove.Name); err != nil {
				return err
			}
		}
		return s.executeSettingsCommand(remove, "Removed target {subject}.")
	})
	command.Flags().BoolVar(&remove.DropsBacklog, "drop-backlog", false, "discard the events that it has not received")
	return command
}

// checkNoBacklog spares the operator a backlog without a target. One that it misses is kept, and `status` reports it.
func checkNoBacklog(s *operatorSession, name string) error {
	list, err := s.client.ListTargets(s.ctx)
	for _, target := range list.Targets {
		if target.Name == name && target.URL != "" && target.Count > 0 {
			return fmt.Errorf("target %s has %d undelivered events; remove its rules and wait for their delivery, "+
				"or discard them with --drop-backlog", name, target.Count)
		}
	}
	return err
}

func newDropBacklogCommand() *cobra.Command {
	var drop settings.DropBacklog
	command := newOperatorCommand("drop-backlog NAME", "Discard for good the events that a target has not received", func(s *operatorSession) error {
		drop.Name = s.getArgument(0)
		list, err := s.client.ListTargets(s.ctx)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(list.Targets, func(target admin.TargetInfo) bool { return target.Name == drop.Name }) {
			return fmt.Errorf("target %q does not exist and has no backlog; `poolstore target list` shows the targets", drop.Name)
		}
		return s.executeSettingsCommand(drop, "Dropped the backlog of target {subject}. The sets delete it in the background; later events are kept.")
	})
	command.Flags().StringVar(&drop.Bucket, "bucket", "", "discard only the events of this `bucket`")
	return command
}
