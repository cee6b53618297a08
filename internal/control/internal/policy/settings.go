package policy

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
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
	maxBytes          int // MaxSettingsBytes, except in tests
}

// NewSettingsDecider returns the decider of one term.
func NewSettingsDecider() SettingsDecider {
	return SettingsDecider{tierRuleRevisions: map[string]uint64{}, maxBytes: MaxSettingsBytes}
}

func beginChange(s *controlstate.State) *settings.Change {
	return s.Settings.BeginChange(s.GetFormatVersion())
}

func buildEntry(change *settings.Change, operation *controlstate.Operation) (controlstate.Command, error) {
	next, err := change.Commit()
	return controlstate.Command{Settings: next, Operation: operation}, err
}

// DecideChange returns the entry that applies or refuses a request. A refused bucket change is an error instead.
func (d *SettingsDecider) DecideChange(
	s *controlstate.State, request controlstate.LeaderRequest, scan TierScan, operation controlstate.Operation,
) (entry controlstate.Command, err error) {
	change := beginChange(s)
	change.Time, change.Epoch, change.Subject = operation.Time, s.LastEpoch, operation.Subject
	command, err := decodeCommand(s, request)
	if err = cmp.Or(checkActor(s.Settings, request), err); err == nil {
		err = d.applyCommand(command, change, request, scan)
	}
	operation.Subject = change.Subject
	// A set that lacks an earlier change of the subject would contradict even a refusal, or a command that adds it anew.
	isPending := !request.Kind.IsBucketChange() && operation.Subject != "" && len(s.FindPendingChanges(request.Kind, operation.Subject)) > 0
	if err != nil && isPending {
		return controlstate.Command{}, &PendingChangeError{operation.Subject}
	} else if err == nil && (isPending || settings.NeedsEverySet(command, s.Settings)) {
		operation.MarkUnconfirmed()
	}
	if err == nil {
		entry, err = buildEntry(change, &operation)
	}
	if err == nil {
		err = d.checkSettingsSize(s.Settings, entry.Settings, request, s.GetFormatVersion())
	}
	switch {
	case err == nil:
		return entry, nil
	case request.Kind.IsBucketChange():
		return controlstate.Command{}, err
	}
	return controlstate.Command{Operation: operation.Refuse(err)}, nil
}

// PendingChangeError means that a request would be refused, perhaps for a change of Subject that some set lacks.
type PendingChangeError struct{ Subject string }

func (e *PendingChangeError) Error() string {
	return fmt.Sprintf("a change of %s is pending", e.Subject)
}

func (d *SettingsDecider) applyCommand(command settings.Command, change *settings.Change, request controlstate.LeaderRequest, scan TierScan) error {
	if err := command.Apply(change); err != nil {
		return err
	}
	if request.Kind == controlstate.KindBucketUpdate {
		for _, name := range request.Bucket.ListTransitionTiers() {
			d.tierRuleRevisions[name] = change.Revision
		}
	}
	if request.Kind == controlstate.KindTierRemove && d.tierRuleRevisions[change.Subject] > scan.Revision {
		return fmt.Errorf("a lifecycle rule named tier %s while its use was checked; try again", change.Subject)
	}
	return scan.Refusal
}

// decodeCommand has a case for each command whose arguments are fields of the request, as in format version 4.
// A new command needs none.
func decodeCommand(s *controlstate.State, request controlstate.LeaderRequest) (settings.Command, error) {
	if request.Arguments != nil {
		return settings.DecodeCommand(string(request.Kind), request.Arguments)
	}
	switch request.Kind {
	case controlstate.KindBucketCreate:
		return settings.CreateBucket{Bucket: *request.Bucket, ID: s.LastBucketID + 1}, nil
	case controlstate.KindBucketUpdate:
		return settings.UpdateBucket{Name: request.Name, Bucket: request.Bucket, Expected: request.ExpectedBucket,
			ExpectedRevision: request.ExpectedRevision}, nil
	case controlstate.KindKeyCreate:
		return settings.CreateKey{Key: request.Key}, nil
	case controlstate.KindKeyRevoke:
		return settings.RevokeKey{ID: request.Name}, nil
	case controlstate.KindTierAdd:
		return settings.AddTier{Tier: request.Tier}, nil
	case controlstate.KindTierRemove:
		return settings.RemoveTier{Name: request.Name}, nil
	case controlstate.KindThrottle:
		return settings.SetThrottle{Throttle: request.Throttle}, nil
	case controlstate.KindPause, controlstate.KindResume:
		return settings.SetPaused{IsPaused: request.Kind == controlstate.KindPause}, nil
	case controlstate.KindWindow:
		return settings.SetWindow{Window: request.Window}, nil
	case controlstate.KindLifecycleScan:
		return settings.StartLifecycleScan{}, nil
	case controlstate.KindSessionEnd:
		return settings.EndSession{ID: request.Name}, nil
	}
	return nil, fmt.Errorf("command %q is unknown", request.Kind)
}

