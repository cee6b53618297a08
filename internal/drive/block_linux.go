package drive

import (
	"syscall"
	"unsafe"

	"github.com/poolstore/poolstore/internal/knob"
)

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

var handsOff = knob.Get("BLOCK", 0) == 1

//go:nosplit
//go:uintptrescapes
func callBlocking(trap, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(trap, a, b, c, d, 0, 0)
	exitsyscall()
	return n, errno
}

func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	if handsOff && len(data) > 0 {
		if n, errno := callBlocking(syscall.SYS_PWRITE64, f.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset)); errno == 0 && int(n) == len(data) {
			return len(data), nil
		}
	}
	return f.File.WriteAt(data, offset)
}

func syncData(descriptor int) error {
	if !handsOff {
		return syscall.Fdatasync(descriptor)
	}
	if _, errno := callBlocking(syscall.SYS_FDATASYNC, uintptr(descriptor), 0, 0, 0); errno != 0 {
		return errno
	}
	return nil
}
