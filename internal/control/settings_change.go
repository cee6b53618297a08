package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
)

// settingsChanger makes one change of the buckets, keys or tiers at a time.
type settingsChanger struct {
	*leaderTerm
	monitor      *healthMonitor
	settingsLock channelLock            // held from reading the settings until their successor is logged
	decider      policy.SettingsDecider // guarded by settingsLock
	bucketWrites *sdkattempt.History    // likewise
}

// executeSettingsChange logs a change unless an earlier attempt has, and waits until
// it is in effect. A refused bucket change is an error and is not recorded.
func (c *settingsChanger) executeSettingsChange(
	ctx context.Context, request controlstate.LeaderRequest, operation controlstate.Operation,
) (controlstate.Operation, error) {
	for {
		err := c.logSettingsChange(ctx, request, operation)
		if pending, isPending := errors.AsType[*policy.PendingChangeError](err); isPending {
			if err = c.confirmChanges(ctx, changeQuery{request.Kind, pending.Subject}); err == nil {
				continue
			}
		}
		if err != nil {
			return controlstate.Operation{}, err
		}
		break
	}
	operation, _ = c.getState().FindOperation(request.ID)
	if operation.State == controlstate.OperationRefused {
		return operation, nil
	}
	revision := c.getState().Settings.Revision
	// The owner's copy decides about buckets, revoked keys and a tier's URL, so these need every set.
	isPending := operation.IsUnconfirmed()
	if err := c.waitForSettings(isPending || request.Kind.IsBucketChange() || request.Kind == controlstate.KindKeyRevoke); err != nil {
		return controlstate.Operation{}, err
	}
	if isPending && !c.waitUntilApplied(ctx, request.ID, pendingChangeTimeout) {
		return controlstate.Operation{}, fmt.Errorf("%w: the change is logged but not yet recorded as applied", ErrOutcomeUnknown)
	}
	operation.Message = ""
	c.monitor.waitForDelivery(deliveryTimeout)
	if request.Kind.IsPauseChange() {
		operation.Message = c.describePauseOutcome(request.Kind, revision)
	}
	return operation, nil
}

func (c *settingsChanger) waitForSettings(needsEverySet bool) error {
	revision := c.getState().Settings.Revision
	lagging, err := c.monitor.waitForSets(func(_ clustermap.SetID, observation clusterhealth.SetObservation) bool {
		return c.getState().HasAppliedSettings(observation.Summary, revision) || !needsEverySet && observation.IsDown()
	})
	if err == nil && needsEverySet && len(lagging) > 0 {
		return fmt.Errorf("%w: the change is logged but not yet applied in %s", ErrOutcomeUnknown,
			c.monitor.describeSets(c.getState().Map, lagging))
	}
	return err
}

func (c *settingsChanger) logSettingsChange(ctx context.Context, request controlstate.LeaderRequest, operation controlstate.Operation) error {
	// These wait for every set, so they run before the lock is taken.
	if err := c.checkNotRolledBack(ctx, request.Request); err != nil {
		return err
	}
	var scan policy.TierScan
	var checkErr error
	switch request.Kind {
	case controlstate.KindTierRemove:
		scan = c.scanTier(ctx, clustermap.NormalizeTierName(request.Name))
	case settings.RotateKeysCommand:
		scan.Refusal = c.checkSameRootKey(ctx)
	case settings.AbandonRootKeysCommand:
		scan.Refusal = cmp.Or(c.checkSameRootKey(ctx), c.checkRootKeyLost())
	case controlstate.KindBucketDelete:
		checkErr = c.checkBucketUnused(request.Name)
	case controlstate.KindTierAdd:
		if needsUnusedTier(c.getState(), &request) { // spares a tier that is in use from the suspension
			scan.Refusal = c.checkTierUnused(ctx, clustermap.NormalizeTierName(request.Tier.Name), c.agent.services.HasTierVersions, relocationAdvice)
		}
	}
	if !c.settingsLock.lockBefore(ctx) {
		return errInterrupted
	}
	defer c.settingsLock.unlock()
	if previous, exists := c.getState().FindOperation(request.ID); exists {
		return checkSameCommand(previous, request.Kind)
	}
	operation.State = controlstate.OperationApplied
	s := c.getState()
	if request.Kind.IsBucketChange() && s.GetFormatVersion() >= clustermap.FormatVersion5 {
		operation.BaseRevision, operation.Attempt = s.Settings.Revision, request.Attempt
		checkErr = cmp.Or(s.CheckBucketChangeOrder(&request, operation.Time), checkErr)
		if checkErr == nil {
			checkErr = c.admitBucketChange(s, request)
		}
	}
	switch {
	case checkErr != nil:
		return checkErr
	case request.Kind.IsBucketChange() && !s.CanRecordBucketChange():
		return fmt.Errorf("%w: too many bucket changes wait for a set", ErrUnavailable)
	case request.Kind == controlstate.KindBucketDelete:
		return c.deleteBucket(request, operation)
	case scan.Refusal == nil && needsUnusedTier(s, &request):
		return c.relocateUnusedTier(ctx, request, operation)
	}
	return c.commitChange(request, scan, operation)
}

