package cli

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const timerSlack = 500 * time.Microsecond

// relaxTimers lets the kernel delay this process's timers by timerSlack. While any
// goroutine waits in a system call such as fsync, the Go runtime's monitor thread
// sleeps for only 20 µs at a time, and programming that timer is expensive in a virtual
// machine. See journal/serving-speed.md. A build with cgo keeps the default slack.
func relaxTimers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
}

// disableWakeupPreemption selects SCHED_BATCH, unless the operator has chosen a policy. A
// thread runs for some tens of microseconds, and one that is preempted by the thread
// that it woke delays all goroutines in its queue. See journal/throttle.md.
func disableWakeupPreemption() {
	if current, err := unix.SchedGetAttr(0, 0); err == nil && current.Policy == unix.SCHED_NORMAL {
		var priority int32
		_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_BATCH, uintptr(unsafe.Pointer(&priority)))
	}
}
