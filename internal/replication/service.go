// Package replication mirrors buckets at a second site, which is another poolstore cluster.
//
// One site, the primary, takes a bucket's writes. Each change commits with an outbox record, whose delivery reads the key's
// present versions and sends those that matter, each with its predecessor. So the replica appends them in the primary's order,
// whichever record is delivered first. A scan of both sites' keys covers the versions that are older than the pairing.
//
// # Why this is safe
//
//   - Only a logged delete deletes at the replica. A version that the primary merely lacks is copied to a quarantine bucket
//     before it leaves the replica's history, and so is one whose tags or lock a former primary is about to lose.
//     A delete follows the versions that have replaced its own. No message shortens a compliance retention, so a scan gives the primary each longer one.
//   - A message names its link, which is new in each generation, and the position of its read. The replica's sets refuse
//     another link, and an earlier read than one that they have applied to the key.
//   - Each change of role is a compare-and-swap of the bucket's settings, which every set applies before the call returns.
//     A planned promotion makes the old primary the replica before the new one takes writes.
//   - A site logs a pairing or a promotion before it sends a request for it, and its coordinator finishes or undoes what a failure has left.
//     Both sites remember the tokens and links that have ended, and refuse their late requests.
//   - After a forced promotion both sites can take writes until they meet. The one with the lower generation then becomes the replica.
//
// models/secondsite searches the protocol.
package replication

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/wait"
)

// Config configures a Service.
type Config struct {
	Agent      *control.Agent
	Objects    *objects.Service
	Catalog    *catalogclient.ReplicationClient
	Outbox     *catalogclient.OutboxClient
	Reports    *catalogclient.ReportClient
	ListLosses func(context.Context, archive.LossQuery) (archive.LossPage, error)
	Transport  http.RoundTripper // replaces the network between the sites; may be nil
	AuditLog   *audit.Log        // may be nil
	Faults     *fault.Registry   // may be nil
	Now        func() time.Time  // may be nil
	Logger     *slog.Logger      // may be nil
}

// Service is one node's part in both roles. It implements outbox.Sender, and serves the other site as an http.Handler.
type Service struct {
	config   Config
	verifier *auth.Verifier
	routes   map[string]siteRoute

	ctx    context.Context // ends with Close
	cancel context.CancelFunc
	tasks  *wait.Gate // the goroutines that outlive their callers

	sentBytes, streamSlots bodyBudget
	receivedBytes          *semaphore.Weighted
	quarantines            jobTable[quarantineRequest]
	reorders               jobTable[reorderID]

	mutex      sync.Mutex
	clients    map[string]*siteClient // by cluster ID
	keyWorkers map[keyWorkerID]*keyWorker
	delivered  map[deliveredRangeID]versionRange
	// preservedKeys saves a diverged key's later transfers from comparing it again.
	preservedKeys map[deliveredRangeID]bool
}

// New returns a Service.
func New(config Config) *Service {
	if config.Now == nil {
		config.Now = time.Now
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Service{
		config: config, verifier: auth.NewVerifier(auth.Config{GetSettings: config.Agent.GetSettings, Now: config.Now}), tasks: wait.NewGate(),
		sentBytes: newBodyBudget(maxBufferedBytes), receivedBytes: semaphore.NewWeighted(maxBufferedBytes),
		streamSlots: newBodyBudget(maxStreams), clients: map[string]*siteClient{},
		keyWorkers: map[keyWorkerID]*keyWorker{}, delivered: map[deliveredRangeID]versionRange{},
		preservedKeys: map[deliveredRangeID]bool{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.routes = s.newSiteRoutes()
	return s
}

// Close ends the requests in progress.
func (s *Service) Close() {
	s.cancel()
	s.tasks.CloseAndWait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.clients {
		c.http.CloseIdleConnections()
	}
}

// startTask runs task on a goroutine for which Close waits, or at once after Close. task must end soon after s.ctx.
func (s *Service) startTask(task func()) {
	if !s.tasks.Enter() {
		task()
		return
	}
	go func() {
		defer s.tasks.Leave()
		task()
	}()
}

func (s *Service) getClusterID() string { return s.config.Agent.GetMap().ClusterID }

func (s *Service) hasFormat6() bool {
	return s.config.Agent.GetMap().GetFormatVersion() >= clustermap.FormatVersion6
}
