package lifecycle

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	minTaskPollInterval = time.Second
	// With many restored copies, polls are spaced so that they use 1% of a core.
	taskPollIdleRatio = 100
	maxTaskRetryDelay = 8 * time.Second
)

// runTasks polls for the set's due tasks while any tier is configured.
func (s *Service) runTasks(ctx context.Context, set *catalogserver.Set) {
	var retryDelay time.Duration
	resumeIndexes := map[string]int{}
	for ctx.Err() == nil {
		if changed := s.config.View.Changed(); len(s.config.View.GetSettings().Tiers) == 0 {
			select {
			case <-ctx.Done():
			case <-changed:
			}
			continue
		}
		readDuration, err := s.performDueTasks(ctx, set, resumeIndexes)
		if err != nil && retryDelay == 0 && ctx.Err() == nil {
			s.config.Logger.Warn("tiering task failed; it stays queued", "set", set.ID(), "error", err)
		}
		if retryDelay = min(max(2*retryDelay, minRetryDelay), maxTaskRetryDelay); err == nil {
			retryDelay = 0
		}
		if wait.Sleep(ctx, max(minTaskPollInterval, retryDelay, taskPollIdleRatio*readDuration)) != nil {
			return
		}
	}
}

// performDueTasks makes one pass. resumeIndexes holds, by tier, the index of the first due
// task that the previous pass skipped after maxTierFailures. This pass starts there, so
// tasks that always fail cannot starve those behind them.
func (s *Service) performDueTasks(ctx context.Context, set *catalogserver.Set, resumeIndexes map[string]int) (readDuration time.Duration, err error) {
	startIndexes, taskCounts := maps.Clone(resumeIndexes), map[string]int{}
	clear(resumeIndexes)
	jobs := s.newExecutor(ctx)
	for resume := []byte{}; resume != nil && err == nil && ctx.Err() == nil; {
		var due []*catalog.Task
		now, startTime := s.config.Now().UnixNano(), time.Now()
		resume, err = set.ScanTasks(resume, func(task *catalog.Task) bool {
			if task.Kind == record.KindPendingDelete || task.DueTime <= now {
				due = append(due, task)
			}
			return len(due) < chunkRecords
		})
		readDuration += time.Since(startTime)
		for _, task := range due {
			j := s.newTaskJob(task)
			index := taskCounts[j.tier]
			taskCounts[j.tier]++
			if index >= startIndexes[j.tier] && !jobs.startJob(j) && resumeIndexes[j.tier] == 0 {
				resumeIndexes[j.tier] = index
			}
		}
	}
	return min(readDuration, maxRetryDelay/taskPollIdleRatio), errors.Join(err, jobs.waitForJobs())
}

func (s *Service) newTaskJob(task *catalog.Task) job {
	j, perform := job{name: "expire_restored_copy", key: task.Key}, s.config.Objects.FinishTask
	switch {
	case task.Kind == record.KindIntent:
		j.name, perform = "abandon_transition", s.abandonUpload
	case task.Kind == record.KindPendingDelete:
		j.name, j.tier, perform = "delete_remote", task.Remote.Tier, s.deleteRemoteObject
	case task.DueTime == 0:
		const assumedBodyBytes = 8 << 20
		j.name, j.tier, j.bodyBytes, perform = "restore", task.Remote.Tier, assumedBodyBytes, s.restoreVersion
	}
	j.run = func(ctx context.Context) error {
		if isPending, err := s.config.Objects.IsTaskPending(ctx, task); !isPending {
			return err
		}
		return perform(ctx, task)
	}
	return j
}

func (s *Service) deleteRemoteObject(ctx context.Context, task *catalog.Task) error {
	client, err := s.config.Tiers.GetClient(task.Remote.Tier)
	if err == nil {
		err = client.Delete(ctx, task.Remote.Object)
	}
	if err != nil {
		return err
	}
	return s.config.Objects.FinishTask(ctx, task)
}

func (s *Service) restoreVersion(ctx context.Context, task *catalog.Task) error {
	version, err := s.config.Objects.GetVersion(ctx, &catalog.GetRequest{Target: task.Target, Version: catalog.Selector{Sequence: task.Version}})
	if isObsolete(err) {
		return s.config.Objects.FinishTask(ctx, task)
	}
	if err != nil {
		return err
	}
	err = s.config.Objects.FetchRestoredCopy(ctx, task, version)
	if !tier.IsPermanent(err) && !errors.Is(err, objects.ErrCorruptBody) {
		return err
	}
	// A retry cannot succeed. The version keeps its pointer, so it can be restored once the object is put back.
	s.config.Logger.Error("cancelling a restore: the remote object is lost, corrupt, archived or denied",
		"bucket_id", task.Bucket, "key", task.Key, "tier", version.Remote.Tier, "object", version.Remote.Object, "error", err)
	task.Remote = version.Remote
	if cancelErr := s.config.Objects.FinishTask(ctx, task); cancelErr != nil {
		return cancelErr
	}
	return err
}
