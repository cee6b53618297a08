package recovery

import (
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Report is a replica's answer to a poll.
type Report struct {
	ID           uint64     `json:"ID"`
	Term         uint64     `json:"Term"`
	Last         Position   `json:"Last"`
	Commit       uint64     `json:"Commit"` // the highest index that the replica knows to be committed
	Membership   Membership `json:"Membership"`
	IsRecovered  bool       `json:"IsRecovered"`
	IsLeader     bool       `json:"IsLeader"`
	IsOverridden bool       `json:"IsOverridden"`
	// LoggedVersion is the version of the log's last entry that changes the voters, if that is newer than Membership, or else zero.
	LoggedVersion uint64 `json:"LoggedVersion,omitempty"`
	// LoggedPromotion is the learner that this entry makes a voter, or zero.
	LoggedPromotion uint64 `json:"LoggedPromotion,omitempty"`
	// IsRestoring means that Membership comes from a snapshot which the replica has not stored yet.
	IsRestoring bool `json:"IsRestoring,omitempty"`
	// IsStopped means that the replica does not run. The report is from its log, and its term was not raised.
	IsStopped bool `json:"IsStopped,omitempty"`
	// MayRecoverAsLearner is always set. A leader of the release with format version 4 needs it to add the replica after an override.
	MayRecoverAsLearner bool `json:"MayRecoverAsLearner,omitempty"`
	// ServesOverride is unset in that release, which takes overrides only as a field of a poll.
	ServesOverride bool `json:"ServesOverride,omitempty"`
	// Fork is that of the highest generation of which the replica's process has heard one.
	Fork Fork `json:"Fork,omitzero"`
	// StoredCommit is DriveMarks.Stored.
	StoredCommit clustermap.CommitMark `json:"StoredCommit,omitzero"`
	// IsDriveRestored is from DriveMarks.
	IsDriveRestored bool `json:"IsDriveRestored,omitempty"`
	// TermStarts has the first retained entry of each of the log's last terms, in log order.
	TermStarts []Position `json:"TermStarts,omitempty"`
	// History is zero for a replica without a log, and for a state machine that keeps none.
	History History `json:"History,omitzero"`
	// IsLogUnconfirmed is set only by the release of format version 4, which serves before it has heard the witnesses.
	IsLogUnconfirmed bool `json:"IsLogUnconfirmed,omitempty"`

	Fenced []clustermap.NodeID `json:"-"` // only in the local replica's report
}

// getTerm returns the term of the log's entry at index, or zero if it is unknown.
func (r Report) getTerm(index uint64) uint64 {
	for _, start := range slices.Backward(r.TermStarts) {
		if start.Index <= index && index <= r.Last.Index {
			return start.Term
		}
	}
	return 0
}

// CommittedEntry is the last entry that a replica knows to be committed. Its Term is zero if that is unknown.
type CommittedEntry struct {
	Generation uint64 `json:"Generation"`
	Term       uint64 `json:"Term"`
	Index      uint64 `json:"Index"`
}

// getCommittedEntry returns zero during a restore, when the log may be from another generation than the membership.
func (r Report) getCommittedEntry() CommittedEntry {
	if r.IsRestoring {
		return CommittedEntry{}
	}
	return CommittedEntry{Generation: r.Membership.Generation, Term: r.getTerm(r.Commit), Index: r.Commit}
}

// Floor bounds what a replica may have promised before its restart. It
// votes only in terms above Term, and only for logs that are not behind Last.
type Floor struct {
	Term uint64
	Last Position
}

// Poll holds the reports that were collected in one round, the local one included.
type Poll struct {
	Self           Report
	Reports        map[clustermap.NodeID]Report // of the replicas that run
	StoppedReports map[clustermap.NodeID]Report
	CorruptNodes   []clustermap.NodeID
	// NodesWithoutDrive have answered, but their replica's drive has failed or is gone with the node's identity.
	// Evicted and removed nodes are among them.
	NodesWithoutDrive []clustermap.NodeID
	// PossibleVoters may have been given a vote that no reported membership shows.
	PossibleVoters []clustermap.NodeID
}

func (p Poll) listAllReports() []Report {
	return slices.AppendSeq(slices.Collect(maps.Values(p.Reports)), maps.Values(p.StoppedReports))
}

// GetMembership returns the newest membership that any replica has reported.
func (p Poll) GetMembership() Membership {
	newest := p.Self.Membership
	for _, r := range p.listAllReports() {
		if r.Membership.IsNewerThan(newest) {
			newest = r.Membership
		}
	}
	return newest
}

// GetRecoveredVoters returns the reports of the recovered voters other than the local replica.
func (p Poll) GetRecoveredVoters() []Report {
	var recovered []Report
	for _, id := range p.GetMembership().Voters {
		if r := p.Reports[GetNode(id)]; r.ID == id && r.IsRecovered && id != p.Self.ID {
			recovered = append(recovered, r)
		}
	}
	return recovered
}

// getRequiredCount returns the number of other voters that include one of every quorum that the local replica was in.
//
// That is n-q+1 for the quorums of the newest membership. A replica may also act in the previous or the next one, which has
// one voter more or fewer. For an odd n the same number covers both. For an even n it takes one more, unless both are ruled out:
// the previous one by IsSettled, and the next one because a quorum, and so a respondent, would have logged it.
func (p Poll) getRequiredCount() int {
	members := p.GetMembership()
	if members.IsSettled && !p.isChanging() {
		return len(members.Voters) - members.GetQuorum() + 1
	}
	return members.GetQuorum()
}

// isChanging reports whether a log has later voters than any replica has applied.
func (p Poll) isChanging() bool {
	version := p.GetMembership().Version
	return slices.ContainsFunc(p.listAllReports(), func(r Report) bool { return r.LoggedVersion > version })
}

// countPromotedLearners returns 1 if the only logged change promotes a learner that can be the further answer of
// getRequiredCount, and otherwise 0. With that learner, the respondents include one of every quorum of both memberships.
// Its log must not be ahead of best, the voters' best one, because it could not be elected to supply the rest.
func (p Poll) countPromotedLearners(best Position) int {
	members, promotedID := p.GetMembership(), uint64(0)
	for _, r := range p.listAllReports() {
		if r.LoggedVersion <= members.Version {
			continue
		}
		if r.LoggedVersion != members.Version+1 || r.LoggedPromotion == 0 || promotedID != 0 && promotedID != r.LoggedPromotion {
			return 0
		}
		promotedID = r.LoggedPromotion
	}
	if r := p.Reports[GetNode(promotedID)]; promotedID == 0 || !members.IsSettled || len(members.Voters)%2 != 0 ||
		r.ID != promotedID || best.IsBehind(r.Last) {
		return 0
	}
	return 1
}

// FindConfirmedLeader applies the warm rule.
func (p Poll) FindConfirmedLeader() (leader Report, found bool) {
	recovered := p.GetRecoveredVoters()
	for _, r := range recovered {
		if r.Term > leader.Term || r.Term == leader.Term && r.IsLeader {
			leader = r
		}
	}
	return leader, leader.IsLeader && len(recovered) >= p.getRequiredCount()
}

// ListHistories returns the History of every replica that runs.
func (p Poll) ListHistories() (histories []History) {
	for _, r := range p.Reports {
		histories = append(histories, r.History)
	}
	return histories
}
