package control

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// settingsChanger makes one change of the buckets, keys or tiers at a time.
type settingsChanger struct {
	*leaderTerm
	monitor      *healthMonitor
	settingsLock channelLock // held from reading the settings until their successor is logged
	// tierRuleRevisions is the last revision that stored a rule naming each tier. settingsLock guards it.
	tierRuleRevisions map[string]uint64
}

// executeSettingsChange logs a change unless an earlier attempt has, and waits until
// it is in effect. A refused bucket change is an error and is not recorded.
func (c *settingsChanger) executeSettingsChange(
	ctx context.Context, request leaderRequest, operation Operation,
) (Operation, error) {
	if err := c.decideSettingsChange(ctx, request, operation); err != nil {
		return Operation{}, err
	}
	operation, _ = c.getState().findOperation(request.ID)
	if operation.State == OperationRefused {
		return operation, nil
	}
	// The owner's copy decides about buckets and revoked keys, so these need every set.
	if err := c.waitForSettings(request.Kind.isBucketChange() || request.Kind == KindKeyRevoke); err != nil {
		return Operation{}, err
	}
	c.monitor.waitForDelivery(deliveryTimeout)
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

func (c *settingsChanger) decideSettingsChange(ctx context.Context, request leaderRequest, operation Operation) error {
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
	next := c.getState().Settings.Derive()
	err := next.CheckNotRevoked(request.Actor)
	if err == nil {
		err = c.modifySettings(next, request, scan, &operation)
	}
	if err == nil {
		err = checkSettingsSize(next)
	}
	switch {
	case err == nil:
		return c.commitCommand(command{Settings: next, Operation: &operation})
	case request.Kind.isBucketChange():
		return err
	}
	return c.commitCommand(command{Operation: operation.refuse(err)})
}

func checkSettingsSize(settings *clustermap.Settings) error {
	encoded, err := encodeMessage(settings)
	if err == nil && len(encoded) > maxSettingsBytes {
		return fmt.Errorf("%w: those of all buckets, keys and tiers together are limited to %d MiB",
			ErrSettingsTooLarge, maxSettingsBytes>>20)
	}
	return err
}

func (c *settingsChanger) modifySettings(
	settings *clustermap.Settings, request leaderRequest, scan tierScan, operation *Operation,
) error {
	switch request.Kind {
	case kindBucketCreate:
		return c.createBucket(settings, *request.Bucket)
	case kindBucketUpdate:
		return c.updateBucket(settings, request)
	case KindKeyCreate:
		operation.Subject, request.Key.CreationTime = request.Key.ID, operation.Time
		return settings.AddKey(request.Key)
	case KindKeyRevoke:
		return settings.RevokeKey(request.Name)
	case KindTierAdd:
		operation.Subject = clustermap.NormalizeTierName(request.Tier.Name)
		return settings.AddTier(request.Tier)
	case KindTierRemove:
		operation.Subject = clustermap.NormalizeTierName(request.Name)
		return c.removeTier(settings, operation.Subject, scan)
	case KindThrottle:
		if request.Throttle.BytesPerSecond < 0 {
			return fmt.Errorf("throttle rate %d must be positive", request.Throttle.BytesPerSecond)
		}
		operation.Subject, settings.Throttle = request.Throttle.String(), request.Throttle
	case kindSessionEnd:
		settings.EndSession(request.Name, operation.Time)
	case KindLifecycleScan:
		settings.LifecycleScanGeneration++
	default:
		return fmt.Errorf("command %q is unknown", request.Kind)
	}
	return nil
}

func (c *settingsChanger) createBucket(settings *clustermap.Settings, bucket clustermap.Bucket) error {
	if settings.Buckets[bucket.Name] != nil {
		return ErrBucketExists
	}
	if len(settings.Buckets) >= MaxBuckets {
		return ErrTooManyBuckets
	}
	bucket.ID, bucket.CreationTime, bucket.Frozen = c.getState().LastBucketID+1, c.getTime(), false
	settings.Buckets[bucket.Name] = &bucket
	return nil
}

func (c *settingsChanger) updateBucket(settings *clustermap.Settings, request leaderRequest) error {
	current := settings.Buckets[request.Name]
	if current == nil {
		return ErrNoSuchBucket
	}
	if !reflect.DeepEqual(current, request.ExpectedBucket) { // both were decoded from JSON
		return errBucketChanged
	}
	updated := *request.Bucket
	updated.ID, updated.Name, updated.CreationTime, updated.Frozen = current.ID, current.Name, current.CreationTime, false
	settings.Buckets[request.Name] = &updated
	return c.recordTierRules(settings, &updated)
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
	bucket := c.getState().Settings.Buckets[name]
	if bucket == nil {
		return ErrNoSuchBucket
	}
	frozen := c.getState().Settings.Derive()
	frozen.SetBucketFrozen(name, true)
	if err := c.commitCommand(command{Settings: frozen}); err != nil {
		return err
	}
	err := c.waitForSettings(true)
	if err == nil {
		err = c.checkBucketEmpty(bucket.ID)
	}
	next := frozen.Derive()
	if err == nil {
		delete(next.Buckets, name)
		return c.commitCommand(command{Settings: next, Operation: &operation})
	}
	next.SetBucketFrozen(name, false)
	if err := c.commitCommand(command{Settings: next}); err != nil {
		return err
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
	next, isChanged := c.getState().Settings.Derive(), false
	for name, bucket := range next.Buckets {
		if bucket.Frozen {
			next.SetBucketFrozen(name, false)
			isChanged = true
		}
	}
	if isChanged {
		c.logBackgroundError("unfreeze buckets", c.commitCommand(command{Settings: next}))
	}
}
