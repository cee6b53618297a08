package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
)

func listKeys(s *operatorSession) error {
	keys, err := s.client.ListKeys(s.ctx)
	if err != nil {
		return err
	}
	return s.printResult(keys, func() {
		printTable(s.printer, "ACCESS KEY\tPERMISSION\tBUCKETS\tPREFIXES\tCREATED\tEXPIRES", keys,
			func(key admin.KeyInfo) []any {
				return []any{
					key.AccessKey, formatPermission(key), cmp.Or(strings.Join(key.Buckets, ","), "(all)"),
					cmp.Or(formatPrefixes(key.Prefixes), "(all)"), display.FormatTime(key.CreationTime),
					formatExpiry(key.ExpiryTime),
				}
			})
	})
}

func formatPermission(key admin.KeyInfo) string {
	if key.Policy != nil {
		return strings.TrimPrefix(key.Permission+"+policy", "none+")
	}
	return key.Permission
}

func formatPrefixes(prefixes []string) string { return strings.Trim(fmt.Sprintf("%q", prefixes), "[]") }

func formatExpiry(expiryTime *time.Time) string {
	switch {
	case expiryTime == nil:
		return "never"
	case expiryTime.Before(time.Now()):
		return display.FormatTime(*expiryTime) + " (expired)"
	}
	return display.FormatTime(*expiryTime)
}

// keyOptions holds the flags of `poolstore key create`.
type keyOptions struct {
	permission, expires    string
	secretFile, policyFile string
	buckets, prefixes      []string
}

func newKeyCreateCommand() *cobra.Command {
	var options keyOptions
	command := newOperatorCommand("create [ACCESS_KEY]", "Create an access key and print its secret once",
		options.createKey)
	flags := command.Flags()
	flags.StringVar(&options.permission, "permission", "write", "access `level`: "+clustermap.PermissionChoices)
	flags.StringVar(&options.policyFile, "policy", "", "`file` with a policy in the language of AWS; --permission then defaults to none")
	flags.StringSliceVar(&options.buckets, "bucket", nil, "limit the key to these `buckets` (default: all)")
	flags.StringArrayVar(&options.prefixes, "prefix", nil,
		"limit the key to object keys that start with `text`; may be repeated")
	flags.StringVar(&options.expires, "expires", "",
		"`lifetime` such as 90d or 12h, or a date or RFC 3339 time (default: never)")
	flags.StringVar(&options.secretFile, "secret-key-file", "", "`file` that holds the secret key (default: generate one)")
	command.Long = command.Short + ".\n\nRepeating the command with the same ACCESS_KEY changes nothing. It fails only if the key differs from its arguments."
	return command
}

func (o *keyOptions) buildKey(s *operatorSession) (key clustermap.AccessKey, err error) {
	generatedID, secret := admin.GenerateCredentials()
	key = clustermap.AccessKey{
		ID: cmp.Or(s.getArgument(0), generatedID), Secret: secret, Buckets: splitNames(o.buckets), Prefixes: o.prefixes,
	}
	if s.command.Flags().Changed("secret-key-file") {
		if o.secretFile == "" {
			return key, errors.New("--secret-key-file is empty; leave it out to generate a secret")
		}
		if key.Secret, err = readSecretInput(o.secretFile, "secret-key-file", ""); err != nil {
			return key, err
		}
	}
	if s.command.Flags().Changed("bucket") && len(key.Buckets) == 0 {
		return key, errors.New("--bucket is empty; leave it out for a key that covers every bucket")
	}
	if s.command.Flags().Changed("expires") {
		if key.ExpiryTime, err = parseExpiry(o.expires, time.Now()); err != nil {
			return key, err
		}
	}
	if key.Permission, err = clustermap.ParsePermission(o.permission); err != nil {
		return key, err
	}
	if s.command.Flags().Changed("policy") {
		if key.Policy, err = readPolicyFile(o.policyFile); err != nil {
			return key, err
		}
		if !s.command.Flags().Changed("permission") {
			key.Permission = clustermap.PermissionNone
		}
	}
	return key, key.Validate()
}

