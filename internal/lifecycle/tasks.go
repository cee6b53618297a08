package lifecycle

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/wait"
)

// taskRunner performs the queued tasks of one set that contact one tier. A pass waits for all its jobs,
// so each tier has a runner of its own, and a slow one delays no other.
type taskRunner struct {
	*Service
	set *catalogserver.Set
	// tier is empty for the runner of the tasks that contact no tier, or one that the node's settings lack.
	tier string
	// resumeIndexes holds, by tier, the index of the first due task that the previous pass skipped after
	// maxTierFailures. The next pass starts there, so tasks that always fail cannot starve those behind them.
	resumeIndexes map[string]int
	denials       denials
	// Before leaseArrivalTime, a read's lease may not have reached this replica as the new leader, or as the owner in epoch.
	leaseArrivalTime time.Time
	epoch            clustermap.Epoch
}

// denials holds the remote deletes that their tier has denied, until the settings change or deniedRetryDelay has passed.
type denials struct {
	mutex      sync.Mutex
	objects    map[string]bool
	lastErr    error
	revision   uint64
	expiryTime time.Time
}

// hasTier reports whether the named tier is configured or, if name is empty, any.
func (s *Service) hasTier(name string) bool {
	current := s.config.View.GetSettings()
	return current.GetTier(name) != nil || name == "" && settings.Tiers.Count(current) > 0
}

