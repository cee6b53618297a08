package importer

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
)

var errStepEnded = errors.New("the coordinator no longer runs this step")

// changeInbox passes the steps' reports to a coordinator's goroutine.
type changeInbox struct {
	calls  chan changeCall
	closed chan struct{}
}

type changeCall struct {
	report changeReport
	logged chan<- (<-chan struct{}) // receives the result of recordChanges
}

func (s *Service) handleChangeReport(_ context.Context, _ clustermap.NodeID, report changeReport) (struct{}, error) {
	value, isRunning := s.changeInboxes.Load(report.passID)
	if !isRunning {
		return struct{}{}, errStepEnded
	}
	return struct{}{}, value.(*changeInbox).deliverReport(report)
}

// deliverReport returns nil once a checkpoint has the begun changes of report.
func (i *changeInbox) deliverReport(report changeReport) error {
	result := make(chan (<-chan struct{}), 1)
	select {
	case i.calls <- changeCall{report, result}:
	case <-i.closed:
		return errStepEnded
	}
	if logged := <-result; logged != nil {
		select {
		case <-logged:
			return nil
		case <-i.closed:
		}
	}
	return errStepEnded
}

// recordChanges is idempotent. It returns a channel that is closed when the step may go on, or nil if it must end.
func (c *coordinator) recordChanges(report changeReport) <-chan struct{} {
	index := slices.IndexFunc(c.queue.tasks, func(task *rangeTask) bool { return task.stepID == report.StepID })
	if index < 0 {
		return nil
	}
	task := c.queue.tasks[index]
	for _, change := range report.Made {
		if !c.pendingChanges[change] {
			continue
		}
		countChange(&c.checkpoint.Counts, change)
		if !change.IsUpdate { // the limit on deletions must not count it twice
			task.grantedDeletions = max(task.grantedDeletions-1, 0)
		}
	}
	for _, change := range slices.Concat(report.Made, report.Omitted) {
		delete(c.pendingChanges, change)
	}
	if len(report.Begun) == 0 {
		done := make(chan struct{})
		close(done)
		return done
	}
	for _, change := range report.Begun {
		c.pendingChanges[change] = true
	}
	if c.checkpoint.HasFoundChange = true; c.checkpointLogged == nil {
		c.checkpointLogged = make(chan struct{})
	}
	return c.checkpointLogged
}

func countChange(counts *clustermap.ImportCounts, change clustermap.ImportChange) {
	if change.IsUpdate {
		counts.UpdatedVersions++
	} else {
		counts.DeletedVersions++
	}
}

func (c *coordinator) listPendingChanges(keys clustermap.KeyRange) (changes []clustermap.ImportChange) {
	for change := range c.pendingChanges {
		if keys.Contains(string(change.Key)) {
			changes = append(changes, change)
		}
	}
	return changes
}

// countPendingChanges completes the counts of a pass that was stopped, and so has no step to end its pending changes.
func (s *Service) countPendingChanges(ctx context.Context, bucket clustermap.BucketID, checkpoint *clustermap.ImportProgress) error {
	if len(checkpoint.PendingChanges) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pendingReadTimeout)
	defer cancel()
	var mutex sync.Mutex
	return runLimited(ctx, semaphore.NewWeighted(maxConcurrentKeys), checkpoint.PendingChanges,
		func(ctx context.Context, change clustermap.ImportChange) error {
			isMade, err := s.isChangeMade(ctx, bucket, change)
			if isMade {
				mutex.Lock()
				defer mutex.Unlock()
				countChange(&checkpoint.Counts, change)
			}
			return err
		})
}
