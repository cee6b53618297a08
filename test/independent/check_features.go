package main

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"
)

// checkAccess requires that each probe was decided by the policy and the key of its time.
func checkAccess(operations []*operation) (found violations) {
	for _, o := range operations {
		if o.isProbe() && !o.isUnknown() && (o.Status == http.StatusForbidden) != (o.Kind == kindDenied) {
			found.addf("access", o.Key, "%s", o)
		}
	}
	return found
}

// checkExits reports the servers that have ended by themselves.
func checkExits(marks []*outageMark) (found violations) {
	for _, mark := range marks {
		if mark.Fault == faultExit {
			found.addf("server-exited", "", "%s at %d", mark.Node, mark.Time)
		}
	}
	return found
}

// change identifies the creation or the removal of a version.
type change struct {
	key, versionID string
	isRemoval      bool
}

// checkNotifications requires an event for each acknowledged change of a watched bucket, and a request for each event.
// A change has one sequencer, which is above that of every change of its key that was acknowledged before it was sent.
func checkNotifications(h *history) (found violations) {
	if h.watchTime == 0 {
		return nil
	}
	sequencers := map[change]string{}
	for _, n := range h.notifications {
		c := change{n.Key, n.VersionID, n.Name == "ObjectRemoved:Delete"}
		if previous := sequencers[c]; previous != "" && previous != n.Sequencer && n.VersionID != nullID && !h.mayRepeatChange(c) {
			found.addf("duplicate-event", n.Key, "%+v also has the sequencer %s", n, previous)
		}
		sequencers[c] = n.Sequencer
	}
	requests, unknownCounts := map[change]*operation{}, map[string]int{}
	creations := map[string][]*operation{}
	for _, o := range h.operations {
		bucket, _, _ := strings.Cut(o.Key, "/")
		if o.Start < h.watchTime || o.IsReplica || !o.mayHaveApplied() || o.isUpdate() || !slices.Contains(watchedBuckets, bucket) {
			continue
		}
		c := change{o.Key, cmp.Or(o.VersionID, o.Received.ID), o.Kind == kindDeleteVersion}
		requests[c] = o
		// A delete of a version that is already gone fires nothing, but then an earlier one has. The null version may never have existed.
		switch {
		case o.isUnknown() && !c.isRemoval:
			unknownCounts[o.Key]++
		case o.isUnknown() || c.versionID == nullID:
		case sequencers[c] == "" && h.mayLackEvent(o):
		case sequencers[c] == "":
			found.addf("missing-event", o.Key, "%s", o)
		case !c.isRemoval:
			creations[o.Key] = append(creations[o.Key], o)
		}
	}
	for c := range sequencers {
		if requests[c] != nil {
			continue
		}
		if unknownCounts[c.key]--; c.isRemoval || unknownCounts[c.key] < 0 {
			found.addf("unexpected-event", c.key, "no request explains %+v", c)
		}
	}
	for key, writes := range creations {
		getSequencer := func(o *operation) string { return sequencers[change{key, o.Received.ID, false}] }
		slices.SortFunc(writes, func(a, b *operation) int { return strings.Compare(getSequencer(b), getSequencer(a)) })
		newerEnd := int64(math.MaxInt64)
		for _, o := range writes {
			if o.Start > newerEnd {
				found.addf("event-order", key, "an earlier change has a higher sequencer than %s of %s", getSequencer(o), o)
			}
			newerEnd = min(newerEnd, o.End)
		}
	}
	return found
}
