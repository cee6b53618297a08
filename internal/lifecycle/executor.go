package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/wait"
)

// errQueueFull means that maxQueuedJobs jobs of the submitted job's size class are waiting.
var errQueueFull = errors.New("the executor's queue is full")

// job is one action on one record.
type job struct {
	name      string
	target    catalog.Target
	sequence  record.Sequence // of the version, upload or task
	bodyBytes int64           // zero if the job transfers no body
	run       func(context.Context) error
	// prepare, if not nil, may be called a few seconds before run, which repeats its work if it has failed.
	prepare func(context.Context) error
}

// executorConfig configures an executor.
type executorConfig struct {
	set  clustermap.SetID
	work string // names the jobs in the cluster's status
	tier string // empty if the jobs contact no tier
	// maxJobWeight caps the weight of one job.
	maxJobWeight int64
	// maxRetryDelay caps the backoff of a job, and that of the executor after maxTierFailures.
	maxRetryDelay time.Duration
	// permanentRetryDelay, unless zero, replaces a job's backoff after an error that tier.IsPermanent accepts.
	permanentRetryDelay time.Duration
	uploads             *uploadLimiter // nil unless the jobs upload their bodies
	// requestRetry, if not nil, asks the producer to submit its jobs again at retryTime. It must not block.
	requestRetry func(retryTime time.Time)
}

// executor runs one kind of a set's jobs for one tier, for as long as the node leads the set. Its producer
// submits every due job in each pass. The executor ignores one that is running or in its backoff, so no
// pass has to wait for the jobs of an earlier one. Executors share nothing, so none delays another.
//
// An executor only schedules. Each job checks at the key's owner that it is still due.
type executor struct {
	executorConfig
	service *Service
	wakeups chan struct{} // for dispatchJobs

	mutex    sync.Mutex
	jobs     map[jobID]*submittedJob // those that wait or run
	queue    jobQueue
	failures jobFailures
	changed  chan struct{} // if not nil, it is closed when a job is prepared, starts or ends
	// preparingCount is the number of calls of job.prepare in progress.
	preparingCount int

	// After maxTierFailures consecutive failures, no job starts before resumeTime or a change of the settings.
	consecutiveFailures int
	pauseDelays         wait.Backoff
	resumeTime          time.Time
	pauseRevision       uint64
}

// submittedJob is a job that waits or runs.
type submittedJob struct {
	job
	id         jobID
	weight     int64
	class      jobClass
	index      uint64 // in the order of submission
	submitTime time.Time
	isRunning  bool
	// prepared is nil until the queue selects the job for its preparation, and is closed after that.
	prepared chan struct{}
	// isSuperseded means that a later pass has submitted the job after it had begun, perhaps on newer facts.
	isSuperseded bool
}

// startExecutor returns an executor that runs in workers until ctx ends.
func (s *Service) startExecutor(ctx context.Context, workers *sync.WaitGroup, config executorConfig) *executor {
	e := &executor{
		executorConfig: config, service: s, wakeups: make(chan struct{}, 1), jobs: map[jobID]*submittedJob{},
		failures:    jobFailures{byID: map[jobID]jobFailure{}, reporter: s.newFailureReporter(config.set, config.work)},
		pauseDelays: wait.Backoff{Min: minRetryDelay, Max: config.maxRetryDelay},
	}
	workers.Go(func() { e.dispatchJobs(ctx) })
	return e
}

// submitJob returns errQueueFull instead of waiting.
func (e *executor) submitJob(j job) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.enqueueJob(j)
}

// submitJobWhenFree waits while the queue is full. It fails only if ctx ends.
func (e *executor) submitJobWhenFree(ctx context.Context, j job) error {
	return e.waitUntil(ctx, func() bool { return e.enqueueJob(j) == nil })
}

// waitUntilIdle returns nil once no job waits or runs.
func (e *executor) waitUntilIdle(ctx context.Context) error {
	return e.waitUntil(ctx, func() bool { return len(e.jobs) == 0 })
}

// waitUntil calls isDone with the mutex held.
func (e *executor) waitUntil(ctx context.Context, isDone func() bool) error {
	for ctx.Err() == nil {
		e.mutex.Lock()
		if isDone() {
			e.mutex.Unlock()
			return nil
		}
		if e.changed == nil {
			e.changed = make(chan struct{})
		}
		changed := e.changed
		e.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// hasJob reports whether j waits or runs.
func (e *executor) hasJob(j *job) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.jobs[j.computeID()] != nil
}

func (e *executor) hasNoFailures() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.failures.byID) == 0
}

