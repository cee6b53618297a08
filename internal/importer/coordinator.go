package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/progress"
	"github.com/poolstore/poolstore/internal/rpc"
)

// coordinator runs one pass during one term of the control leader. One goroutine uses it.
type coordinator struct {
	service *Service
	log     control.ImportLog
	bucket  *clustermap.Bucket
	queue   *rangeQueue
	// checkpoint has the failures since the last commit, and no ranges or pending changes.
	checkpoint     clustermap.ImportProgress
	failureBytes   int
	pendingChanges map[clustermap.ImportChange]bool
	inbox          *changeInbox
	// checkpointLogged is closed by the next checkpoint. It is nil unless a report of begun changes waits for that.
	checkpointLogged chan struct{}

	calls        sync.WaitGroup
	results      chan stepResult
	activities   chan activity
	stepFailures peer.Tracker[clustermap.NodeID]

	meter         progress.Meter
	receivedBytes int64
	problem       string // the last one that was reported since the previous checkpoint
}

type stepResult struct {
	task  *rangeTask
	reply stepReply
	err   error
}

// coordinatePass continues the bucket's active pass, and reports its result until ctx ends.
func (s *Service) coordinatePass(ctx context.Context, log control.ImportLog, bucket *clustermap.Bucket) {
	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(log.GetContext(), cancel)()
	c := &coordinator{
		service: s, log: log, bucket: bucket, checkpoint: log.GetProgress(bucket.ID),
		results: make(chan stepResult), activities: make(chan activity),
	}
	defer c.calls.Wait()
	defer cancel()
	defer s.config.Faults.ClearReport(fault.KindImport, bucket.Name)
	if c.checkpoint.Pass > bucket.Import.Pass { // this node's settings are stale
		return
	}
	c.loadCheckpoint()
	c.inbox = &changeInbox{calls: make(chan changeCall), closed: make(chan struct{})}
	s.changeInboxes.Store(getPassID(bucket), c.inbox)
	defer s.changeInboxes.Delete(getPassID(bucket))
	if c.runSteps(ctx) == nil {
		c.reportFault()
		<-ctx.Done()
	}
}

func (c *coordinator) loadCheckpoint() {
	if previous := c.checkpoint; previous.Pass != c.bucket.Import.Pass {
		c.checkpoint = clustermap.ImportProgress{
			Pass: c.bucket.Import.Pass, Ranges: []clustermap.KeyRange{{}}, ExpectedVersions: previous.ExpectedVersions,
		}
		if len(previous.Ranges) == 0 {
			c.checkpoint.ExpectedVersions = previous.Counts.Versions
		}
	}
	for _, failure := range c.checkpoint.Failures {
		c.failureBytes += measureFailure(failure)
	}
	c.queue = newRangeQueue(c.checkpoint.Ranges)
	c.pendingChanges = map[clustermap.ImportChange]bool{}
	for _, change := range c.checkpoint.PendingChanges {
		c.pendingChanges[change] = true
	}
	c.checkpoint.Ranges, c.checkpoint.Failures, c.checkpoint.PendingChanges = nil, nil, nil
}

// runSteps returns nil once the end of the pass is logged.
func (c *coordinator) runSteps(ctx context.Context) error {
	defer close(c.inbox.closed)
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	var changesDue <-chan time.Time
	for len(c.queue.tasks) > 0 {
		if err := c.startSteps(ctx); err != nil {
			return err
		}
		isDue := false
		select {
		case result := <-c.results:
			c.recordResult(result)
			isDue = len(c.queue.tasks) == 0
		case call := <-c.inbox.calls:
			call.logged <- c.recordChanges(call.report)
			if c.checkpointLogged != nil && changesDue == nil {
				changesDue = time.After(changeCheckpointDelay)
			}
		case <-changesDue:
			isDue, changesDue = c.checkpointLogged != nil, nil
		case reported := <-c.activities:
			c.receivedBytes += reported.ReceivedBytes
			c.problem = cmp.Or(reported.Problem, c.problem)
		case <-ticker.C:
			c.pollWorkers(ctx)
			isDue = true
		case <-ctx.Done():
			return ctx.Err()
		}
		if isDue {
			if err := c.commitCheckpoint(); err != nil {
				return err
			}
		}
	}
	return nil
}

