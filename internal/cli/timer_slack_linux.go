package cli

import (
	"syscall"
	"time"
)

const timerSlack = 500 * time.Microsecond

// relaxTimers lets the kernel delay this process's timers by timerSlack. While any
// goroutine waits in a system call such as fsync, the Go runtime's monitor thread
// sleeps for only 20 µs at a time, and programming that timer is expensive in a virtual
// machine. See journal/serving-speed.md. A build with cgo keeps the default slack.
func relaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}