// isDelayed reports whether j has failed, or would wait behind a pause or a job that has already waited for maxDelay.
func (e *executor) isDelayed(j *job, maxDelay time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	_, hasFailed := e.failures.byID[j.computeID()]
	waiting := e.queue.waiting[classifySize(j.bodyBytes)]
	return hasFailed || time.Now().Before(e.resumeTime) || len(waiting) > 0 && time.Since(waiting[0].submitTime) >= maxDelay
}

// finishPass forgets the failures of the jobs that a pass, begun at startTime, has not found due.
// The pass was complete except for skippedBuckets.
func (e *executor) finishPass(startTime time.Time, skippedBuckets map[clustermap.BucketID]bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.failures.removeMatching(func(id jobID, failure jobFailure) bool {
		return failure.lastSeenTime.Before(startTime) && e.jobs[id] == nil && !skippedBuckets[failure.bucket]
	})
}

// enqueueJob needs the mutex.
func (e *executor) enqueueJob(j job) error {
	id := j.computeID()
	if submitted := e.jobs[id]; submitted != nil {
		if submitted.isSuperseded = submitted.isRunning || submitted.prepared != nil; !submitted.isSuperseded {
			submitted.run, submitted.prepare = j.run, j.prepare
		}
		return nil
	}
	failure, class := e.failures.markSeen(id), classifySize(j.bodyBytes)
	if failure.hasTimedOut {
		class = classTimedOut
	}
	switch {
	case time.Now().Before(failure.retryTime) && failure.revision == e.getSettingsRevision():
		e.scheduleRetry(failure.retryTime)
	case !e.queue.isFull(class):
		e.jobs[id] = &submittedJob{job: j, id: id, weight: min(computeWeight(j.bodyBytes), e.maxJobWeight), class: class, submitTime: time.Now()}
		e.queue.pushJob(e.jobs[id])
		sendSignal(e.wakeups)
	case class == classTimedOut: // must not block the producer of other jobs
		e.scheduleRetry(time.Now().Add(e.maxRetryDelay))
	default:
		return errQueueFull
	}
	return nil
}

func (e *executor) getSettingsRevision() uint64 { return e.service.config.View.GetSettings().Revision }

// scheduleRetry needs the mutex.
func (e *executor) scheduleRetry(retryTime time.Time) {
	if e.requestRetry != nil {
		e.requestRetry(getLaterTime(retryTime, e.resumeTime))
	}
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// notifyWaiters needs the mutex.
func (e *executor) notifyWaiters() {
	if e.changed != nil {
		close(e.changed)
		e.changed = nil
	}
}

// dispatchJobs returns after ctx and all running jobs have ended.
func (e *executor) dispatchJobs(ctx context.Context) {
	var running sync.WaitGroup
	for ctx.Err() == nil {
		var resumed <-chan time.Time
		settingsChanged := e.service.config.View.Changed()
		if pause := e.startJobs(ctx, &running); pause > 0 {
			resumed = time.After(pause)
		} else {
			settingsChanged = nil
		}
		select {
		case <-e.wakeups:
		case <-resumed:
		case <-settingsChanged:
		case <-ctx.Done():
		}
	}
	running.Wait()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.failures.reporter.recordResult(nil)
}

// startJobs starts the jobs that fit, or returns the remaining duration of the pause.
func (e *executor) startJobs(ctx context.Context, running *sync.WaitGroup) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	revision := e.getSettingsRevision()
	if pause := time.Until(e.resumeTime); pause > 0 && revision == e.pauseRevision {
		return pause
	}
	e.resumeTime = time.Time{}
	for {
		j := e.queue.popJob(e.uploads.getMaxWeight())
		if j == nil {
			e.prepareJobs(ctx, running)
			return 0
		}
		j.isRunning = true
		e.uploads.addWeight(j.weight)
		e.notifyWaiters()
		running.Go(func() {
			startTime := time.Now()
			err := e.runJob(ctx, j)
			e.finishJob(ctx, j, revision, time.Since(startTime), err)
		})
	}
}

