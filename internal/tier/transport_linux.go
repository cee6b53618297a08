package tier

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes implements net.Dialer.Control.
func limitUnsentBytes(_, _ string, connection syscall.RawConn) error {
	var optionErr error
	err := connection.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	if errors.Is(optionErr, unix.ENOPROTOOPT) { // A sandbox's kernel may lack the option.
		return err
	}
	return errors.Join(err, optionErr)
}
