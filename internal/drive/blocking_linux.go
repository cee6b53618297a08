package drive

import (
	"io"
	"runtime"
	"syscall"
	"unsafe"
)

// The runtime keeps both functions linkable and their signatures fixed (go.dev/issue/67401).

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// callBlocking makes a system call that waits for the disk, and gives up the goroutine's processor
// at once. After an ordinary call the runtime's monitor thread polls for up to 10 ms before it takes
// the processor back. See journal/large-bodies.md for what that costs.
//
// The stack must not grow between the two runtime calls.
//
//go:nosplit
//go:norace
func callBlocking(trap uintptr, descriptor int, buffer []byte, offset int64) (int, syscall.Errno) {
	enterBlockingSyscall()
	count, _, errno := syscall.RawSyscall6(
		trap,
		uintptr(descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)),
		uintptr(offset),
		0,
		0,
	)
	exitSyscall()
	runtime.KeepAlive(buffer)
	return int(count), errno
}

func (f osFile) runBlocking(operation string, trap uintptr, buffer []byte, offset int64) (count int, err error) {
	err = f.callWithDescriptor(operation, func(descriptor int) error {
		result, errno := callBlocking(trap, descriptor, buffer, offset)
		if errno != 0 {
			return errno
		}
		count = result
		return nil
	})
	return count, err
}

// minBlockingBytes leaves out the short transfers of small requests, which did not gain.
const minBlockingBytes = 256 << 10

// directFile bypasses the page cache, so each of its reads and writes waits for the disk.
type directFile struct{ osFile }

func wrapDirectFile(file osFile) File {
	if unsafe.Sizeof(uintptr(0)) < 8 {
		return file // An offset takes two arguments there.
	}
	return directFile{file}
}

func (f directFile) ReadAt(destination []byte, offset int64) (int, error) {
	if len(destination) < minBlockingBytes {
		return f.osFile.ReadAt(destination, offset)
	}
	return f.transferAll("read", syscall.SYS_PREAD64, destination, offset, io.EOF)
}

func (f directFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) < minBlockingBytes {
		return f.osFile.WriteAt(data, offset)
	}
	return f.transferAll("write", syscall.SYS_PWRITE64, data, offset, io.ErrShortWrite)
}

// transferAll returns endErr if a call transfers nothing.
func (f directFile) transferAll(
	operation string,
	trap uintptr,
	buffer []byte,
	offset int64,
	endErr error,
) (total int, err error) {
	for total < len(buffer) {
		count, err := f.runBlocking(operation, trap, buffer[total:], offset+int64(total))
		if err != nil {
			return total, err
		}
		if count == 0 {
			return total, endErr
		}
		total += count
	}
	return total, nil
}
