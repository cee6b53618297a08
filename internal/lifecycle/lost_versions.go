package lifecycle

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
)

// LostVersion is a tiered version whose remote object is missing, truncated, corrupt, archived or denied.
type LostVersion struct {
	Bucket    clustermap.BucketID `json:"Bucket"`
	Key       string              `json:"Key"`
	Sequence  record.Sequence     `json:"Sequence"`
	Remote    record.Remote       `json:"Remote"`
	Cause     string              `json:"Cause"`
	FoundTime time.Time           `json:"FoundTime"`
	// IsCorrupt means that a read has found wrong bytes, so only a read of the whole object removes the entry. It needs format version 6.
	IsCorrupt bool `json:"IsCorrupt,omitempty"`
}

// A remote object belongs to one version, so its name identifies the entry.
func (v *LostVersion) getPropertyName() string { return lostPropertyPrefix + v.Remote.Object }

// lostList is a set's list of lost versions. An entry stays until its version is deleted or its object
// can be read again. It follows its key to a new owner, so retiring a pool drops no report.
type lostList struct {
	*Service
	set             *catalogserver.Set
	names           map[string]bool
	checkTimes      map[string]time.Time // when this term has last asked the tier for each entry's object
	lastRefreshTime time.Time
	refreshedEpoch  clustermap.Epoch
}

// refreshIfDue reloads the list, and removes or hands over the entries that no longer belong in it.
func (l *lostList) refreshIfDue(ctx context.Context) error {
	epoch := l.config.View.GetMap().Epoch
	if time.Since(l.lastRefreshTime) < scrubCheckpointInterval && epoch == l.refreshedEpoch {
		return nil
	}
	properties, err := l.set.ListProperties(lostPropertyPrefix)
	if err != nil {
		return err
	}
	versions, err := decodeLostVersions(properties)
	if err != nil {
		return err
	}
	l.names = map[string]bool{}
	for _, property := range properties {
		l.names[property.Name] = true
	}
	defer l.updateFault()
	// An entry from another set or term is checked at once, because a scrub may have found its object in the meantime.
	failingTiers, confirmedCount := map[string]bool{}, 0
	maps.DeleteFunc(l.checkTimes, func(object string, _ time.Time) bool { return !l.names[lostPropertyPrefix+object] })
	slices.SortStableFunc(versions, func(a, b LostVersion) int {
		return l.checkTimes[a.Remote.Object].Compare(l.checkTimes[b.Remote.Object])
	})
	for _, version := range versions {
		current, isLost, err := l.findVersion(ctx, version)
		isCheckDue := l.checkTimes[version.Remote.Object].IsZero() || confirmedCount < lostChecksPerRefresh
		if current != nil && isCheckDue && !version.IsCorrupt && !failingTiers[version.Remote.Tier] {
			checkErr := l.config.Objects.CheckRemoteObject(ctx, current)
			if isLost = checkErr != nil; tier.IsPermanent(checkErr) {
				l.checkTimes[version.Remote.Object], confirmedCount = time.Now(), confirmedCount+1
			} else if isLost {
				failingTiers[version.Remote.Tier] = true
			}
		}
		_, owner := l.config.Objects.GetOwner(version.Bucket, version.Key)
		if isLost && owner != l.set.ID() {
			err = l.storeProperty(ctx, owner, version.getPropertyName(), version)
		}
		if err == nil && (!isLost || owner != l.set.ID()) {
			err = l.removeLocalEntry(ctx, version)
		}
		if err != nil {
			return err
		}
	}
	l.lastRefreshTime, l.refreshedEpoch = time.Now(), epoch
	return nil
}

// findVersion reports linearizably whether the version exists and points to the same remote object.
// current is nil unless it does, and its record is intact.
func (l *lostList) findVersion(ctx context.Context, version LostVersion) (current *catalog.Version, isCurrent bool, _ error) {
	current, err := l.config.Objects.GetVersion(ctx, &catalog.GetRequest{
		Target: catalog.Target{Bucket: version.Bucket, Key: version.Key}, Version: catalog.Selector{Sequence: version.Sequence},
	})
	if isObsolete(err) || errors.Is(err, record.ErrCorrupt) {
		return nil, !isObsolete(err), nil
	} else if err != nil || current.Remote != version.Remote {
		return nil, false, err
	}
	return current, true, nil
}

