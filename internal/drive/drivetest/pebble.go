package drivetest

import (
	"io"
	"os"
	"path"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/drive"
)

// pebbleFS presents an FS as a vfs.FS.
type pebbleFS struct{ *FS }

func convertFile(opened *file, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (p pebbleFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return convertFile(p.openFile(name, drive.Create, true))
}

func (p pebbleFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	return convertFile(p.openFile(name, 0, false))
}

func (p pebbleFS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return convertFile(p.openFile(name, drive.Create, false))
}

func (p pebbleFS) ReuseForWrite(oldName, newName string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := p.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return p.Open(newName)
}

func (p pebbleFS) Link(oldName, newName string) error {
	return p.runOperation(OperationMetadata, newName, func() error {
		node := p.findInode(oldName)
		if node == nil {
			return syscall.ENOENT
		}
		if p.findInode(newName) != nil {
			return syscall.EEXIST
		}
		return p.setEntry(newName, node)
	})
}

func (p pebbleFS) Stat(name string) (vfs.FileInfo, error) {
	opened, err := p.Open(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

func (p pebbleFS) Lock(name string) (io.Closer, error) {
	return fileLock{p.FS, name}, p.runOperation(OperationOpen, name, func() error {
		if p.locks[name] {
			return syscall.EAGAIN
		}
		p.locks[name] = true
		return nil
	})
}

type fileLock struct {
	fs   *FS
	name string
}

func (l fileLock) Close() error {
	l.fs.mutex.Lock()
	defer l.fs.mutex.Unlock()
	delete(l.fs.locks, l.name)
	return nil
}

func (p pebbleFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage, err := p.GetUsage()
	total, available := uint64(usage.TotalBytes), uint64(usage.AvailableBytes)
	return vfs.DiskUsage{TotalBytes: total, AvailBytes: available, UsedBytes: total - available}, err
}

func (p pebbleFS) OpenDir(name string) (vfs.File, error)     { return p.Open(name) }
func (p pebbleFS) MkdirAll(name string, _ os.FileMode) error { return p.FS.MkdirAll(name) }
func (p pebbleFS) PathBase(name string) string               { return path.Base(name) }
func (p pebbleFS) PathJoin(elements ...string) string        { return path.Join(elements...) }
func (p pebbleFS) PathDir(name string) string                { return path.Dir(name) }
func (p pebbleFS) Unwrap() vfs.FS                            { return nil }
