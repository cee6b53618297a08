package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/tier"
)

// executor runs the actions of one pass concurrently.
type executor struct {
	ctx     context.Context
	tiers   *tier.Registry
	actions *prometheus.CounterVec
	weights *semaphore.Weighted
	group   errgroup.Group

	mutex        sync.Mutex
	tierFailures map[string]int
	postponed    []job
}

// job is one action. tier and bodyBytes are zero if it involves no tier or no body.
type job struct {
	name, key, tier string
	bodyBytes       int64
	uploads         *uploadLimiter // nil unless the job uploads its body
	run             func(context.Context) error
}

func (s *Service) newExecutor(ctx context.Context) *executor {
	return &executor{
		ctx: ctx, tiers: s.config.Tiers, actions: s.actions,
		weights: semaphore.NewWeighted(maxTotalWeight), tierFailures: map[string]int{},
	}
}

func computeWeight(bodyBytes int64) int64 { return min(1+bodyBytes>>20, maxActionWeight) }

// startJob reports whether the job is accepted. It leaves an upload that has timed out before to waitForJobs:
// if that one always hangs, it would otherwise make each pass skip the tier at the same key.
func (e *executor) startJob(j job) bool {
	if j.uploads == nil || !j.uploads.hasTimedOut(j.key) {
		return e.admitJob(j)
	}
	e.mutex.Lock()
	isPostponed := len(e.postponed) < maxPostponedUploads
	if isPostponed {
		e.postponed = append(e.postponed, j)
	}
	e.mutex.Unlock()
	return isPostponed || e.admitJob(j)
}

// admitJob blocks until the job can start, and reports whether it has.
func (e *executor) admitJob(j job) bool {
	weight := computeWeight(j.bodyBytes)
	if e.isTierDown(j.tier) || j.uploads.acquireWeight(e.ctx, weight) != nil {
		return false
	}
	if e.weights.Acquire(e.ctx, weight) != nil {
		j.uploads.releaseWeight(weight)
		return false
	}
	e.group.Go(func() error {
		defer e.weights.Release(weight)
		defer j.uploads.releaseWeight(weight)
		startTime := time.Now()
		err, result := e.runJob(j), "done"
		if isObsolete(err) {
			err, result = nil, "obsolete"
		} else if err != nil {
			err, result = fmt.Errorf("%s %q: %w", j.name, j.key, err), "failed"
		}
		e.actions.WithLabelValues(j.name, result).Inc()
		failureCount, isSlow := 1, time.Since(startTime) >= uploadBaseTimeout
		if j.uploads != nil {
			j.uploads.setTimedOut(j.key, isSlow && err != nil)
		}
		if j.uploads != nil && isSlow {
			failureCount = j.uploads.getReductionFactor() // so that fewer concurrent uploads do not prolong the pass
		}
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.tierFailures[j.tier] += failureCount; err == nil {
			e.tierFailures[j.tier] = 0
		}
		return err
	})
	return true
}

// runJob fails at once if the job's tier does not answer, so that the job does not delay those of other tiers.
func (e *executor) runJob(j job) error {
	if j.tier != "" {
		client, err := e.tiers.GetClient(j.tier)
		if err == nil && client.IsUnresponsive() {
			return fmt.Errorf("tier %s does not respond", j.tier)
		}
	}
	return j.run(e.ctx)
}

func (e *executor) isTierDown(name string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return name != "" && e.tierFailures[name] >= maxTierFailures
}

// waitForJobs runs the postponed uploads, in random order so that each gets a turn, and returns the first failure.
func (e *executor) waitForJobs() error {
	for _, index := range rand.Perm(len(e.postponed)) {
		e.admitJob(e.postponed[index])
	}
	return errors.Join(e.group.Wait(), e.ctx.Err())
}

// isObsolete reports whether an action was refused because its key has changed since the scan.
func isObsolete(err error) bool {
	return slices.ContainsFunc([]error{
		catalog.ErrPreconditionFailed, catalog.ErrObjectLocked, catalog.ErrNoSuchBucket,
		catalog.ErrNoSuchKey, catalog.ErrNoSuchVersion, catalog.ErrNoSuchUpload,
	}, func(sentinel error) bool { return errors.Is(err, sentinel) })
}
