package lifecycle

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// setScanner scans one set for due actions, and owns the executors that perform them.
//
// A regular scan waits for no transition. If a tier's queue is full, it leaves that tier's further
// transitions to a backlog scan, which reads the records again at the pace of that tier alone.
type setScanner struct {
	*Service
	set         *catalogserver.Set
	expirations *executor
	workers     sync.WaitGroup
	// transitions belongs to the goroutine of the regular scans.
	transitions map[transitionRoute]*tierTransitions

	retryRequested chan struct{}
	mutex          sync.Mutex
	retryTime      time.Time // the earliest that an executor has requested since the last scan of all buckets, or zero
}

// transitionRoute names the tiers that a transition reads and writes. source is empty for a local body.
type transitionRoute struct{ source, target string }

func (r transitionRoute) describeWork() string {
	if r.source == "" {
		return r.target + " transitions"
	}
	return r.source + " to " + r.target + " transitions"
}

// tierTransitions performs a set's transitions on one route.
type tierTransitions struct {
	*executor
	route         transitionRoute
	hasOverflowed bool // in the current regular scan
	backlogFound  chan struct{}
}

// startScanner returns a scanner whose workers run until ctx ends. Its scans must use the same ctx.
func (s *Service) startScanner(ctx context.Context, set *catalogserver.Set) *setScanner {
	scanner := &setScanner{Service: s, set: set, transitions: map[transitionRoute]*tierTransitions{}, retryRequested: make(chan struct{}, 1)}
	scanner.expirations = s.startExecutor(ctx, &scanner.workers, executorConfig{
		set: set.ID(), work: "expirations", maxJobWeight: 1, maxRetryDelay: maxRetryDelay, requestRetry: scanner.requestRetry,
	})
	return scanner
}

// submitTransition never blocks. It reports whether j has failed, or will not start soon.
func (s *setScanner) submitTransition(ctx context.Context, route transitionRoute, j job) (isDelayed bool) {
	transitions := s.transitions[route]
	if transitions == nil {
		transitions = &tierTransitions{route: route, backlogFound: make(chan struct{}, 1), executor: s.startExecutor(ctx, &s.workers, executorConfig{
			set: s.set.ID(), work: route.describeWork(), tier: route.target, maxJobWeight: maxActionWeight,
			maxRetryDelay: maxRetryDelay, permanentRetryDelay: s.getScanInterval(),
			uploads: s.getUploadLimiter(s.set.ID(), route), requestRetry: s.requestRetry,
		})}
		s.transitions[route] = transitions
		s.workers.Go(func() { s.runBacklogScans(ctx, transitions) })
	}
	if errors.Is(transitions.submitJob(j), errQueueFull) {
		transitions.hasOverflowed = true
	}
	return transitions.isDelayed(&j, s.getScanInterval())
}

// startBacklogScans follows a regular scan. Until that ends, it refills the queues itself.
func (s *setScanner) startBacklogScans() {
	for _, transitions := range s.transitions {
		if transitions.hasOverflowed {
			transitions.hasOverflowed = false
			sendSignal(transitions.backlogFound)
		}
	}
}

// sendSignal needs a channel with a capacity of 1.
func sendSignal(signals chan<- struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

func (s *setScanner) runBacklogScans(ctx context.Context, transitions *tierTransitions) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-transitions.backlogFound:
		}
		due, err := s.findDueBuckets(s.set, selectBuckets(s.config.View.GetSettings(), nil))
		if err == nil {
			_, err = s.newScan(ctx, transitions).scanPartitions(due.policies)
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("lifecycle scan failed", "set", s.set.ID(), "tier", transitions.tier, "error", err)
			s.requestRetry(time.Now().Add(maxRetryDelay))
		}
	}
}

func (s *setScanner) requestRetry(retryTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retryTime.IsZero() || retryTime.Before(s.retryTime) {
		s.retryTime = retryTime
		sendSignal(s.retryRequested)
	}
}

// selectScanTime returns the time of the next scan of all buckets: periodicTime,
// or that of an earlier retry, which is postponed to earliestRetryTime.
func (s *setScanner) selectScanTime(periodicTime, earliestRetryTime time.Time) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if retryTime := getLaterTime(s.retryTime, earliestRetryTime); !s.retryTime.IsZero() && retryTime.Before(periodicTime) {
		return retryTime
	}
	return periodicTime
}

// clearRetry precedes a scan of all buckets, in which each job that is still in its backoff requests its retry again.
func (s *setScanner) clearRetry() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retryTime = time.Time{}
}

// finishPass follows a successful scan of scannedBuckets that began at startTime. A bucket without rules in current has no due job.
func (s *setScanner) finishPass(startTime time.Time, current *settings.Settings, scannedBuckets []*clustermap.Bucket) {
	executors := []*executor{s.expirations}
	for _, transitions := range s.transitions {
		executors = append(executors, transitions.executor)
	}
	if executors = slices.DeleteFunc(executors, (*executor).hasNoFailures); len(executors) == 0 {
		return
	}
	skippedBuckets := map[clustermap.BucketID]bool{}
	for _, bucket := range selectBuckets(current, nil) {
		skippedBuckets[bucket.ID] = true
	}
	for _, bucket := range scannedBuckets {
		delete(skippedBuckets, bucket.ID)
	}
	for _, e := range executors {
		e.finishPass(startTime, skippedBuckets)
	}
}
