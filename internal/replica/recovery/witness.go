package recovery

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// DriveMarks are the marks that a replica's own node stores.
type DriveMarks struct {
	// Stored is on the hard disk, outside the replica's directory.
	Stored clustermap.CommitMark
	// Mirrored is a copy of an earlier Stored, beside the log. It is zero if both are on one device.
	Mirrored clustermap.CommitMark
}

// IsDriveRestored reports whether the hard disk has an older mark than it once stored. That ends with the next mark.
func (m DriveMarks) IsDriveRestored() bool {
	return m.Stored.Index > 0 && m.Stored.IsBehind(m.Mirrored)
}

// WitnessPoll holds one round of answers from a set's witnesses. In its zero value, none has answered.
type WitnessPoll struct {
	Control *ControlReply // nil unless a control quorum has answered
	Sets    []WitnessSet  // one of each other pool
}

// ControlReply is the control group's answer.
type ControlReply struct {
	Mark clustermap.CommitMark `json:"Mark"`
	// IsCurrent means that the present control leader has read Mark from the set, and has tried to poll it ever since.
	// If no relay reached the set while it ran on, Mark is old all the same, and only the pools that answer protect it.
	IsCurrent bool `json:"IsCurrent"`
}

// WitnessSet holds the answers of the voters of a set in another pool.
type WitnessSet struct {
	Name       string
	VoterCount int
	Replies    []WitnessReply
}

// WitnessReply is the answer of one voter of a WitnessSet. A zero Mark means that it has never had one.
type WitnessReply struct {
	Mark     clustermap.CommitMark `json:"Mark"`
	IsLeader bool                  `json:"IsLeader"`
}

// ListMarks returns every mark in the answers, including those of a WitnessSet that lacks a majority.
func (w WitnessPoll) ListMarks() (marks []clustermap.CommitMark) {
	if w.Control != nil {
		marks = append(marks, w.Control.Mark)
	}
	for _, set := range w.Sets {
		for _, reply := range set.Replies {
			marks = append(marks, reply.Mark)
		}
	}
	return marks
}

// listAwaited returns the names of the witnesses that a cold start must still hear.
func (w WitnessPoll) listAwaited() (names []string) {
	if w.Control == nil {
		names = append(names, "the control group")
	} else if w.Control.IsCurrent {
		return nil
	}
	for _, set := range w.Sets {
		hasLeaderReplied := slices.ContainsFunc(set.Replies, func(reply WitnessReply) bool { return reply.IsLeader })
		if !hasLeaderReplied && len(set.Replies) <= set.VoterCount/2 {
			names = append(names, set.Name)
		}
	}
	return names
}

// History identifies the entries that a replica has applied. Copies of one catalog differ in it from their first cold start on.
type History struct {
	Generation   uint64                   `json:"Generation"`
	AppliedIndex uint64                   `json:"AppliedIndex"`
	Skips        clustermap.PositionSkips `json:"Skips,omitempty"` // at least as new as AppliedIndex
}

// Contradicts reports whether mark is from another history. It is false until mark.Index is applied.
func (h History) Contradicts(mark clustermap.CommitMark) bool {
	return h.Generation == mark.Generation && h.AppliedIndex >= mark.Index && h.Skips.ContradictsMark(mark)
}

// IsMarkMissing reports whether a set lacks the entries of mark. summary must be from a linearizable read that began after mark was taken.
func IsMarkMissing(summary clustermap.SetSummary, mark clustermap.CommitMark) bool {
	applied := clustermap.CommitMark{Generation: summary.Generation, Index: summary.AppliedIndex}
	history := History{Generation: summary.Generation, AppliedIndex: summary.AppliedIndex, Skips: summary.PositionSkips}
	return summary.Generation != 0 && (applied.IsBehind(mark) || history.Contradicts(mark))
}