// startSteps logs the grants of deferred deletions before their steps begin, so that a new control leader counts them.
func (c *coordinator) startSteps(ctx context.Context) error {
	steps, hasLargeGrant := c.assignSteps(ctx)
	if hasLargeGrant {
		if err := c.commitCheckpoint(); err != nil {
			return err
		}
	}
	for _, step := range steps {
		c.calls.Go(step)
	}
	return nil
}

// assignSteps gives the idle ranges to the nodes that run the fewest steps.
func (c *coordinator) assignSteps(ctx context.Context) (steps []func(), hasLargeGrant bool) {
	var nodes []clustermap.NodeID
	for _, node := range c.service.config.Agent.GetMap().ListMemberNodes() {
		if c.stepFailures.GetRemainingPenalty(node.ID, time.Now()) == 0 {
			nodes = append(nodes, node.ID)
		}
	}
	stepCounts, stepLimit := c.queue.countSteps(), stepsPerNode*len(nodes)
	for level := range stepsPerNode {
		for _, node := range nodes {
			if stepCounts[node] != level {
				continue
			}
			task := c.queue.assignTask(node, stepLimit)
			if task == nil {
				return steps, hasLargeGrant
			}
			stepCounts[node]++
			maxDeletions, allowsMore := c.grantDeletions(task, stepLimit)
			if task.grantedDeletions = 0; task.splitCount == 0 && !c.bucket.Import.IsForced {
				task.grantedDeletions = maxDeletions
			}
			request := stepRequest{
				passID: getPassID(c.bucket), Keys: task.keys, SplitCount: task.splitCount, MaxDeletions: maxDeletions,
				DefersDeletions: allowsMore,
			}
			if task.splitCount == 0 {
				task.stepID = rand.Uint64() | 1
				request.StepID, request.PendingChanges = task.stepID, c.listPendingChanges(task.keys.KeyRange)
			}
			hasLargeGrant = hasLargeGrant || task.deferredDeletions > 0
			steps = append(steps, func() {
				reply, err := rpc.CallJSON[stepReply](ctx, c.service.config.Transport, node, rpc.ClassInteractive,
					methodStep, request)
				sendUnlessDone(ctx, c.results, stepResult{task, reply, err})
			})
		}
	}
	return steps, hasLargeGrant
}

// grantDeletions returns how many versions the step of task may delete, and whether the pass allows more. Each step
// gets a small share. One that needed more is repeated, and its deferred deletions are then reserved for it.
func (c *coordinator) grantDeletions(task *rangeTask, stepLimit int) (count int64, allowsMore bool) {
	if c.bucket.Import.IsForced {
		return math.MaxInt64, false
	}
	reserved := c.sumRunningGrants(task)
	available := max(countAllowedDeletions(&c.checkpoint)-reserved, 0)
	expectedCount := task.deferredDeletions
	if len(c.queue.tasks) == 1 { // a few deletions in a small bucket need no second step
		expectedCount += minDeletionLimit
	}
	if expectedCount >= available {
		return available, reserved > 0 // the other steps may not use their grants
	}
	return expectedCount + (available-expectedCount)/int64(deletionShareDivisor*stepLimit), true
}

// sumRunningGrants returns how many versions the running steps may delete, except that of excluded, which may be nil.
func (c *coordinator) sumRunningGrants(excluded *rangeTask) (count int64) {
	for _, task := range c.queue.tasks {
		if task != excluded && task.node != 0 {
			count += task.grantedDeletions
		}
	}
	return count
}

func sendUnlessDone[T any](ctx context.Context, channel chan<- T, value T) {
	select {
	case channel <- value:
	case <-ctx.Done():
	}
}

