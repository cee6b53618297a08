// Package drive performs all disk I/O, behind interfaces that tests can fault.
package drive

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockSize is the alignment of direct I/O offsets, lengths and buffers.
const BlockSize = 4096

// OpenFlags modifies FS.Open. Files are always opened for reading and writing.
type OpenFlags uint8

// The open flags.
const (
	// Create creates a missing file. Its name is durable after SyncDirectory.
	Create OpenFlags = 1 << iota
	// Direct bypasses the page cache. I/O must be aligned to BlockSize.
	Direct
)

// FS is the directory tree of one drive. Names are relative to its root.
// A missing file gives an error that matches fs.ErrNotExist.
type FS interface {
	Open(name string, flags OpenFlags) (File, error)
	Remove(name string) error
	RemoveAll(name string) error
	Rename(oldName, newName string) error
	// MkdirAll creates a directory and its parents durably.
	MkdirAll(name string) error
	List(directory string) ([]string, error)
	SyncDirectory(directory string) error
	GetUsage() (Usage, error)
	// GetPebbleFS returns the filesystem and path with which Pebble opens directory.
	GetPebbleFS(directory string) (vfs.FS, string)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the file's data and size durable.
	Sync() error
	Size() (int64, error)
	Truncate(size int64) error
	// Preallocate reserves blocks without changing the file's size. On a
	// filesystem that cannot, its error matches errors.ErrUnsupported.
	Preallocate(offset, length int64) error
}

// Usage describes the filesystem that holds a drive.
type Usage struct {
	TotalBytes     int64
	AvailableBytes int64
	// TotalInodes and AvailableInodes are zero for a filesystem that has no such limit.
	TotalInodes, AvailableInodes int64
	// FilesystemID is equal for drives that share one filesystem on one machine.
	FilesystemID uint64
}