// prepareJobs prepares the jobs that will probably start within preparationTime. It needs the mutex.
func (e *executor) prepareJobs(ctx context.Context, running *sync.WaitGroup) {
	for e.preparingCount < maxTotalWeight {
		j := e.queue.takeUnprepared()
		if j == nil {
			return
		}
		j.prepared, e.preparingCount = make(chan struct{}), e.preparingCount+1
		e.notifyWaiters()
		running.Go(func() {
			_ = j.prepare(ctx) // run repeats it, and reports the error.
			close(j.prepared)
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.preparingCount--
			sendSignal(e.wakeups)
		})
	}
}

// runJob fails at once if the tier does not answer, so that it logs no intent and holds no body in vain.
func (e *executor) runJob(ctx context.Context, j *submittedJob) error {
	if j.prepared != nil {
		<-j.prepared
	}
	if e.tier != "" {
		client, err := e.service.config.Tiers.GetClient(e.tier)
		if err == nil && client.IsUnresponsive() {
			return fmt.Errorf("tier %s does not respond", e.tier)
		}
	}
	return j.run(ctx)
}

// finishJob takes the result of a job that has started with the given revision of the settings.
func (e *executor) finishJob(ctx context.Context, j *submittedJob, revision uint64, duration time.Duration, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	delete(e.jobs, j.id)
	e.queue.releaseWeight(j)
	e.uploads.addWeight(-j.weight)
	e.notifyWaiters()
	sendSignal(e.wakeups)
	result := "failed"
	switch {
	case err == nil:
		result, e.consecutiveFailures = "done", 0
		e.pauseDelays.Reset()
		e.queue.recordSuccess(j.class)
		e.failures.recordSuccess(j.id)
	case isObsolete(err):
		result = "obsolete"
		e.failures.recordSuccess(j.id)
		if j.isSuperseded {
			e.scheduleRetry(time.Now())
		}
	case ctx.Err() == nil:
		e.recordFailure(j, revision, duration, fmt.Errorf("%s %q: %w", j.name, j.target.Key, err))
	}
	e.service.actions.WithLabelValues(j.name, result).Inc()
}

// recordFailure needs the mutex.
func (e *executor) recordFailure(j *submittedJob, revision uint64, duration time.Duration, err error) {
	if len(e.failures.byID) == 0 {
		e.service.config.Logger.Warn("lifecycle action failed; it is retried", "set", e.set, "error", err)
	}
	isPermanent := e.permanentRetryDelay != 0 && (tier.IsPermanent(err) || concernsOneBody(err))
	failure := jobFailure{
		delay:  wait.DoubleDelay(e.failures.byID[j.id].delay, minRetryDelay, e.maxRetryDelay),
		bucket: j.target.Bucket, revision: revision, hasTimedOut: e.uploads != nil && duration >= uploadBaseTimeout,
	}
	if failure.retryTime = time.Now().Add(failure.delay); isPermanent {
		failure.retryTime = time.Now().Add(e.permanentRetryDelay)
	}
	e.failures.recordFailure(j.id, failure, err)
	if !concernsOneBody(err) {
		e.consecutiveFailures++
	}
	if e.tier != "" && e.consecutiveFailures >= maxTierFailures && e.resumeTime.IsZero() {
		e.consecutiveFailures, e.resumeTime, e.pauseRevision = 0, time.Now().Add(e.pauseDelays.NextDelay()), revision
		if isPermanent && e.uploads != nil && !concernsOneBody(err) { // Each upload has a new object name, so the tier denies them all.
			e.resumeTime = failure.retryTime
		}
	}
	e.scheduleRetry(failure.retryTime)
}

func isSourceError(err error) bool { return errors.As(err, new(*tier.SourceError)) }

// concernsOneBody reports whether err says nothing about the executor's other jobs, and so must not pause them.
func concernsOneBody(err error) bool {
	if isSourceError(err) && tier.IsPermanent(err) {
		return true
	}
	return tier.IsDamaged(err) || errors.Is(err, objects.ErrCorruptBody) || errors.Is(err, extent.ErrUnrecoverable) && !errors.Is(err, extent.ErrUnavailable)
}

// isObsolete reports whether an action was refused because its key has changed since the scan.
func isObsolete(err error) bool {
	return slices.ContainsFunc([]error{
		catalog.ErrPreconditionFailed, catalog.ErrObjectLocked, catalog.ErrNoSuchBucket,
		catalog.ErrNoSuchKey, catalog.ErrNoSuchVersion, catalog.ErrNoSuchUpload, objects.ErrBodyLost,
		catalog.ErrBucketReadOnly,
	}, func(sentinel error) bool { return errors.Is(err, sentinel) })
}