// admitBucketChange refuses a client's change that its own later one has overtaken. The caller holds settingsLock.
func (c *settingsChanger) admitBucketChange(s *controlstate.State, request controlstate.LeaderRequest) error {
	now := c.agent.config.Now()
	request.Write.ArrivalTime = now.Add(-time.Since(request.Write.ArrivalTime))
	stored := sdkattempt.StoredChange{ReadTime: now, Time: s.GetBucketChangeTime(request.Name)}
	return c.bucketWrites.Admit(xxh3.HashString(request.Name), &request.Write, stored, now)
}

func (c *settingsChanger) commitChange(request controlstate.LeaderRequest, scan policy.TierScan, operation controlstate.Operation) error {
	return c.commitDecision(c.decider.DecideChange(c.getState(), request, scan, operation))
}

// commitOwnChange logs a change that no operator has asked for, and that the history does not show, unless it is empty.
func (c *settingsChanger) commitOwnChange(ctx context.Context, command settings.Command) error {
	if err := c.checkNotRolledBack(ctx, controlstate.Request{}); err != nil {
		return err
	}
	if !c.settingsLock.lockBefore(ctx) {
		return errInterrupted
	}
	defer c.settingsLock.unlock()
	s := c.getState()
	change := s.Settings.BeginChange(s.GetFormatVersion())
	change.Time, change.Epoch = c.getTime(), s.LastEpoch
	if err := command.Apply(change); err != nil || change.IsEmpty() {
		return err
	}
	next, err := change.Commit()
	return c.commitDecision(controlstate.Command{Settings: next}, err)
}

// commitDecision logs entry, unless it is empty or comes with an error.
func (c *settingsChanger) commitDecision(entry controlstate.Command, err error) error {
	if err != nil || entry.Settings == nil && entry.Operation == nil {
		return err
	}
	return c.commitCommand(entry)
}

const (
	relocationAdvice = "none of them was found at the new URL, so copy its objects there first, and run the command again"
	removalAdvice    = "`poolstore bucket usage` counts its versions, which must go to another tier or be deleted. Its remote deletes " +
		"need a store that answers, and no pause; if the store is gone, give the tier another URL with `poolstore tier add`"
)

// needsUnusedTier reports whether request gives a tier a URL at which the gateway has found none of its objects.
func needsUnusedTier(s *controlstate.State, request *controlstate.LeaderRequest) bool {
	old := s.Settings.GetTier(clustermap.NormalizeTierName(request.Tier.Name))
	return request.Kind == controlstate.KindTierAdd && !request.Force && old != nil && old.Endpoint != request.Tier.Endpoint
}

// relocateUnusedTier suspends the transitions to a tier, so that none can
// follow the check that it is unused, until the new URL is logged. The caller holds settingsLock.
func (c *settingsChanger) relocateUnusedTier(ctx context.Context, request controlstate.LeaderRequest, operation controlstate.Operation) error {
	name := clustermap.NormalizeTierName(request.Tier.Name)
	if err := c.commitDecision(policy.DecideTierSuspension(c.getState(), name)); err != nil {
		return err
	}
	err := c.commitChange(request, policy.TierScan{Refusal: c.checkTierUnused(ctx, name, c.agent.services.HasTierVersions, relocationAdvice)}, operation)
	return cmp.Or(c.commitDecision(policy.DecideUnfreeze(c.getState())), err)
}

