package drivestore

import (
	"errors"
	"io/fs"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// StoreSparseShard creates a shard file that has no content, and records it as synced.
// It must be called only by tests, which can so populate a set far beyond the size of their disks.
func StoreSparseShard(filesystem drive.FS, id record.ExtentID, length, fileBytes int64) error {
	file, err := filesystem.Open(format.GetShardPath(id), drive.Create)
	if errors.Is(err, fs.ErrNotExist) {
		if err := filesystem.MkdirAll(format.GetShardDirectory(id)); err != nil {
			return err
		}
		return StoreSparseShard(filesystem, id, length, fileBytes)
	} else if err != nil {
		return err
	}
	prefix := syncedPrefix{length, fileBytes}
	return errors.Join(
		file.Truncate(prefix.fileBytes),
		file.Close(),
		newSyncTable(filesystem).storePrefix(id, prefix),
	)
}

// WriteQueueState describes the queue of a drive's background writes.
type WriteQueueState struct {
	FileCount, AcknowledgedBytes int
	// RequestBytes counts all of the drive's requests in progress.
	RequestBytes int64
}

// GetWriteQueueState must be called only by tests.
func (s *Server) GetWriteQueueState(set clustermap.SetID) WriteQueueState {
	s.mutex.RLock()
	queue := s.stores[set].backgroundWrites
	s.mutex.RUnlock()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return WriteQueueState{len(queue.files), queue.acknowledgedBytes, queue.store.queuedBytes.Load()}
}
