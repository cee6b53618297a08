package simulation

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/node"
)

// server is one simulated machine with one or two drives, and perhaps an SSD.
type server struct {
	name, pool string
	storage
	oldStorage      storage // the state to which a rollback returns
	hasFailedDevice bool
	timings         [deviceCount]deviceTiming
	// hasFlippedBits is set from a bit flip, of which the cluster need not know, until the next scrub.
	hasFlippedBits bool
	// shardAccesses gets a value for each access to a shard file, if a receiver is waiting.
	shardAccesses chan struct{}

	process     atomic.Pointer[process] // nil while the machine is off
	clockOffset atomic.Int64            // nanoseconds
	clientDelay atomic.Int64            // nanoseconds for each slowClientBytes that a client sends or receives
	// smallSSDBytes, if not zero, is the size that the SSD reports. Its free space does not change.
	smallSSDBytes atomic.Int64
	openCount     atomic.Int64
	syncCount     atomic.Int64
	// outageID is nonzero, and constant, while the machine is off or paused.
	outageID atomic.Int64
	// corruptsNewShards makes the disk silently damage all writes to shard files that are created meanwhile.
	corruptsNewShards atomic.Bool
}

func (s *server) getAddress() string  { return s.name + ":7000" }
func (s *server) getEndpoint() string { return s.name + ":9000" }
func (s *server) readClock() time.Time {
	return time.Now().Add(time.Duration(s.clockOffset.Load()))
}

func (s *server) setSyncDelay(delay time.Duration) {
	s.forEachTiming(s.storage, func(timing *deviceTiming) { timing.syncDelay.Store(int64(delay)) })
}

func (s *server) endHangs() {
	s.forEachTiming(s.storage, func(timing *deviceTiming) { timing.hang.open() })
}

func (s *server) forEachTiming(devices storage, action func(*deviceTiming)) {
	for index, device := range devices {
		if device != nil {
			action(&s.timings[index])
		}
	}
}

// waitForSync returns while an fsync is in progress, or after a timeout.
func (s *server) waitForSync() {
	count, deadline := s.syncCount.Load(), time.Now().Add(20*time.Millisecond)
	for s.syncCount.Load() == count && time.Now().Before(deadline) {
		time.Sleep(normalSyncDelay / 2)
	}
}

// waitForShardAccesses returns after count accesses to the server's shard files, or after a timeout.
func (s *server) waitForShardAccesses(count int, timeout time.Duration) {
	expired := time.After(timeout)
	for range count {
		select {
		case <-s.shardAccesses:
		case <-expired:
			return
		}
	}
}

func (s *server) reportAccess(name string) {
	if strings.HasPrefix(name, shardDirectory) {
		select {
		case s.shardAccesses <- struct{}{}:
		default:
		}
	}
}

// process is one run of a node. It is the listener of the node's HTTP server and its transport to the tier.
type process struct {
	*node.Node
	httpServer  http.Server
	connections chan net.Conn
	stopped     chan struct{}
	stopOnce    sync.Once
	tier        http.RoundTripper
	tierHang    *gate
	server      *server
}

func (p *process) Addr() net.Addr { return &net.TCPAddr{} }

func (p *process) Accept() (net.Conn, error) {
	select {
	case connection := <-p.connections:
		return connection, nil
	case <-p.stopped:
		return nil, net.ErrClosed
	}
}

func (p *process) Close() error {
	p.stopOnce.Do(func() { close(p.stopped) })
	return nil
}

func (p *process) RoundTrip(request *http.Request) (*http.Response, error) {
	err := net.ErrClosed
	select {
	case <-time.After(3 * time.Millisecond):
		if p.tierHang.waitUntilOpen(request.Context().Done()) {
			return p.tier.RoundTrip(request)
		}
		err = request.Context().Err()
	case <-p.stopped:
	}
	if request.Body != nil {
		err = errors.Join(err, request.Body.Close())
	}
	return nil, err
}

func (p *process) dial() (net.Conn, error) {
	if p != nil {
		client, accepted := net.Pipe()
		select {
		case p.connections <- accepted:
			return clientConn{client, p.server}, nil
		case <-p.stopped:
		}
	}
	return nil, syscall.ECONNREFUSED
}

// clientConn makes simulated time pass between a client's events and the server's, so that the history orders them.
type clientConn struct {
	net.Conn
	server *server
}

const slowClientBytes = 4096

// waitForTransfer returns how many of byteCount bytes the client transfers next.
func (c clientConn) waitForTransfer(byteCount int) int {
	delay := time.Duration(c.server.clientDelay.Load())
	if delay == 0 {
		return byteCount
	}
	time.Sleep(delay)
	return min(byteCount, slowClientBytes)
}

func (c clientConn) Write(data []byte) (total int, err error) {
	time.Sleep(time.Microsecond)
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = c.Conn.Write(data[total:][:c.waitForTransfer(len(data)-total)])
	}
	return total, err
}

func (c clientConn) Read(buffer []byte) (int, error) {
	defer time.Sleep(time.Microsecond)
	return c.Conn.Read(buffer[:c.waitForTransfer(len(buffer))])
}
