package drivestore

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/wait"
)

// A filesystem that discards freed blocks stalls every sync on its drive for about a
// millisecond per MiB. A gradual removal therefore frees a file in steps.
const (
	shrinkStepBytes   = 256 << 10
	shrinkPauseFactor = 10
	// maxGradualTime bounds one request, so that deletion keeps up with any rate.
	maxGradualTime = 3 * time.Second
)

// handleDelete removes extents that a committed log entry has dropped, and whose IDs are never assigned again.
// It does not sync: a file that comes back is deleted again.
func (s *store) handleDelete(ctx context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	isGradual, ids := reader.Bool(), protocol.ReadExtentIDs(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxGradualTime)
	defer cancel()
	for _, id := range ids {
		unlock := s.lockExtent(id)
		file, err := unlinkFile(s.fs, format.GetShardPath(id))
		s.forgetExtent(id)
		unlock()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, s.runWrite(func() error { return err })
		}
		s.journal.releaseTail(id, protocol.EndOfExtent)
		file.free(ctx, isGradual && !s.scheduler.IsHardDisk())
	}
	return nil, nil
}

// unlinkedFile has no name, and keeps its blocks until free is called. The zero value has none.
type unlinkedFile struct{ file drive.File }

func unlinkFile(filesystem drive.FS, path string) (unlinkedFile, error) {
	file, err := filesystem.Open(path, 0)
	if err != nil {
		return unlinkedFile{}, filesystem.Remove(path)
	}
	if err := filesystem.Remove(path); err != nil {
		return unlinkedFile{}, errors.Join(err, file.Close())
	}
	return unlinkedFile{file}, nil
}

// free ignores errors: closing the file frees whatever is left, also when ctx has ended.
func (u unlinkedFile) free(ctx context.Context, isGradual bool) {
	if u.file == nil {
		return
	}
	for size, err := u.file.Size(); isGradual && size > 0 && err == nil; {
		startTime := time.Now()
		size = max(size-shrinkStepBytes, 0)
		err = errors.Join(u.file.Truncate(size), wait.Sleep(ctx, shrinkPauseFactor*time.Since(startTime)))
	}
	_ = u.file.Close()
}
