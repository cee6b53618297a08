package drivestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// A table file has one slot for each extent of a shard directory:
//
//	| format version (1) | logical length (8) | file bytes (8) | CRC32C (4) | zeros (11) |
const (
	prefixSlotBytes    = 32
	encodedPrefixBytes = 21
)

// syncedPrefix states that the first fileBytes of a shard file are durable, and hold
// every frame that the shard has in an extent of length logical bytes.
type syncedPrefix struct{ length, fileBytes int64 }

// syncTable stores the synced prefix of each shard of a drive. It is the only evidence
// that a shard is present: a file's size says nothing about holes or unsynced writes.
//
// A prefix is raised after its frames and the file's name are synced. Losing that update
// only makes repair check the shard. A prefix is durably cleared before a frame in it is overwritten.
type syncTable struct {
	fs drive.FS

	// clearingLock guards isTrusted. A file is trusted if every prefix that reads as cleared is
	// also cleared on the disk. That is unknown until this process has synced it.
	clearingLock chan struct{}
	isTrusted    map[string]bool

	mutex   sync.Mutex
	isDirty map[string]bool // the files with an unsynced update
}

func newSyncTable(fs drive.FS) *syncTable {
	return &syncTable{
		fs:           fs,
		clearingLock: make(chan struct{}, 1),
		isDirty:      map[string]bool{},
		isTrusted:    map[string]bool{},
	}
}

func getTablePath(id record.ExtentID) string {
	return fmt.Sprintf("%s/%d", format.SyncedDirectory, id/format.ExtentsPerDirectory)
}

func getSlotOffset(id record.ExtentID) int64 {
	return int64(id%format.ExtentsPerDirectory) * prefixSlotBytes
}

func encodePrefix(id record.ExtentID, prefix syncedPrefix) []byte {
	slot := append(make([]byte, 0, prefixSlotBytes), format.Version)
	slot = codec.AppendUint64(codec.AppendUint64(slot, uint64(prefix.length)), uint64(prefix.fileBytes))
	return format.AppendChecksum(slot, 0, uint64(id))[:prefixSlotBytes]
}

// decodePrefix returns the empty prefix for a slot that is absent or corrupt.
func decodePrefix(id record.ExtentID, slot []byte) syncedPrefix {
	if len(slot) < encodedPrefixBytes || slot[0] != format.Version ||
		!format.HasValidChecksum(slot[:encodedPrefixBytes], uint64(id)) {
		return syncedPrefix{}
	}
	reader := codec.NewReader(slot[1:])
	return syncedPrefix{int64(reader.Uint64()), int64(reader.Uint64())}
}

func (t *syncTable) loadPrefix(id record.ExtentID) (syncedPrefix, error) {
	table, err := t.fs.Open(getTablePath(id), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return syncedPrefix{}, nil
	} else if err != nil {
		return syncedPrefix{}, err
	}
	slot := make([]byte, prefixSlotBytes)
	length, err := table.ReadAt(slot, getSlotOffset(id))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return decodePrefix(id, slot[:length]), errors.Join(err, table.Close())
}

// replaceBadBlocks fills the unreadable blocks of a table file with empty prefixes.
func (t *syncTable) replaceBadBlocks(path string) error {
	table, err := t.fs.Open(path, drive.Create)
	if err != nil {
		return err
	}
	size, err := table.Size()
	for offset := int64(0); offset < size && err == nil; offset += drive.BlockSize {
		if isBlockUnreadable(table, offset) {
			err = replaceBlock(table, nil, offset)
		}
	}
	return errors.Join(err, table.Close())
}

// storePrefix leaves the sync to syncDirtyFiles. The caller holds the extent's lock.
func (t *syncTable) storePrefix(id record.ExtentID, prefix syncedPrefix) error {
	err := t.writePrefix(id, prefix)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDirty[getTablePath(id)] = true
	return err
}

// writePrefix leaves the sync to the kernel, which saves a hard disk two seeks. The caller holds the extent's lock.
func (t *syncTable) writePrefix(id record.ExtentID, prefix syncedPrefix) error {
	table, err := t.fs.Open(getTablePath(id), drive.Create)
	if err != nil {
		return err
	}
	return errors.Join(writeSlot(table, encodePrefix(id, prefix), getSlotOffset(id)), table.Close())
}

// writeSlot replaces an unreadable block whole, because the kernel fails a write to a part of it.
func writeSlot(table drive.File, slot []byte, offset int64) error {
	if isBlockUnreadable(table, offset) {
		return replaceBlock(table, slot, offset)
	}
	_, err := table.WriteAt(slot, offset)
	return err
}

func isBlockUnreadable(table drive.File, offset int64) bool {
	_, err := table.ReadAt(make([]byte, 1), drive.AlignDown(offset))
	return isDamageError(err)
}

// replaceBlock overwrites an unreadable block with one that has only slot, at the file's offset. The block's other
// prefixes already count as empty. One that is raised concurrently may be lost. The sync keeps the file trusted.
func replaceBlock(table drive.File, slot []byte, offset int64) error {
	blockOffset := drive.AlignDown(offset)
	block := make([]byte, drive.BlockSize)
	copy(block[offset-blockOffset:], slot)
	if _, err := table.WriteAt(block, blockOffset); err != nil {
		return err
	}
	return table.Sync()
}

// clearPrefixAbove durably clears a prefix that extends past fileOffset. The caller holds the extent's lock.
func (t *syncTable) clearPrefixAbove(id record.ExtentID, fileOffset int64) error {
	path := getTablePath(id)
	prefix, err := t.loadPrefix(id)
	if filterInconclusive(err) != nil {
		return err
	}
	t.clearingLock <- struct{}{}
	defer func() { <-t.clearingLock }()
	if err != nil || prefix.fileBytes > fileOffset {
		t.isTrusted[path], err = false, t.storePrefix(id, syncedPrefix{})
	}
	if err == nil && !t.isTrusted[path] {
		err = t.syncFile(path)
		t.isTrusted[path] = err == nil
	}
	return err
}

// removeFile may lose a concurrent update.
func (t *syncTable) removeFile(path string) {
	t.clearingLock <- struct{}{}
	defer func() { <-t.clearingLock }()
	delete(t.isTrusted, path)
	t.mutex.Lock()
	delete(t.isDirty, path)
	t.mutex.Unlock()
	_ = t.fs.Remove(path) // A file that remains describes only shards that do not exist.
}

func (t *syncTable) syncFile(path string) error {
	table, err := t.fs.Open(path, drive.Create)
	if err != nil {
		return err
	}
	return errors.Join(table.Sync(), table.Close(), t.fs.SyncDirectory(format.SyncedDirectory))
}

// syncDirtyFiles limits how many shards repair has to read after a power loss.
func (t *syncTable) syncDirtyFiles() (err error) {
	t.mutex.Lock()
	dirty := t.isDirty
	t.isDirty = map[string]bool{}
	t.mutex.Unlock()
	for path := range dirty {
		err = errors.Join(err, t.syncFile(path))
	}
	return err
}
