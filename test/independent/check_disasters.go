package main

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"
)

// Kinds of disaster.
const (
	disasterAbandonment = "abandonment"
	disasterPromotion   = "forced promotion"
	disasterRestore     = "restore"
	disasterOverride    = "override"
	disasterDamage      = "damaged body"
)

// versionName identifies a version as the CLI does.
type versionName struct {
	Bucket, Key string
	VersionID   string `json:"version_id"` // empty for a part of an upload
}

func (n versionName) getPath() string { return n.Bucket + "/" + n.Key }

// disaster is a fault outside the fault model, with the procedure that has followed it. Times are Unix microseconds.
//
// From Start, the keys that it affects may lose changes. Before End, an audit without concurrent requests has read their *baseline*.
// The baseline must be explained by the requests before it, and all rules apply to the requests after it.
type disaster struct {
	Kind       string
	Start, End int64
	// A change can be lost only if its request overlapped this interval.
	FirstLossTime, LastLossTime int64

	Prefixes       []string        `json:",omitempty"` // of the affected keys
	UnaffectedKeys map[string]bool `json:",omitempty"` // exceptions to Prefixes
	LostVersions   []versionName   `json:",omitempty"` // what the cluster has reported or quarantined
	LostBodies     []versionName   `json:",omitempty"`
	Pool           string          `json:",omitempty"` // set if the whole pool is gone
	// HasOverriddenControl means that the history of commands and the runs' reports may have lost entries.
	HasOverriddenControl bool `json:",omitempty"`
}

