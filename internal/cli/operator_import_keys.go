package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/importer/miniodrive"
)

// storeKeyList uploads the file of --keys-file or those of --manifest, and names the result in the request.
func (f *importFlags) storeKeyList(s *operatorSession) (err error) {
	var stream keylist.Stream
	var scan *clustermap.DriveScan
	switch {
	case f.keysFile != "":
		if stream, err = readKeysFile(f.keysFile); err != nil {
			return operatorUsageError{fmt.Errorf("--keys-file %s: %w", f.keysFile, err)}
		}
	case len(f.manifestFiles) > 0:
		var closeFiles func()
		stream, scan, closeFiles, err = openManifests(f.manifestFiles)
		defer closeFiles()
		if err != nil {
			return operatorUsageError{fmt.Errorf("--manifest: %w", err)}
		}
		if scan.Gap != "" {
			s.printWarning("the manifest may lack keys, so `poolstore import finish` will not accept it: " + scan.Gap)
		}
	default:
		return nil
	}
	progress := s.newProgressDisplay()
	defer progress.endDisplay()
	f.request.KeyList, err = s.client.StoreKeyList(s.ctx, stream, func(sentCount, totalCount int) {
		progress.showLine("", fmt.Sprintf("%d%% of the keys uploaded", 100*sentCount/totalCount), nil)
	})
	if err != nil {
		return err
	}
	if f.request.KeyList.Scan = scan; f.request.KeyList.ChunkCount == 0 {
		s.printWarning("--keys-file or --manifest names no keys")
	}
	return nil
}

func readKeysFile(path string) (keylist.Stream, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	stream, err := keylist.ReadKeysFile(file)
	return stream, cmp.Or(err, file.Close())
}

// openManifests returns a stream that can be read repeatedly. The caller calls closeFiles, also after an error.
func openManifests(paths []string) (_ keylist.Stream, _ *clustermap.DriveScan, closeFiles func(), err error) {
	var files []*os.File
	closeFiles = func() {
		for _, file := range files {
			_ = file.Close() // Nothing was written, so the error carries no information.
		}
	}
	var headers []keylist.ManifestHeader
	var streams []keylist.Stream
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, nil, closeFiles, err
		}
		files = append(files, file)
		if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
			return nil, nil, closeFiles, cmp.Or(err, fmt.Errorf("%s must be a regular file, because it is read twice", path))
		}
		header, _, err := keylist.ReadManifest(path, file)
		if err != nil {
			return nil, nil, closeFiles, err
		}
		headers, streams = append(headers, header), append(streams, func(yield func(keylist.Entry, error) bool) {
			if _, stream, err := keylist.ReadManifest(path, io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
				yield(keylist.Entry{}, err)
			} else {
				stream(yield)
			}
		})
	}
	scan, err := keylist.DescribeScan(headers)
	return keylist.Merge(streams...), &scan, closeFiles, err
}

// scanSummary is the result of `import scan-minio`.
type scanSummary struct {
	Manifest     string `json:"manifest"`
	KeyCount     int64  `json:"keys"`
	VersionCount int64  `json:"versions"`
	WarningCount int64  `json:"warnings"`
	// Gap says which further drives `import finish` needs.
	Gap string `json:"gap,omitempty"`
}

func newImportScanCommand() *cobra.Command {
	var bucket, outputPath string
	command := newUnconnectedCommand("scan-minio DRIVE...", "On a MinIO host, list a bucket's keys and versions from the drives",
		func(s *operatorSession) error {
			summary, err := s.scanMinIODrives(strings.TrimSpace(bucket), outputPath)
			if err != nil {
				return err
			}
			return s.printResult(summary, func() {
				s.printLine("Wrote %s: %s keys with %s versions and markers; %s warnings.", summary.Manifest,
					humanize.Comma(summary.KeyCount), humanize.Comma(summary.VersionCount), humanize.Comma(summary.WarningCount))
				if summary.Gap != "" {
					s.printLine("Scan the other hosts too. This manifest alone is incomplete: %s.", summary.Gap)
				}
				s.printLine("Next: give each host's manifest to `poolstore import start` with --manifest.")
			})
		})
	command.Long = `Write a manifest of one bucket from the xl.meta files on MinIO's drives, which are only read.

MinIO's listings omit "p/child" while "p" exists, so only its drives show all keys. Run this on each host, with
all its drives. It needs no cluster and no credentials. "poolstore import finish" needs manifests that were
made after all writes to the bucket had stopped.`
	command.Flags().StringVar(&bucket, "bucket", "", "`name` of the bucket in MinIO (required)")
	command.Flags().StringVar(&outputPath, "output", "", "`file` for the manifest, outside the drives (required)")
	return command
}

// identifyDrives checks the arguments of a scan, which must not write to a drive.
func identifyDrives(paths []string, bucket, outputPath string) (drives []keylist.Drive, err error) {
	if outputPath == "" || !filepath.IsLocal(bucket) || strings.ContainsRune(bucket, '/') || strings.HasPrefix(bucket, ".") {
		return nil, errors.New("--bucket NAME and --output FILE are required, and NAME must be that of a bucket")
	}
	outputDirectory, err := resolvePath(filepath.Dir(outputPath))
	if err != nil {
		return nil, fmt.Errorf("--output: %w", err)
	}
	for _, path := range paths {
		drive, err := miniodrive.Identify(path)
		resolved, resolveErr := resolvePath(path)
		if err := cmp.Or(err, resolveErr); err != nil {
			return nil, err
		}
		if relative, err := filepath.Rel(resolved, outputDirectory); err == nil && filepath.IsLocal(relative) {
			return nil, fmt.Errorf("--output %s is on drive %s, which must not be changed", outputPath, path)
		}
		drives = append(drives, drive)
	}
	return drives, nil
}

func resolvePath(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// scanMinIODrives replaces the file at outputPath only with a complete manifest.
func (s *operatorSession) scanMinIODrives(bucket, outputPath string) (summary scanSummary, err error) {
	header := keylist.ManifestHeader{Bucket: bucket, StartTime: time.Now().UTC()}
	if header.Drives, err = identifyDrives(s.arguments, bucket, outputPath); err != nil {
		return summary, operatorUsageError{err}
	}
	scan, err := keylist.DescribeScan([]keylist.ManifestHeader{header})
	if err != nil {
		return summary, operatorUsageError{err}
	}
	var warningCount atomic.Int64
	var streams []keylist.Stream
	for _, drive := range header.Drives {
		streams = append(streams, miniodrive.Scan(s.ctx, drive, bucket, func(err error) {
			warningCount.Add(1)
			s.printWarning(err.Error())
		}))
	}
	file, err := os.CreateTemp(filepath.Dir(outputPath), filepath.Base(outputPath)+".*.tmp")
	if err != nil {
		return summary, err
	}
	progress := s.newProgressDisplay()
	defer progress.endDisplay()
	err = keylist.WriteManifest(file, header, func(yield func(keylist.Entry, error) bool) {
		const progressKeys = 10_000
		for entry, err := range keylist.Merge(streams...) {
			summary.KeyCount++
			for _, version := range entry.Versions {
				summary.VersionCount += int64(min(len(version.ID), 1))
			}
			if summary.KeyCount%progressKeys == 0 {
				progress.showLine("", humanize.Comma(summary.KeyCount)+" keys", nil)
			}
			if !yield(entry, err) {
				return
			}
		}
	})
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), outputPath)
	}
	if err != nil {
		return summary, errors.Join(err, os.Remove(file.Name()))
	}
	summary.Manifest, summary.WarningCount, summary.Gap = outputPath, warningCount.Load(), scan.Gap
	return summary, nil
}