// checkActor refuses the request of a revoked key, which the gateway may have authorized earlier or with stale keys.
// It also refuses a bucket change whose policies have changed, which the gateway then authorizes again.
func checkActor(current *settings.Settings, request controlstate.LeaderRequest) error {
	if request.AuthorizedRevision != 0 {
		bucket := current.GetBucketSummary(settings.Buckets.GetOrZero(current, request.Name).ID)
		err := current.CheckAuthorization(request.Actor, request.Issuer, &bucket, request.AuthorizedRevision)
		if errors.Is(err, settings.ErrAuthorizationOutdated) {
			return settings.ErrBucketChanged
		}
		return err
	}
	err := current.CheckNotRevoked(request.Actor)
	if err != nil && request.Kind.IsBucketChange() {
		return fmt.Errorf("%w: %s", catalog.ErrAccessKeyRevoked, request.Actor)
	}
	return err
}

// checkSettingsSize refuses a request that makes next larger than both current and the limit for its kind.
func (d *SettingsDecider) checkSettingsSize(
	current, next *settings.Settings, request controlstate.LeaderRequest, format clustermap.FormatVersion,
) error {
	limitBytes, countBytes := d.maxBytes, (*settings.Settings).CountBytes
	if !next.HasDigest() {
		limitBytes, countBytes = MaxDocumentBytes, countDocumentBytes
	}
	switch request.Kind {
	case controlstate.KindKeyRevoke, controlstate.KindTierRemove, controlstate.KindThrottle, controlstate.KindPause,
		controlstate.KindResume, controlstate.KindWindow, controlstate.KindLifecycleScan:
		return nil // However often they are repeated, they add only a few bytes.
	}
	// Only the admin API changes an import.
	if !request.Kind.IsBucketChange() || !reflect.DeepEqual(request.Bucket.Import, cmp.Or(request.ExpectedBucket, &clustermap.Bucket{}).Import) {
		limitBytes += limitBytes / operatorReserveDivisor
	}
	if byteCount := countBytes(next); byteCount >= limitBytes && byteCount > countBytes(current.SkipRevisions(1)) {
		return fmt.Errorf("%w: those of all buckets, keys and tiers together are limited to %d MiB", settings.ErrTooLarge, limitBytes>>20)
	}
	if next.HasDigest() {
		return next.CheckSetBytes(current, format)
	}
	return nil
}

func countDocumentBytes(s *settings.Settings) int {
	encoded, _ := json.Marshal(s) // Each entry has been encoded before.
	return len(encoded)
}

// DecideFreeze returns the entry that stops all writes to a bucket, so that none can follow its emptiness check.
func DecideFreeze(s *controlstate.State, request controlstate.LeaderRequest) (controlstate.Command, error) {
	if err := checkActor(s.Settings, request); err != nil {
		return controlstate.Command{}, err
	}
	// A gateway of the previous release names no ID.
	if bucket, expected := s.Settings.GetBucket(request.Name), request.ExpectedBucket; bucket == nil ||
		expected != nil && expected.ID != bucket.ID {
		return controlstate.Command{}, settings.ErrNoSuchBucket
	}
	change := beginChange(s)
	change.SetBucketFrozen(request.Name, true)
	return buildEntry(change, nil)
}

// DecideForcedRevocation returns the entry that revokes the existing keys keyIDs, even if no administrator remains.
func DecideForcedRevocation(s *controlstate.State, keyIDs []string, operation controlstate.Operation) (controlstate.Command, error) {
	change := beginChange(s)
	for _, id := range keyIDs {
		change.RevokeKeyUnchecked(id)
	}
	return buildEntry(change, &operation)
}

// DecideTierSuspension returns the entry after which no transition to a tier begins, until that of DecideUnfreeze.
func DecideTierSuspension(s *controlstate.State, tier string) (controlstate.Command, error) {
	change, lifecycle := beginChange(s), s.Settings.GetLifecycle()
	lifecycle.SuspendedTier = tier
	change.PutLifecycle(lifecycle)
	return buildEntry(change, nil)
}

// DecideDeletion returns the entry that deletes a frozen bucket, or unfreezes it unless it is proven empty.
func DecideDeletion(s *controlstate.State, name string, isEmpty bool, operation controlstate.Operation) (controlstate.Command, error) {
	change := beginChange(s)
	if !isEmpty {
		change.SetBucketFrozen(name, false)
		return buildEntry(change, nil)
	}
	settings.Buckets.Delete(change, name)
	return buildEntry(change, &operation)
}

// DecideUnfreeze returns the entry that undoes the suspension of a tier and a freeze. Its Settings are nil if there is neither.
func DecideUnfreeze(s *controlstate.State) (controlstate.Command, error) {
	change, lifecycle := beginChange(s), s.Settings.GetLifecycle()
	isNeeded := lifecycle.SuspendedTier != ""
	if isNeeded { // The scan is for the transitions that were refused.
		change.PutLifecycle(settings.Lifecycle{ScanGeneration: lifecycle.ScanGeneration + 1})
	}
	for name, bucket := range s.Settings.ListBuckets() {
		if bucket.Frozen {
			change.SetBucketFrozen(name, false)
			isNeeded = true
		}
	}
	if !isNeeded {
		return controlstate.Command{}, nil
	}
	return buildEntry(change, nil)
}
