package drive

import (
	"errors"

	"golang.org/x/sys/unix"
)

var deviceErrors = []unix.Errno{unix.EIO, unix.ENODEV, unix.ENXIO, unix.ENODATA, unix.EDEVERR, unix.EROFS}

func openDescriptor(path string, mode int, direct bool) (int, error) {
	descriptor, err := unix.Open(path, mode, 0o600)
	if err == nil && direct {
		if _, err = unix.FcntlInt(uintptr(descriptor), unix.F_NOCACHE, 1); err != nil {
			_ = unix.Close(descriptor)
		}
	}
	return descriptor, err
}

// Preallocate is not implemented: macOS is supported for development only.
func (osFile) Preallocate(_, _ int64) error { return errors.ErrUnsupported }

// getBlockBytes returns the unit of the block counts in filesystem.
func getBlockBytes(filesystem *unix.Statfs_t) int64 { return int64(filesystem.Bsize) }

// CheckDirectIO always passes: F_NOCACHE needs no alignment.
func CheckDirectIO(string) (isSupported bool, err error) { return true, nil }

func newDirectFile(file osFile) File { return file }

// detectDeviceReads only calls read: macOS does not count a thread's reads.
func detectDeviceReads(read func()) bool {
	read()
	return false
}
