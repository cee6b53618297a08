package importer

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/throttle"
)

// worker holds what a node's steps of one pass share.
type worker struct {
	*keyReader
	id        passID
	bucket    *clustermap.Bucket
	limiter   *throttle.Limiter
	copyBytes *semaphore.Weighted
	close     func()

	maxChangeBytes int64 // this node's share of maxPendingChangeBytes
	changeBytes    *semaphore.Weighted

	stepCount     atomic.Int64 // changed only under the service's mutex
	idleTimer     *time.Timer
	receivedBytes atomic.Int64 // since the last activity report
	lastRefusal   atomic.Pointer[refusal]
	// fullRetry admits one of the keys that a full set has refused, because each attempt downloads its bodies.
	fullRetry *semaphore.Weighted
	isFull    atomic.Bool // the key that holds fullRetry was refused again
}

// refusal is an error of this cluster after which a key is tried again.
type refusal struct {
	time time.Time
	err  error
}

// activity is a worker's answer to the coordinator's poll.
type activity struct {
	ReceivedBytes int64  `json:"ReceivedBytes"` // since the previous answer
	Problem       string `json:"Problem"`
}

// findActiveBucket requires that the node's settings have the pass. Every catalog request carries their
// revision, so a set that answers this worker has fenced all earlier passes.
func (s *Service) findActiveBucket(ctx context.Context, id passID) (*clustermap.Bucket, error) {
	for _, isSynced := range []bool{false, true} {
		if isSynced {
			if err := s.config.Agent.Sync(ctx); err != nil {
				return nil, err
			}
		}
		for _, bucket := range s.config.Agent.GetSettings().ListBuckets() {
			if getPassID(bucket) == id && id.Pass != 0 {
				return bucket, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: pass %d", catalog.ErrImportFenced, id.Pass)
}

// acquireWorker returns the worker of a pass. The caller calls releaseWorker.
func (s *Service) acquireWorker(ctx context.Context, id passID) (*worker, error) {
	bucket, err := s.findActiveBucket(ctx, id)
	if err != nil {
		return nil, err
	}
	if w, err := s.addStep(id, nil); w != nil || err != nil {
		return w, err
	}
	created, err := s.newWorker(bucket) // waits for the throttle, and so must not hold s.mutex
	if err != nil {
		return nil, err
	}
	w, err := s.addStep(id, created)
	if w != created {
		created.close()
	}
	return w, err
}

// addStep counts a step of the pass's worker. If there is none, created becomes it, unless that is nil too.
func (s *Service) addStep(id passID, created *worker) (*worker, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := cmp.Or(s.workers[id], created)
	if err := s.ctx.Err(); err != nil || w == nil {
		return nil, err
	}
	s.workers[id] = w
	w.stepCount.Add(1)
	s.goroutines.Add(1)
	return w, nil
}

func (s *Service) releaseWorker(w *worker) {
	defer s.goroutines.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.stepCount.Add(-1) == 0 {
		w.idleTimer.Reset(workerIdleTimeout)
	}
}

func (s *Service) closeIdleWorker(w *worker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if w.stepCount.Load() == 0 && s.workers[w.id] == w {
		delete(s.workers, w.id)
		w.close()
	}
}

func (s *Service) newWorker(bucket *clustermap.Bucket) (*worker, error) {
	if err := s.config.Agent.GetSettings().CheckRootKey(); err != nil {
		return nil, err
	}
	id, options := getPassID(bucket), &bucket.Import.ImportOptions
	clusterMap := s.config.Agent.GetMap()
	connectionCount := cmp.Or(options.ConnectionCount, DefaultConnectionCount) / len(clusterMap.ListMemberNodes())
	client, err := source.NewClient(source.Config{
		ImportSource: options.Source, ConnectionCount: max(connectionCount, minNodeConnections),
		HasOpaqueETags: options.HasOpaqueETags, HasObjectLock: bucket.ObjectLock.Enabled,
		AllowsEncrypted: s.allowsEncryptedVersions(options), ObjectAttributes: options.ObjectAttributes,
		TargetImportID: bucket.GetImportID(), Transport: s.config.SourceTransport,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	context.AfterFunc(ctx, client.Close)
	w := &worker{
		keyReader: s.newKeyReader(bucket.ID, client, options),
		id:        id, bucket: bucket, close: cancel, copyBytes: semaphore.NewWeighted(maxCopyBytes),
		fullRetry: semaphore.NewWeighted(1),
	}
	w.maxChangeBytes = int64(maxPendingChangeBytes / len(clusterMap.ListMemberNodes()))
	w.changeBytes = semaphore.NewWeighted(w.maxChangeBytes)
	// The throttle divides its rate among source sets. Each worker counts as one, under an ID that no set has.
	throttleID := clustermap.SetID(1<<31 | uint32(id.Bucket)<<16 ^ uint32(s.config.Transport.GetNodeID()))
	w.limiter = s.config.Throttle.NewLimiter(ctx, throttleID, func() throttle.Demand {
		return throttle.Demand{throttleID: float64(w.stepCount.Load())}
	})
	w.idleTimer = time.AfterFunc(workerIdleTimeout, func() { s.closeIdleWorker(w) })
	return w, nil
}

func (s *Service) handleGetActivity(_ context.Context, _ clustermap.NodeID, id passID) (activity, error) {
	s.mutex.Lock()
	w := s.workers[id]
	s.mutex.Unlock()
	if w == nil {
		return activity{}, nil
	}
	reported := activity{ReceivedBytes: w.receivedBytes.Swap(0), Problem: w.source.DescribeProblem()}
	isFull := w.isFull.Load()
	if isFull {
		reported.ReceivedBytes = 0 // Bytes that cannot be stored are no progress.
	}
	// A refusal takes up to the catalog client's own retries to come again.
	if last := w.lastRefusal.Load(); reported.Problem == "" && last != nil && (isFull || time.Since(last.time) < 2*stallTimeout) {
		reported.Problem = fmt.Sprintf("this cluster refuses its writes: %v", last.err)
	}
	return reported, nil
}
