package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/source"
)

func newImportCommand() *cobra.Command {
	return newParentCommand("import", "Copy a bucket from another S3 store, with its version IDs and times",
		newImportStartCommand(),
		newImportScanCommand(),
		newImportStatusCommand(),
		newOperatorCommand("stop BUCKET", "Stop the current pass; the next start keeps what was copied", stopImport),
		newOperatorCommand("report BUCKET", "Show the last pass's account, proof and failures", showImportReport),
		newImportCompareCommand(),
		newImportFinishCommand(),
		addConfirmationFlag(newOperatorCommand("abort BUCKET", "Give up, and open the bucket as it is", abortImport)))
}

func stopImport(s *operatorSession) error {
	return s.endImport(control.KindImportStop, importer.FinishOptions{})
}

func abortImport(s *operatorSession) error {
	if err := s.askConfirmation("The bucket may differ from its source, and gets no further pass."); err != nil {
		return err
	}
	return s.endImport(control.KindImportAbort, importer.FinishOptions{})
}

// importFlags are the arguments of `import start` and `import compare`.
type importFlags struct {
	request                                       importer.StartRequest
	urls, secretFile, tokenFile, caFile, keysFile string
	manifestFiles                                 []string
	isDryRun, shouldWait                          bool
}

func newImportStartCommand() *cobra.Command {
	var f importFlags
	command := newOperatorCommand("start BUCKET", "Start the first or the next pass", func(s *operatorSession) error {
		if err := f.completeRequest(s); err != nil {
			return operatorUsageError{err}
		}
		if err := f.storeKeyList(s); err != nil {
			return err
		}
		if f.isDryRun {
			return s.previewPass(f.request)
		}
		if f.request.IsForced {
			if err := s.askConfirmation("The pass deletes every version that its source lacks, locked ones too."); err != nil {
				return err
			}
		}
		status, err := s.client.StartImport(s.ctx, f.request)
		if err != nil {
			return err
		}
		if !s.isJSON {
			s.printLine("Started pass %d of the import of %s.", status.Pass, status.Bucket)
			s.printStatistics("  ", display.ListUncopiedSettings(status.UncopiedSettings))
		}
		if f.shouldWait {
			return s.followImport(status.UncopiedSettings)
		}
		return s.printResult(status,
			func() { s.printLine("Next: `poolstore import status %s --wait` follows it.", status.Bucket) })
	})
	command.Long = `Start a pass that makes BUCKET equal to a bucket of another S3 store.

The first pass creates BUCKET, which takes no other writes until "poolstore import finish". Passes can be
repeated while the source is in use; each copies only what has changed. Without --url, a pass has the
source of the previous one. Run the last passes with the source's writes stopped.`
	flags, options := command.Flags(), &f.request.ImportOptions
	f.addSourceFlags(command)
	flags.BoolVar(&options.SkipsAttributes, "listing-only", false,
		"send no requests to find changed tags and locks; not for the last pass")
	flags.BoolVar(&options.HasOpaqueETags, "opaque-etags", false,
		"the source's ETags are no MD5 digests; count such bodies as unchecked")
	flags.BoolVar(&options.AcceptsPlaintext, "accept-plaintext", false,
		"store the versions that the source encrypts without encryption")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "show what the source holds and what the pass would delete; change nothing")
	flags.BoolVar(&options.IsForced, "force", false, "allow another source, or the deletion of a large share of the bucket")
	flags.BoolVar(&f.shouldWait, "wait", false, "follow the pass to its end")
	return addConfirmationFlag(command)
}

func (f *importFlags) addSourceFlags(command *cobra.Command) {
	flags, options := command.Flags(), &f.request.ImportOptions
	flags.StringVar(&f.urls, "url", "", "`URL` of the source, or several of one store, separated by commas")
	flags.StringVar(&options.Source.Bucket, "source-bucket", "", "`bucket` of the source (default BUCKET)")
	flags.StringVar(&options.Source.Region, "region", "us-east-1", "`region` of the source")
	flags.StringVar(&options.Source.AccessKey, "access-key", "",
		"the source's access `key` (default $POOLSTORE_SOURCE_ACCESS_KEY)")
	flags.StringVar(&f.secretFile, "secret-key-file", "",
		"`file` that holds the source's secret key (default: the value of $POOLSTORE_SOURCE_SECRET_KEY)")
	flags.StringVar(&f.tokenFile, "session-token-file", "",
		"`file` that holds the session token of temporary credentials (default: the value of $POOLSTORE_SOURCE_SESSION_TOKEN)")
	flags.StringVar(&f.caFile, "remote-ca-file", "",
		"PEM `file` with the certificates to trust instead of the system's")
	flags.StringVar(&f.keysFile, "keys-file", "",
		"CSV `file` of KEY or KEY,VERSION_ID for the keys that the source's listing omits")
	flags.StringSliceVar(&f.manifestFiles, "manifest", nil,
		"`files` that \"poolstore import scan-minio\" has written, separated by commas; may be repeated")
	command.MarkFlagsMutuallyExclusive("keys-file", "manifest")
	flags.IntVar(&options.ConnectionCount, "connections", 0,
		fmt.Sprintf("`number` of connections from all nodes to the source (default %d)",
			importer.DefaultConnectionCount))
}

