package governor

import (
	"fmt"
	"os"
	"runtime"

	"github.com/poolstore/poolstore/internal/admission"
)

// NewStartWindow returns the admission.StartWindow of this process. Its round trip is a byte through a pipe, which
// waits for the network poller and the run queue as a message of another node does. runtime.Gosched would skip the poller.
func NewStartWindow() (*admission.StartWindow, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the pipe of the start window: %w", err)
	}
	connection, err := reader.SyscallConn()
	if err != nil {
		return nil, fmt.Errorf("create the pipe of the start window: %w", err)
	}
	// The pipe is never closed and holds at most one byte, so no call fails.
	buffer := make([]byte, 1)
	awaitRoundTrip := func() {
		isWritten := false
		_ = connection.Read(func(uintptr) (isDone bool) {
			if isDone, isWritten = isWritten, true; !isDone { // false makes Read wait for the poller
				_, _ = writer.Write(buffer)
			}
			return isDone
		})
		_, _ = reader.Read(buffer)
	}
	return admission.NewStartWindow(awaitRoundTrip, func() int { return runtime.GOMAXPROCS(0) }), nil
}
