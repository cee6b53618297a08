package drive

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckDirectIO returns an error if direct I/O in directory needs a larger alignment than BlockSize.
// isSupported is false if the filesystem has no direct I/O. A directory in which no file can be created passes:
// that failure has its own report.
func CheckDirectIO(directory string) (isSupported bool, err error) {
	descriptor, err := unix.Open(directory, unix.O_TMPFILE|unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return !errors.Is(err, unix.EINVAL), nil
	}
	block := GetBuffer(BlockSize)
	defer ReleaseBuffer(block)
	clear(block)
	_, err = unix.Pwrite(descriptor, block, BlockSize)
	if closeErr := unix.Close(descriptor); errors.Is(errors.Join(err, closeErr), unix.EINVAL) {
		return true, fmt.Errorf("the filesystem of %s refuses direct I/O of %d bytes; format it with sectors of at most "+
			"that size, as with `mkfs.xfs -s size=%[2]d`", directory, BlockSize)
	}
	return true, nil
}

// evictPages removes the file's synced pages from the page cache. A range would leave the large folios that it splits.
// It must not sync: that would consume a writeback error that the writer's own Sync has to return.
func (f osFile) evictPages() error {
	return f.callWithDescriptor("fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
	})
}