func (o *keyOptions) createKey(s *operatorSession) error {
	key, err := o.buildKey(s)
	if err != nil {
		return operatorUsageError{err}
	}
	o.adoptGeneratedValues(s, &key)
	operation, err := s.client.Execute(s.ctx, control.Request{Kind: control.KindKeyCreate, Key: key})
	if err != nil {
		return err
	}
	if key.CreationTime.IsZero() {
		key.CreationTime = operation.Time
	}
	if o.secretFile != "" {
		key.Secret = "" // must not reach the log of a deployment job
	}
	result := struct {
		admin.KeyInfo
		SecretKey string                 `json:"secret_key,omitempty"` // only if this command has generated it
		Outcome   control.OperationState `json:"outcome"`
	}{admin.DescribeKey(&key), key.Secret, operation.State}
	return s.printResult(result, func() {
		if operation.State == control.OperationUnchanged && key.Secret == "" {
			s.printLine("Access key %s already exists as requested. Nothing was changed, and its secret is not shown.", key.ID)
			return
		}
		scope := cmp.Or(strings.Join(key.Buckets, ", "), "every bucket")
		if key.Permission == clustermap.PermissionMetrics {
			scope = "the cluster"
		} else if len(key.Prefixes) > 0 {
			scope += ", under " + formatPrefixes(key.Prefixes)
		}
		if key.Permission == clustermap.PermissionNone {
			s.printLine("Created a key that may do only what a policy allows. Its scope is %s.", scope)
		} else {
			s.printLine("Created a key with %s permission on %s.", formatPermission(result.KeyInfo), scope)
		}
		if key.Secret != "" {
			s.printLine("Store the secret now; it is not shown again.")
		}
		s.printLine("Access key: %s\nSecret key: %s\nExpires: %s", key.ID, cmp.Or(key.Secret, "(in "+o.secretFile+")"),
			formatExpiry(result.ExpiryTime))
	})
}

// maxLifetimeError bounds the clock skew and the delay between a command and its execution, as SigV4 does.
const maxLifetimeError = 15 * time.Minute

// adoptGeneratedValues replaces the values that differ in each run of a command, if an earlier run has created key:
// a generated secret, and the expiry time that a lifetime implies. The server compares the rest.
func (o *keyOptions) adoptGeneratedValues(s *operatorSession, key *clustermap.AccessKey) {
	if s.getArgument(0) == "" {
		return
	}
	keys, _ := s.client.ListKeys(s.ctx) // Without the list, a repetition may be refused, but a new key is still created.
	index := slices.IndexFunc(keys, func(existing admin.KeyInfo) bool { return existing.AccessKey == key.ID })
	if index < 0 {
		return
	}
	existing := keys[index]
	if key.CreationTime = existing.CreationTime; o.secretFile == "" {
		key.Secret = ""
	}
	// A date gives the same time in each run, and a lifetime the same distance from the creation.
	firstExpiryTime, err := parseExpiry(o.expires, existing.CreationTime)
	if err == nil && existing.ExpiryTime != nil && !firstExpiryTime.Equal(key.ExpiryTime) &&
		firstExpiryTime.Sub(*existing.ExpiryTime).Abs() < min(maxLifetimeError, time.Until(key.ExpiryTime)/10) {
		key.ExpiryTime = *existing.ExpiryTime
	}
}

// dayCountPattern allows at most 99,999 days, which fit a time.Duration.
var dayCountPattern = regexp.MustCompile(`^([0-9]{1,5})d(ays?)?$`)

// parseExpiry parses a lifetime, an RFC 3339 time, or a date, which means its start in UTC.
func parseExpiry(text string, now time.Time) (time.Time, error) {
	compact := strings.ReplaceAll(strings.TrimSpace(text), " ", "")
	lifetime, _ := time.ParseDuration(strings.ToLower(compact)) // zero if it is something else
	if match := dayCountPattern.FindStringSubmatch(strings.ToLower(compact)); match != nil {
		dayCount, _ := strconv.Atoi(match[1])
		lifetime = time.Duration(dayCount) * 24 * time.Hour
	}
	expiryTime := now.Add(lifetime)
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if parsed, err := time.Parse(layout, strings.ToUpper(compact)); err == nil {
			expiryTime = parsed
		}
	}
	if !expiryTime.After(now) {
		return time.Time{},
			fmt.Errorf("--expires %q must be a lifetime such as 90d or 12h, or a future date such as %s",
				text, now.AddDate(1, 0, 0).Format(time.DateOnly))
	}
	return expiryTime.UTC(), nil
}
