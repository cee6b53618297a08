package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
)

func newOperatorCommands() []*cobra.Command {
	return []*cobra.Command{
		newStatusCommand(),
		newParentCommand("cluster", "Create, upgrade or recover a cluster",
			newClusterInitCommand(), newClusterCreateKeyCommand(), newClusterUpgradeCommand(), newClusterRecoverCommand(),
			newClusterResumeCommand(), newClusterPublicAccessCommand(),
			newReleaseExtentsCommand()),
		newParentCommand("pool", "List, add and remove pools", newPoolListCommand(), newPoolAddCommand(), newPoolRemoveCommand(),
			newPoolAbandonCommand()),
		newRebalanceCommand(),
		newDecommissionCommand(),
		newMigrationCommand(),
		newImportCommand(),
		newNodeCommand(),
		newDriveCommand(),
		newSetCommand(),
		newKeyCommand(), newRoleCommand(), newOIDCCommand(), newEncryptionCommand(),
		newBucketCommand(), newTierCommand(), newTargetCommand(), newSiteCommand(), newReplicationCommand(),
		newScrubCommand(),
		newStagingCommand(),
		newLifecycleCommand(),
		newObjectCommand(),
		newOperationCommand(),
	}
}

func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary}
	command.AddCommand(subcommands...)
	return command
}

// operatorUsageError is a mistake in the arguments or the environment.
type operatorUsageError struct{ error }

// ExitCode returns the exit status of usage errors.
func (operatorUsageError) ExitCode() int { return exitStatusUsage }

// operatorSession is the state of one operator command.
type operatorSession struct {
	*printer
	ctx       context.Context
	command   *cobra.Command
	arguments []string
	client    *admin.Client
	endpoint  string
	caFile    string
}

// newOperatorCommand returns a command that connects with the credentials of the
// environment. Its positional arguments are those that usage names.
func newOperatorCommand(usage, summary string, run func(*operatorSession) error) *cobra.Command {
	return newUnconnectedCommand(usage, summary, func(s *operatorSession) error {
		accessKey, secretKey := readCredentials()
		if accessKey == "" || secretKey == "" {
			return operatorUsageError{errors.New("POOLSTORE_ACCESS_KEY and POOLSTORE_SECRET_KEY must be set to an admin key, such as the one that `cluster init` prints; " +
				"for a local cluster, run: eval \"$(poolstore dev env --dir DIR)\"")}
		}
		if err := s.createClient(accessKey, secretKey); err != nil {
			return err
		}
		return run(s)
	})
}

func newUnconnectedCommand(usage, summary string, run func(*operatorSession) error) *cobra.Command {
	s := &operatorSession{printer: &printer{}}
	command := &cobra.Command{Use: usage, Short: summary, Args: validateArguments,
		Annotations: map[string]string{operatorAnnotation: "true"}}
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		s.ctx, s.command, s.arguments, s.output = command.Context(), command, arguments, command.OutOrStdout()
		err := run(s)
		if s.client != nil {
			err = s.client.ClassifyIncomplete(s.ctx, err)
		}
		if err != nil {
			s.printJSONError(err)
		}
		return cmp.Or(err, s.writeErr)
	}
	command.Flags().BoolVar(&s.isJSON, "json", false, "print the result as JSON")
	command.Flags().StringVar(&s.endpoint, "endpoint", "", "comma-separated `URLs` of nodes (default $POOLSTORE_ENDPOINT)")
	command.Flags().StringVar(&s.caFile, "ca-file", "", "PEM `file` of the authorities to trust for https (default $POOLSTORE_CA_FILE)")
	return command
}

// validateArguments checks the arguments against the placeholders in the command's usage line.
func validateArguments(command *cobra.Command, arguments []string) error {
	placeholders := strings.Fields(command.Use)[1:]
	switch {
	case len(arguments) < len(placeholders) && !strings.HasPrefix(placeholders[len(arguments)], "["):
		return fmt.Errorf("missing argument %s", placeholders[len(arguments)])
	case len(arguments) > len(placeholders) && !strings.Contains(command.Use, "..."):
		return fmt.Errorf("unexpected argument %q", arguments[len(placeholders)])
	}
	for index, argument := range arguments {
		if strings.TrimSpace(argument) == "" {
			return fmt.Errorf("argument %d is empty", index+1)
		}
	}
	return nil
}

func readTrimmedVariable(name string) string { return strings.TrimSpace(os.Getenv(name)) }

func readCredentials() (accessKey, secretKey string) {
	return readTrimmedVariable("POOLSTORE_ACCESS_KEY"), readTrimmedVariable("POOLSTORE_SECRET_KEY")
}

// readSecretInput returns the content of file or, without one, the named environment variable.
func readSecretInput(file, flag, variable string) (string, error) {
	secret := readTrimmedVariable(variable)
	if file != "" {
		content, err := os.ReadFile(file)
		if err == nil {
			content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
		}
		if err != nil {
			return "", operatorUsageError{fmt.Errorf("--%s: %w", flag, err)}
		}
		secret = strings.TrimSpace(string(content))
	}
	if secret == "" && file != "" {
		return "", operatorUsageError{fmt.Errorf("--%s: the secret is missing, because %s is empty", flag, file)}
	}
	if secret == "" {
		return "", operatorUsageError{fmt.Errorf("the secret is missing: use --%s or set %s", flag, variable)}
	}
	return secret, nil
}

func (s *operatorSession) createClient(accessKey, secretKey string) (err error) {
	endpoints := cmp.Or(s.endpoint, readTrimmedVariable("POOLSTORE_ENDPOINT"))
	if endpoints == "" {
		return operatorUsageError{errors.New("set POOLSTORE_ENDPOINT or --endpoint to the URL of a node, such as http://127.0.0.1:9000")}
	}
	config := admin.ClientConfig{Endpoints: strings.Split(endpoints, ","), AccessKey: accessKey, SecretKey: secretKey}
	if caFile := cmp.Or(s.caFile, readTrimmedVariable("POOLSTORE_CA_FILE")); caFile != "" {
		authorities := x509.NewCertPool()
		if content, err := os.ReadFile(caFile); err != nil || !authorities.AppendCertsFromPEM(content) {
			return operatorUsageError{fmt.Errorf("CA file %s: %w", caFile, cmp.Or(err, errors.New("no PEM certificate found")))}
		}
		config.HTTPClient = &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: &tls.Config{RootCAs: authorities}}}
	}
	if s.client, err = admin.NewClient(config); err != nil {
		return operatorUsageError{err}
	}
	return nil
}

// getArgument returns a positional argument without surrounding white space, or "" if it is absent.
func (s *operatorSession) getArgument(index int) string {
	if index >= len(s.arguments) {
		return ""
	}
	return strings.TrimSpace(s.arguments[index])
}

// splitNames accepts names separated by commas or white space.
func splitNames(lists ...[]string) (names []string) {
	for _, list := range lists {
		names = append(names, strings.Fields(strings.ReplaceAll(strings.Join(list, " "), ",", " "))...)
	}
	return names
}

// executeCommand runs request and prints the operation as JSON, or else message,
// in which {subject} stands for what the operation acted on.
func (s *operatorSession) executeCommand(request control.Request, message string) error {
	operation, err := s.client.Execute(s.ctx, request)
	if err != nil {
		return err
	}
	s.printWarning(operation.Message)
	return s.printResult(operation, func() { s.printLine("%s", strings.ReplaceAll(message, "{subject}", operation.Subject)) })
}

func (s *operatorSession) printWarning(message string) {
	if message != "" {
		s.command.PrintErrln("Warning:", message)
	}
}