// addVersion lists a version that findVersion has found.
func (l *lostList) addVersion(ctx context.Context, version LostVersion) error {
	l.config.Logger.Error("a tiered version has lost its remote object", "bucket_id", version.Bucket,
		"key", version.Key, "version_id", version.Sequence.FormatID(), "cause", version.Cause)
	if l.names[version.getPropertyName()] || len(l.names) >= maxLostVersions {
		return nil
	}
	if err := l.storeProperty(ctx, l.set.ID(), version.getPropertyName(), version); err != nil {
		return err
	}
	l.names[version.getPropertyName()], l.checkTimes[version.Remote.Object] = true, time.Now()
	l.updateFault()
	return nil
}

// ListCorruptVersion adds the version whose read has failed with cause to the list of its key's owner.
func (s *Service) ListCorruptVersion(ctx context.Context, read *catalog.Version, cause error) {
	if s.config.View.GetMap().GetFormatVersion() < clustermap.FormatVersion6 || !s.corruptionReports.Allow() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, corruptionReportTimeout)
	defer cancel()
	_, owner := s.config.Objects.GetOwner(read.Bucket, read.Key)
	listed, err := ListLostVersions(ctx, s.config.Reports, owner)
	if slices.ContainsFunc(listed, func(entry LostVersion) bool { return entry.Remote == read.Remote && entry.IsCorrupt }) {
		return
	}
	if version := (LostVersion{read.Bucket, read.Key, read.Sequence, read.Remote, cause.Error(), s.config.Now(), true}); err == nil && len(listed) < maxLostVersions {
		err = s.storeProperty(ctx, owner, version.getPropertyName(), version)
	}
	s.config.Logger.Error("a read has found the remote object of a tiered version corrupt", "bucket_id", read.Bucket,
		"key", read.Key, "version_id", read.VersionID(), "cause", cause, "listing_error", err)
}

// isListedAsCorrupt asks the key's owner too, as removeVersion does.
func (l *lostList) isListedAsCorrupt(ctx context.Context, version LostVersion) (bool, error) {
	properties, err := l.set.ListProperties(version.getPropertyName())
	if _, owner := l.config.Objects.GetOwner(version.Bucket, version.Key); owner != l.set.ID() && err == nil {
		var owned []catalog.Property
		owned, err = l.config.Reports.ListProperties(ctx, owner, version.getPropertyName())
		properties = append(properties, owned...)
	}
	if err != nil {
		return false, err
	}
	entries, err := decodeLostVersions(properties)
	return slices.ContainsFunc(entries, func(entry LostVersion) bool { return entry.IsCorrupt }), err
}

// removeVersion also removes the entry of the key's owner, whose scrub does not visit a record that is still on this set.
func (l *lostList) removeVersion(ctx context.Context, version LostVersion) error {
	if _, owner := l.config.Objects.GetOwner(version.Bucket, version.Key); owner != l.set.ID() {
		entries, err := l.config.Reports.ListProperties(ctx, owner, version.getPropertyName())
		if len(entries) > 0 {
			err = l.deleteProperty(ctx, owner, version.getPropertyName())
		}
		if err != nil {
			return err
		}
	}
	return l.removeLocalEntry(ctx, version)
}

func (l *lostList) removeLocalEntry(ctx context.Context, version LostVersion) error {
	if !l.names[version.getPropertyName()] && !version.IsCorrupt { // A read may have added that one since the last refresh.
		return nil
	}
	if err := l.deleteProperty(ctx, l.set.ID(), version.getPropertyName()); err != nil {
		return err
	}
	delete(l.names, version.getPropertyName())
	l.updateFault()
	return nil
}

func (l *lostList) getSubject() string { return fmt.Sprintf("set %d", l.set.ID()) }

