package main

import (
	"cmp"
	"math"
	"net/http"
	"slices"
)

// versionSpan bounds when a version was created and removed, in Unix microseconds.
type versionSpan struct {
	version
	earliestCreation, latestCreation int64
	earliestRemoval, latestRemoval   int64
}

func (s *versionSpan) mayExistDuring(o *operation) bool {
	return s.earliestCreation <= o.End && s.latestRemoval >= o.Start
}

func (s *versionSpan) existsThroughout(o *operation) bool {
	return s.latestCreation < o.Start && s.earliestRemoval > o.End
}

// longHistory has the versions of a key that only gets unconditional writes, in a versioned bucket.
type longHistory struct {
	byID, byETag       map[string]*versionSpan
	unknownMarkerCount int
}

// latestRead is a reply that names the latest version, which is nil if the key had none.
type latestRead struct {
	*operation
	latest *versionSpan
}

func newLongHistory(operations []*operation) *longHistory {
	h := &longHistory{byID: map[string]*versionSpan{}, byETag: map[string]*versionSpan{}}
	for _, o := range operations {
		created, ok := o.getCreatedVersion()
		if !ok || !o.mayHaveApplied() {
			continue
		}
		span := &versionSpan{created, o.Start, o.getDeadline(), math.MaxInt64, math.MaxInt64}
		if created.ID != "" {
			h.byID[created.ID] = span
		}
		if !created.IsMarker {
			h.byETag[created.ETag] = span
		} else if created.ID == "" {
			h.unknownMarkerCount++
		}
	}
	for _, o := range operations {
		if span := h.byID[o.VersionID]; span != nil && o.Kind == kindDeleteVersion && o.mayHaveApplied() {
			span.earliestRemoval, span.latestRemoval = min(span.earliestRemoval, o.Start), min(span.latestRemoval, o.getDeadline())
		}
	}
	return h
}

// findVersion returns the version that o has observed, or nil if that cannot have existed.
// It gives the ID to a write with an unknown outcome, of which each explains one version.
func (h *longHistory) findVersion(o *operation, observed version) *versionSpan {
	span := h.byID[observed.ID]
	if span == nil && observed.IsMarker && h.unknownMarkerCount > 0 {
		h.unknownMarkerCount--
		span = &versionSpan{version{IsMarker: true}, 0, math.MaxInt64, math.MaxInt64, math.MaxInt64}
	}
	if span = cmp.Or(span, h.byETag[observed.ETag]); span == nil {
		return nil
	}
	if o.Kind == kindListLatest {
		observed.ID = span.ID
	}
	if observed.IsMarker {
		observed.ETag, observed.Size = "", 0
	}
	if !span.matchesListed(observed) || !span.mayExistDuring(o) || observed.WriteID != 0 && observed.WriteID != span.WriteID {
		return nil
	}
	if span.latestCreation = min(span.latestCreation, o.End); observed.ID != "" {
		span.ID, h.byID[observed.ID] = observed.ID, span
	}
	return span
}

// checkLongHistory checks a key in O(n log n) time, where the search of checkLinearizability would not end.
// Each rule is a necessary condition of linearizability.
func checkLongHistory(operations []*operation) (found violations) {
	h := newLongHistory(operations)
	var reads []latestRead
	var listings []*operation
	for _, o := range operations {
		switch named := h.byID[o.VersionID]; {
		case o.isUnknown() || o.isUpload() || o.Kind == kindDelete:
		case o.Kind == kindListVersions:
			listings = append(listings, o)
		case o.Kind == kindDeleteVersion: // The workload deletes a version once.
			if named != nil && o.Received.IsMarker != named.IsMarker {
				found.addf("delete-reply", o.Key, "%s", o)
			}
		case o.Kind == kindListLatest && len(o.Entries) == 0: // A marker or nothing is latest.
		case o.VersionID != "" && o.Status == http.StatusNotFound:
			if named != nil && named.existsThroughout(o) {
				found.addf("lost-version", o.Key, "%s", o)
			}
		case o.Status == http.StatusNotFound && !o.Received.IsMarker:
			reads = append(reads, latestRead{o, nil})
		default:
			observed := o.Received
			if o.Kind == kindListLatest {
				observed = o.Entries[0].version
			}
			if span := h.findVersion(o, observed); span == nil || o.VersionID != "" && o.VersionID != span.ID {
				found.addf("unexpected-version", o.Key, "the reply has a version that was deleted or never written: %s", o)
			} else if o.VersionID == "" {
				reads = append(reads, latestRead{o, span})
			}
		}
	}
	var previousRanks map[*versionSpan]int64
	for _, listing := range listings {
		ranks, listingViolations := h.checkListing(listing, previousRanks)
		found = slices.Concat(found, listingViolations, findStaleReads(reads, ranks, func(latest *versionSpan) (int64, bool) {
			rank, isListed := ranks[latest]
			return rank, isListed
		}))
		previousRanks = ranks
	}
	startTimes := map[*versionSpan]int64{}
	for _, span := range h.byID {
		startTimes[span] = span.earliestCreation
	}
	return append(found, findStaleReads(reads, startTimes, func(latest *versionSpan) (int64, bool) {
		if latest == nil {
			return -1, true
		}
		return latest.latestCreation, true
	})...)
}

