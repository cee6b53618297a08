package extent

import (
	"errors"
	"io/fs"

	"github.com/poolstore/poolstore/internal/drive"
)

// StoreSparseShard creates a shard file that has no content, and records it as synced.
// It must be called only by tests, which can so populate a set far beyond the size of their disks.
func StoreSparseShard(filesystem drive.FS, descriptor Descriptor, shard int) error {
	file, err := filesystem.Open(getShardPath(descriptor.ID), drive.Create)
	if errors.Is(err, fs.ErrNotExist) {
		if err := filesystem.MkdirAll(getShardDirectory(descriptor.ID)); err != nil {
			return err
		}
		return StoreSparseShard(filesystem, descriptor, shard)
	} else if err != nil {
		return err
	}
	prefix := syncedPrefix{descriptor.Length, descriptor.Layout.GetShardBytes(shard, descriptor.Length)}
	return errors.Join(
		file.Truncate(prefix.fileBytes),
		file.Close(),
		newSyncTable(filesystem).storePrefix(descriptor.ID, prefix),
	)
}
