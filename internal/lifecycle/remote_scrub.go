package lifecycle

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/wait"
)

// The properties of the scrub of remote objects.
const (
	scrubPropertyPrefix   = "tier-scrub/v1/"
	scrubRequestProperty  = scrubPropertyPrefix + "request"
	scrubProgressProperty = scrubPropertyPrefix + "progress"
	lostPropertyPrefix    = scrubPropertyPrefix + "lost/"
)

// errSetEmpty ends a scan whose remaining records have all left the set, because a decommission waits for it.
var errSetEmpty = errors.New("the set stores no version")

// RemoteScrubProgress describes a set's running or last scrub of remote objects.
type RemoteScrubProgress struct {
	StartTime    time.Time `json:"start_time,omitzero"`
	EndTime      time.Time `json:"end_time,omitzero"` // zero while it runs
	CheckedCount int64     `json:"checked_objects"`
	LostCount    int64     `json:"lost_objects"`
	SkippedCount int64     `json:"skipped_objects"` // their tier was down
}

// scrubState is what a new leader needs to continue.
type scrubState struct {
	RemoteScrubProgress
	RequestID string     `json:"request_id"` // of the operator's request that the last start covered
	DueTime   time.Time  `json:"due_time"`
	Cursor    record.Key `json:"cursor"` // the last record that is done
}

func (s *scrubState) isRunning() bool { return !s.StartTime.IsZero() && s.EndTime.IsZero() }

// remoteScrub checks, on a set's leader, that the remote object of each tiered version can be read.
// It names a version only after a linearizable read has shown that the version still points to that object.
type remoteScrub struct {
	*Service
	set                *catalogserver.Set
	state              scrubState
	lost               lostList
	moves              scrubMoves
	lastCheckpointTime time.Time
	lastSetCheckTime   time.Time
	requestSpacing     time.Duration
}

// runRemoteScrubs scrubs periodically and on request, while any tier is configured.
func (s *Service) runRemoteScrubs(ctx context.Context, set *catalogserver.Set) {
	scrub := remoteScrub{Service: s, set: set, lost: lostList{Service: s, set: set}, moves: scrubMoves{Service: s, set: set}}
	scrub.lost.checkTimes = map[string]time.Time{}
	defer scrub.lost.clearFault()
	for s.waitForTier(ctx, "") == nil && wait.Sleep(ctx, scrubPollInterval) == nil {
		if err := scrub.advance(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("the scrub of remote objects is interrupted", "set", set.ID(), "error", err)
		}
		if !s.hasTier("") { // no version is tiered
			scrub.lost.clearFault()
		}
	}
}

// advance starts a scrub if one is due, and runs the current one to its end.
func (r *remoteScrub) advance(ctx context.Context) error {
	var requestID string
	r.state, r.lastSetCheckTime = scrubState{}, time.Time{}
	summary := getSetProgress(r.set) // before the request is read, so that no later move counts as an earlier one
	isRepeatDue, err := r.moves.isRepeatDue(summary)
	err = errors.Join(err, loadProperty(r.set, scrubProgressProperty, &r.state),
		loadProperty(r.set, scrubRequestProperty, &requestID), r.lost.refreshIfDue(ctx))
	if err == nil && !r.state.isRunning() && requestID == r.state.RequestID {
		err = r.moves.storeMark(ctx, summary)
	}
	now := r.config.Now()
	switch {
	case err != nil:
		return err
	case r.state.isRunning():
	case requestID != r.state.RequestID || isRepeatDue || !r.state.DueTime.IsZero() && now.After(r.state.DueTime):
		r.state = scrubState{RemoteScrubProgress: RemoteScrubProgress{StartTime: now}, RequestID: requestID}
		if err := r.storeCheckpoint(ctx); err != nil {
			return err
		}
		if isRepeatDue {
			if err := r.storeProperty(ctx, r.set.ID(), scrubRepeatedProperty, summary.Epoch); err != nil {
				return err
			}
		}
	case r.state.DueTime.IsZero():
		r.state.DueTime = now.Add(scrubInterval)
		return r.storeCheckpoint(ctx)
	default:
		return nil
	}
	if err := r.scanTieredBuckets(ctx); err != nil && !errors.Is(err, errSetEmpty) {
		return err
	}
	if err := r.moves.requestRepeats(ctx, getSetProgress(r.set)); err != nil {
		return errors.Join(err, r.storeCheckpoint(ctx))
	}
	r.state.Cursor, r.state.EndTime, r.state.DueTime = nil, r.config.Now(), r.state.StartTime.Add(scrubInterval)
	if r.state.SkippedCount > 0 {
		r.state.DueTime = r.state.EndTime.Add(incompleteScrubInterval)
	}
	if err := loadProperty(r.set, scrubRequestProperty, &requestID); err != nil {
		return err
	}
	if requestID != r.state.RequestID { // This scrub checked some objects before that request, so no end is shown.
		r.state = scrubState{RemoteScrubProgress: RemoteScrubProgress{StartTime: r.config.Now()}, RequestID: requestID}
	}
	return r.storeCheckpoint(ctx)
}

