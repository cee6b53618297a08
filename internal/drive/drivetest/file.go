package drivetest

import (
	"io"
	"io/fs"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/drive"
)

// file implements both drive.File and vfs.File.
type file struct {
	fs       *FS
	inode    *inode
	name     string
	direct   bool
	closed   bool
	position int64
}

func (f *file) runOperation(operation Operation, body func() error) error {
	return f.fs.runOperation(operation, f.name, func() error {
		if f.closed {
			return fs.ErrClosed
		}
		return body()
	})
}

func (f *file) isValidRange(buffer []byte, offset int64) bool {
	return offset >= 0 && (!f.direct || drive.IsAligned(buffer) && offset%drive.BlockSize == 0)
}

func (f *file) ReadAt(destination []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, func() error {
		if !f.isValidRange(destination, offset) {
			return syscall.EINVAL
		}
		if slices.ContainsFunc(f.inode.badOffsets, matchBlocks(int(offset), len(destination))) {
			return syscall.EIO
		}
		count = f.inode.data.readAt(destination, int(offset))
		return nil
	})
	if err == nil && count < len(destination) {
		err = io.EOF
	}
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	err := f.runOperation(OperationWrite, func() error {
		if !f.isValidRange(data, offset) {
			return syscall.EINVAL
		}
		// The page cache reads a block before it changes a part of it.
		for _, edge := range []int64{offset, offset + int64(len(data))} {
			if edge%drive.BlockSize != 0 && slices.Contains(f.inode.badOffsets, int(drive.AlignDown(edge))) {
				return syscall.EIO
			}
		}
		return f.applyWrite(write{int(offset), slices.Clone(data)})
	})
	if err != nil {
		return 0, err
	}
	f.fs.writtenBytes.Add(int64(len(data)))
	return len(data), nil
}

func (f *file) Truncate(size int64) error {
	return f.runOperation(OperationWrite, func() error { return f.applyWrite(write{offset: int(size)}) })
}

func (f *file) checkSpace(end int64) error {
	if growth := end - f.inode.getUsedBytes(); growth > 0 && f.fs.usedBytes+growth > f.fs.capacityBytes {
		return syscall.ENOSPC
	}
	return nil
}

func (f *file) applyWrite(change write) error {
	if err := f.checkSpace(int64(change.offset + len(change.data))); err != nil {
		return err
	}
	defer f.accountGrowth(f.inode.getUsedBytes())
	change.applyTo(&f.inode.data)
	f.inode.badOffsets = slices.DeleteFunc(f.inode.badOffsets, matchBlocks(change.offset, len(change.data)))
	f.inode.writes = append(f.inode.writes, change)
	if change.data == nil {
		f.inode.preallocatedBytes = 0
	}
	return nil
}

func (f *file) accountGrowth(oldBytes int64) {
	if f.inode.linkCount > 0 {
		f.fs.usedBytes += f.inode.getUsedBytes() - oldBytes
	}
}

func (f *file) Preallocate(offset, length int64) error {
	return f.runOperation(OperationWrite, func() error {
		if err := f.checkSpace(offset + length); err != nil {
			return err
		}
		defer f.accountGrowth(f.inode.getUsedBytes())
		f.inode.preallocatedBytes = max(f.inode.preallocatedBytes, int(offset+length))
		return nil
	})
}

func (f *file) Sync() error {
	return f.runOperation(OperationSync, func() error {
		f.inode.syncChanges()
		return nil
	})
}

func (f *file) Size() (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	return int64(f.inode.data.size), nil
}

func (f *file) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	f.closed = true
	return nil
}

func (f *file) Read(destination []byte) (int, error) {
	count, err := f.ReadAt(destination, f.position)
	f.position += int64(count)
	if count > 0 {
		return count, nil
	}
	return 0, err
}

func (f *file) Write(data []byte) (int, error) {
	count, err := f.WriteAt(data, f.position)
	f.position += int64(count)
	return count, err
}

func (f *file) Stat() (vfs.FileInfo, error) {
	size, err := f.Size()
	return fileInfo{name: path.Base(f.name), size: size, isDirectory: f.inode.entries != nil}, err
}

func (f *file) SyncTo(int64) (bool, error) { return false, nil }
func (f *file) SyncData() error            { return f.Sync() }
func (f *file) Prefetch(_, _ int64) error  { return nil }
func (f *file) Fd() uintptr                { return vfs.InvalidFd }

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Name() string           { return i.name }
func (i fileInfo) Size() int64            { return i.size }
func (i fileInfo) ModTime() time.Time     { return time.Time{} }
func (i fileInfo) IsDir() bool            { return i.isDirectory }
func (i fileInfo) Sys() any               { return nil }
func (i fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}
