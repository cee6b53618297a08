// Package importer copies a bucket from another S3 store, with every version's ID, time and order.
//
// Its one operation is to reconcile a key: to make the key's versions equal to the source's list.
// That is idempotent, so a pass over all keys can be interrupted, and repeated while the source is
// live. The control leader keeps the unfinished key ranges of a pass in its log and hands them to
// all nodes, one step at a time. A step lists one page of its range and reconciles those keys.
//
// Invariants:
//
//   - The source is only read. A version is deleted here only if the source has answered that it does
//     not exist, or if the same log entry stores its replacement.
//   - A record is committed only after its body has passed the source's digest and was read back.
//   - Every write names its pass, and each set refuses all but the bucket's active one. An append
//     also names the key's latest version. So a late or repeated step cannot undo a later one.
//   - A range leaves the checkpoint in the same entry that adds its counts and failures.
//   - An update or a deletion is in the checkpoint from before it is made until it is counted.
//   - Keys are listed only from markers that the source has issued.
//   - Without --force, a pass has the source of the previous one, and deletes no large share of the bucket.
//   - An import is finished only after a whole pass has found no difference and no failure,
//     and a comparison with a listing of its own has then found none. From MinIO, whose listings omit keys, that
//     comparison also needs a current manifest of the drives, or --accept-unlisted-keys.
//   - A version whose body is lost here is copied again, and is a difference until then. The import is finished only
//     once the bodies are on the hard disks and the records archived, and no set has lost changes since the comparison began.
package importer

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/repair"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/throttle"
)

const (
	methodStep = rpc.MethodBaseImport + iota
	methodGetActivity
	methodReportChanges
)

// Config configures a Service.
type Config struct {
	Transport *rpc.Transport
	Agent     *control.Agent
	Objects   *objects.Service
	Throttle  *throttle.Service
	// IsBucketEmpty reports whether no set holds a version of the bucket.
	IsBucketEmpty func(context.Context, clustermap.BucketID) (bool, error)
	// PollDrain is that of repair.Service.
	PollDrain  func(context.Context, repair.DrainProgress) (repair.DrainProgress, error)
	AuditLog   *audit.Log            // may be nil
	Faults     *fault.Registry       // may be nil
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil

	SourceTransport http.RoundTripper // may be nil
}

// Service is one node's part of all imports.
type Service struct {
	config        Config
	ctx           context.Context // ends on Close
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
	copiedCount   prometheus.Counter
	receivedBytes prometheus.Counter

	mutex   sync.Mutex
	workers map[passID]*worker

	changeInboxes sync.Map // of *changeInbox by passID
}

// passID names one pass of one bucket's import.
type passID struct {
	Bucket clustermap.BucketID `json:"Bucket"`
	Pass   uint32              `json:"Pass"`
}

// New registers the package's handlers, and coordinates the imports whenever the node leads the control group.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{config: config, workers: map[passID]*worker{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	metrics := promauto.With(config.Registerer)
	s.copiedCount = metrics.NewCounter(prometheus.CounterOpts{
		Name: "poolstore_import_copied_versions_total", Help: "Versions and markers that this node has imported.",
	})
	s.receivedBytes = metrics.NewCounter(prometheus.CounterOpts{
		Name: "poolstore_import_received_bytes_total",
		Help: "Body bytes that this node has read from the sources of imports.",
	})
	rpc.HandleJSON(config.Transport, methodStep, s.handleStep)
	rpc.HandleJSON(config.Transport, methodGetActivity, s.handleGetActivity)
	rpc.HandleJSON(config.Transport, methodReportChanges, s.handleChangeReport)
	s.goroutines.Go(s.superviseCoordinators)
	s.goroutines.Go(s.cleanUpKeyLists)
	return s
}

// Close ends the node's work. Other nodes take it over.
func (s *Service) Close() {
	s.mutex.Lock() // orders the cancellation with the start of a step
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// superviseCoordinators runs one coordinator for each active pass while the node leads.
func (s *Service) superviseCoordinators() {
	type runningPass struct {
		id     passID
		cancel context.CancelFunc
		done   chan struct{}
	}
	running := map[string]runningPass{} // by bucket name
	var term control.ImportLog
	ticker := time.NewTicker(leadershipInterval)
	defer ticker.Stop()
	for visited := (*settings.Settings)(nil); s.ctx.Err() == nil; {
		changed := s.config.Agent.Changed()
		log, isLeader := s.config.Agent.GetImportLog()
		if !isLeader {
			log = control.ImportLog{}
		}
		if current := s.config.Agent.GetSettings(); current != visited || log != term {
			for name, pass := range running {
				if bucket := current.GetBucket(name); log != term || bucket == nil || getPassID(bucket) != pass.id {
					pass.cancel()
					<-pass.done // its last checkpoint must precede its successor's first
					delete(running, name)
				}
			}
			if log != term {
				visited = nil
			}
			for name, bucket := range settings.Buckets.ListChanged(current, visited) {
				if _, isRunning := running[name]; isLeader && !isRunning && bucket.GetActivePass() != 0 {
					ctx, cancel := context.WithCancel(s.ctx)
					pass := runningPass{getPassID(bucket), cancel, make(chan struct{})}
					running[name] = pass
					s.goroutines.Go(func() {
						defer close(pass.done)
						s.coordinatePass(ctx, log, bucket)
					})
				}
			}
			visited, term = current, log
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-s.ctx.Done():
		}
	}
}

func getPassID(bucket *clustermap.Bucket) passID { return passID{bucket.ID, bucket.GetActivePass()} }
