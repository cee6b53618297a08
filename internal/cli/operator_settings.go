package cli

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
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
					return []any{key.AccessKey, key.Permission, cmp.Or(strings.Join(key.Buckets, ","), "(all)"), display.FormatTime(key.CreationTime)}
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