func (d *disaster) affectsKey(key string) bool {
	return !d.UnaffectedKeys[key] && slices.ContainsFunc(d.Prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (d *disaster) overlapsOperation(o *operation) bool { return o.End >= d.Start && o.Start <= d.End }

func (d *disaster) canLoseChange(o *operation) bool {
	return o.getDeadline() >= d.FirstLossTime && o.Start <= d.LastLossTime && (d.Kind != disasterPromotion || !o.IsReplica)
}

// lacksBody reports whether o has failed like a read of a body that is lost or damaged.
func (o *operation) lacksBody() bool {
	return (o.Kind == kindGet || o.Kind == kindCopySource) && (o.Error == "InvalidObjectState" || o.isFailure())
}

// listLostBodies returns the IDs, by key, of the versions whose GET may fail. That includes a tiered version whose delete may be lost.
func (h *history) listLostBodies() map[string][]string {
	lostIDs := map[string][]string{}
	for _, d := range h.disasters {
		for _, name := range d.LostBodies {
			lostIDs[name.getPath()] = append(lostIDs[name.getPath()], name.VersionID)
		}
		for _, o := range h.operations {
			if d.Kind != disasterAbandonment || !o.mayHaveApplied() || !d.canLoseChange(o) || !strings.Contains(o.Key, "/"+tieredPrefix) || !d.affectsKey(o.Key) {
				continue
			}
			if id, ok := o.getRemovedID(); ok {
				lostIDs[o.Key] = append(lostIDs[o.Key], id)
			}
		}
	}
	return lostIDs
}

// excuseOperations removes the refusals and failures that a disaster justifies, and marks the reads of each baseline.
func (h *history) excuseOperations() {
	const maxUploadDuration = int64(time.Minute / time.Microsecond)
	lostIDs := h.listLostBodies()
	h.operations = slices.DeleteFunc(h.operations, func(o *operation) bool {
		if o.lacksBody() && len(lostIDs[o.Key]) > 0 && (o.VersionID == "" || slices.Contains(lostIDs[o.Key], o.VersionID)) {
			return true
		}
		for _, d := range h.disasters {
			if o.IsAudit && o.End <= d.End {
				o.IsAudit, o.isBaseline = false, true
			}
			isHeld := d.Kind != disasterPromotion && o.Kind == kindDeleteVersion && o.Status == http.StatusForbidden
			isDemoted := d.Kind == disasterPromotion && o.Error == "InvalidBucketState"
			isUploadLost := (o.Error == "NoSuchUpload" || o.Error == "InvalidPart") && d.affectsKey(o.Key)
			if (isHeld || isDemoted) && d.overlapsOperation(o) || isUploadLost && o.End >= d.Start && o.Start <= d.End+maxUploadDuration {
				return true
			}
		}
		return false
	})
}

// checkAcrossDisasters checks each part of one key's history between the disasters that affect it, and each baseline.
func checkAcrossDisasters(operations []*operation, disasters []*disaster) (found violations) {
	key, remaining := operations[0].Key, operations
	disasters = slices.DeleteFunc(slices.Clone(disasters), func(d *disaster) bool {
		return !d.affectsKey(key) || !slices.ContainsFunc(operations, func(o *operation) bool { return o.isWrite() && o.Start <= d.End })
	})
	for index, d := range disasters {
		before, baseline, after := d.splitOperations(remaining)
		if found = append(found, checkVersionLists(before, findListing(baseline))...); isExpiringKey(key) { // Its rules go on during the audit, so it has no baseline.
			return found
		}
		found = append(found, checkBaseline(key, baseline, operations, disasters[:index+1])...)
		remaining = slices.Concat(d.buildBaselineWrites(baseline), d.repeatLostRetentions(operations, baseline), after)
	}
	return append(found, checkVersionLists(remaining, nil)...)
}

// splitOperations omits the requests between d.Start and the baseline. A write that spans d.End has waited for the baseline's audit.
func (d *disaster) splitOperations(operations []*operation) (before, baseline, after []*operation) {
	for _, o := range operations {
		changed := *o
		switch {
		case o.End < d.Start:
			before = append(before, o)
		case o.Start > d.End:
			after = append(after, o)
		case o.isBaseline:
			baseline = append(baseline, o)
		case o.End > d.End && o.isWrite():
			changed.Start = d.End
			after = append(after, &changed)
		case o.Start < d.Start && o.mayHaveApplied():
			changed.Status = 0
			before = append(before, &changed)
		}
	}
	return before, baseline, after
}

func findListing(operations []*operation) *operation {
	if index := slices.IndexFunc(operations, func(o *operation) bool { return o.Kind == kindListVersions }); index >= 0 {
		return operations[index]
	}
	return nil
}

// readAttributes returns the listed versions with what the baseline's reads add, by ID. A version that was not read has no WriteID.
func readAttributes(baseline []*operation) map[string]version {
	versions, tags := map[string]version{}, map[string]string{}
	for _, o := range baseline {
		if o.isSuccess() && o.Error == "" && o.Kind == kindGetTag {
			tags[o.VersionID] = o.Received.Tag
		} else if o.isSuccess() && o.Error == "" && (o.Kind == kindGet || o.Kind == kindHead) {
			versions[o.VersionID] = o.Received
		}
	}
	for id, v := range versions {
		v.Tag = tags[id]
		versions[id] = v
	}
	return versions
}

// checkBaseline checks the listing and the reads after the last of disasters. A version may be missing, and a deleted one may have returned,
// only if a disaster can have lost that request. The cluster must also have named the missing version, unless a set was restored.
func checkBaseline(key string, baseline, operations []*operation, disasters []*disaster) (found violations) {
	listing := findListing(baseline)
	if listing == nil {
		found.addf("audit-missing", key, "the key was not listed after the %s", disasters[len(disasters)-1].Kind)
		return found
	}
	earlier := slices.DeleteFunc(slices.Clone(operations), func(o *operation) bool { return o.End > disasters[len(disasters)-1].End })
	lifetimes := computeLifetimes(earlier, func(removal *operation) bool {
		return slices.ContainsFunc(disasters, func(d *disaster) bool { return d.canLoseChange(removal) })
	})
	for _, d := range disasters {
		isNamed := map[string]bool{}
		for _, name := range d.LostVersions {
			if name.getPath() == key {
				isNamed[name.VersionID] = true
			}
		}
		for index, l := range lifetimes {
			if (isNamed[l.ID] || d.Kind == disasterRestore) && d.canLoseChange(l.write) {
				lifetimes[index].earliestRemoval = math.MinInt64
			}
		}
	}
	found = checkListing(listing, lifetimes)
	readVersions := readAttributes(baseline)
	for _, listed := range listing.Entries {
		read, isRead := readVersions[listed.ID]
		if !listed.IsMarker && (!isRead || !listed.matchesListed(read) || !slices.ContainsFunc(lifetimes, func(l lifetime) bool {
			return l.WriteID == read.WriteID && l.matchesListed(read) && (read.HasRetention || !l.HasRetention)
		})) {
			found.addf("unreadable-version", key, "the baseline lists %+v, and its read gave %+v", listed.version, read)
		}
	}
	return found
}

// buildBaselineWrites returns acknowledged writes that create the baseline in an empty key, before d.End.
func (d *disaster) buildBaselineWrites(baseline []*operation) (writes []*operation) {
	listing, readVersions := findListing(baseline), readAttributes(baseline)
	if listing == nil {
		return nil
	}
	for _, listed := range slices.Backward(listing.Entries) {
		startTime := d.Start + 2*int64(len(writes))
		o := &operation{
			Kind: kindPut, Key: listed.Key, Start: startTime, End: startTime + 1, Versioning: versioningEnabled,
			Sent: readVersions[listed.ID], Status: http.StatusOK, Received: listed.version,
		}
		if listed.IsMarker {
			o.Kind = kindDelete
		}
		if listed.ID == nullID {
			o.Versioning = versioningSuspended
		}
		writes = append(writes, o)
	}
	return writes
}

// repeatLostRetentions returns, with unknown outcomes, the retentions that the baseline lacks. The primary adopts those that its replica has.
func (d *disaster) repeatLostRetentions(operations, baseline []*operation) (repeated []*operation) {
	readVersions := readAttributes(baseline)
	for _, o := range operations {
		if read, isRead := readVersions[o.VersionID]; o.Kind == kindPutRetention && o.mayHaveApplied() && d.canLoseChange(o) && isRead && !read.HasRetention {
			repeated = append(repeated, &operation{Kind: o.Kind, Key: o.Key, VersionID: o.VersionID, Start: d.End, End: d.End})
		}
	}
	return repeated
}

// mayLackEvent reports whether a disaster can have lost o with its event, or the version that o deletes.
func (h *history) mayLackEvent(o *operation) bool {
	return slices.ContainsFunc(h.disasters, func(d *disaster) bool {
		return d.affectsKey(o.Key) && (o.Kind == kindDeleteVersion || d.Kind != disasterPromotion && d.canLoseChange(o))
	})
}

// mayRepeatChange reports whether c is the removal of a version that a disaster can have brought back.
func (h *history) mayRepeatChange(c change) bool {
	return c.isRemoval && slices.ContainsFunc(h.disasters, func(d *disaster) bool { return d.affectsKey(c.key) })
}

// findLastControlOverride returns the time before which the cluster's history of commands may be incomplete.
func (h *history) findLastControlOverride() (endTime int64) {
	for _, d := range h.disasters {
		if d.HasOverriddenControl {
			endTime = max(endTime, d.End)
		}
	}
	return endTime
}

// versionFailure is one element of the output of migrationFailures.
type versionFailure struct {
	versionName
	Kind     string
	UploadID string `json:"upload_id"`
}

func (c *command) parseFailures() (failures []versionFailure) {
	if c.Line != migrationFailures || json.Unmarshal([]byte(c.Output), &failures) != nil {
		return nil
	}
	return failures
}

// hasCorruption reports whether the scenario has corrupted devices between the two times.
func (h *history) hasCorruption(startTime, endTime int64) bool {
	return slices.ContainsFunc(h.marks, func(m *outageMark) bool {
		return m.Fault == faultCorruption && startTime <= m.Time && m.Time <= endTime
	})
}

// checkFailures requires a cause for each failed run and version: a body that the scenario has damaged beyond its parity is unreadable,
// and a target differs only if the scenario has corrupted devices during that run.
func checkFailures(h *history) (found violations) {
	damageTimes := map[versionName]int64{}
	for _, d := range h.disasters {
		for _, name := range d.LostBodies {
			damageTimes[name] = min(d.Start, cmp.Or(damageTimes[name], d.Start))
		}
	}
	var run runStatus
	for _, c := range h.commands {
		if status := c.parseOutput().Run; status.RunID != 0 {
			run = status
			hasDamage := slices.ContainsFunc(h.disasters, func(d *disaster) bool { return len(d.LostBodies) > 0 && d.Start < c.End })
			if run.State == "failed" && run.FailedVersions == 0 || run.FailedVersions > 0 && !hasDamage && !h.hasCorruption(run.StartTime.UnixMicro(), c.End) {
				found.addf("run-failed", "", "%q at %d: %+v", c.Line, c.Start, run)
			}
		}
		for _, failure := range c.parseFailures() {
			damageTime, isDamaged := damageTimes[failure.versionName]
			switch {
			case failure.Kind == failureUnreadable && isDamaged && damageTime < c.End:
			case failure.Kind == failureDiffers && h.hasCorruption(run.StartTime.UnixMicro(), c.End):
			default:
				found.addf("run-failed", failure.getPath(), "no injected damage explains %+v at %d", failure, c.Start)
			}
		}
	}
	return found
}
