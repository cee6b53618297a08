package main

import (
	"math"
	"slices"
)

// lifetime bounds when one written version existed.
type lifetime struct {
	version
	write *operation
	// The version was removed no earlier than earliestRemoval and no later than latestRemoval.
	earliestRemoval, latestRemoval int64
}

// matchesListed reports whether listed can be v. An empty v.ID matches any ID but null.
func (v version) matchesListed(listed version) bool {
	return (v.ID == listed.ID || v.ID == "" && listed.ID != nullID) && v.IsMarker == listed.IsMarker && v.ETag == listed.ETag && v.Size == listed.Size
}

// getRemovedID returns the ID of the version that o, if applied, deletes or replaces.
func (o *operation) getRemovedID() (string, bool) {
	if o.Kind == kindDeleteVersion {
		return o.VersionID, true
	}
	return nullID, o.Versioning != versioningEnabled && (o.isUpload() || o.Kind == kindDelete)
}

func (o *operation) removesVersion(id string) bool {
	removedID, ok := o.getRemovedID()
	return ok && removedID == id
}

// computeLifetimes ends no lifetime with a removal for which mayBeLost returns true.
func computeLifetimes(operations []*operation, mayBeLost func(removal *operation) bool) []lifetime {
	removals := map[string][]*operation{}
	for _, o := range operations {
		if id, ok := o.getRemovedID(); ok && o.mayHaveApplied() {
			removals[id] = append(removals[id], o)
		}
	}
	var lifetimes []lifetime
	for _, write := range operations {
		created, ok := write.getCreatedVersion()
		if !ok || !write.mayHaveApplied() {
			continue
		}
		l := lifetime{created, write, math.MaxInt64, math.MaxInt64}
		for _, o := range removals[created.ID] {
			if o == write || o.getDeadline() < write.Start {
				continue
			}
			l.earliestRemoval = min(l.earliestRemoval, o.Start)
			if o.Start > write.getDeadline() && !mayBeLost(o) {
				l.latestRemoval = min(l.latestRemoval, o.getDeadline())
			}
		}
		lifetimes = append(lifetimes, l)
	}
	return lifetimes
}

// checkListings checks one key's version listings. A listing is not a snapshot, so each version is
// judged by itself: it must appear if it existed throughout, and must not if it existed at no time.
func checkListings(operations []*operation) (found violations) {
	lifetimes := computeLifetimes(operations, func(*operation) bool { return false })
	precedes := map[[2]string]bool{}
	for _, o := range operations {
		if o.Kind != kindListVersions {
			continue
		}
		found = append(found, checkListing(o, lifetimes)...)
		for index := 1; index < len(o.Entries); index++ {
			newer, older := o.Entries[index-1].ID, o.Entries[index].ID
			if newer != nullID && older != nullID && precedes[[2]string{older, newer}] {
				found.addf("version-order", o.Key, "listings disagree on the order of %s and %s", newer, older)
			}
			precedes[[2]string{newer, older}] = true
		}
	}
	return found
}

func (o *operation) isWriteDuring(other *operation) bool {
	return o.mayHaveApplied() && o.Start <= other.End && o.End >= other.Start
}

func checkListing(o *operation, lifetimes []lifetime) (found violations) {
	isListed := map[string]bool{}
	newerDeadline := int64(math.MaxInt64) // the earliest deadline of the writes listed so far
	hasNewerVersion := false              // a version listed so far certainly still existed at o.End
	for index, listed := range o.Entries {
		if isListed[listed.ID] {
			found.addf("duplicate-version", o.Key, "the listing at %d repeats %s", o.Start, listed.ID)
		}
		isListed[listed.ID] = true
		// Each page is a request of its own: its first entry is latest if all above it were deleted meanwhile.
		if index > 0 && listed.IsLatest && (hasNewerVersion || !o.Entries[index-1].EndsPage) {
			found.addf("latest-flag", o.Key, "the listing at %d marks %s at index %d as latest", o.Start, listed.ID, index)
		}
		start, deadline, earliestRemoval := int64(math.MaxInt64), int64(0), int64(math.MaxInt64)
		for _, l := range lifetimes {
			if l.matchesListed(listed.version) && l.write.Start <= o.End && l.latestRemoval >= o.Start {
				start, deadline = min(start, l.write.Start), max(deadline, l.write.getDeadline())
				earliestRemoval = min(earliestRemoval, l.earliestRemoval)
			}
		}
		hasNewerVersion = hasNewerVersion || earliestRemoval > o.End
		if deadline == 0 {
			found.addf("unexpected-version", o.Key, "the listing at %d has %+v, which was deleted or never written", o.Start, listed.version)
			continue
		}
		if start > newerDeadline {
			found.addf("version-order", o.Key, "the listing at %d has %s below a version that was acknowledged before it was sent", o.Start, listed.ID)
		}
		newerDeadline = min(newerDeadline, deadline)
	}
	for _, l := range lifetimes {
		existedThroughout := l.write.getDeadline() < o.Start && l.earliestRemoval > o.End
		if existedThroughout && !slices.ContainsFunc(o.Entries, func(e entry) bool { return l.matchesListed(e.version) }) {
			found.addf("lost-version", o.Key, "the listing at %d lacks %+v", o.Start, l.version)
		}
	}
	return found
}