func (r *remoteScrub) storeCheckpoint(ctx context.Context) error {
	r.lastCheckpointTime = time.Now()
	return r.storeProperty(ctx, r.set.ID(), scrubProgressProperty, r.state)
}

// scanTieredBuckets visits the versions after the cursor, in key order.
func (r *remoteScrub) scanTieredBuckets(ctx context.Context) error {
	report, err := r.set.ListBucketUsage()
	if err != nil {
		return err
	}
	// The usage omits the set's revisions of a source's versions, also after the set has handed their slots off.
	mayOmitRevisions := report.HasSources || catalog.SlotTable(r.set.GetSlotStates()).ComputeShare(catalog.SlotSealed) > 0
	scanner := recordScanner{set: r.set}
	r.requestSpacing = computeScrubSpacing(report, len(r.config.View.GetMap().ListLiveSets()))
	for partition := range record.Partition(record.PartitionCount) {
		prefixes := [][]byte{{byte(partition), byte(record.KindVersion)}}
		if !mayOmitRevisions {
			prefixes = listTieredPrefixes(report, partition)
		}
		for _, prefix := range prefixes {
			after := r.state.Cursor
			if !bytes.HasPrefix(after, prefix) {
				if bytes.Compare(after, prefix) > 0 {
					continue
				}
				after = nil
			}
			err := scanner.scanPrefix(ctx, prefix, after, func(stored storedRecord) error { return r.visitRecord(ctx, stored) })
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// computeScrubSpacing returns the time between two requests of the set of report, one of setCount.
func computeScrubSpacing(report catalog.SetUsageReport, setCount int) time.Duration {
	var tieredCount int64
	for _, usage := range report.Buckets {
		for _, counted := range usage.Tiers {
			if counted.Tier != "" {
				tieredCount += counted.Versions
			}
		}
	}
	return min(time.Duration(setCount)*time.Second/scrubRequestsPerSecond, scrubInterval/2/time.Duration(max(tieredCount, 1)))
}

// listTieredPrefixes returns a partition's key prefixes of the buckets for which report counts tiered versions.
func listTieredPrefixes(report catalog.SetUsageReport, partition record.Partition) (prefixes [][]byte) {
	for _, usage := range report.Buckets {
		if slices.ContainsFunc(usage.Tiers, func(counted catalog.TierUsage) bool { return counted.Tier != "" }) {
			prefixes = append(prefixes, record.AppendBucketPrefix(nil, partition, record.KindVersion, usage.Bucket))
		}
	}
	return prefixes
}

// checkSetIfDue interrupts the scrub while the node has older settings than its set, and so may read a tier's old URL.
// It reports moves without waiting for the scrub's end, by when the pool may be powered off.
func (r *remoteScrub) checkSetIfDue(ctx context.Context) error {
	if time.Since(r.lastSetCheckTime) < scrubSetCheckInterval {
		return nil
	}
	r.lastSetCheckTime = time.Now()
	summary := getSetProgress(r.set)
	if summary.SettingsRevision > r.config.View.GetSettings().Revision {
		r.config.View.RequestRefresh()
		return catalog.ErrSettingsChanged
	}
	if r.set.CountRecords(catalog.GetAllSlots()) == 0 {
		return errSetEmpty
	}
	r.moves.requestRepeatsEarly(ctx, summary)
	return nil
}

func (r *remoteScrub) visitRecord(ctx context.Context, stored storedRecord) error {
	if err := r.checkSetIfDue(ctx); err != nil {
		return err
	}
	mutable, err := stored.value.DecodeMutable()
	if err == nil && mutable.IsTiered() { // the catalog reports a corrupt record
		version := LostVersion{
			Bucket: stored.key.Bucket(), Key: stored.key.ObjectKey(), Sequence: stored.key.Sequence(), Remote: mutable.Remote,
		}
		if err := r.checkVersion(ctx, version, stored.value); err != nil {
			return err
		}
	}
	r.state.Cursor = stored.key
	if time.Since(r.lastCheckpointTime) < scrubCheckpointInterval {
		return nil
	}
	return errors.Join(r.storeCheckpoint(ctx), r.lost.refreshIfDue(ctx))
}

func (r *remoteScrub) checkVersion(ctx context.Context, version LostVersion, stored record.Value) error {
	clusterMap, settingsRevision := r.config.View.GetMap(), r.config.View.GetSettings().Revision
	nextTime := time.Now().Add(r.requestSpacing)
	client, err := r.config.Tiers.GetClient(version.Remote.Tier)
	if err != nil || client.IsUnresponsive() {
		r.state.SkippedCount++
		return nil
	}
	if version.IsCorrupt, err = r.lost.isListedAsCorrupt(ctx, version); err != nil {
		return err
	}
	if err = client.CheckObject(ctx, version.Remote.Object, stored.StoredSize()); err == nil && version.IsCorrupt {
		var decoded record.Record
		if decoded, err = stored.Decode(); err == nil {
			err = client.VerifyObject(ctx, version.Remote.Object, stored.StoredSize(), decoded.BodyCRC)
		}
	}
	if errors.Is(err, tier.ErrAccessDenied) {
		// A tier that denies every request has lost nothing.
		if probeErr := client.Probe(ctx, clusterMap.ClusterID); probeErr != nil {
			err = errors.New(probeErr.Error())
		}
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err == nil:
		r.state.CheckedCount++
		err = r.lost.removeVersion(ctx, version)
	case tier.IsPermanent(err):
		target := catalog.Target{Bucket: version.Bucket, Key: version.Key}
		if err := r.config.Objects.CheckSettingsRevision(ctx, target, settingsRevision); err != nil {
			return err
		}
		err = r.handleUnreadableObject(ctx, client, version, err)
	default:
		r.state.SkippedCount, err = r.state.SkippedCount+1, nil
	}
	return errors.Join(err, wait.Sleep(ctx, time.Until(nextTime)))
}

// handleUnreadableObject lists a version whose object has failed with cause, unless a restored copy still has its body.
func (r *remoteScrub) handleUnreadableObject(ctx context.Context, client *tier.Client, version LostVersion, cause error) error {
	current, isLost, err := r.lost.findVersion(ctx, version) // A delete or a transition rightly removes the object.
	if current != nil && hasRestoredCopy(current) && r.config.Objects.CheckBodyDamaged(ctx, current) != nil {
		if isLost = false; tier.IsDamaged(cause) {
			cause = r.repairRemoteObject(ctx, client, current, cause)
		}
		if cause != nil {
			r.config.Logger.Error("only its restored copy has the body of a tiered version", "bucket_id", version.Bucket, "key", version.Key, "cause", cause)
			r.state.SkippedCount++
			return ctx.Err()
		}
	}
	if isLost {
		version.Cause, version.FoundTime = cause.Error(), r.config.Now()
		if err = r.lost.addVersion(ctx, version); err == nil {
			r.state.LostCount++
		}
	}
	r.state.CheckedCount++
	return err
}