// checkListing returns a rank for each listed version, which is higher for a newer one.
func (h *longHistory) checkListing(o *operation, previousRanks map[*versionSpan]int64) (ranks map[*versionSpan]int64, found violations) {
	ranks = map[*versionSpan]int64{}
	newerCreation, newerRank := int64(math.MaxInt64), int64(math.MaxInt64)
	for index, listed := range o.Entries {
		span := h.findVersion(o, listed.version)
		if _, isRepeated := ranks[span]; isRepeated {
			found.addf("duplicate-version", o.Key, "the listing at %d repeats %s", o.Start, listed.ID)
		}
		if span == nil {
			found.addf("unexpected-version", o.Key, "the listing at %d has %+v, which was deleted or never written", o.Start, listed.version)
			continue
		}
		ranks[span] = int64(-index)
		previousRank, wasListed := previousRanks[span]
		if span.earliestCreation > newerCreation || wasListed && previousRank > newerRank {
			found.addf("version-order", o.Key, "the listing at %d has %s below an older version", o.Start, listed.ID)
		}
		if newerCreation = min(newerCreation, span.latestCreation); wasListed {
			newerRank = previousRank
		}
	}
	for _, span := range h.byID {
		if _, isListed := ranks[span]; !isListed && span.existsThroughout(o) {
			found.addf("lost-version", o.Key, "the listing at %d lacks %+v", o.Start, span.version)
		}
	}
	return ranks, found
}

// findStaleReads reports each read throughout which a version existed whose rank is above the bound of the version that it returned.
// It passes through time, and keeps the created versions in a Fenwick tree by descending rank, with the one that is removed last in each node.
func findStaleReads(reads []latestRead, ranks map[*versionSpan]int64, getBound func(latest *versionSpan) (int64, bool)) (found violations) {
	byRank := make([]*versionSpan, 0, len(ranks))
	for span := range ranks {
		byRank = append(byRank, span)
	}
	slices.SortFunc(byRank, func(a, b *versionSpan) int { return cmp.Compare(ranks[b], ranks[a]) })
	uncreated := make([]int, len(byRank)) // indexes into byRank
	for index := range uncreated {
		uncreated[index] = index
	}
	slices.SortFunc(uncreated, func(a, b int) int { return cmp.Compare(byRank[a].latestCreation, byRank[b].latestCreation) })
	slices.SortFunc(reads, func(a, b latestRead) int { return cmp.Compare(a.Start, b.Start) })
	tree := make([]*versionSpan, len(byRank)+1)
	for _, read := range reads {
		for ; len(uncreated) > 0 && byRank[uncreated[0]].latestCreation < read.Start; uncreated = uncreated[1:] {
			for span, node := byRank[uncreated[0]], uncreated[0]+1; node < len(tree); node += node & -node {
				if tree[node] == nil || tree[node].earliestRemoval < span.earliestRemoval {
					tree[node] = span
				}
			}
		}
		bound, isKnown := getBound(read.latest)
		newerCount, _ := slices.BinarySearchFunc(byRank, bound, func(span *versionSpan, bound int64) int { return cmp.Compare(bound, ranks[span]) })
		for node := newerCount; isKnown && node > 0; node -= node & -node {
			if tree[node] != nil && tree[node].existsThroughout(read.operation) {
				found.addf("stale-read", read.Key, "the newer version %s existed throughout %s", tree[node].ID, read.operation)
				break
			}
		}
	}
	return found
}
