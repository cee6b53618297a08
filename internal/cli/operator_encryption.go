package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// keyActivationTimeout covers several blocks of an archive, and an election.
	keyActivationTimeout = time.Minute
	maxKeyPollInterval   = time.Second
)

func newEncryptionCommand() *cobra.Command {
	return newParentCommand("encryption", "Manage the keys that encrypt bodies and secrets",
		newEncryptionStatusCommand(),
		newOperatorCommand("create-key NAME", "Create a named key for SSE-KMS", func(s *operatorSession) error {
			name := s.getArgument(0)
			return s.changeKeys(settings.CreateEncryptionKey{Name: name}, func(key control.NamedKeyStatus) bool { return key.Name == name && key.ActiveID == "" },
				fmt.Sprintf("Key %s has the ARN %s%[1]s.", name, settings.KeyARNPrefix))
		}),
		newOperatorCommand("rotate", "Start a new generation of each named key, and wrap all secrets with the nodes' root key", func(s *operatorSession) error {
			return s.changeKeys(settings.RotateKeys{}, func(key control.NamedKeyStatus) bool { return key.IsPending },
				"Rotated the keys. New bodies use each named key's newest generation, under {subject}.")
		}),
		newAbandonRootKeyCommand())
}

func newEncryptionStatusCommand() *cobra.Command {
	var keyFile string
	command := newOperatorCommand("status", "Show the root key, the named keys, and the plain versions of each pool", func(s *operatorSession) error {
		status, err := s.client.GetEncryptionStatus(s.ctx, admin.EncryptionQuery{CountsBodies: true})
		if err == nil && keyFile != "" {
			err = checkOnlyRootKey(&status.EncryptionStatus, keyFile)
		}
		if err != nil {
			return err
		}
		return s.printEncryptionStatus(status)
	})
	command.Flags().StringVar(&keyFile, "only-root-key-file", "", "fail unless the key in this `file` is the only root key that the cluster needs")
	return command
}

// checkOnlyRootKey compares with the file, because the nodes know nothing of a key that they have not read yet.
func checkOnlyRootKey(status *control.EncryptionStatus, keyFile string) error {
	text, err := readSecretInput(keyFile, "only-root-key-file", "")
	if err != nil {
		return err
	}
	key, err := encryption.ParseRootKey(text)
	switch {
	case err != nil:
		return operatorUsageError{fmt.Errorf("--only-root-key-file: %w", err)}
	case status.RootKeyID != "" && status.RootKeyID != key.GetID():
		return fmt.Errorf("root key %s is still needed; restart every node with %s, and run `poolstore encryption rotate`", status.RootKeyID, keyFile)
	case len(status.NeededRootKeyIDs) > 0:
		return fmt.Errorf("the previous root key %s is still needed, until every node and set has stored the rotation", status.NeededRootKeyIDs[0])
	case len(status.NodesWithUnusedKey) > 0:
		return fmt.Errorf("these nodes run with another root key: %s", strings.Join(status.NodesWithUnusedKey, ", "))
	}
	return nil
}

func newAbandonRootKeyCommand() *cobra.Command {
	var isDryRun bool
	command := newSecretCommand("abandon-root-key", "Give up a root key that is lost for good, with every body that it protects",
		func(s *operatorSession, clusterSecret string) error {
			loss, err := s.client.AbandonRootKeys(s.ctx, clusterSecret, true)
			if err == nil && !isDryRun {
				err = s.askConfirmation(fmt.Sprintf("Without root keys %v, the bodies of %d key generations cannot be read, and %d secrets will be replaced for good.",
					loss.RootKeyIDs, len(loss.Generations), len(loss.Secrets)))
			}
			if err == nil && !isDryRun {
				loss, err = s.client.AbandonRootKeys(s.ctx, clusterSecret, false)
			}
			if err != nil {
				return err
			}
			return s.printResult(loss, func() {
				s.printLine("Lost root keys: %v\nKeys whose bodies cannot be read: %s\nLost secrets: %s",
					loss.RootKeyIDs, cmp.Or(strings.Join(loss.Generations, ", "), "none"), cmp.Or(strings.Join(loss.Secrets, ", "), "none"))
				if !isDryRun && len(loss.Secrets) > 0 {
					s.printLine("Next: run `poolstore cluster create-key`, replace the other access keys, and add each tier, target and site again.")
				}
			})
		})
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "list what would be given up, and change nothing")
	return command
}

