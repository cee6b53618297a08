// Package bench loads an S3 bucket with a seeded workload, records what the
// clients sent and received, and audits the bucket against that record. It
// works with any S3 endpoint that supports versioning.
//
//	session, err := bench.Open(bench.Config{Endpoints: ..., Credentials: ..., Directory: ...})
//	err = session.CreateBucket(ctx)
//	_, err = session.Load(ctx, 100_000)
//	err = session.Snapshot(ctx)
//	traffic := session.StartTraffic(ctx, bench.TrafficOptions{Rate: 5000})
//	// ... move data, inject faults ...
//	result := traffic.Stop()
//	report, err := session.Audit(ctx, bench.AuditOptions{})
//	err = errors.Join(result.Err(), report.Err())
//
// A session owns one shard of the key space, so sessions on many machines can
// share a bucket, and no check compares the clocks of two clients.
package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/bench/history"
	"github.com/poolstore/poolstore/internal/bench/s3client"
)

const manifestFormat = 1

// Credentials are an S3 identity.
type Credentials = s3client.Credentials

// Config describes a session. Endpoints, Credentials and Directory are required.
type Config struct {
	Endpoints   []string // HOST:PORT or URLs
	Credentials Credentials
	Directory   string // holds the record; an existing record is continued
	Bucket      string // default "poolbench"
	Shard       int    // distinguishes sessions that share a bucket
	Seed        uint64
	Workload    Workload // default Small()
	Connections int      // default 64
	// LoadConnections, if not 0, limits the connections that Load uses.
	LoadConnections int
	Timeout         time.Duration // for a request that makes no progress; default 30 s
	// BacksOffOnSlowDown makes loads and audits take SlowDown as flow control, which a benchmark needs.
	// A fault test leaves it unset, so that SlowDown is an error like any other and Timeout bounds its retries.
	BacksOffOnSlowDown bool
	// TierName, if set, makes CreateBucket add a lifecycle rule that transitions
	// the workload's TieredShare of versions to that tier at the next scan.
	TierName string
	// AllowSkippedMarkers accepts a store that adds no delete marker to an absent key.
	AllowSkippedMarkers bool
	// Dial, if not nil, replaces TCP and TLS, for a simulated network.
	Dial func(network, address string) (net.Conn, error) `json:"-"`
}

// manifest is the part of a session's state that outlives its process.
type manifest struct {
	Format   int    `json:"format"`
	Bucket   string `json:"bucket"`
	Shard    int    `json:"shard"`
	KeyCount uint32 `json:"key_count"`
	RunCount uint64 `json:"run_count"`
	// ActiveRuns is not zero after a crash, which loses the outcomes of the last requests.
	ActiveRuns int `json:"active_runs"`
}

// Session is one client's view of one shard of a bucket.
type Session struct {
	config       Config
	prefix       string
	log          *history.Log
	openedAt     time.Time
	endpoints    atomic.Pointer[[]s3client.Endpoint]
	progress     atomic.Int64
	live         liveVersions
	filteredKeys *filteredKeys // nil if all keys are used
	// restoreLive fills live from the record of earlier processes, once.
	restoreLive func() error

	mutex    sync.Mutex
	manifest manifest
	workers  map[*worker]struct{}
}

// Open creates or continues the session in config.Directory. It sends no
// request, and a session holds no resources between calls.
func Open(config Config) (*Session, error) {
	config.Bucket = cmp.Or(config.Bucket, "poolbench")
	config.Connections = cmp.Or(config.Connections, 64)
	config.Timeout = cmp.Or(config.Timeout, 30*time.Second)
	if config.Workload.Name == "" {
		config.Workload = Small()
	}
	switch {
	case config.Directory == "":
		return nil, errors.New("no directory for the record")
	case config.Credentials.AccessKey == "" || config.Credentials.SecretKey == "":
		return nil, errors.New("no access key or no secret key")
	case config.Connections < 0 || config.Shard < 0 || config.Timeout < 0:
		return nil, fmt.Errorf("connections (%d), shard (%d) and timeout (%v) must not be negative", config.Connections,
			config.Shard, config.Timeout)
	}
	s := &Session{
		config:   config,
		prefix:   fmt.Sprintf("%03d/", config.Shard),
		openedAt: time.Now(),
		workers:  map[*worker]struct{}{},
	}
	s.restoreLive = sync.OnceValue(func() error { return s.live.restore(s.log) })
	err := s.SetEndpoints(config.Endpoints)
	if err != nil {
		return nil, err
	}
	s.log, err = history.Open(config.Directory)
	if err != nil {
		return nil, err
	}
	return s, s.loadManifest()
}

func (s *Session) getManifestPath() string { return filepath.Join(s.config.Directory, "manifest.json") }

func (s *Session) loadManifest() error {
	s.manifest = manifest{Format: manifestFormat, Bucket: s.config.Bucket, Shard: s.config.Shard}
	data, err := os.ReadFile(s.getManifestPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(data, &s.manifest)
	}
	switch found := s.manifest; {
	case err != nil:
	case found.Format != manifestFormat:
		err = fmt.Errorf("format %d, expected %d", found.Format, manifestFormat)
	case found.Bucket != s.config.Bucket || found.Shard != s.config.Shard:
		err = fmt.Errorf("it belongs to bucket %q shard %d, not to bucket %q shard %d", found.Bucket, found.Shard,
			s.config.Bucket, s.config.Shard)
	case found.ActiveRuns != 0:
		err = errors.New("it is incomplete: the process that writes it is still running, or was killed")
	default:
		return nil
	}
	return fmt.Errorf("record in %s: %w", s.config.Directory, err)
}

// updateManifest applies change, saves the manifest and returns a copy.
func (s *Session) updateManifest(change func(*manifest)) (manifest, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.manifest)
	data, err := json.Marshal(s.manifest)
	if err != nil {
		return s.manifest, err
	}
	return s.manifest, os.WriteFile(s.getManifestPath(), data, 0o644)
}

// SetEndpoints spreads the connections over a new list of servers. When it
// returns, no request of a load or traffic run is in flight to any other server.
func (s *Session) SetEndpoints(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("no endpoints")
	}
	endpoints := make([]s3client.Endpoint, len(addresses))
	for index, address := range addresses {
		var err error
		endpoints[index], err = s3client.ParseEndpoint(address)
		if err != nil {
			return err
		}
		endpoints[index].Dial = s.config.Dial
	}
	s.endpoints.Store(&endpoints)
	for s.hasWorkerOnOldEndpoints() {
		time.Sleep(5 * time.Millisecond)
	}
	return nil
}

func (s *Session) hasWorkerOnOldEndpoints() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for w := range s.workers {
		if w.busy.Load() && w.endpoints.Load() != s.endpoints.Load() {
			return true
		}
	}
	return false
}

// readClock returns Unix nanoseconds that never step, whatever the wall clock does.
func (s *Session) readClock() int64 { return s.openedAt.UnixNano() + int64(time.Since(s.openedAt)) }

// GetBucket returns the name of the session's bucket.
func (s *Session) GetBucket() string { return s.config.Bucket }

// GetProgress returns the sum of the versions loaded, the traffic requests
// completed and the versions listed by snapshots and audits, since Open.
func (s *Session) GetProgress() int64 { return s.progress.Load() }
