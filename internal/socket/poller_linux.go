package socket

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The poller pauses only while minPacedConns connections have a request in progress, so it
	// never delays a sequential client. A pause lasts until about 1/batchDivisor as many new
	// requests have arrived. By Little's law, that is the same share of a request's duration.
	minPacedConns = 8
	batchDivisor  = 3
	pauseStep     = 100 * time.Microsecond
	maxPause      = 4 * time.Millisecond

	maxEventCount = 1024
	// A short read leaves no data in the socket, unless one of these events has occurred.
	interruptEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR | unix.EPOLLPRI
)

// poller watches the connections of one listener, in an epoll instance of its own. The runtime's
// poller would wake a thread for every request. This one can pause, and then reports a batch.
type poller struct {
	sockets int // the epoll descriptor of the connections
	timer   int // a timerfd that ends a pause
	// gate is an epoll instance that the runtime's poller watches. It holds timer and sockets,
	// but sockets is enabled only while the poller is not pausing.
	gate *os.File

	mutex sync.Mutex
	conns map[int32]*polledConn // by descriptor

	referenceCount atomic.Int32 // the listener and its connections
	activeCount    atomic.Int32 // connections that are not waiting to read
}

func newPoller() (*poller, error) {
	sockets, socketsErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(socketsErr, timerErr, gateErr, unix.SetNonblock(gate, true),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	if err != nil {
		_, _, _ = unix.Close(sockets), unix.Close(timer), unix.Close(gate)
		return nil, os.NewSyscallError("create the connection poller", err)
	}
	p := &poller{sockets: sockets, timer: timer, gate: os.NewFile(uintptr(gate), "epoll"), conns: map[int32]*polledConn{}}
	p.referenceCount.Store(1)
	go p.run()
	return p, nil
}

// acquireReference reports whether the poller is still running.
func (p *poller) acquireReference() bool {
	for {
		if count := p.referenceCount.Load(); count == 0 || p.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

func (p *poller) releaseReference() {
	if p.referenceCount.Add(-1) == 0 {
		_ = p.gate.Close() // ends run
	}
}

func (p *poller) addConn(c *polledConn) error {
	p.mutex.Lock()
	p.conns[int32(c.descriptor)] = c
	p.mutex.Unlock()
	p.activeCount.Add(1)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | interruptEvents | unix.EPOLLET, Fd: int32(c.descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, c.descriptor, &event))
}

// removeConn must precede the close of the descriptor, which ends its events.
func (p *poller) removeConn(c *polledConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.conns, int32(c.descriptor))
	p.activeCount.Add(-1)
}

func (p *poller) run() {
	defer func() { _, _ = unix.Close(p.sockets), unix.Close(p.timer) }()
	events := make([]unix.EpollEvent, maxEventCount)
	var pause time.Duration
	var isGateOpen bool
	raw, _ := p.gate.SyscallConn() // fails only for a nil file
	// Read repeats its callback each time that the gate becomes readable, until the gate is closed.
	_ = raw.Read(func(gate uintptr) bool {
		if isGateOpen {
			pollEvents(int(gate), events) // collecting the one-shot event disables it
		}
		count := pollEvents(p.sockets, events)
		pause = choosePause(pause, count, int(p.activeCount.Load()))
		// Setting the timer also clears its last expiry. A zero duration stops it.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(pause))}
		if isGateOpen = count == 0 || pause == 0; isGateOpen {
			setting = unix.ItimerSpec{}
			event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
			_, _, _ = syscall.RawSyscall6(unix.SYS_EPOLL_CTL, gate, unix.EPOLL_CTL_MOD, uintptr(p.sockets), uintptr(unsafe.Pointer(&event)), 0, 0)
		}
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
		p.wakeConns(events[:count])
		return false
	})
}

// pollEvents does not block, so it cannot be interrupted. The calls of run fail only for invalid arguments.
func pollEvents(descriptor int, events []unix.EpollEvent) int {
	count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(int(count), 0)
}

// choosePause returns the pause after a poll that found eventCount events.
func choosePause(previous time.Duration, eventCount, activeCount int) time.Duration {
	if activeCount < minPacedConns {
		return (previous / 2).Truncate(pauseStep)
	}
	if eventCount*batchDivisor > activeCount {
		return max(previous-pauseStep, 0)
	}
	return min(previous+pauseStep, maxPause)
}

// wakeConns may wake a new connection for an event of a closed one, which is harmless.
func (p *poller) wakeConns(events []unix.EpollEvent) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		c := p.conns[event.Fd]
		if c == nil {
			continue
		}
		if event.Events&interruptEvents != 0 {
			c.isInterrupted.Store(true)
		}
		if event.Events != unix.EPOLLOUT {
			c.reader.wake()
		}
		c.writer.wake()
	}
}
