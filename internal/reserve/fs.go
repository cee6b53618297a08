package reserve

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/drive"
)

// CompactionCategory marks the files of Pebble's compactions. Their writes are optional:
// they fail before the reserve is exhausted, and Pebble then deletes the partial output.
const CompactionCategory vfs.DiskWriteCategory = "pebble-compaction"

// GetFS returns the filesystem whose writes may use the reserve. A failed sync is never
// repeated, because the kernel may have discarded the dirty pages.
func (r *Reserve) GetFS() drive.FS { return reserveFS{r.fs, r} }

type reserveFS struct {
	drive.FS
	reserve *Reserve
}

func (f reserveFS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	file := reserveFile{reserve: f.reserve}
	err := f.reserve.retryWrite(false, func() (err error) {
		file.File, err = f.FS.Open(name, flags)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f reserveFS) Rename(oldName, newName string) error {
	return f.reserve.retryWrite(false, func() error { return f.FS.Rename(oldName, newName) })
}

func (f reserveFS) MkdirAll(name string) error {
	return f.reserve.retryWrite(false, func() error { return f.FS.MkdirAll(name) })
}

func (f reserveFS) GetPebbleFS(directory string) (vfs.FS, string) {
	filesystem, directory := f.FS.GetPebbleFS(directory)
	return pebbleFS{filesystem, f.reserve}, directory
}

type reserveFile struct {
	drive.File
	reserve *Reserve
}

func (f reserveFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.reserve.retryWrite(false, func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

// pebbleFS covers the writes of a database without a write-ahead log.
type pebbleFS struct {
	vfs.FS
	reserve *Reserve
}

func (f pebbleFS) Unwrap() vfs.FS { return f.FS }

func (f pebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file := pebbleFile{reserve: f.reserve, isOptional: category == CompactionCategory}
	err := f.reserve.retryWrite(file.isOptional, func() (err error) {
		file.File, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (f pebbleFS) Rename(oldName, newName string) error {
	return f.reserve.retryWrite(false, func() error { return f.FS.Rename(oldName, newName) })
}

func (f pebbleFS) Link(oldName, newName string) error {
	return f.reserve.retryWrite(false, func() error { return f.FS.Link(oldName, newName) })
}

func (f pebbleFS) MkdirAll(name string, mode os.FileMode) error {
	return f.reserve.retryWrite(false, func() error { return f.FS.MkdirAll(name, mode) })
}

type pebbleFile struct {
	vfs.File
	reserve    *Reserve
	isOptional bool
}

func (f pebbleFile) Write(data []byte) (total int, err error) {
	err = f.reserve.retryWrite(f.isOptional, func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}
