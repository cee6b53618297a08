package drive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
)

const lockName = "drive.lock"

// ErrFailed is wrapped by the errors of a drive that was taken out of service.
var ErrFailed = errors.New("drive has failed")

// ErrLocked means that the drive is already open.
var ErrLocked = errors.New("another poolstore process is using the drive")

// Drive is a locked FS with an identity. A device error during a write or sync
// takes it out of service until it is opened again, because the kernel may have
// discarded the dirty pages and would report the next sync as a success. A read
// error does not: it affects only that data, which repair rewrites. Nor does a
// full filesystem.
type Drive struct {
	FS
	*Watchdog
	uuid    string
	unlock  func() error
	failure context.Context
	fail    context.CancelCauseFunc

	identityLock chan struct{} // held by VerifyIdentity
	wasReplaced  atomic.Bool
	continuity   *ContinuityMarker
	hasSynced    atomic.Bool // since the last VerifyIdentity
}

// Open locks filesystem against other processes, and gives it a random UUID if it has none.
func Open(filesystem FS) (*Drive, error) {
	// A frozen filesystem must block here. Pebble's Lock would block with a mutex that all drives share.
	_ = filesystem.Remove(probeName)
	pebbleFS, root := filesystem.GetPebbleFS(".")
	lock, err := pebbleFS.Lock(pebbleFS.PathJoin(root, lockName))
	if errors.Is(err, syscall.EAGAIN) {
		return nil, ErrLocked
	} else if err != nil {
		return nil, fmt.Errorf("lock drive: %w", err)
	}
	uuid, err := loadOrCreateIdentity(filesystem)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d := &Drive{uuid: uuid, unlock: sync.OnceValue(lock.Close), identityLock: make(chan struct{}, 1)}
	d.Watchdog = newWatchdog(func() { _ = d.Remove(probeName) }) // A device error fails the drive.
	d.FS = d.WatchReads(filesystem)
	d.failure, d.fail = context.WithCancelCause(context.Background())
	d.continuity = NewContinuityMarker(d.FS, continuityName)
	return d, nil
}

// Close releases the lock. It may be called again.
func (d *Drive) Close() error {
	d.continuity.Close()
	return d.unlock()
}

// MarkFailed takes the drive out of service.
func (d *Drive) MarkFailed(cause error) { d.fail(fmt.Errorf("%w: %w", ErrFailed, cause)) }

// Failed returns a channel that is closed when the drive fails.
func (d *Drive) Failed() <-chan struct{} { return d.failure.Done() }

// Err returns the first cause of failure, or nil.
func (d *Drive) Err() error {
	if d.failure.Err() == nil {
		return nil
	}
	return context.Cause(d.failure)
}

// guardWrite runs an operation that changes the drive, unless the drive has failed.
func (d *Drive) guardWrite(operation func() error) error {
	if err := d.Err(); err != nil {
		return err
	}
	startTick := d.beginOperation()
	err := operation()
	d.endOperation(startTick)
	if err == nil {
		return d.Err() // a concurrent sync may have consumed this operation's error
	}
	if IsDeviceError(err) {
		d.MarkFailed(err)
	}
	return err
}

// IsResourceError reports whether err is a lack of space, descriptors or memory, which says nothing about stored data.
func IsResourceError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}

// IsDeviceError reports whether err comes from failing hardware or from a
// filesystem that the kernel has shut down.
func IsDeviceError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains(deviceErrors, errno)
}

// Open implements FS.
func (d *Drive) Open(name string, flags OpenFlags) (File, error) {
	guarded := &guardedFile{drive: d}
	if err := d.Err(); err != nil {
		return nil, err
	}
	var err error
	guarded.File, err = d.FS.Open(name, flags)
	if err != nil {
		return nil, d.guardWrite(func() error { return err })
	}
	return guarded, nil
}

// Rename implements FS.
func (d *Drive) Rename(oldName, newName string) error {
	return d.guardWrite(func() error { return d.FS.Rename(oldName, newName) })
}

// Remove implements FS.
func (d *Drive) Remove(name string) error {
	return d.guardWrite(func() error { return d.FS.Remove(name) })
}

// MkdirAll implements FS.
func (d *Drive) MkdirAll(name string) error {
	return d.guardWrite(func() error { return d.FS.MkdirAll(name) })
}

// SyncDirectory implements FS.
func (d *Drive) SyncDirectory(directory string) error {
	return d.guardWrite(func() error { return d.FS.SyncDirectory(directory) })
}

type guardedFile struct {
	File
	drive *Drive
}

func (f *guardedFile) Preallocate(offset, length int64) error {
	return f.drive.guardWrite(func() error { return f.File.Preallocate(offset, length) })
}

func (f *guardedFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.drive.guardWrite(func() error {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}

func (f *guardedFile) Sync() error {
	defer f.drive.hasSynced.Store(true)
	return f.drive.guardWrite(f.File.Sync)
}

func (f *guardedFile) Truncate(size int64) error {
	return f.drive.guardWrite(func() error { return f.File.Truncate(size) })
}
