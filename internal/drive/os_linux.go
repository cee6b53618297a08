package drive

import (
	"errors"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

func openDescriptor(path string, mode int, direct bool) (int, error) {
	if direct {
		// tmpfs rejects O_DIRECT with EINVAL: its page cache is its storage.
		if descriptor, err := unix.Open(path, mode|unix.O_DIRECT, 0o600); !errors.Is(err, unix.EINVAL) {
			return descriptor, err
		}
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
	err := f.callWithDescriptor("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

var xRaw = strings.Contains(os.Getenv("EXPERIMENT"), "raw")

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	if !xRaw || len(data) < 256<<10 {
		return f.File.WriteAt(data, offset)
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