func (l *lostList) clearFault() {
	l.config.Faults.ClearReport(fault.KindRemoteObjectsLost, l.getSubject())
}

func (l *lostList) updateFault() {
	if len(l.names) == 0 {
		l.clearFault()
		return
	}
	count := fmt.Sprint(len(l.names))
	if len(l.names) >= maxLostVersions {
		count = "at least " + count
	}
	l.config.Faults.SetReport(fault.Report{
		Kind: fault.KindRemoteObjectsLost, Subject: l.getSubject(), Set: uint32(l.set.ID()), IsDataLost: true,
		Cause: fmt.Sprintf("tiered versions of set %d whose remote objects cannot be read: %s", l.set.ID(), count),
		Remedy: "`poolstore tier lost` names them. Put their objects back and run `poolstore scrub start`, " +
			"or delete the versions. In a replicated bucket, first copy them back from the other site: see `poolstore replication compare`.",
	})
}

func decodeLostVersions(properties []catalog.Property) ([]LostVersion, error) {
	versions := make([]LostVersion, len(properties))
	for index, property := range properties {
		if err := codec.DecodeJSON(property.Value, &versions[index]); err != nil {
			return nil, fmt.Errorf("property %q: %w", property.Name, err)
		}
	}
	return versions, nil
}

// ListLostVersions returns the versions that a set's scrubs have found lost.
func ListLostVersions(ctx context.Context, client *catalogclient.ReportClient, set clustermap.SetID) ([]LostVersion, error) {
	properties, err := client.ListProperties(ctx, set, lostPropertyPrefix)
	if err != nil {
		return nil, err
	}
	return decodeLostVersions(properties)
}

// StartRemoteScrub asks a set to check its remote objects now, unless it is doing so.
func StartRemoteScrub(ctx context.Context, client *catalogclient.ReportClient, set clustermap.SetID) error {
	requestID := fmt.Appendf(nil, "%q", rand.Text())
	return client.SetProperty(ctx, set, catalog.Property{Name: scrubRequestProperty, Value: requestID})
}

// GetRemoteScrubProgress returns the progress of a set's scrub, as of its last checkpoint.
// A scrub that the set has yet to repeat after a move has not ended.
func GetRemoteScrubProgress(
	ctx context.Context, client *catalogclient.ReportClient, set clustermap.SetID,
) (RemoteScrubProgress, error) {
	// A repeat starts before it is marked as started, so this order shows no end between the two.
	properties, err := client.ListProperties(ctx, set, scrubRepeatPrefix)
	if err != nil {
		return RemoteScrubProgress{}, err
	}
	repeatEpoch, err := findPendingRepeat(properties)
	if err != nil {
		return RemoteScrubProgress{}, err
	}
	var state scrubState
	if properties, err = client.ListProperties(ctx, set, scrubProgressProperty); len(properties) > 0 {
		err = codec.DecodeJSON(properties[0].Value, &state)
	}
	if repeatEpoch != 0 {
		state.EndTime = time.Time{}
	}
	return state.RemoteScrubProgress, err
}

// FindRetirementBlocker returns what a drained set has yet to pass on to other sets, or "".
func (s *Service) FindRetirementBlocker(ctx context.Context, set clustermap.SetID) (string, error) {
	if !s.hasTier("") { // no version is tiered, and no scrub advances
		return "", nil
	}
	// One read, so that a scrub cannot add an entry and end between two.
	properties, err := s.config.Reports.ListProperties(ctx, set, scrubPropertyPrefix)
	var requestID string
	var state scrubState
	for _, property := range properties {
		switch {
		case strings.HasPrefix(property.Name, lostPropertyPrefix):
			return "its entries of `poolstore tier lost` have not reached the new owners", nil
		case property.Name == scrubRequestProperty:
			err = errors.Join(err, codec.DecodeJSON(property.Value, &requestID))
		case property.Name == scrubProgressProperty:
			err = errors.Join(err, codec.DecodeJSON(property.Value, &state))
		}
	}
	if err == nil && (state.isRunning() || requestID != state.RequestID) {
		return "its scrub of remote objects has not ended", nil
	}
	return "", err
}
