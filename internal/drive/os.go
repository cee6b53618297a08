package drive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

type osFS struct{ root string }

// NewOSFS returns the FS rooted at a directory, which it creates if necessary.
// If that fails, the FS is returned too: it works once the directory exists.
func NewOSFS(root string) (FS, error) {
	root = filepath.Clean(root)
	if _, err := os.Stat(root); err == nil { // its parent need not be readable
		return osFS{root}, nil
	}
	return osFS{root}, makeDirectory(root)
}

// GetOSFS is NewOSFS without the creation of root.
func GetOSFS(root string) FS { return osFS{filepath.Clean(root)} }

// FindMountPoint returns the topmost directory of path that is on the filesystem which holds, or would hold, path.
func FindMountPoint(path string) (mountPoint string, err error) {
	if path, err = filepath.Abs(path); err != nil {
		return "", err
	}
	var first unix.Stat_t
	for previous := ""; path != previous; previous, path = path, filepath.Dir(path) {
		var status unix.Stat_t
		if unix.Stat(path, &status) != nil {
			continue
		} else if mountPoint != "" && status.Dev != first.Dev {
			break
		}
		mountPoint, first = path, status
	}
	return mountPoint, nil
}

func (o osFS) joinPath(name string) string { return filepath.Join(o.root, name) }

func (o osFS) Open(name string, flags OpenFlags) (File, error) {
	mode := unix.O_RDWR | unix.O_CLOEXEC
	if flags&Create != 0 {
		mode |= unix.O_CREAT
	}
	// os.OpenFile would spend four more system calls on the network poller.
	path := o.joinPath(name)
	var descriptor int
	err := retryInterrupted("open", path, func() (err error) {
		descriptor, err = openDescriptor(path, mode, flags&Direct != 0)
		if flags&Direct != 0 && errors.Is(err, unix.EINVAL) {
			descriptor, err = openDescriptor(path, mode, false)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	file := osFile{os.NewFile(uintptr(descriptor), path)}
	if flags&Direct != 0 {
		return newDirectFile(file), nil
	}
	return file, nil
}

func (o osFS) Remove(name string) error    { return os.Remove(o.joinPath(name)) }
func (o osFS) RemoveAll(name string) error { return os.RemoveAll(o.joinPath(name)) }

func (o osFS) MkdirAll(name string) error {
	// The root of an unmounted drive must not be recreated on the filesystem below.
	if _, err := os.Stat(o.root); err != nil {
		return err
	}
	return makeDirectory(o.joinPath(name))
}

func (o osFS) Rename(oldName, newName string) error {
	return os.Rename(o.joinPath(oldName), o.joinPath(newName))
}

func (o osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(o.joinPath(directory))
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (o osFS) SyncDirectory(directory string) error { return syncDirectory(o.joinPath(directory)) }

func (o osFS) GetUsage() (Usage, error) {
	var filesystem unix.Statfs_t
	if err := retryInterrupted("statfs", o.root, func() error { return unix.Statfs(o.root, &filesystem) }); err != nil {
		return Usage{}, err
	}
	var status unix.Stat_t
	err := retryInterrupted("stat", o.root, func() error { return unix.Stat(o.root, &status) })
	return Usage{
		TotalBytes: int64(
			filesystem.Blocks,
		) * getBlockBytes(
			&filesystem,
		),
		AvailableBytes:  int64(filesystem.Bavail) * getBlockBytes(&filesystem),
		TotalInodes:     int64(filesystem.Files),
		AvailableInodes: int64(filesystem.Ffree),
		FilesystemID:    uint64(status.Dev),
	}, err
}

func (o osFS) GetPebbleFS(directory string) (vfs.FS, string) {
	return vfs.Default, o.joinPath(directory)
}

func makeDirectory(path string) error {
	err := os.Mkdir(path, 0o700)
	if errors.Is(err, fs.ErrNotExist) {
		if err = makeDirectory(filepath.Dir(path)); err == nil {
			err = os.Mkdir(path, 0o700)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	// An existing directory is synced too: its creator may have crashed before syncing it.
	return syncDirectory(filepath.Dir(path))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func retryInterrupted(operation, path string, call func() error) error {
	for {
		err := call()
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: operation, Path: path, Err: err}
		}
	}
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
