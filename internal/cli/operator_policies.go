package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// readPolicyFile reads the policy of a key or a role, in UTF-8 or in UTF-16 with a byte order mark.
func readPolicyFile(path string) (*iam.Policy, error) {
	file, err := os.Open(strings.TrimPrefix(path, "file://")) // as for the AWS CLI
	if err != nil {
		return nil, operatorUsageError{fmt.Errorf("policy file: %w", err)}
	}
	defer func() { _ = file.Close() }() // it was only read
	content, readErr := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), iam.MaxTextBytes+1))
	policy, err := iam.Parse(string(content))
	if err == nil {
		err = policy.CheckForIdentity()
	}
	if err := cmp.Or(readErr, err); err != nil {
		return nil, operatorUsageError{fmt.Errorf("%s: %w", path, err)}
	}
	return policy, nil
}

func newKeyPolicyCommand() *cobra.Command {
	return newParentCommand("policy", "Show, replace or remove an access key's policy",
		newOperatorCommand("show ACCESS_KEY", "Print a key's policy", showKeyPolicy),
		newOperatorCommand("set ACCESS_KEY FILE", "Replace a key's policy, on every node", func(s *operatorSession) error {
			policy, err := readPolicyFile(s.getArgument(1))
			if err != nil {
				return err
			}
			return s.executeSettingsCommand(settings.SetKeyPolicy{ID: s.getArgument(0), Policy: policy}, "Replaced the policy of {subject}.")
		}),
		newOperatorCommand("clear ACCESS_KEY", "Remove a key's policy, on every node", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.SetKeyPolicy{ID: s.getArgument(0)}, "Removed the policy of {subject}.")
		}))
}

func showKeyPolicy(s *operatorSession) error {
	keys, err := s.client.ListKeys(s.ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(keys, func(key admin.KeyInfo) bool { return key.AccessKey == s.getArgument(0) })
	if index < 0 || keys[index].Policy == nil {
		return fmt.Errorf("access key %q does not exist or has no policy; `poolstore key list` shows the keys", s.getArgument(0))
	}
	return s.printPolicy(keys[index].Policy)
}

func (s *operatorSession) printPolicy(policy json.RawMessage) error {
	s.isJSON = true
	return s.printResult(policy, nil)
}

// getBucketArgument accepts the first argument also as an s3:// URL.
func (s *operatorSession) getBucketArgument() string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(s.getArgument(0)), "s3://"), "/")
}

func newBucketPublicAccessCommand() *cobra.Command {
	return newParentCommand("public-access", "Decide whether a bucket's policy may be public",
		newOperatorCommand("allow BUCKET", "Remove a bucket's public access block", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.SetPublicAccess{Bucket: s.getBucketArgument(), IsAllowed: true},
				"The policy of {subject} may now allow public access.")
		}),
		newOperatorCommand("block BUCKET", "Block all public access to a bucket, whatever its policy", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.SetPublicAccess{Bucket: s.getBucketArgument()}, "Public access to {subject} is blocked.")
		}))
}

func newClusterPublicAccessCommand() *cobra.Command {
	return newParentCommand("public-access", "Decide whether new buckets get a public access block",
		newOperatorCommand("allow", "Create buckets without a public access block", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.AccessDefaults{AllowsPublicAccess: true},
				"New buckets get no public access block. Existing ones are unchanged.")
		}),
		newOperatorCommand("block", "Create buckets with a public access block (the default)", func(s *operatorSession) error {
			return s.executeSettingsCommand(settings.AccessDefaults{}, "New buckets block public access. Existing ones are unchanged.")
		}))
}
