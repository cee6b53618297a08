package simulation

import (
	"errors"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node"
)

// server is one simulated machine with one drive.
type server struct {
	name, pool    string
	disk          *drivetest.FS
	oldDisk       *drivetest.FS // the state to which a rollback returns
	hasFailedDisk bool
	// hasFlippedBits is set from a bit flip, of which the cluster need not know, until the next scrub.
	hasFlippedBits bool
	// shardAccesses gets a value for each access to a shard file, if a receiver is waiting.
	shardAccesses chan struct{}

	process     atomic.Pointer[process] // nil while the machine is off
	clockOffset atomic.Int64            // nanoseconds
	syncDelay   atomic.Int64            // nanoseconds
	syncCount   atomic.Int64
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

// waitForSync returns while an fsync is in progress, or after a timeout.
func (s *server) waitForSync() {
	count, deadline := s.syncCount.Load(), time.Now().Add(20*time.Millisecond)
	for s.syncCount.Load() == count && time.Now().Before(deadline) {
		time.Sleep(normalSyncDelay / 2)
	}
}

// waitForShardAccesses returns after count accesses to the server's shard files, or after a timeout.
func (s *server) waitForShardAccesses(count int) {
	timeout := time.After(6 * time.Second)
	for range count {
		select {
		case <-s.shardAccesses:
		case <-timeout:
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
	select {
	case <-time.After(3 * time.Millisecond):
		return p.tier.RoundTrip(request)
	case <-p.stopped:
		if request.Body != nil {
			return nil, errors.Join(net.ErrClosed, request.Body.Close())
		}
		return nil, net.ErrClosed
	}
}

func (p *process) dial() (net.Conn, error) {
	if p != nil {
		client, accepted := net.Pipe()
		select {
		case p.connections <- accepted:
			return clientConn{client}, nil
		case <-p.stopped:
		}
	}
	return nil, syscall.ECONNREFUSED
}

// clientConn makes simulated time pass between a client's events and the server's, so that the history orders them.
type clientConn struct{ net.Conn }

func (c clientConn) Write(data []byte) (int, error) {
	time.Sleep(time.Microsecond)
	return c.Conn.Write(data)
}

func (c clientConn) Read(buffer []byte) (int, error) {
	defer time.Sleep(time.Microsecond)
	return c.Conn.Read(buffer)
}

// serverFS adds fsync latency and silent corruption to a disk. Pebble's files get
// neither: it holds mutexes during I/O, which would stop simulated time.
type serverFS struct {
	drive.FS
	server *server
}

type serverFile struct {
	drive.File
	server     *server
	name       string
	isNewShard bool
}

// GetPebbleFS hides the mark for which the catalog would write columnar blocks. TestSeeds makes row blocks safe.
func (f serverFS) GetPebbleFS(directory string) (vfs.FS, string) {
	marked, path := f.FS.GetPebbleFS(directory)
	return struct{ vfs.FS }{marked}, path
}

func (f serverFS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	f.server.reportAccess(name)
	file, err := f.FS.Open(name, flags&^drive.Create)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		file, err = f.FS.Open(name, flags)
	}
	if err != nil {
		return nil, err
	}
	return serverFile{file, f.server, name, isNew && strings.HasPrefix(name, shardDirectory) && f.server.corruptsNewShards.Load()}, nil
}

func (f serverFile) Sync() error {
	f.server.syncCount.Add(1)
	time.Sleep(time.Duration(f.server.syncDelay.Load()))
	return f.File.Sync()
}

func (f serverFile) WriteAt(data []byte, offset int64) (int, error) {
	f.server.reportAccess(f.name)
	if f.isNewShard && f.server.corruptsNewShards.Load() {
		data = append(drive.AllocateAligned(len(data))[:0], data...)
		for i := 0; i < len(data); i += 64 {
			data[i] ^= 1
		}
	}
	return f.File.WriteAt(data, offset)
}
