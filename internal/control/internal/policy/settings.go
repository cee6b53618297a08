package policy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The refusals of a change of the settings.
var (
	ErrBucketExists     = rpc.NewError("control.bucket_exists", "bucket already exists")
	ErrNoSuchBucket     = rpc.NewError("control.no_such_bucket", "bucket does not exist")
	ErrNoSuchTier       = rpc.NewError("control.no_such_tier", "tier does not exist")
	ErrSettingsTooLarge = rpc.NewError("control.settings_too_large", "the settings would be too large")
	ErrTooManyBuckets   = rpc.NewError("control.too_many_buckets", "cluster has the maximum number of buckets")
	ErrBucketChanged    = rpc.NewError("control.bucket_changed", "bucket was changed concurrently")
)

// TierScan is the result of asking every set whether a record names a tier. That
// waits for every set, so it runs without settingsLock.
type TierScan struct {
	Revision uint64 // of the settings when the scan began
	Refusal  error  // nil if the tier was unused
}

// SettingsDecider turns requests for the buckets, keys and tiers into log entries. It performs no I/O.
// Each entry must be logged, or given up, before the next decision.
type SettingsDecider struct {
	// tierRuleRevisions is the last revision of this term that stored a rule naming each tier.
	tierRuleRevisions map[string]uint64
}

// NewSettingsDecider returns the decider of one term.
func NewSettingsDecider() SettingsDecider {
	return SettingsDecider{tierRuleRevisions: map[string]uint64{}}
}

// DecideChange returns the entry that applies or refuses a request. A refused bucket change is an error instead.
func (d *SettingsDecider) DecideChange(
	s *controlstate.State, request controlstate.LeaderRequest, scan TierScan, operation controlstate.Operation,
) (controlstate.Command, error) {
	next := s.Settings.Derive()
	err := checkActor(next, request.Request)
	if err == nil {
		err = d.modifySettings(s, next, request, scan, &operation)
	}
	if err == nil {
		err = checkSettingsSize(s, next, request)
	}
	switch {
	case err == nil:
		return controlstate.Command{Settings: next, Operation: &operation}, nil
	case request.Kind.IsBucketChange():
		return controlstate.Command{}, err
	}
	return controlstate.Command{Operation: operation.Refuse(err)}, nil
}

// checkActor refuses the request of a revoked key, which the gateway may have authorized earlier or with stale keys.
func checkActor(settings *clustermap.Settings, request controlstate.Request) error {
	err := settings.CheckNotRevoked(request.Actor)
	if err != nil && request.Kind.IsBucketChange() {
		return fmt.Errorf("%w: %s", catalog.ErrAccessKeyRevoked, request.Actor)
	}
	return err
}

// checkSettingsSize refuses a request that makes next larger than both s.Settings and the limit for its kind.
func checkSettingsSize(s *controlstate.State, next *clustermap.Settings, request controlstate.LeaderRequest) error {
	limitBytes := MaxSettingsBytes
	if s.GetFormatVersion() >= clustermap.FormatVersion4 { // above MaxSettingsBytes, an earlier release refuses even a revocation
		limitBytes += operatorReserveBytes
	}
	switch request.Kind {
	case controlstate.KindBucketCreate, controlstate.KindBucketUpdate:
		// Only the admin API changes an import.
		if reflect.DeepEqual(request.Bucket.Import, cmp.Or(request.ExpectedBucket, &clustermap.Bucket{}).Import) {
			limitBytes = MaxSettingsBytes
		}
	case controlstate.KindKeyCreate, controlstate.KindTierAdd, controlstate.KindSessionEnd:
	default: // however often they are repeated, the others add only a few bytes
		return nil
	}
	encoded, err := json.Marshal(next)
	if err != nil || len(encoded) < limitBytes {
		return err
	}
	unchanged, err := json.Marshal(s.Settings.Derive())
	if err == nil && len(encoded) > len(unchanged) {
		return fmt.Errorf("%w: those of all buckets, keys and tiers together are limited to %d MiB",
			ErrSettingsTooLarge, limitBytes>>20)
	}
	return err
}