func (f *importFlags) completeRequest(s *operatorSession) (err error) {
	f.request.Bucket = s.getArgument(0)
	store := &f.request.Source
	if store.URLs = splitNames([]string{f.urls}); len(store.URLs) == 0 {
		for _, name := range []string{
			"source-bucket", "region", "access-key", "secret-key-file", "session-token-file", "remote-ca-file",
		} {
			if s.command.Flags().Changed(name) {
				return fmt.Errorf("--%s needs --url", name)
			}
		}
		return nil
	}
	store.Bucket = strings.TrimSpace(store.Bucket)
	store.AccessKey = cmp.Or(strings.TrimSpace(store.AccessKey), readTrimmedVariable("POOLSTORE_SOURCE_ACCESS_KEY"))
	if store.AccessKey == "" {
		return errors.New("--access-key of the source is required")
	}
	store.SecretKey, err = readSecretInput(f.secretFile, "secret-key-file", "POOLSTORE_SOURCE_SECRET_KEY")
	if err != nil {
		return err
	}
	if variable := "POOLSTORE_SOURCE_SESSION_TOKEN"; f.tokenFile != "" || readTrimmedVariable(variable) != "" {
		if store.SessionToken, err = readSecretInput(f.tokenFile, "session-token-file", variable); err != nil {
			return err
		}
	}
	store.CACertificates, err = readRemoteCertificates(f.caFile)
	return err
}

func newImportStatusCommand() *cobra.Command {
	var shouldWait bool
	command := newOperatorCommand("status BUCKET", "Show the current or last pass", func(s *operatorSession) error {
		if shouldWait {
			return s.followImport(nil)
		}
		status, err := s.client.GetImport(s.ctx, importer.StatusQuery{Bucket: s.getArgument(0)})
		if err != nil {
			return err
		}
		if err := s.printImport(status); err != nil || status.State != control.RunFailed {
			return err
		}
		return checkPassCompleted(status)
	})
	command.Flags().BoolVar(&shouldWait, "wait", false, "follow the pass to its end")
	return command
}

func checkPassCompleted(status importer.Status) error {
	if status.State == control.RunCompleted || status.State == importer.StateFinished {
		return nil
	}
	return fmt.Errorf("the import of bucket %s did not complete: %s", status.Bucket, status.RefusalReason)
}

// followImport adds uncopied, from the reply to a start, to the status that it prints.
func (s *operatorSession) followImport(uncopied []source.UncopiedSetting) error {
	progress := s.newProgressDisplay()
	status, err := s.client.FollowImport(s.ctx, s.getArgument(0), func(status importer.Status, pollErr error) {
		var notice, line string
		if status.State == control.RunStalled {
			notice = "stalled: " + status.Message
		}
		if status.IsActive() {
			line = display.FormatImportProgress(status)
		}
		progress.showLine(notice, line, pollErr)
	})
	if progress.endDisplay(); err != nil {
		return err
	}
	status.UncopiedSettings = uncopied
	return errors.Join(s.printImport(status), checkPassCompleted(status))
}

func (s *operatorSession) printImport(status importer.Status) error {
	return s.printResult(status, func() { s.printImportSummary(status) })
}

func (p *printer) printImportSummary(status importer.Status) {
	p.printLine("%s: %s", display.FormatImportTitle(status), status.State)
	p.printStatistics("  ", display.ListImportStatistics(status))
	if verdict := display.DescribeImportOutcome(status); verdict != "" {
		p.printLine("%s", verdict)
	}
}

func showImportReport(s *operatorSession) error {
	status, err := s.client.GetImport(s.ctx, importer.StatusQuery{Bucket: s.getArgument(0), WithFailures: true})
	if err != nil {
		return err
	}
	return s.printResult(status, func() {
		s.printImportSummary(status)
		s.printLine("\nWhat this rests on:")
		s.printStatistics("  ", display.ListImportProof(status))
		if len(status.Failures) > 0 {
			s.printLine("")
			s.printDisplayTable(display.TabulateImportFailures(status.Failures))
		}
		if unnamedCount := status.FailedVersions - int64(len(status.Failures)); unnamedCount > 0 {
			s.printLine("The nodes' logs name %s more.", humanize.Comma(unnamedCount))
		}
	})
}

func (s *operatorSession) endImport(kind control.OperationKind, options importer.FinishOptions) error {
	status, err := s.client.EndImport(s.ctx, kind, s.getArgument(0), options)
	if err != nil {
		return err
	}
	return s.printImport(status)
}
