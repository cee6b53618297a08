package chaos

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/devcluster"
)

// failWrites makes every file write of the node's process fail with EFBIG.
func failWrites(node *devcluster.Node) error {
	if node.PID <= 0 { // PID 0 would select this process.
		return fmt.Errorf("%s has no process", node.Name)
	}
	return unix.Prlimit(node.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil)
}

// exhaustDescriptors lowers the limit of the node's process to the number of descriptors
// that it has open, so that nearly every open, accept and connect fails with EMFILE.
func exhaustDescriptors(node *devcluster.Node) (restore func() error, err error) {
	if node.PID <= 0 || !node.IsRunning() {
		return func() error { return nil }, nil
	}
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return nil, err
	}
	var previous unix.Rlimit
	openCount, err := process.FileDescriptorsLen()
	if err := errors.Join(err, unix.Prlimit(process.PID, unix.RLIMIT_NOFILE, nil, &previous)); err != nil {
		return nil, err
	}
	restore = func() error { return unix.Prlimit(process.PID, unix.RLIMIT_NOFILE, &previous, nil) }
	return restore, unix.Prlimit(process.PID, unix.RLIMIT_NOFILE,
		&unix.Rlimit{Cur: uint64(openCount), Max: previous.Max}, nil)
}
