package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

// The commit mark is a small file on the drive, wherever its catalog is:
//
//	| generation (varint) | committed index (varint) |
const (
	commitMarkName    = "catalog.mark"
	commitMarkVersion = 1
	// commitMarkInterval gives the file's two syncs under 0.5% of a hard disk's time.
	commitMarkInterval = 10 * time.Second
	// commitMarkPollInterval is how soon a new generation is stored. It also bounds the wait for a stuck replica.
	commitMarkPollInterval = time.Second
)

// commitMarkFile keeps a recent commit position of the drive's catalog replica. It only ever advances.
type commitMarkFile struct {
	local  *localDrive
	opened *drive.Drive
	stored atomic.Pointer[clustermap.CommitMark]
	// A catalog on another device has a mirror of the file, which is written after it.
	catalog  catalogLocation
	mirrored clustermap.CommitMark // when the replica was opened
}

func (d *localDrive) loadCommitMark(opened *drive.Drive, location catalogLocation) (*commitMarkFile, error) {
	mark, err := readCommitMark(opened, commitMarkName)
	mirrored, mirrorErr := readCommitMark(location.filesystem, path.Join(location.directory, commitMarkName))
	if err := cmp.Or(err, mirrorErr); err != nil {
		return nil, err
	}
	file := &commitMarkFile{local: d, opened: opened, catalog: location, mirrored: mirrored}
	file.stored.Store(&mark)
	return file, nil
}

// readCommitMark takes a missing or damaged file for a zero mark. The other voters have their own.
func readCommitMark(filesystem drive.FS, name string) (mark clustermap.CommitMark, err error) {
	content, err := drive.ReadFile(filesystem, name, commitMarkVersion)
	if err == nil {
		reader := codec.NewReader(content)
		mark = clustermap.CommitMark{Generation: reader.Uvarint(), Index: reader.Uvarint()}
		err = reader.Finish()
	}
	if err != nil && !isMissingOrDamaged(err) {
		return mark, fmt.Errorf("read the commit mark: %w", err)
	}
	return mark, nil
}

func (f *commitMarkFile) getMark() clustermap.CommitMark { return *f.stored.Load() }

func isMissingOrDamaged(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, drive.ErrCorrupt) || drive.IsDeviceError(err)
}

// startUpdates follows group until stop is called, which stores the mark once more.
func (f *commitMarkFile) startUpdates(group *replica.Group) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var storeTime time.Time
		for isLast := false; !isLast; {
			isLast = wait.Sleep(ctx, commitMarkPollInterval) != nil
			if f.storeMark(group, isLast || time.Since(storeTime) >= commitMarkInterval) {
				storeTime = time.Now()
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

// storeMark reports whether it has tried to write the file. Unless isDue, only a new generation is written.
func (f *commitMarkFile) storeMark(group *replica.Group, isDue bool) bool {
	if f.opened.Err() != nil || f.local.isHung() {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), commitMarkPollInterval)
	defer cancel()
	mark, err := group.GetCommitMark(ctx)
	if stored := f.getMark(); err != nil || !stored.IsBehind(mark) || !isDue && stored.Generation == mark.Generation {
		return false
	}
	if f.opened.VerifyIdentity(); f.opened.Err() != nil { // a blank replacement may join another set
		return false
	}
	content := codec.AppendUvarint(codec.AppendUvarint(nil, mark.Generation), mark.Index)
	if err := drive.WriteFile(f.opened, commitMarkName, commitMarkVersion, content); err != nil {
		f.local.logger.Warn("cannot store the catalog's commit mark", "error", err)
		return true
	}
	f.stored.Store(&mark)
	if f.local.node.config.CatalogFS != nil { // An outdated mirror only fails to reveal a restore.
		_ = drive.WriteFile(f.catalog.filesystem, path.Join(f.catalog.directory, commitMarkName), commitMarkVersion, content)
	}
	return true
}
