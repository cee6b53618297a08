package chaos

import (
	"fmt"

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