// checkBucketUnused spares a bucket that is in use from the freeze of deleteBucket.
func (c *settingsChanger) checkBucketUnused(name string) error {
	bucket := c.getState().Settings.GetBucket(name)
	if bucket == nil {
		return settings.ErrNoSuchBucket
	}
	if err := c.waitForSettings(true); err != nil {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	if err := c.checkBucketEmpty(bucket.ID); err != nil || c.getState().GetFormatVersion() < clustermap.FormatVersion6 {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, emptinessTimeout)
	defer cancel()
	// No request could reach a version that a restore brings back.
	if err := c.callLiveSets(ctx, c.agent.services.WaitUntilDeletesArchived); err != nil {
		return fmt.Errorf("%w: the deletes of the bucket's versions are not archived yet: %s", ErrUnavailable, err.Error())
	}
	return nil
}

// deleteBucket freezes the bucket in every set, so that no write can follow the
// emptiness check, and then deletes or unfreezes it. The caller holds settingsLock.
func (c *settingsChanger) deleteBucket(request controlstate.LeaderRequest, operation controlstate.Operation) error {
	name := request.Name
	freeze, err := policy.DecideFreeze(c.getState(), request)
	if err != nil {
		return err
	}
	if err := c.commitCommand(freeze); err != nil {
		return err
	}
	err = c.waitForSettings(true)
	if err == nil {
		err = c.checkBucketEmpty(freeze.Settings.GetBucket(name).ID)
	}
	commitErr := c.commitDecision(policy.DecideDeletion(c.getState(), name, err == nil, operation))
	if commitErr != nil || err == nil {
		return commitErr
	}
	return errors.Join(err, c.waitForSettings(false))
}

func (c *settingsChanger) checkBucketEmpty(bucket clustermap.BucketID) error {
	ctx, cancel := context.WithTimeout(c.ctx, emptinessTimeout)
	defer cancel()
	isEmpty, err := c.agent.services.IsBucketEmpty(ctx, bucket)
	if err != nil {
		return fmt.Errorf("%w: cannot check whether the bucket is empty: %s", ErrUnavailable, err.Error())
	}
	if !isEmpty {
		return ErrBucketNotEmpty
	}
	return nil
}

// unfreezeAbandonedBuckets undoes a freeze or a suspension that the previous leader left, and releases settingsLock.
func (c *settingsChanger) unfreezeAbandonedBuckets() {
	defer c.settingsLock.unlock()
	c.logBackgroundError("unfreeze buckets", c.commitDecision(policy.DecideUnfreeze(c.getState())))
}

func (c *settingsChanger) scanTier(ctx context.Context, name string) policy.TierScan {
	s := c.getState()
	scan := policy.TierScan{Revision: s.Settings.Revision,
		Refusal: settings.RemoveTier{Name: name}.Apply(s.Settings.BeginChange(s.GetFormatVersion()))}
	if scan.Refusal == nil {
		scan.Refusal = c.checkTierUnused(ctx, name, c.agent.services.IsTierInUse, removalAdvice)
	}
	return scan
}

// checkTierUnused returns the reason, which ends with advice, to refuse a command that needs an unused tier.
func (c *settingsChanger) checkTierUnused(ctx context.Context, name string, isUsed func(context.Context, string) (bool, error), advice string) error {
	// A set with older settings could begin a transition behind the scan.
	isInUse, err := false, c.waitForSettings(true)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, emptinessTimeout)
		defer cancel()
		if isInUse, err = isUsed(ctx, name); err == nil && !isInUse {
			err = c.callLiveSets(ctx, c.agent.services.WaitUntilArchived) // A restore must not bring back a version or a task of the tier.
		}
	}
	if err != nil {
		return fmt.Errorf("cannot check whether tier %s holds versions: %w", name, err)
	}
	if isInUse {
		return fmt.Errorf("tier %s still holds versions or has remote deletes pending; %s", name, advice)
	}
	return nil
}

func (c *settingsChanger) callLiveSets(ctx context.Context, call func(context.Context, clustermap.SetID) error) error {
	_, errs := mapConcurrently(c.getState().Map.ListLiveSets(), func(set clustermap.SetID) (struct{}, error) {
		return struct{}{}, call(ctx, set)
	})
	return cmp.Or(errs...)
}

// describePauseOutcome returns the warning for an applied command of kind, or "". A set has confirmed the
// command when it has applied revision of the settings, and its leader, which runs its walk, holds that too.
func (c *settingsChanger) describePauseOutcome(kind controlstate.OperationKind, revision uint64) string {
	s := c.getState()
	unconfirmed := slices.DeleteFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
		observation := c.monitor.getSetObservation(set)
		leader := c.monitor.getNodeObservation(observation.Summary.Leader)
		return min(observation.Summary.SettingsRevision, leader.Report.StateVersion.SettingsRevision) >= revision
	})
	if len(unconfirmed) > 0 {
		return fmt.Sprintf("not confirmed by %s; the setting applies there as soon as the cluster reaches them",
			c.monitor.describeSets(s.Map, unconfirmed))
	}
	if kind == controlstate.KindPause {
		return ""
	}
	return s.Settings.GetMigration().DescribePause(c.getTime())
}
