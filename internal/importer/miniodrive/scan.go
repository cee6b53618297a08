// Package miniodrive lists the keys and versions on a drive of MinIO, whose S3 listings omit some. It only reads.
//
// A bucket is a directory of the drive. Each key is a directory below it that has a file xl.meta, and may contain
// further keys. The layout was taken from files that MinIO wrote and from its design notes; docs/internals/formats/manifest.md has it.
package miniodrive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	formatPath       = ".minio.sys/format.json"
	metadataName     = "xl.meta"
	oldMetadataName  = "xl.json"   // from before MinIO had versions
	trailingSlashTag = "__XLDIR__" // replaces the slash at the end of a key
	// readAheadKeys lets each drive seek while the others' keys are merged.
	readAheadKeys = 1024
)

// Identify reads which deployment and erasure set the drive at path belongs to.
func Identify(path string) (drive keylist.Drive, err error) {
	var format struct {
		DeploymentID string `json:"id"`
		Layout       struct {
			DriveID string     `json:"this"`
			Sets    [][]string `json:"sets"`
		} `json:"xl"`
	}
	content, err := os.ReadFile(filepath.Join(path, formatPath))
	if err == nil {
		err = json.Unmarshal(content, &format)
	}
	if err != nil {
		return drive, fmt.Errorf("%s is no readable drive of MinIO: %w; give the directories that `minio server` is started with", path, err)
	}
	drive = keylist.Drive{Path: path, DeploymentID: format.DeploymentID, ID: format.Layout.DriveID}
	for _, set := range format.Layout.Sets {
		if slices.Contains(set, drive.ID) {
			drive.SetDriveIDs = set
		}
		drive.PoolSetIDs = append(drive.PoolSetIDs, set[:min(len(set), 1)]...)
	}
	if drive.SetDriveIDs == nil {
		return drive, fmt.Errorf("%s names no erasure set of this drive; MinIO's old filesystem mode is not supported", filepath.Join(path, formatPath))
	}
	return drive, nil
}

// Scan lists a bucket on a drive, while MinIO may be changing it. Its memory is bounded by the directories above one key.
// It passes each file that it cannot use to warn, from another goroutine, and lists that key without a version ID.
func Scan(ctx context.Context, drive keylist.Drive, bucket string, warn func(error)) keylist.Stream {
	return func(yield func(keylist.Entry, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		entries := make(chan keylist.Entry, readAheadKeys)
		defer func() {
			cancel()
			for range entries { // until the goroutine has ended
			}
		}()
		var err error
		go func() {
			defer close(entries)
			s := scanner{ctx: ctx, setSize: len(drive.SetDriveIDs), entries: entries, warn: warn}
			directory := filepath.Join(drive.Path, bucket)
			if _, err = os.Stat(directory); err == nil {
				err = s.scanDirectory(directory, "")
			}
		}()
		for entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
		if err != nil {
			yield(keylist.Entry{}, fmt.Errorf("scan bucket %s on drive %s: %w; if that drive has failed or is new, leave it out", bucket, drive.Path, err))
		}
	}
}

type scanner struct {
	ctx     context.Context
	setSize int
	entries chan<- keylist.Entry
	warn    func(error)
}

// scanStep is one of the two uses of a subdirectory: as a key, or as the prefix of further keys.
// They are sorted separately, because "a-b" lies between "a" and "a/b".
type scanStep struct {
	keySuffix, name string
	isPrefix        bool
}

// scanDirectory sends the keys that begin with prefix, in ascending order.
func (s *scanner) scanDirectory(directory, prefix string) error {
	children, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // MinIO may have deleted it meanwhile
		return err
	}
	var keySteps, prefixSteps []scanStep
	for _, child := range children {
		if name := child.Name(); child.IsDir() {
			keySuffix := name
			if stem, hasTag := strings.CutSuffix(name, trailingSlashTag); hasTag {
				keySuffix = stem + "/"
			}
			keySteps, prefixSteps = append(keySteps, scanStep{keySuffix, name, false}), append(prefixSteps, scanStep{name + "/", name, true})
		}
	}
	steps := append(keySteps, prefixSteps...)
	slices.SortStableFunc(steps, func(a, b scanStep) int { return strings.Compare(a.keySuffix, b.keySuffix) })
	for _, step := range steps {
		scan := s.scanKey
		if step.isPrefix {
			scan = s.scanDirectory
		}
		if err := cmp.Or(s.ctx.Err(), scan(filepath.Join(directory, step.name), prefix+step.keySuffix)); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) scanKey(directory, key string) error {
	versions, err := readVersions(directory)
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w; run the scan as MinIO's user", err)
	}
	if err != nil {
		s.warn(fmt.Errorf("%q is unreadable: %w", filepath.Join(directory, metadataName), err))
		versions = []keylist.Version{{}}
	}
	if len(versions) == 0 {
		return nil
	}
	if !utf8.ValidString(key) || len(key) > clustermap.MaxObjectKeyBytes {
		s.warn(fmt.Errorf("%q is left out, because no S3 key has that name", directory))
		return nil
	}
	for index := range versions {
		versions[index].CopyCount, versions[index].Quorum = 1, cmp.Or(versions[index].Quorum, s.setSize/2+1)
	}
	keylist.SortVersions(versions)
	select {
	case s.entries <- keylist.Entry{Key: key, Versions: versions}:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// readVersions returns no versions if directory is no key.
func readVersions(directory string) ([]keylist.Version, error) {
	file, err := os.Open(filepath.Join(directory, metadataName))
	var content []byte
	if err == nil {
		content, err = readMetadata(file)
		err = cmp.Or(err, file.Close())
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) { // a key may end with "/xl.meta"
		if info, err := os.Stat(filepath.Join(directory, oldMetadataName)); err == nil && !info.IsDir() {
			return []keylist.Version{{ID: record.NullVersionID}}, nil
		}
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return parseMetadata(content)
}
