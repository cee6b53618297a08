package socket

import (
	"net"
	"syscall"
	"unsafe"
)

const (
	// Unlike read and write, these calls skip the kernel's file layer.
	readTrap  = syscall.SYS_RECVFROM
	writeTrap = syscall.SYS_SENDTO
)

// transferRaw reads or writes a non-blocking socket once.
func transferRaw(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	length := uintptr(min(len(buffer), maxTransferBytes))
	for {
		count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), length, syscall.MSG_NOSIGNAL, 0, 0)
		if errno != syscall.EINTR {
			return int(count), errno
		}
	}
}

// newTransferError returns an error of the same form as package net, which net/http inspects.
func newTransferError(c net.Conn, operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
