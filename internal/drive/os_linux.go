package drive

import (
	"errors"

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
