package drivestore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A shard is damaged only if its bytes were read and are wrong, it is known to be absent, or the device or the
// filesystem reports an error. Any other error says nothing about the data: the request fails, and may be repeated.

// isExhaustionError reports whether the kernel lacked descriptors or memory for an operation.
func isExhaustionError(err error) bool {
	return protocol.MatchesAny(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN)
}

// isDamageError reports whether err shows that stored bytes are unreadable.
func isDamageError(err error) bool {
	const structureNeedsCleaning = syscall.Errno(117) // EUCLEAN, which only Linux defines
	return !errors.Is(err, drive.ErrFailed) &&
		(drive.IsDeviceError(err) || protocol.MatchesAny(err, syscall.ENODATA, syscall.EBADMSG, structureNeedsCleaning))
}

// filterInconclusive returns nil if err is nil or shows that a file is absent, short or damaged.
// Otherwise it returns the error with which the request must fail.
func filterInconclusive(err error) error {
	switch {
	case isExhaustionError(err):
		return fmt.Errorf("%w: %w", rpc.ErrOverloaded, err)
	case protocol.MatchesAny(err, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF), isDamageError(err):
		return nil
	default:
		return err
	}
}
