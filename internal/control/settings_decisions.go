package control

import (
	"fmt"
	"reflect"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// settingsDecider turns requests for the buckets, keys and tiers into log entries. It performs no I/O.
// Each entry must be logged, or given up, before the next decision.
type settingsDecider struct {
	// tierRuleRevisions is the last revision of this term that stored a rule naming each tier.
	tierRuleRevisions map[string]uint64
}

func newSettingsDecider() settingsDecider {
	return settingsDecider{tierRuleRevisions: map[string]uint64{}}
}

// decideChange returns the entry that applies or refuses a request. A refused bucket change is an error instead.
func (d *settingsDecider) decideChange(
	s *state, request leaderRequest, scan tierScan, operation Operation,
) (command, error) {
	next := s.Settings.Derive()
	err := next.CheckNotRevoked(request.Actor)
	if err == nil {
		err = d.modifySettings(s, next, request, scan, &operation)
	}
	if err == nil {
		err = checkSettingsSize(next)
	}
	switch {
	case err == nil:
		return command{Settings: next, Operation: &operation}, nil
	case request.Kind.isBucketChange():
		return command{}, err
	}
	return command{Operation: operation.refuse(err)}, nil
}

func checkSettingsSize(settings *clustermap.Settings) error {
	encoded, err := encodeMessage(settings)
	if err == nil && len(encoded) > maxSettingsBytes {
		return fmt.Errorf("%w: those of all buckets, keys and tiers together are limited to %d MiB",
			ErrSettingsTooLarge, maxSettingsBytes>>20)
	}
	return err
}

func (d *settingsDecider) modifySettings(
	s *state, settings *clustermap.Settings, request leaderRequest, scan tierScan, operation *Operation,
) error {
	switch request.Kind {
	case kindBucketCreate:
		return createBucket(settings, *request.Bucket, s.LastBucketID+1, operation.Time)
	case kindBucketUpdate:
		return d.updateBucket(settings, request)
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
		return d.removeTier(settings, operation.Subject, scan)
	case KindThrottle:
		if request.Throttle.BytesPerSecond < 0 {
			return fmt.Errorf("throttle rate %d must be positive", request.Throttle.BytesPerSecond)
		}
		operation.Subject, settings.Throttle = request.Throttle.String(), request.Throttle
	case KindPause, KindResume, KindWindow:
		return modifyPause(s, settings, request.Request, operation)
	case kindSessionEnd:
		settings.EndSession(request.Name, operation.Time)
	case KindLifecycleScan:
		settings.LifecycleScanGeneration++
	default:
		return fmt.Errorf("command %q is unknown", request.Kind)
	}
	return nil
}

func createBucket(settings *clustermap.Settings, bucket clustermap.Bucket, id clustermap.BucketID, now time.Time) error {
	if settings.Buckets[bucket.Name] != nil {
		return ErrBucketExists
	}
	if len(settings.Buckets) >= MaxBuckets {
		return ErrTooManyBuckets
	}
	bucket.ID, bucket.CreationTime, bucket.Frozen = id, now, false
	settings.Buckets[bucket.Name] = &bucket
	return nil
}

func (d *settingsDecider) updateBucket(settings *clustermap.Settings, request leaderRequest) error {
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
	return d.recordTierRules(settings, &updated)
}

// removeTier trusts scan only if no rule has named the tier since it began.
func (d *settingsDecider) removeTier(settings *clustermap.Settings, name string, scan tierScan) error {
	if err := settings.RemoveTier(name); err != nil {
		return err
	}
	if d.tierRuleRevisions[name] > scan.revision {
		return fmt.Errorf("a lifecycle rule named tier %s while its use was checked; try again", name)
	}
	return scan.refusal
}

// recordTierRules checks and notes the tiers that bucket's rules name.
func (d *settingsDecider) recordTierRules(settings *clustermap.Settings, bucket *clustermap.Bucket) error {
	for _, name := range bucket.ListTransitionTiers() {
		if settings.Tiers[name] == nil {
			return fmt.Errorf("%w: %s", ErrNoSuchTier, name)
		}
		d.tierRuleRevisions[name] = settings.Revision
	}
	return nil
}

// decideFreeze returns the entry that stops all writes to a bucket, so that none can follow its emptiness check.
func decideFreeze(s *state, name string) (command, error) {
	if s.Settings.Buckets[name] == nil {
		return command{}, ErrNoSuchBucket
	}
	next := s.Settings.Derive()
	next.SetBucketFrozen(name, true)
	return command{Settings: next}, nil
}

// decideDeletion returns the entry that deletes a frozen bucket, or unfreezes it unless it is proven empty.
func decideDeletion(s *state, name string, isEmpty bool, operation Operation) command {
	next := s.Settings.Derive()
	if !isEmpty {
		next.SetBucketFrozen(name, false)
		return command{Settings: next}
	}
	delete(next.Buckets, name)
	return command{Settings: next, Operation: &operation}
}

// decideUnfreeze returns the entry that undoes the freezes of an earlier leader, if there are any.
func decideUnfreeze(s *state) (_ command, isNeeded bool) {
	next := s.Settings.Derive()
	for name, bucket := range next.Buckets {
		if bucket.Frozen {
			next.SetBucketFrozen(name, false)
			isNeeded = true
		}
	}
	return command{Settings: next}, isNeeded
}
