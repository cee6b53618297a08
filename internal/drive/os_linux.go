package drive

import (
	"errors"
	"runtime"

	"golang.org/x/sys/unix"
)

// deviceErrors has the errors of the kernel's block layer (blk_errors in block/blk-core.c)
// that describe the device, and those of a damaged or shut down filesystem.
var deviceErrors = []unix.Errno{
	unix.EIO, unix.ENODEV, unix.ENXIO, unix.ENOMEDIUM,
	unix.ENODATA,   // medium error
	unix.EILSEQ,    // protection information mismatch
	unix.EREMOTEIO, // target error
	unix.EBADE,     // reservation conflict
	unix.ENOLINK,   // transport error
	unix.ETIMEDOUT,
	unix.EROFS, unix.ESHUTDOWN,
	unix.EUCLEAN, // corrupt filesystem metadata
	unix.EBADMSG, // bad checksum in filesystem metadata
}

func openDescriptor(path string, mode int, direct bool) (int, error) {
	if direct {
		mode |= unix.O_DIRECT
	}
	return unix.Open(path, mode, 0o600)
}

func (f osFile) callWithDescriptor(operation string, call func(descriptor int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = retryInterrupted(operation, f.Name(), func() error { return call(int(descriptor)) })
	})
	return errors.Join(controlErr, err)
}

func (f osFile) Sync() error { return f.callWithDescriptor("fdatasync", unix.Fdatasync) }

func (f osFile) Preallocate(offset, length int64) error {
	return f.callWithDescriptor("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

// getBlockBytes returns the unit of the block counts in filesystem.
func getBlockBytes(filesystem *unix.Statfs_t) int64 { return int64(filesystem.Frsize) }

// detectDeviceReads calls read, and reports whether the kernel has sent a request to a device for it.
func detectDeviceReads(read func()) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &before) // Only invalid arguments fail.
	read()
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &after)
	return after.Inblock > before.Inblock
}