func (c *coordinator) recordResult(result stepResult) {
	if result.err != nil {
		if task := result.task; task.stepID != 0 { // it can begin no further change
			task.grantedDeletions = min(task.grantedDeletions, int64(len(c.listPendingChanges(task.keys.KeyRange))))
		}
		if !errors.Is(result.err, rpc.ErrNotSent) {
			c.checkpoint.UnconfirmedDeletions += result.task.grantedDeletions
			result.task.deferredDeletions = 0 // the next step counts those that remain
		}
		c.stepFailures.RecordFailure(result.task.node, nodeRetryDelay)
		c.problem = cmp.Or(c.problem, fmt.Sprintf("a step failed: %v", result.err))
		c.queue.releaseTask(result.task)
		return
	}
	if result.task.stepID != 0 { // recordChanges has counted them
		result.reply.Counts.UpdatedVersions, result.reply.Counts.DeletedVersions = 0, 0
	}
	if deferredCount := result.reply.DeferredDeletions; deferredCount > 0 {
		result.task.deferredDeletions, result.task.isIndivisible = deferredCount, true
		c.queue.releaseTask(result.task)
	} else {
		c.queue.replaceTask(result.task, result.reply.Remaining)
	}
	c.checkpoint.Counts.Add(result.reply.Counts)
	for _, failure := range result.reply.Failures {
		if c.failureBytes += measureFailure(failure); c.failureBytes <= maxFailureBytes {
			c.checkpoint.Failures = append(c.checkpoint.Failures, failure)
		}
	}
}

func measureFailure(failure clustermap.ImportFailure) int {
	return len(failure.Key) + len(failure.VersionID) + len(failure.Cause)
}

// pollWorkers asks for what the steps' results cannot tell: the bytes of long copies, and why a step waits.
func (c *coordinator) pollWorkers(ctx context.Context) {
	for node := range c.queue.countSteps() {
		c.calls.Go(func() {
			transport, id := c.service.config.Transport, getPassID(c.bucket)
			reported, err := rpc.CallJSON[activity](ctx, transport, node, rpc.ClassInteractive, methodGetActivity, id)
			if err == nil {
				sendUnlessDone(ctx, c.activities, reported)
			}
		})
	}
}

func (c *coordinator) commitCheckpoint() error {
	now, checkpoint := time.Now(), &c.checkpoint
	done := progress.Amount{Versions: checkpoint.Counts.Versions + checkpoint.Counts.DeletedVersions,
		Bytes: c.receivedBytes}
	c.meter.AddObservation(now, done, false)
	if c.meter.GetIdleTime(now) < stallTimeout || len(c.queue.tasks) == 0 {
		checkpoint.StallReason = ""
	} else {
		checkpoint.StallReason = cmp.Or(c.problem, checkpoint.StallReason)
	}
	forecast := c.meter.GetForecast(now, progress.Amount{Versions: checkpoint.ExpectedVersions, Bytes: done.Bytes})
	checkpoint.VersionsPerSecond, checkpoint.BytesPerSecond = forecast.VersionsPerSecond, forecast.BytesPerSecond
	if checkpoint.RemainingSeconds = nil; checkpoint.ExpectedVersions > done.Versions {
		checkpoint.RemainingSeconds = forecast.RemainingSeconds
	}
	logged := *checkpoint
	logged.Ranges, logged.UpdateTime = c.queue.listRanges(), now.UTC()
	logged.PendingChanges = c.listPendingChanges(clustermap.KeyRange{})
	logged.UnconfirmedDeletions += c.sumRunningGrants(nil)
	c.problem, checkpoint.Failures = "", nil
	c.reportFault()
	err := c.log.CommitProgress(c.bucket.ID, logged)
	if err == nil && c.checkpointLogged != nil {
		close(c.checkpointLogged)
		c.checkpointLogged = nil
	}
	return err
}

// reportFault shows a stalled or failed pass in the cluster's status.
func (c *coordinator) reportFault() {
	report := fault.Report{Kind: fault.KindImport, Subject: c.bucket.Name, IsAdvice: true}
	switch failedCount := c.checkpoint.Counts.FailedVersions; {
	case c.checkpoint.StallReason != "":
		report.Cause = fmt.Sprintf("the import of bucket %s is stalled: %s", c.bucket.Name, c.checkpoint.StallReason)
		report.Remedy = "it continues by itself when the cause ends"
	case failedCount > 0:
		report.Cause = fmt.Sprintf("the import of bucket %s could not copy %d versions", c.bucket.Name, failedCount)
		report.Remedy = fmt.Sprintf("`poolstore import report %s` names them", c.bucket.Name)
	default:
		c.service.config.Faults.ClearReport(report.Kind, report.Subject)
		return
	}
	c.service.config.Faults.SetReport(report)
}
