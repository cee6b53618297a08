package drive

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// evictionTimeout is below HangTimeout, because pages that stay cached do not show that the drive hangs.
const evictionTimeout = HangTimeout - 2*WatchdogInterval

// CheckDirectIO returns an error if direct I/O in directory needs a larger alignment than BlockSize.
// isSupported is false if the filesystem refuses direct I/O or may buffer it. A directory in which no file can be
// created passes: that failure has its own report.
func CheckDirectIO(directory string) (isSupported bool, err error) {
	descriptor, err := unix.Open(directory, unix.O_TMPFILE|unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return !errors.Is(err, unix.EINVAL), nil
	}
	block := GetBuffer(BlockSize)
	defer ReleaseBuffer(block)
	clear(block)
	_, err = unix.Pwrite(descriptor, block, BlockSize)
	isBuffered, isKnown := isReadBuffered(descriptor, BlockSize)
	if closeErr := unix.Close(descriptor); errors.Is(errors.Join(err, closeErr), unix.EINVAL) {
		return true, fmt.Errorf("the filesystem of %s refuses direct I/O of %d bytes; format it with sectors of at most "+
			"that size, as with `mkfs.xfs -s size=%[2]d`", directory, BlockSize)
	}
	return !isBuffered || !isKnown, nil
}

// isReadBuffered reads one byte of the block at offset, which direct I/O refuses as unaligned. A filesystem that
// returns the byte has used the page cache. isKnown is false at the end of the file and after any other error.
func isReadBuffered(descriptor int, offset int64) (isBuffered, isKnown bool) {
	count, err := unix.Pread(descriptor, make([]byte, 1), offset+1)
	return !errors.Is(err, unix.EINVAL), count > 0 || errors.Is(err, unix.EINVAL)
}

// directFile reads the device even if its filesystem refuses O_DIRECT, or accepts it and uses the page cache,
// as ext4 does with data=journal and btrfs does for compressed files.
type directFile struct {
	osFile
	isBuffered atomic.Pointer[bool] // nil until a read has shown it
}

func newDirectFile(file osFile) File { return &directFile{osFile: file} }

func (f *directFile) ReadAt(data []byte, offset int64) (int, error) {
	if isBuffered := f.isBuffered.Load(); len(data) > 0 && (isBuffered == nil || *isBuffered) {
		err := f.callWithDescriptor("evict the cached pages of", func(descriptor int) error {
			if isBuffered == nil && !f.detectBuffering(descriptor, offset) {
				return nil
			}
			return f.evictRange(descriptor, offset, len(data))
		})
		if err != nil {
			return 0, err
		}
	}
	return f.osFile.ReadAt(data, offset)
}

func (f *directFile) detectBuffering(descriptor int, offset int64) bool {
	isBuffered, isKnown := isReadBuffered(descriptor, offset)
	if isKnown {
		f.isBuffered.Store(&isBuffered)
	}
	if isBuffered { // The next read would evict whatever this one has read ahead.
		_ = unix.Fadvise(descriptor, 0, 0, unix.FADV_RANDOM)
	}
	return isBuffered
}

// evictRange returns once each page of the range has been absent from the page cache, so that it comes from the device.
// It must not sync the file: that would consume a writeback error that the writer's own Sync has to return.
func (f *directFile) evictRange(descriptor int, offset int64, length int) error {
	// This starts the writeback of dirty pages and drops the clean ones. A range would leave the large folios that it splits.
	evictFile := func() error { return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED) }
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return err
	}
	var filesystem unix.Statfs_t
	isBtrfs := unix.Fstatfs(descriptor, &filesystem) == nil && uint32(filesystem.Type) == unix.BTRFS_SUPER_MAGIC
	// Without a block device, as on tmpfs, the pages may be the only copy. Btrfs has devices, and shows none of them.
	if unix.Major(uint64(status.Dev)) == 0 && !isBtrfs {
		return evictFile()
	}
	pageSize := os.Getpagesize()
	padding := int(offset % int64(pageSize))
	mapping, err := unix.Mmap(descriptor, offset-int64(padding), padding+length, unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(mapping) }() // fails only for a slice that Mmap has not returned
	remaining := bytes.Repeat([]byte{1}, (len(mapping)+pageSize-1)/pageSize)
	deadline := time.Now().Add(evictionTimeout)
	for attempt := 0; ; attempt++ {
		if err := clearAbsentPages(mapping, remaining); err != nil || !slices.Contains(remaining, 1) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%d bytes at offset %d are still in the page cache after %v", length, offset, evictionTimeout)
		}
		if attempt == 2 { // ext4 writes journaled data back only after a commit, which this forces.
			if err := syncDirectory(filepath.Dir(f.Name())); err != nil {
				return err
			}
		}
		time.Sleep(time.Duration(attempt) * time.Millisecond)
		if err := evictFile(); err != nil {
			return err
		}
	}
}

// clearAbsentPages sets the element of remaining to 0 for each page of mapping that is not in the page cache.
func clearAbsentPages(mapping, remaining []byte) error {
	residency := make([]byte, len(remaining))
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&residency[0])))
	if errno != 0 {
		return errno
	}
	for index := range remaining {
		remaining[index] &= residency[index]
	}
	return nil
}
