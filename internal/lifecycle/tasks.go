package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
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

var (
	errCommitsMayBeLost = errors.New("a set is unavailable or has lost log entries, so the intent is kept")
	// errDeleteDeferred is no failure of the tier. A later pass repeats the task.
	errDeleteDeferred = fmt.Errorf("%w: a deletion hold or a source's record keeps the remote object", catalog.ErrPreconditionFailed)
)

// taskGroup names the queued tasks that share an executor. The zero value stands
// for the tasks that contact no tier, or one that the node's settings lack.
type taskGroup struct {
	tier string
	kind record.Kind // KindPendingDelete or KindRestore
	// mayAwaitSource selects the pending deletes whose version a source may still store. They can wait for a whole run.
	mayAwaitSource bool
	isExpiry       bool // selects the expiries of restored copies instead of the restores
}

// taskRunner polls one set's queued tasks of one group. It waits only while its own executor's queue is full.
type taskRunner struct {
	*Service
	set   *catalogserver.Set
	group taskGroup
	jobs  *executor
	// Before leaseArrivalTime, a read's lease may not have reached this replica as the new leader, or as the owner in epoch.
	leaseArrivalTime time.Time
	epoch            clustermap.Epoch
	submittedCount   int // in the last pass
	intents          intentAges
}

// intentAges measures, on the monotonic clock, since when a runner has seen each intent. The DueTime
// of an intent is from the clock of the node that uploads, which may be far behind this node's.
type intentAges struct {
	current, previous map[string]time.Time // the times of the first sight, by remote object, of the intents in the last two passes
}

func (a *intentAges) startPass() { a.previous, a.current = a.current, nil }