// waitForTier returns nil once hasTier is true.
func (s *Service) waitForTier(ctx context.Context, name string) error {
	for ctx.Err() == nil {
		changed := s.config.View.Changed()
		if s.hasTier(name) {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
	return ctx.Err()
}

// runTasks starts a taskRunner for each tier, as the settings name it.
func (s *Service) runTasks(ctx context.Context, set *catalogserver.Set) {
	var runners sync.WaitGroup
	defer runners.Wait()
	for isStarted := map[string]bool{}; ctx.Err() == nil; {
		changed := s.config.View.Changed()
		for _, name := range append(slices.Sorted(maps.Keys(maps.Collect(s.config.View.GetSettings().ListTiers()))), "") {
			if !isStarted[name] {
				isStarted[name] = true
				runners.Go(func() {
					for s.waitForTier(ctx, name) == nil {
						s.pollTasks(ctx, set, name)
					}
				})
			}
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
	}
}

// pollTasks performs the set's due tasks for tierName, which is as in taskRunner, while hasTier is true.
func (s *Service) pollTasks(ctx context.Context, set *catalogserver.Set, tierName string) {
	runner := taskRunner{Service: s, set: set, tier: tierName, resumeIndexes: map[string]int{}}
	runner.leaseArrivalTime = time.Now().Add(catalog.ReadLeaseInterval + catalogserver.DropGracePeriod)
	backoff := wait.Backoff{Min: minRetryDelay, Max: maxTaskRetryDelay}
	failures := s.newFailureReporter(set.ID(), strings.TrimSpace(tierName+" tiering tasks"))
	defer failures.recordResult(nil)
	for hasFailed := false; s.hasTier(tierName); {
		runner.denials.clearIfStale(s.config.View.GetSettings().Revision)
		readDuration, err := runner.performDueTasks(ctx)
		failures.recordResult(cmp.Or(err, runner.denials.lastErr))
		delay := max(minTaskPollInterval, taskPollIdleRatio*readDuration)
		if err != nil && !hasFailed && ctx.Err() == nil {
			s.config.Logger.Warn("tiering task failed; it stays queued", "set", set.ID(), "error", err)
		}
		hasFailed = err != nil
		if hasFailed {
			delay = max(delay, backoff.NextDelay())
		} else {
			backoff.Reset()
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// clearIfStale must not run during a pass.
func (d *denials) clearIfStale(revision uint64) {
	if revision != d.revision || time.Now().After(d.expiryTime) {
		d.objects, d.lastErr = map[string]bool{}, nil
		d.revision, d.expiryTime = revision, time.Now().Add(deniedRetryDelay)
	}
}

func (d *denials) addDenial(object string, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.objects) < maxDeniedTasks {
		d.objects[object], d.lastErr = true, err
	}
}

func (d *denials) isDenied(task *catalog.Task) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return task.Kind == record.KindPendingDelete && d.objects[task.Remote.Object]
}

// performDueTasks makes one pass.
func (s *taskRunner) performDueTasks(ctx context.Context) (readDuration time.Duration, err error) {
	startIndexes, taskCounts := maps.Clone(s.resumeIndexes), map[string]int{}
	clear(s.resumeIndexes)
	jobs, keepsIntents := s.newExecutor(ctx), false
	for resume := []byte{}; resume != nil && err == nil && ctx.Err() == nil; {
		var due []*catalog.Task
		now, startTime := s.config.Now().UnixNano(), time.Now()
		resume, err = s.set.ScanTasks(resume, func(task *catalog.Task) bool {
			if (task.Kind == record.KindPendingDelete || task.DueTime <= now) && s.isOwnTask(task) && !s.denials.isDenied(task) {
				due = append(due, task)
			}
			return len(due) < chunkRecords
		})
		readDuration += time.Since(startTime)
		if keepsIntents = keepsIntents || slices.ContainsFunc(due, isIntent) && s.mayHaveLostCommits(ctx); keepsIntents {
			due = slices.DeleteFunc(due, isIntent)
		}
		if epoch := s.set.GetSummary().Epoch; epoch != s.epoch {
			s.epoch, s.leaseArrivalTime = epoch, time.Now().Add(max(time.Until(s.leaseArrivalTime), catalogserver.DropGracePeriod))
		}
		awaitsLeases, isLeased := time.Now().Before(s.leaseArrivalTime), s.set.ListLeasedRemoteObjects()
		for _, task := range due {
			if task.Kind == record.KindPendingDelete && (awaitsLeases || isLeased[task.Remote.Object]) {
				continue
			}
			j := s.newTaskJob(task)
			index := taskCounts[j.tier]
			taskCounts[j.tier]++
			if index >= startIndexes[j.tier] && !jobs.startJob(j) && s.resumeIndexes[j.tier] == 0 {
				s.resumeIndexes[j.tier] = index
			}
		}
	}
	return min(readDuration, maxRetryDelay/taskPollIdleRatio), errors.Join(err, jobs.waitForJobs())
}

func isIntent(task *catalog.Task) bool { return task.Kind == record.KindIntent }

// mayHaveLostCommits reports whether any set has lost log entries, or does not answer. Such an entry may have committed
// a transition and dropped the local body. A handoff or a move can have left its intent in any other set.
func (s *Service) mayHaveLostCommits(ctx context.Context) bool {
	return slices.ContainsFunc(s.config.View.GetMap().ListLiveSets(), func(set clustermap.SetID) bool {
		hasLost, err := s.config.Reports.HasLostEntries(ctx, set)
		return hasLost || err != nil
	})
}

// endExpiredIntent abandons an intent. It survives that only if its version names its remote object, as when
// the walk of an overridden source has delivered it after the commit.
func (s *Service) endExpiredIntent(ctx context.Context, intent *catalog.Task) error {
	if err := s.abandonUpload(ctx, intent); err != nil {
		return err
	}
	return s.config.Objects.FinishTask(ctx, intent)
}

func (s *taskRunner) isOwnTask(task *catalog.Task) bool {
	if task.Kind == record.KindIntent || task.IsRestoreExpiry() || !s.hasTier(task.Remote.Tier) {
		return s.tier == ""
	}
	return s.tier == task.Remote.Tier
}

func (s *taskRunner) newTaskJob(task *catalog.Task) job {
	j, perform := job{name: "expire_restored_copy", key: task.Key}, s.config.Objects.FinishTask
	switch {
	case task.Kind == record.KindIntent:
		j.name, perform = "abandon_transition", s.endExpiredIntent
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

// deleteRemoteObject takes a task that a linearizable read has confirmed. The entry that queued it has
// removed the only pointer to the object, or has ended its intent, and object names are never reused.
func (s *taskRunner) deleteRemoteObject(ctx context.Context, task *catalog.Task) error {
	client, err := s.config.Tiers.GetClient(task.Remote.Tier)
	if err == nil {
		err = client.Delete(ctx, task.Remote.Object)
	}
	if errors.Is(err, tier.ErrAccessDenied) {
		s.denials.addDenial(task.Remote.Object, err)
	}
	if err != nil {
		return err
	}
	return s.finishRemoteTask(ctx, task, client.HasLocation)
}

// finishRemoteTask finishes a task on an answer of its tier, unless the owner has other settings of that tier.
func (s *Service) finishRemoteTask(ctx context.Context, task *catalog.Task, isSameTier func(*clustermap.Tier) bool) error {
	return s.writeGuarded(ctx, decision{tier: task.Remote.Tier, isSameTier: isSameTier}, func(guard catalog.Guard) error {
		return s.config.Objects.FinishRemoteTask(ctx, task, guard)
	})
}

func (s *Service) restoreVersion(ctx context.Context, task *catalog.Task) error {
	version, err := s.config.Objects.GetVersion(ctx, &catalog.GetRequest{Target: task.Target, Version: catalog.Selector{Sequence: task.Version}})
	if isObsolete(err) {
		return s.config.Objects.FinishTask(ctx, task)
	}
	if err != nil {
		return err
	}
	settings := s.config.View.GetSettings()
	err = s.config.Objects.FetchRestoredCopy(ctx, task, version)
	if errors.Is(err, objects.ErrDeletedDuringRead) { // Its remote object may be gone for that reason.
		return s.config.Objects.FinishTask(ctx, task)
	}
	// After ErrUnavailable, it is unknown whether the version still exists.
	if errors.Is(err, catalog.ErrUnavailable) || !tier.IsPermanent(err) && !errors.Is(err, objects.ErrCorruptBody) {
		return err
	}
	// A retry cannot succeed. The version keeps its pointer, so it can be restored once the object is put back.
	task.Remote = version.Remote
	isSameTier := func(config *clustermap.Tier) bool {
		return reflect.DeepEqual(config, settings.GetTier(task.Remote.Tier))
	}
	if cancelErr := s.finishRemoteTask(ctx, task, isSameTier); cancelErr != nil {
		return cancelErr
	}
	s.config.Logger.Error("cancelling a restore: the remote object is lost, corrupt, archived or denied",
		"bucket_id", task.Bucket, "key", task.Key, "tier", version.Remote.Tier, "object", version.Remote.Object, "error", err)
	return err
}