// changeKeys executes command, and waits until isAwaited holds for no key.
func (s *operatorSession) changeKeys(command settings.Command, isAwaited func(control.NamedKeyStatus) bool, message string) error {
	request, err := control.NewSettingsRequest(command)
	if err != nil {
		return err
	}
	operation, err := s.client.Execute(s.ctx, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, keyActivationTimeout)
	defer cancel()
	cause := errors.New("the secrets are still being wrapped")
	for delays := (wait.Backoff{Min: maxKeyPollInterval / 16, Max: maxKeyPollInterval}); ctx.Err() == nil; _ = delays.Sleep(ctx) {
		switch status, err := s.client.GetEncryptionStatus(ctx, admin.EncryptionQuery{}); {
		case err == nil && !status.IsRewrapping && !slices.ContainsFunc(status.Keys, isAwaited):
			return s.printResult(operation, func() {
				s.printLine("%s", strings.ReplaceAll(message, "{subject}", operation.Subject))
				s.printPreviousRootKeys(&status.EncryptionStatus)
			})
		case err == nil && len(status.WaitingSets) > 0:
			cause = fmt.Errorf("sets %v have not stored and archived it", status.WaitingSets)
		case err != nil && ctx.Err() == nil:
			cause = err
		}
	}
	return &admin.Error{Code: admin.CodeOutcomeUnknown, OperationID: operation.ID,
		Message: fmt.Sprintf("the change is logged, but not in effect yet: %v; `poolstore encryption status` shows when it is", cause)}
}

func (s *operatorSession) printPreviousRootKeys(status *control.EncryptionStatus) {
	for _, id := range status.NeededRootKeyIDs {
		s.printLine("The previous root key %s is still needed; keep it until `poolstore encryption status` no longer says so.", id)
	}
}

func (s *operatorSession) printEncryptionStatus(status admin.EncryptionStatus) error {
	for _, pool := range status.Pools {
		if len(pool.UncountedSets) > 0 {
			s.printWarning(fmt.Sprintf("sets %v of %s do not answer, so their versions are not counted", pool.UncountedSets, pool.Name))
		}
	}
	return s.printResult(status, func() {
		s.printRootKeyStatus(&status.EncryptionStatus)
		if len(status.Keys) > 0 {
			s.printLine("")
			printTable(s.printer, "KEY\tACTIVE GENERATION\tGENERATIONS\tPENDING\tROTATED", status.Keys, func(key control.NamedKeyStatus) []any {
				return []any{key.Name, cmp.Or(key.ActiveID, "-"), key.GenerationCount, key.IsPending, key.RotationTime.Format(time.RFC3339)}
			})
		}
		s.printLine("")
		printTable(s.printer, "POOL\tENCRYPTED VERSIONS\tENCRYPTED\tPLAIN VERSIONS\tPLAIN\tPLAIN IN TIERS", status.Pools, func(pool admin.PoolEncryption) []any {
			return []any{pool.Name, humanize.Comma(pool.EncryptedVersions), display.FormatBytes(pool.EncryptedBytes),
				humanize.Comma(pool.PlainVersions), display.FormatBytes(pool.PlainBytes), humanize.Comma(pool.PlainTieredVersions)}
		})
	})
}

func (s *operatorSession) printRootKeyStatus(status *control.EncryptionStatus) {
	switch {
	case status.RootKeyID == "":
		s.printLine("The cluster does not encrypt. To begin, restart every node with --encryption-key-file.")
	case !status.IsEncrypting:
		s.printLine("The root key is %s. New bodies stay plain until every set has stored and archived the first key.", status.RootKeyID)
	default:
		s.printLine("New bodies are encrypted. The root key is %s; losing it loses every encrypted body.", status.RootKeyID)
	}
	if s.printPreviousRootKeys(status); status.RootKeyID != "" && len(status.NeededRootKeyIDs)+len(status.NodesWithUnusedKey) == 0 {
		s.printLine("No other root key is needed.")
	}
	if len(status.NodesWithUnusedKey) > 0 {
		s.printLine("Nodes whose --encryption-key-file the cluster does not use yet: %s. Once all have it, run `poolstore encryption rotate`.",
			strings.Join(status.NodesWithUnusedKey, ", "))
	}
	for _, id := range status.AbandonedRootKeyIDs {
		s.printLine("Root key %s is abandoned. Its bodies return if the nodes get it in --previous-encryption-key-file.", id)
	}
	if status.IsRewrapping {
		s.printLine("The secrets are still being wrapped.")
	}
	if len(status.WaitingSets) > 0 {
		s.printLine("Sets %v have yet to store and archive the newest keys.", status.WaitingSets)
	}
	if len(status.WaitingNodes) > 0 {
		s.printLine("Nodes that have yet to store the rewrapped secrets: %s.", strings.Join(status.WaitingNodes, ", "))
	}
	if len(status.LockedNodes) > 0 {
		s.printLine("Nodes that lack the root key, and answer clients with 503: %s.", strings.Join(status.LockedNodes, ", "))
	}
}
