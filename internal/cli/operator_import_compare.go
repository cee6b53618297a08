package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/importer"
)

func newImportCompareCommand() *cobra.Command {
	var f importFlags
	var checkpoint checkpointFile
	compare := func(s *operatorSession) error {
		if err := f.completeRequest(s); err != nil {
			return operatorUsageError{err}
		}
		if err := f.storeKeyList(s); err != nil {
			return err
		}
		found, err := s.compareImport(importer.CompareRequest{StartRequest: f.request}, checkpoint)
		if err != nil {
			return err
		}
		if err := s.printComparison(found); err != nil || found.CountDifferences() == 0 {
			return err
		}
		return fmt.Errorf("bucket %s and its source have %d differences", f.request.Bucket, found.CountDifferences())
	}
	command := newOperatorCommand("compare BUCKET", "Compare the bucket with its source, and change nothing", compare)
	command.Long = `Name the versions in which BUCKET differs from its source. The exit status is 1 if there are any.

After "poolstore import finish" it needs --url and the source's credentials. Versions that clients
have written since then are no differences; those that they have deleted are reported as missing.`
	f.addSourceFlags(command)
	checkpoint.addFlag(command)
	command.Flags().BoolVar(&f.request.SkipsAttributes, "listing-only", false,
		"send no requests to compare tags and locks")
	return command
}

func newImportFinishCommand() *cobra.Command {
	var options importer.FinishOptions
	var checkpoint checkpointFile
	finish := func(s *operatorSession) error {
		bucket := s.getArgument(0)
		status, err := s.client.GetImport(s.ctx, importer.StatusQuery{Bucket: bucket})
		if err != nil {
			return err
		}
		if status.CanFinish { // otherwise the cluster answers without a comparison
			request := importer.CompareRequest{
				StartRequest: importer.StartRequest{Bucket: bucket}, IsForFinish: true, AcceptsUnlistedKeys: options.AcceptsUnlistedKeys,
			}
			if options.Comparison, err = s.compareImport(request, checkpoint); err != nil {
				return err
			}
			if err := options.Comparison.CheckProof(bucket, &options); err != nil {
				return errors.Join(s.printComparison(options.Comparison), err)
			}
			if !s.isJSON {
				s.printComparisonText(options.Comparison)
			}
		}
		return s.endImport(control.KindImportFinish, options)
	}
	command := newOperatorCommand("finish BUCKET",
		"Compare the bucket with its source after a pass without changes, and open it for writes", finish)
	checkpoint.addFlag(command)
	command.Flags().BoolVar(&options.AcceptsUnchecked, "accept-unchecked", false,
		"accept the versions whose copies or order could not be checked")
	command.Flags().BoolVar(&options.AcceptsUnlistedKeys, "accept-unlisted-keys", false,
		"finish an import from MinIO without a current manifest, and so without any keys that its listings hide")
	return command
}

// previewPass names the versions that a pass would delete or fail at.
func (s *operatorSession) previewPass(request importer.StartRequest) error {
	found, err := s.compareImport(importer.CompareRequest{StartRequest: request, IsDryRun: true}, "")
	if err != nil {
		return err
	}
	found.Differences = slices.DeleteFunc(found.Differences, func(difference importer.Difference) bool {
		return difference.Kind != importer.DifferenceExtra && difference.Kind != importer.DifferenceUnverified
	})
	return s.printResult(found, func() {
		s.printStatistics("", slices.Concat(display.ListSurveyStatistics(found), display.ListUncopiedSettings(found.UncopiedSettings)))
		s.printDifferences(found.Differences, found.ExtraVersions+found.UnverifiedVersions)
		if found.RefusalReason != "" {
			s.printLine("\nThe start would be refused: %s.", found.RefusalReason)
		}
		s.printLine("\nThis was a dry run: nothing was changed.")
	})
}

func (s *operatorSession) compareImport(
	request importer.CompareRequest, checkpoint checkpointFile,
) (found importer.Comparison, err error) {
	if request.Previous, err = checkpoint.readComparison(); err != nil {
		return found, operatorUsageError{fmt.Errorf("--checkpoint-file %s: %w", checkpoint, err)}
	}
	progress := s.newProgressDisplay()
	defer progress.endDisplay()
	return s.client.CompareImport(s.ctx, request, func(found importer.Comparison) error {
		progress.showLine("", humanize.Comma(found.Versions)+" versions compared", nil)
		return checkpoint.writeComparison(found)
	})
}

func (s *operatorSession) printComparison(found importer.Comparison) error {
	return s.printResult(found, func() { s.printComparisonText(found) })
}

func (p *printer) printComparisonText(found importer.Comparison) {
	p.printStatistics("", display.ListComparisonStatistics(found))
	p.printDifferences(found.Differences, found.CountDifferences()+found.UncheckedVersions+found.UnorderedVersions+
		found.UnscannedVersions+found.DanglingVersions)
}

func (p *printer) printDifferences(named []importer.Difference, totalCount int64) {
	if len(named) > 0 {
		p.printLine("")
		p.printDisplayTable(display.TabulateDifferences(named))
	}
	if unnamedCount := totalCount - int64(len(named)); unnamedCount > 0 {
		p.printLine("%s more are not shown.", humanize.Comma(unnamedCount))
	}
}

// checkpointFile is the path of a file that holds an incomplete comparison, or empty.
type checkpointFile string

const checkpointFormatVersion = 1

type checkpointDocument struct {
	FormatVersion int                 `json:"checkpoint_format_version"`
	Comparison    importer.Comparison `json:"comparison"`
}

func (f *checkpointFile) addFlag(command *cobra.Command) {
	command.Flags().StringVar((*string)(f), "checkpoint-file", "",
		"`file` that keeps the comparison's position, so that the same command resumes it")
}

func (f *checkpointFile) readComparison() (importer.Comparison, error) {
	var document checkpointDocument
	content, err := os.ReadFile(string(*f))
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		return document.Comparison, nil
	}
	if err == nil && (codec.DecodeJSON(content, &document) != nil || document.FormatVersion != checkpointFormatVersion) {
		err = fmt.Errorf("it is no checkpoint of format version %d; name another file", checkpointFormatVersion)
	}
	return document.Comparison, err
}

// writeComparison removes the file once the comparison is complete, so that no later command takes its result.
func (f *checkpointFile) writeComparison(found importer.Comparison) error {
	path := string(*f)
	if path == "" {
		return nil
	}
	if found.IsComplete() {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	content, err := json.Marshal(checkpointDocument{checkpointFormatVersion, found})
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