func (d *SettingsDecider) modifySettings(
	s *controlstate.State, settings *clustermap.Settings, request controlstate.LeaderRequest, scan TierScan, operation *controlstate.Operation,
) error {
	switch request.Kind {
	case controlstate.KindBucketCreate:
		return createBucket(settings, *request.Bucket, s.LastBucketID+1, operation.Time)
	case controlstate.KindBucketUpdate:
		return d.updateBucket(settings, request)
	case controlstate.KindKeyCreate:
		operation.Subject, request.Key.CreationTime = request.Key.ID, operation.Time
		return settings.AddKey(request.Key)
	case controlstate.KindKeyRevoke:
		return settings.RevokeKey(request.Name)
	case controlstate.KindTierAdd:
		operation.Subject = clustermap.NormalizeTierName(request.Tier.Name)
		return cmp.Or(settings.AddTier(request.Tier), scan.Refusal)
	case controlstate.KindTierRemove:
		operation.Subject = clustermap.NormalizeTierName(request.Name)
		return d.removeTier(settings, operation.Subject, scan)
	case controlstate.KindThrottle:
		if request.Throttle.BytesPerSecond < 0 {
			return fmt.Errorf("throttle rate %d must be positive", request.Throttle.BytesPerSecond)
		}
		operation.Subject, settings.Throttle = request.Throttle.String(), request.Throttle
	case controlstate.KindPause, controlstate.KindResume, controlstate.KindWindow:
		return modifyPause(s, settings, request.Request, operation)
	case controlstate.KindSessionEnd:
		settings.EndSession(request.Name, operation.Time)
	case controlstate.KindLifecycleScan:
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

func (d *SettingsDecider) updateBucket(settings *clustermap.Settings, request controlstate.LeaderRequest) error {
	current := settings.Buckets[request.Name]
	if current == nil {
		return ErrNoSuchBucket
	}
	if !reflect.DeepEqual(current, request.ExpectedBucket) { // both were decoded from JSON
		return ErrBucketChanged
	}
	updated := *request.Bucket
	updated.ID, updated.Name, updated.CreationTime, updated.Frozen = current.ID, current.Name, current.CreationTime, false
	settings.Buckets[request.Name] = &updated
	return d.recordTierRules(settings, &updated)
}

// removeTier trusts scan only if no rule has named the tier since it began.
func (d *SettingsDecider) removeTier(settings *clustermap.Settings, name string, scan TierScan) error {
	if err := settings.RemoveTier(name); err != nil {
		return err
	}
	if d.tierRuleRevisions[name] > scan.Revision {
		return fmt.Errorf("a lifecycle rule named tier %s while its use was checked; try again", name)
	}
	return scan.Refusal
}

// recordTierRules checks and notes the tiers that bucket's rules name.
func (d *SettingsDecider) recordTierRules(settings *clustermap.Settings, bucket *clustermap.Bucket) error {
	for _, name := range bucket.ListTransitionTiers() {
		if settings.Tiers[name] == nil {
			return fmt.Errorf("%w: %s", ErrNoSuchTier, name)
		}
		d.tierRuleRevisions[name] = settings.Revision
	}
	return nil
}

// DecideFreeze returns the entry that stops all writes to a bucket, so that none can follow its emptiness check.
func DecideFreeze(s *controlstate.State, request controlstate.LeaderRequest) (controlstate.Command, error) {
	if err := checkActor(s.Settings, request.Request); err != nil {
		return controlstate.Command{}, err
	}
	// A gateway of the previous release names no ID.
	if bucket, expected := s.Settings.Buckets[request.Name], request.ExpectedBucket; bucket == nil ||
		expected != nil && expected.ID != bucket.ID {
		return controlstate.Command{}, ErrNoSuchBucket
	}
	next := s.Settings.Derive()
	next.SetBucketFrozen(request.Name, true)
	return controlstate.Command{Settings: next}, nil
}

// DecideTierSuspension returns the entry after which no transition to a tier begins, until that of DecideUnfreeze.
func DecideTierSuspension(s *controlstate.State, tier string) controlstate.Command {
	next := s.Settings.Derive()
	next.SuspendedTier = tier
	return controlstate.Command{Settings: next}
}

// DecideDeletion returns the entry that deletes a frozen bucket, or unfreezes it unless it is proven empty.
func DecideDeletion(s *controlstate.State, name string, isEmpty bool, operation controlstate.Operation) controlstate.Command {
	next := s.Settings.Derive()
	if !isEmpty {
		next.SetBucketFrozen(name, false)
		return controlstate.Command{Settings: next}
	}
	delete(next.Buckets, name)
	return controlstate.Command{Settings: next, Operation: &operation}
}

// DecideUnfreeze returns the entry that undoes all freezes and the suspension of a tier, if there are any.
func DecideUnfreeze(s *controlstate.State) (_ controlstate.Command, isNeeded bool) {
	next := s.Settings.Derive()
	if isNeeded = next.SuspendedTier != ""; isNeeded {
		next.SuspendedTier = ""
		next.LifecycleScanGeneration++ // for the transitions that were refused
	}
	for name, bucket := range next.Buckets {
		if bucket.Frozen {
			next.SetBucketFrozen(name, false)
			isNeeded = true
		}
	}
	return controlstate.Command{Settings: next}, isNeeded
}

// modifyPause applies a request for which IsPauseChange is true.
func modifyPause(s *controlstate.State, settings *clustermap.Settings, request controlstate.Request, operation *controlstate.Operation) error {
	if request.Kind == controlstate.KindWindow {
		operation.Subject, settings.Window = request.Window.String(), request.Window
	} else {
		settings.Paused = request.Kind == controlstate.KindPause
	}
	isDefault := !settings.Paused && settings.Window == clustermap.Window{}
	if version := s.GetFormatVersion(); version < clustermap.FormatVersion3 && !isDefault {
		return fmt.Errorf("%s needs format version %d, and the cluster has %d; install this release on every node, "+
			"and run `poolstore cluster upgrade`", request.Kind, clustermap.FormatVersion3, version)
	}
	return settings.Window.Validate()
}
