package cli

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

func newKeyCommand() *cobra.Command {
	return newParentCommand("key", "Create, list and revoke access keys",
		newKeyCreateCommand(),
		newOperatorCommand("list", "List the access keys", func(s *operatorSession) error {
			keys, err := s.client.ListKeys(s.ctx)
			if err != nil {
				return err
			}
			return s.printResult(keys, func() {
				printTable(s.printer, "ACCESS KEY\tPERMISSION\tBUCKETS\tCREATED", keys, func(key admin.KeyInfo) []any {
					return []any{key.AccessKey, key.Permission, cmp.Or(strings.Join(key.Buckets, ","), "(all)"), formatTime(key.CreationTime)}
				})
			})
		}),
		newOperatorCommand("revoke ACCESS_KEY", "Revoke an access key on every node", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindKeyRevoke, Name: s.getArgument(0)}, "Revoked {subject}.")
		}))
}

func newKeyCreateCommand() *cobra.Command {
	var permissionName string
	var buckets []string
	command := newOperatorCommand("create [ACCESS_KEY]", "Create an access key and print its secret once", func(s *operatorSession) error {
		permission, err := clustermap.ParsePermission(permissionName)
		if err != nil {
			return operatorUsageError{err}
		}
		generatedID, secret := admin.GenerateCredentials()
		key := clustermap.AccessKey{ID: cmp.Or(s.getArgument(0), generatedID), Secret: secret, Permission: permission, Buckets: splitNames(buckets)}
		if s.command.Flags().Changed("bucket") && len(key.Buckets) == 0 {
			return operatorUsageError{errors.New("--bucket is empty; leave it out for a key that covers every bucket")}
		}
		if _, err := s.client.Execute(s.ctx, control.Request{Kind: control.KindKeyCreate, Key: key}); err != nil {
			return err
		}
		result := map[string]any{"access_key": key.ID, "secret_key": key.Secret, "permission": permission.String(), "buckets": append([]string{}, key.Buckets...)}
		return s.printResult(result, func() {
			s.printLine("Created a key with %s permission on %s. The secret is not shown again.", permission, cmp.Or(strings.Join(key.Buckets, ", "), "every bucket"))
			s.printLine("Access key: %s\nSecret key: %s", key.ID, key.Secret)
		})
	})
	command.Flags().StringVar(&permissionName, "permission", "write", "access `level`: read, write or admin")
	command.Flags().StringSliceVar(&buckets, "bucket", nil, "limit the key to these `buckets` (default: all)")
	return command
}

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
		newOperatorCommand("remove NAME", "Remove a tier that no rule or version uses", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindTierRemove, Name: s.getArgument(0)}, "Removed tier {subject}.")
		}))
}

func newTierAddCommand() *cobra.Command {
	var tier clustermap.Tier
	var secretFile string
	command := newOperatorCommand("add NAME", "Test and add a tier, or replace its credentials; NAME is its storage class", func(s *operatorSession) (err error) {
		tier.Name, tier.AccessKey = s.getArgument(0), cmp.Or(tier.AccessKey, readTrimmedVariable("POOLSTORE_TIER_ACCESS_KEY"))
		if tier.Endpoint == "" || tier.Bucket == "" || tier.AccessKey == "" {
			return operatorUsageError{errors.New("--url, --bucket and --access-key of the remote store are required")}
		}
		if tier.SecretKey, err = readSecretInput(secretFile, "secret-key-file", "POOLSTORE_TIER_SECRET_KEY"); err != nil {
			return err
		}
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
	return command
}

func newLifecycleCommand() *cobra.Command {
	return newParentCommand("lifecycle", "Apply the buckets' lifecycle rules",
		newOperatorCommand("scan", "Start a lifecycle scan on every set now", func(s *operatorSession) error {
			return s.executeCommand(control.Request{Kind: control.KindLifecycleScan}, "Started a lifecycle scan on every set.")
		}))
}
