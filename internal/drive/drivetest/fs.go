// Package drivetest provides an in-memory drive.FS, shared with Pebble, that loses
// power, rolls back, flips bits, fails I/O and fills up. It works inside testing/synctest.
package drivetest

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/drive"
)

const defaultCapacityBytes = 1 << 40

// FS is an in-memory filesystem. File data is durable after Sync, and a name after
// a sync of its directory. Direct I/O must be aligned, as on a real disk.
type FS struct {
	id           uint64
	hook         atomic.Pointer[FaultHook]
	writtenBytes atomic.Int64

	mutex         sync.Mutex
	root          *inode
	locks         map[string]bool
	capacityBytes int64
	usedBytes     int64
	inodeLimit    int64 // zero for none
	usedInodes    int64
}

// NewFS returns an empty filesystem of 1 TiB.
func NewFS() *FS {
	return &FS{id: rand.Uint64(), root: newDirectory(), locks: map[string]bool{}, capacityBytes: defaultCapacityBytes}
}

// runOperation calls the fault hook, and then body with the mutex held.
func (f *FS) runOperation(operation Operation, name string, body func() error) error {
	var err error
	if hook := f.hook.Load(); hook != nil && *hook != nil {
		err = (*hook)(operation, name)
	}
	if err == nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		err = body()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: name, Err: err}
	}
	return nil
}

func (f *FS) findInode(name string) *inode {
	node := f.root
	for component := range strings.SplitSeq(path.Clean("/"+name), "/") {
		if component != "" && node != nil {
			node = node.entries[component]
		}
	}
	return node
}

// changeEntries atomically changes the directory that holds the file sibling.
func (f *FS) changeEntries(sibling string, change map[string]*inode) error {
	directory := f.findInode(path.Dir(path.Clean(sibling)))
	if directory == nil || directory.entries == nil {
		return syscall.ENOENT
	}
	for name, child := range change {
		f.addLinks(child, 1)
		f.addLinks(directory.entries[name], -1)
	}
	applyEntryChange(directory.entries, change)
	directory.entryChanges = append(directory.entryChanges, change)
	return nil
}

func (f *FS) setEntry(name string, node *inode) error {
	return f.changeEntries(name, map[string]*inode{path.Base(name): node})
}

// addLinks adds 1 or -1 to a link count. A tree uses space while it has a link.
func (f *FS) addLinks(node *inode, delta int) {
	if node == nil {
		return
	}
	node.linkCount += delta
	if node.linkCount == max(delta, 0) {
		f.usedBytes += int64(delta) * node.getUsedBytes()
		f.usedInodes += int64(delta)
		for _, child := range node.entries {
			f.addLinks(child, delta)
		}
	}
}

func (f *FS) openFile(name string, flags drive.OpenFlags, replace bool) (*file, error) {
	opened := &file{fs: f, name: name, direct: flags&drive.Direct != 0}
	return opened, f.runOperation(OperationOpen, name, func() error {
		opened.inode = f.findInode(name)
		if opened.inode != nil && !replace {
			return nil
		}
		if flags&drive.Create == 0 {
			return syscall.ENOENT
		}
		if f.inodeLimit > 0 && f.usedInodes >= f.inodeLimit {
			return syscall.ENOSPC
		}
		opened.inode = &inode{}
		return f.setEntry(name, opened.inode)
	})
}

// Open implements drive.FS.
func (f *FS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	opened, err := f.openFile(name, flags, false)
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Remove implements drive.FS.
func (f *FS) Remove(name string) error {
	return f.runOperation(OperationMetadata, name, func() error {
		node := f.findInode(name)
		if node == nil {
			return syscall.ENOENT
		}
		if len(node.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		return f.setEntry(name, nil)
	})
}

// RemoveAll implements drive.FS.
func (f *FS) RemoveAll(name string) error {
	return f.runOperation(OperationMetadata, name, func() error {
		if f.findInode(name) == nil {
			return nil
		}
		return f.setEntry(name, nil)
	})
}

// Rename implements drive.FS.
func (f *FS) Rename(oldName, newName string) error {
	return f.runOperation(OperationMetadata, oldName, func() error {
		node := f.findInode(oldName)
		if node == nil {
			return syscall.ENOENT
		}
		if replaced := f.findInode(newName); replaced != nil && replaced.entries != nil {
			return syscall.EEXIST
		}
		if path.Dir(oldName) == path.Dir(newName) {
			return f.changeEntries(oldName, map[string]*inode{path.Base(oldName): nil, path.Base(newName): node})
		}
		if err := f.setEntry(newName, node); err != nil {
			return err
		}
		return f.setEntry(oldName, nil)
	})
}

// MkdirAll implements drive.FS.
func (f *FS) MkdirAll(name string) error {
	return f.runOperation(OperationMetadata, name, func() error { return f.makeDirectory(path.Clean("/" + name)) })
}

func (f *FS) makeDirectory(name string) error {
	if f.findInode(name) != nil {
		return nil
	}
	if err := f.makeDirectory(path.Dir(name)); err != nil {
		return err
	}
	defer f.findInode(path.Dir(name)).syncChanges()
	return f.setEntry(name, newDirectory())
}

// List implements drive.FS.
func (f *FS) List(directory string) (names []string, err error) {
	err = f.runOperation(OperationRead, directory, func() error {
		node := f.findInode(directory)
		if node == nil {
			return syscall.ENOENT
		}
		names = slices.Sorted(maps.Keys(node.entries))
		return nil
	})
	return names, err
}

// SyncDirectory implements drive.FS.
func (f *FS) SyncDirectory(directory string) error {
	opened, err := f.openFile(directory, 0, false)
	if err != nil {
		return err
	}
	return opened.Sync()
}

// GetUsage implements drive.FS.
func (f *FS) GetUsage() (drive.Usage, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return drive.Usage{
		TotalBytes: f.capacityBytes, AvailableBytes: max(0, f.capacityBytes-f.usedBytes),
		TotalInodes: f.inodeLimit, AvailableInodes: max(0, f.inodeLimit-f.usedInodes), FilesystemID: f.id,
	}, nil
}

// GetPebbleFS implements drive.FS.
func (f *FS) GetPebbleFS(directory string) (vfs.FS, string) { return pebbleFS{f}, directory }

// MarkSimulated tells the catalog that it may be running under testing/synctest.
func (pebbleFS) MarkSimulated() {}
