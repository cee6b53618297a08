package httpserver

import (
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/socket"
)

const (
	// minEvictionAge spares connections whose next request is probably in transit: closing one resets that request.
	minEvictionAge = time.Second
	// forcedEvictionAge is beyond any delay of an overloaded process. Such a client does not take its response.
	forcedEvictionAge = 10 * time.Second
	// evictionSampleSize connections are compared to choose the one to close, so that the cost is constant.
	evictionSampleSize = 64
	// evictionInterval separates two samples that have found no connection to close.
	evictionInterval = 2 * time.Millisecond
	// rotationsPerSecond drains Linux's default listen backlog of 4,096 in about 4 s, well within a client's
	// timeout. The TLS handshakes of the clients that reconnect then take less than one core.
	rotationsPerSecond = 1000
	// faultLifetime keeps a fault visible for several polls and scrapes after its last occurrence.
	faultLifetime = time.Minute
)

// listener keeps at most maxConnections open, plus the one that waits in Accept.
//
// At the limit, no connection with a request is closed. A new one waits, as
// later ones do in the kernel's backlog, until a slot is freed in one of two ways:
//   - eviction closes a connection that has been idle for minEvictionAge;
//   - rotation sends "Connection: close" with a response, so that busy clients share the slots.
//
// It is refused only if the backlog is nearly full. Past that, the kernel would drop packets, and a client would
// wait for a minute without an answer.
type listener struct {
	*net.TCPListener
	config Config
	heads  headBudget

	slots     chan struct{} // holds an element for each open connection
	closed    chan struct{}
	closeOnce sync.Once
	isWaiting atomic.Bool // Accept waits for a slot
	rotations *rate.Limiter

	mutex sync.Mutex
	open  map[*connection]struct{}

	closedCounts *prometheus.CounterVec // by reason
}

func newListener(socket *net.TCPListener, config Config) *listener {
	l := &listener{
		TCPListener: socket, config: config,
		slots: make(chan struct{}, config.MaxConnections), closed: make(chan struct{}),
		rotations: rate.NewLimiter(rotationsPerSecond, rotationsPerSecond/10),
		open:      map[*connection]struct{}{},
	}
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_http_connections", Help: "Open client connections.",
	}, func() float64 { return float64(len(l.slots)) })
	l.closedCounts = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "poolstore_http_shed_connections_total", Help: "Client connections closed because of a limit.",
	}, []string{"reason"})
	return l
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.acceptSocket()
		if err != nil {
			return nil, err
		}
		if l.acquireSlot() {
			return l.addConnection(socket), nil
		}
		l.closedCounts.WithLabelValues("backlog_full").Inc()
		_ = socket.Close() // nothing was written
	}
}

func (l *listener) acceptSocket() (*net.TCPConn, error) {
	socket, err := l.AcceptTCP()
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		l.reportFault(fault.DescriptorsExhausted, "the node cannot accept connections: "+err.Error(),
			"raise the limit of open files (LimitNOFILE, or ulimit -n) and restart the node")
	}
	return socket, err
}

func (l *listener) addConnection(accepted *net.TCPConn) *connection {
	conn := &connection{Conn: socket.NewConn(accepted), listener: l}
	if address, isKnown := accepted.RemoteAddr().(*net.TCPAddr); isKnown {
		conn.host = address.AddrPort().Addr()
	}
	conn.markIdle()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.open[conn] = struct{}{}
	return conn
}

// Close implements net.Listener.
func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.TCPListener.Close()
}

// acquireSlot returns false if the listener is closed or the backlog fills first.
func (l *listener) acquireSlot() bool {
	select {
	case l.slots <- struct{}{}:
		return true
	default:
	}
	l.reportFault(fault.ConnectionLimit, fmt.Sprintf(
		"clients have reached the limit of %d connections; new ones wait, and idle ones are closed", cap(l.slots)),
		l.config.LimitRemedy)
	l.isWaiting.Store(true)
	defer l.isWaiting.Store(false)
	for {
		if idle := l.findIdleConnection(); idle != nil {
			l.evictConnection(idle, "idle")
		}
		if len(l.slots) == cap(l.slots) && isBacklogNearlyFull(l.TCPListener) {
			return false
		}
		select {
		case l.slots <- struct{}{}:
			return true
		case <-l.closed:
			return false
		case <-time.After(evictionInterval):
		}
	}
}

// findIdleConnection returns a connection of a random sample that may be evicted, or nil.
func (l *listener) findIdleConnection() *connection {
	oldest, idleSince := l.sampleOldestConnection()
	age := time.Duration(readMonotonicClock() - idleSince)
	if age > forcedEvictionAge || age > minEvictionAge && oldest.isWaitingForClient() {
		return oldest
	}
	return nil
}

// sampleOldestConnection returns the longest idle connection of a random sample, or nil and a time in the future.
func (l *listener) sampleOldestConnection() (oldest *connection, oldestTime int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	oldestTime, sampleSize := math.MaxInt64, 0
	for conn := range l.open {
		if idleSince := conn.idleSince.Load(); idleSince < oldestTime {
			oldest, oldestTime = conn, idleSince
		}
		sampleSize++
		if sampleSize == evictionSampleSize {
			break
		}
	}
	return oldest, oldestTime
}

func (l *listener) evictConnection(conn *connection, reason string) {
	l.closedCounts.WithLabelValues(reason).Inc()
	_ = conn.Close() // net/http may have closed it meanwhile
}

// takeRotation reports whether the caller must close its connection after the current response.
func (l *listener) takeRotation() bool { return l.isWaiting.Load() && l.rotations.Allow() }

// releaseSlot may be called repeatedly for one connection.
func (l *listener) releaseSlot(conn *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isOpen := l.open[conn]; isOpen {
		delete(l.open, conn)
		<-l.slots
	}
}

// reportFault sets a report that lasts for faultLifetime.
func (l *listener) reportFault(kind fault.Kind, cause, remedy string) {
	l.config.Faults.SetReportFor(faultLifetime, fault.Report{Kind: kind, Cause: cause, Remedy: remedy})
}
