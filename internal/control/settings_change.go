package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// settingsChanger makes one change of the buckets, keys or tiers at a time.
type settingsChanger struct {
	*leaderTerm
	monitor      *healthMonitor
	settingsLock channelLock     // held from reading the settings until their successor is logged
	decider      settingsDecider // guarded by settingsLock
}

// executeSettingsChange logs a change unless an earlier attempt has, and waits until
// it is in effect. A refused bucket change is an error and is not recorded.
func (c *settingsChanger) executeSettingsChange(
	ctx context.Context, request leaderRequest, operation Operation,
) (Operation, error) {
	if err := c.logSettingsChange(ctx, request, operation); err != nil {
		return Operation{}, err
	}
	operation, _ = c.getState().findOperation(request.ID)
	if operation.State == OperationRefused {
		return operation, nil
	}
	revision := c.getState().Settings.Revision
	// The owner's copy decides about buckets and revoked keys, so these need every set.
	if err := c.waitForSettings(request.Kind.isBucketChange() || request.Kind == KindKeyRevoke); err != nil {
		return Operation{}, err
	}
	c.monitor.waitForDelivery(deliveryTimeout)
	if request.Kind.isPauseChange() {
		operation.Message = c.describePauseOutcome(request.Kind, revision)
	}
	return operation, nil
}

func (c *settingsChanger) waitForSettings(needsEverySet bool) error {
	revision := c.getState().Settings.Revision
	lagging, err := c.monitor.waitForSets(func(_ clustermap.SetID, observation setObservation) bool {
		return observation.summary.SettingsRevision >= revision || !needsEverySet && observation.isDown()
	})
	if err == nil && needsEverySet && len(lagging) > 0 {
		return fmt.Errorf("%w: the change is logged but not yet applied in %s", ErrOutcomeUnknown,
			c.monitor.describeSets(c.getState().Map, lagging))
	}
	return err
}

func (c *settingsChanger) logSettingsChange(ctx context.Context, request leaderRequest, operation Operation) error {
	// These wait for every set, so they run before the lock is taken.
	var scan tierScan
	var deletionErr error
	switch request.Kind {
	case KindTierRemove:
		scan = c.scanTier(ctx, clustermap.NormalizeTierName(request.Name))
	case kindBucketDelete:
		deletionErr = c.checkBucketUnused(request.Name)
	}
	if !c.settingsLock.lockBefore(ctx) {
		return errInterrupted
	}
	defer c.settingsLock.unlock()
	if previous, exists := c.getState().findOperation(request.ID); exists {
		return checkSameCommand(previous, request.Kind)
	}
	operation.State = OperationApplied
	if deletionErr != nil {
		return deletionErr
	}
	if request.Kind == kindBucketDelete {
		return c.deleteBucket(request.Name, operation)
	}
	entry, err := c.decider.decideChange(c.getState(), request, scan, operation)
	if err != nil {
		return err
	}
	return c.commitCommand(entry)
}

// checkBucketUnused spares a bucket that is in use from the freeze of deleteBucket.
func (c *settingsChanger) checkBucketUnused(name string) error {
	bucket := c.getState().Settings.Buckets[name]
	if bucket == nil {
		return ErrNoSuchBucket
	}
	if err := c.waitForSettings(true); err != nil {
		return fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
	}
	return c.checkBucketEmpty(bucket.ID)
}

// deleteBucket freezes the bucket in every set, so that no write can follow the
// emptiness check, and then deletes or unfreezes it. The caller holds settingsLock.
func (c *settingsChanger) deleteBucket(name string, operation Operation) error {
	freeze, err := decideFreeze(c.getState(), name)
	if err != nil {
		return err
	}
	if err := c.commitCommand(freeze); err != nil {
		return err
	}
	err = c.waitForSettings(true)
	if err == nil {
		err = c.checkBucketEmpty(freeze.Settings.Buckets[name].ID)
	}
	commitErr := c.commitCommand(decideDeletion(c.getState(), name, err == nil, operation))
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

// unfreezeAbandonedBuckets undoes a freeze that the previous leader left, and releases settingsLock.
func (c *settingsChanger) unfreezeAbandonedBuckets() {
	defer c.settingsLock.unlock()
	if entry, isNeeded := decideUnfreeze(c.getState()); isNeeded {
		c.logBackgroundError("unfreeze buckets", c.commitCommand(entry))
	}
}