// recordIntent returns the time since the first of the consecutive passes that have recorded intent.
func (a *intentAges) recordIntent(intent *catalog.Task) time.Duration {
	firstSeenTime, isKnown := a.previous[intent.Remote.Object]
	if !isKnown {
		firstSeenTime = time.Now()
	}
	if a.current == nil {
		a.current = map[string]time.Time{}
	}
	a.current[intent.Remote.Object] = firstSeenTime
	return time.Since(firstSeenTime)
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

// runTasks starts a taskRunner for each group, as the settings name its tier.
func (s *Service) runTasks(ctx context.Context, set *catalogserver.Set) {
	var runners sync.WaitGroup
	defer runners.Wait()
	for isStarted := map[taskGroup]bool{}; ctx.Err() == nil; {
		changed, groups := s.config.View.Changed(), []taskGroup{{}}
		for name := range s.config.View.GetSettings().ListTiers() {
			groups = append(groups,
				taskGroup{tier: name, kind: record.KindPendingDelete}, taskGroup{tier: name, kind: record.KindPendingDelete, mayAwaitSource: true},
				taskGroup{tier: name, kind: record.KindRestore}, taskGroup{tier: name, kind: record.KindRestore, isExpiry: true})
		}
		for _, group := range groups {
			if !isStarted[group] {
				isStarted[group] = true
				runners.Go(func() {
					for s.waitForTier(ctx, group.tier) == nil {
						s.pollTasks(ctx, set, group)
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

func (g taskGroup) newExecutorConfig(set clustermap.SetID) executorConfig {
	config := executorConfig{set: set, work: "tiering tasks", tier: g.tier, maxJobWeight: maxRestoreWeight, maxRetryDelay: maxTaskRetryDelay}
	switch g.kind {
	case record.KindPendingDelete:
		config.work, config.permanentRetryDelay = g.tier+" remote deletes", deniedRetryDelay
		if g.mayAwaitSource {
			config.work += " of moving keys"
		}
	case record.KindRestore:
		config.work = g.tier + " restores"
		if g.isExpiry {
			config.work, config.permanentRetryDelay = "expiries of "+config.work, deniedRetryDelay
		}
	}
	return config
}

// pollTasks performs the set's due tasks of group while hasTier is true.
func (s *Service) pollTasks(ctx context.Context, set *catalogserver.Set, group taskGroup) {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := group.newExecutorConfig(set.ID())
	runner := taskRunner{
		Service: s, set: set, group: group, jobs: s.startExecutor(ctx, &workers, config),
		leaseArrivalTime: time.Now().Add(catalog.ReadLeaseInterval + catalogserver.DropGracePeriod),
	}
	failures := s.newFailureReporter(set.ID(), "polls for "+config.work)
	defer failures.recordResult(nil)
	var pace pollPace
	for hasFailed := false; s.hasTier(group.tier); {
		startTime := time.Now()
		readDuration, err := runner.submitDueTasks(ctx)
		failures.recordResult(err)
		if err == nil {
			runner.jobs.finishPass(startTime, nil)
		} else if !hasFailed && ctx.Err() == nil {
			s.config.Logger.Warn("reading the tiering tasks failed", "set", set.ID(), "error", err)
		}
		hasFailed = err != nil
		delay := pace.recordPass(readDuration)
		if group.mayAwaitSource {
			delay = max(delay, min(time.Duration(runner.submittedCount)*deferredDeleteSpacing, maxDeferredDeleteDelay))
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// pollPace spaces the passes by the shorter of the last two, so that one stall of the process is not multiplied by taskPollIdleRatio.
type pollPace struct{ previousDuration time.Duration }

// recordPass returns the delay before the next pass.
func (p *pollPace) recordPass(readDuration time.Duration) time.Duration {
	delay := taskPollIdleRatio * min(readDuration, p.previousDuration)
	p.previousDuration = readDuration
	return min(max(minTaskPollInterval, delay), maxRetryDelay)
}

// submitDueTasks makes one pass.
func (s *taskRunner) submitDueTasks(ctx context.Context) (readDuration time.Duration, err error) {
	keepsIntents, slots := false, catalog.SlotTable(s.set.GetSlotStates())
	s.submittedCount = 0
	s.intents.startPass()
	for resume := []byte{}; resume != nil && err == nil; {
		var due []*catalog.Task
		now, startTime := s.config.Now().UnixNano(), time.Now()
		resume, err = s.set.ScanTasks(resume, func(task *catalog.Task) bool {
			if s.isDue(task, slots, now) {
				due = append(due, task)
			}
			return len(due) < chunkRecords
		})
		readDuration += time.Since(startTime)
		if keepsIntents = keepsIntents || slices.ContainsFunc(due, isIntent) && s.mayHaveLostCommits(ctx); keepsIntents {
			due = slices.DeleteFunc(due, isIntent)
		}
		if s.group.kind == record.KindPendingDelete && len(due) > 0 { // A restore must not bring their versions back.
			if err := s.set.WaitUntilArchived(ctx); err != nil {
				return readDuration, err
			} else if s.set.IsArchiveSuspended() {
				return readDuration, nil
			}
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
			if s.group.kind == record.KindRestore && !s.jobs.hasJob(&j) {
				j.bodyBytes = s.estimateBodyBytes(task)
			}
			if err := s.jobs.submitJobWhenFree(ctx, j); err != nil {
				return readDuration, err
			}
			s.submittedCount++
		}
	}
	return readDuration, err
}

// isDue reports whether task belongs to the runner's group, and the set's own state lets it run at now.
func (s *taskRunner) isDue(task *catalog.Task, slots catalog.SlotTable, now int64) bool {
	group := s.selectGroup(task)
	if (group.kind == record.KindPendingDelete || group.isExpiry) && s.config.View.GetSettings().IsTierPaused(group.tier) {
		return false
	}
	if group == s.group && isIntent(task) && !task.Version.IsZero() && s.intents.recordIntent(task) < minIntentLifetime {
		return false
	}
	if task.Kind != record.KindPendingDelete {
		return task.DueTime <= now && group == s.group
	} else if group.tier != s.group.tier || group.kind != s.group.kind {
		return false
	}
	slot := s.config.View.GetMap().HashSlot(task.Bucket, task.Key)
	group.mayAwaitSource = group.tier != "" && !task.Version.IsZero() && len(slots.GetState(slot).Sources) > 0 &&
		task.Version.Epoch < slots.GetState(slot).Epoch
	return group == s.group && !s.set.IsDeletionHeld(slot)
}

// estimateBodyBytes returns the size of the version that task restores, if this set stores that version's record.
func (s *taskRunner) estimateBodyBytes(task *catalog.Task) int64 {
	bodyBytes := int64(assumedRestoreBytes)
	version := record.Identity{
		Slot: s.config.View.GetMap().HashSlot(task.Bucket, task.Key), Kind: record.KindVersion,
		Bucket: task.Bucket, Key: task.Key, Sequence: task.Version,
	}
	// The estimate only schedules the job, which reports any error when it reads the version.
	_ = s.set.ScanPrefix(version.AppendKey(nil), nil, func(_ record.Key, value record.Value, _ bool) bool {
		if value.IsLive() && !value.IsPlaceholder() {
			bodyBytes = value.PlainSize()
		}
		return false
	})
	return bodyBytes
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
	if s.mayHaveLostCommits(ctx) { // the job may have been queued since before an override
		return errCommitsMayBeLost
	}
	if err := s.abandonUpload(ctx, intent); err != nil {
		return err
	}
	return s.config.Objects.FinishTask(ctx, intent)
}

func (s *Service) selectGroup(task *catalog.Task) taskGroup {
	if task.Kind == record.KindIntent || task.Remote.Tier == "" || !s.hasTier(task.Remote.Tier) {
		return taskGroup{}
	}
	return taskGroup{tier: task.Remote.Tier, kind: task.Kind, isExpiry: task.IsRestoreExpiry()}
}

func (s *Service) newTaskJob(task *catalog.Task) job {
	j, perform := job{name: "expire_restored_copy", target: task.Target, sequence: task.Sequence}, s.expireRestoredCopy
	switch {
	case task.Kind == record.KindIntent:
		j.name, perform = "abandon_transition", s.endExpiredIntent
	case task.Kind == record.KindPendingDelete:
		j.name, j.run = "delete_remote", func(ctx context.Context) error { return s.deleteRemoteObject(ctx, task) }
		return j
	case task.DueTime == 0:
		j.name, perform = "restore", s.restoreVersion
	}
	j.run = func(ctx context.Context) error {
		if isPending, err := s.config.Objects.IsTaskPending(ctx, task); !isPending {
			return err
		}
		return perform(ctx, task)
	}
	return j
}

// deleteRemoteObject performs a pending delete if the key's owner allows it. Object names are never reused, so that verdict is final.
func (s *Service) deleteRemoteObject(ctx context.Context, task *catalog.Task) error {
	switch verdict, err := s.config.Objects.CheckRemoteDelete(ctx, task); {
	case err != nil || verdict == catalog.RemoteDeleteFinished:
		return err
	case verdict == catalog.RemoteDeleteDeferred:
		return errDeleteDeferred
	case verdict == catalog.RemoteDeleteCancelled:
		return s.config.Objects.FinishTask(ctx, task)
	}
	client, err := s.getActiveClient(task.Remote.Tier)
	if err == nil {
		err = client.Delete(ctx, task.Remote.Object)
	}
	if err != nil {
		return err
	}
	return s.finishRemoteTask(ctx, task, client.IsActiveLocation)
}

// getActiveClient spares a paused tier the requests whose results the key's owner would refuse.
func (s *Service) getActiveClient(tierName string) (*tier.Client, error) {
	if s.config.View.GetSettings().IsTierPaused(tierName) {
		return nil, errTierPaused
	}
	return s.config.Tiers.GetClient(tierName)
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
