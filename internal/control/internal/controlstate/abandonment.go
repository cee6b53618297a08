package controlstate

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The commands that give up lost sets. They need format version 5 and the cluster secret.
const (
	KindSetAbandon  OperationKind = "set abandon"
	KindPoolAbandon OperationKind = "pool abandon"
)

// IsAbandonment reports whether k gives up sets.
func (k OperationKind) IsAbandonment() bool { return k == KindSetAbandon || k == KindPoolAbandon }

// AbandonmentTargets names what `set abandon` or `pool abandon` gives up.
type AbandonmentTargets struct {
	Sets  []clustermap.SetID `json:"sets,omitempty"`
	Pools []string           `json:"pools,omitempty"`
	// Evict names further dead nodes. They could not acknowledge the command, nor be evicted before it.
	Evict []string `json:"evict,omitempty"`
}

// AbandonedVersions is the part of a run's Total that was on abandoned sets, as far as the last reports show it.
type AbandonedVersions struct {
	Sets      []clustermap.SetID       `json:"Sets"`
	Moved     clustermap.VersionCounts `json:"Moved,omitzero"`     // to those sets
	Remaining clustermap.VersionCounts `json:"Remaining,omitzero"` // on those sets
}

// recordAbandonments follows the activation of a map that has abandoned sets. The logged handoffs may depend
// on those, so they are dropped, and derived again from the other sets.
func (s *State) recordAbandonments() {
	s.Handoffs, s.AreHandoffsLost = nil, true
	s.updateLastRun(func(run *RunRecord) {
		if run.State == RunCompleted {
			return
		}
		for _, abandonment := range s.Map.Abandonments {
			if abandonment.Epoch == s.Map.Epoch {
				run.Abandoned.Sets = append(slices.Clip(run.Abandoned.Sets), abandonment.Set)
			}
		}
		run.countAbandonedVersions()
	})
}

// countAbandonedVersions updates r.Abandoned. An abandoned target's last report is seconds older than its loss,
// so whatever the sources have moved and no other target has received counts as well.
func (r *RunRecord) countAbandonedVersions() {
	if len(r.Abandoned.Sets) == 0 {
		return
	}
	var remaining, received clustermap.VersionCounts
	for _, set := range r.Abandoned.Sets {
		remaining.Add(r.Reports[set].Remaining)
		received.Add(r.Reports[set].Received)
	}
	if r.Total.IsReceivedCounted {
		received.Add(r.Total.Moved.GetExcess(r.Total.Received))
	}
	r.Abandoned.Moved, r.Abandoned.Remaining = getMinimumCounts(received, r.Total.Moved), remaining
}

// subtractAbandoned moves the abandoned versions of run from a.Moved and a.Remaining to a.Abandoned.
func (a RunAccount) subtractAbandoned(run *RunRecord) RunAccount {
	moved, remaining := clustermap.VersionCounts(a.Moved), clustermap.VersionCounts(a.Remaining)
	abandoned := getMinimumCounts(run.Abandoned.Moved, moved)
	moved.Subtract(abandoned)
	remaining.Subtract(run.Abandoned.Remaining)
	abandoned.Add(run.Abandoned.Remaining)
	a.Moved, a.Remaining, a.Abandoned, a.AbandonedSets = Counts(moved), Counts(remaining), Counts(abandoned), run.Abandoned.Sets
	return a
}
