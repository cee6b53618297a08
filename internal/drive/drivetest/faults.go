package drivetest

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"

	"github.com/poolstore/poolstore/internal/drive"
)

// Operation is a kind of filesystem call.
type Operation string

// The operations that a FaultHook sees.
const (
	OperationOpen     Operation = "open"
	OperationRead     Operation = "read"
	OperationWrite    Operation = "write"
	OperationSync     Operation = "sync"
	OperationMetadata Operation = "metadata" // rename, remove, link and mkdir
)

// FaultHook runs before each operation, with no lock held. It may sleep or block.
// If it returns an error, the operation fails with that error and has no effect.
type FaultHook func(operation Operation, name string) error

// CountWrittenBytes returns the sum of all writes to files.
func (f *FS) CountWrittenBytes() int64 { return f.writtenBytes.Load() }

// SetFaultHook replaces the hook. nil removes it.
func (f *FS) SetFaultHook(hook FaultHook) { f.hook.Store(&hook) }

// FailOperations makes the given operations, or all if none is given, fail with EIO.
func (f *FS) FailOperations(operations ...Operation) {
	f.SetFaultHook(func(operation Operation, _ string) error {
		if len(operations) == 0 || slices.Contains(operations, operation) {
			return syscall.EIO
		}
		return nil
	})
}

// SetCapacity makes writes fail with ENOSPC if they would grow usage past capacityBytes.
func (f *FS) SetCapacity(capacityBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacityBytes = capacityBytes
}

// SetInodeLimit makes the creation of a file fail with ENOSPC while inodeCount files and directories exist.
func (f *FS) SetInodeLimit(inodeCount int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.inodeLimit = inodeCount
}

// CrashClone returns what the disk would hold after a power loss now. Each unsynced
// write is kept, dropped or torn at random; with a nil random, all are dropped.
// f itself keeps working, so the crashed process can be closed normally once it is
// disconnected. To roll a disk back, restart on an earlier clone.
func (f *FS) CrashClone(random *rand.Rand) *FS {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	clones := map[*inode]*inode{}
	clone := &FS{
		id:            f.id,
		root:          f.root.cloneAfterCrash(random, clones),
		locks:         map[string]bool{},
		capacityBytes: f.capacityBytes,
	}
	clone.inodeLimit, clone.usedInodes = f.inodeLimit, int64(len(clones)-1)
	for _, node := range clones {
		clone.usedBytes += node.getUsedBytes()
	}
	return clone
}

// SyncAll makes every change durable, as the kernel's writeback eventually does.
func (f *FS) SyncAll() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.root.syncTree()
}

// ListFiles returns the sorted paths of the non-empty files below directory.
func (f *FS) ListFiles(directory string) []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return appendFiles(nil, directory, f.findInode(directory))
}

func appendFiles(names []string, name string, node *inode) []string {
	if node == nil {
		return names
	}
	if node.data.size > 0 {
		return append(names, name)
	}
	for _, child := range slices.Sorted(maps.Keys(node.entries)) {
		names = appendFiles(names, path.Join(name, child), node.entries[child])
	}
	return names
}

// FlipBit durably corrupts the byte at offset, modulo the file's size. It returns
// false if the file is missing or empty.
func (f *FS) FlipBit(name string, offset int64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node := f.findInode(name)
	if node == nil || node.data.size == 0 {
		return false
	}
	index, mask := int(offset%int64(node.data.size)), byte(1)<<(offset%8)
	node.data.flipBits(index, mask)
	node.durableData.flipBits(index, mask)
	for i, unsynced := range node.writes {
		if relative := index - unsynced.offset; relative >= 0 && relative < len(unsynced.data) {
			node.writes[i].data = slices.Clone(unsynced.data)
			node.writes[i].data[relative] ^= mask
		}
	}
	return true
}

// FailBlock makes every read and partial write of the block at offset fail with EIO, until the whole block is written.
func (f *FS) FailBlock(name string, offset int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node := f.findInode(name)
	node.badOffsets = append(node.badOffsets, int(drive.AlignDown(offset)))
}

// matchBlocks returns a test of whether the block at an offset overlaps a span.
func matchBlocks(start, length int) func(offset int) bool {
	return func(offset int) bool { return offset < start+length && start < offset+drive.BlockSize }
}

// ReplaceDirectory durably gives directory the files that it has in image, as a restore of that directory from a backup does.
func (f *FS) ReplaceDirectory(directory string, image *FS) error {
	err := f.RemoveAll(directory)
	for _, name := range image.ListFiles(directory) {
		err = errors.Join(err, f.MkdirAll(path.Dir(name)), f.copyFile(name, image))
	}
	f.SyncAll()
	return err
}

func (f *FS) copyFile(name string, image *FS) error {
	content, err := image.ReadRawFile(name)
	if err != nil {
		return err
	}
	file, err := f.Open(name, drive.Create)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Close())
}

// ReadRawFile returns all bytes of a file.
func (f *FS) ReadRawFile(name string) ([]byte, error) {
	file, err := f.Open(name, 0)
	if err != nil {
		return nil, err
	}
	size, sizeErr := file.Size()
	content, err := io.ReadAll(io.NewSectionReader(file, 0, size))
	return content, errors.Join(sizeErr, err, file.Close())
}
