package replica

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// A disk that was rolled back cannot know it, so every restarted replica assumes
// that it has forgotten votes and acknowledgements. It stays silent until it has
// a floor that covers them, by one of two rules. models/recovery explores both.
//
// Warm: a quorum of other, recovered voters answers, and one of them leads in
// the highest of their terms. Any election in which a forgotten vote counted is
// visible in those terms. Any forgotten acknowledgement that can still count is
// in that leader's log.
//
// Cold: every voter answers or, after a grace period, a quorum of others. Their
// terms are raised first, so that no absent leader can commit with their help
// and a forgotten acknowledgement. Then the best of their logs holds every
// committed entry, unless a majority is lost, rolled back or absent.

// recoveryFloor bounds what a replica may have promised before its restart. It
// votes only in terms above term, and only for logs that are not behind last.
type recoveryFloor struct {
	term uint64
	last position
}

// poll holds the reports that were collected in one round, the local one included.
type poll struct {
	self    report
	reports map[clustermap.NodeID]report
	// nodesWithoutReplica have answered, but their replica has failed or is gone with the node's identity.
	nodesWithoutReplica []clustermap.NodeID
}

// getMembership returns the newest membership that any replica has reported.
func (p poll) getMembership() membership {
	newest := p.self.Membership
	for _, r := range p.reports {
		if r.Membership.isNewerThan(newest) {
			newest = r.Membership
		}
	}
	return newest
}

// getRecoveredVoters returns the reports of the recovered voters other than the local replica.
func (p poll) getRecoveredVoters() []report {
	var recovered []report
	for _, id := range p.getMembership().Voters {
		if r := p.reports[getNode(id)]; r.ID == id && r.IsRecovered && id != p.self.ID {
			recovered = append(recovered, r)
		}
	}
	return recovered
}

// findConfirmedLeader applies the warm rule.
func (p poll) findConfirmedLeader() (leader report, found bool) {
	recovered := p.getRecoveredVoters()
	for _, r := range recovered {
		if r.Term > leader.Term || r.Term == leader.Term && r.IsLeader {
			leader = r
		}
	}
	return leader, leader.IsLeader && len(recovered) >= p.getMembership().getQuorum()
}

// coldStart summarizes the voters' reports for the cold rule.
type coldStart struct {
	floor        recoveryFloor
	bestID       uint64 // the voter whose log is floor.last
	commit       uint64 // the highest commit index that any replica has seen
	quorum       int
	presentCount int                 // voters that answered with their ID, the local one included
	absent       []clustermap.NodeID // nodes of voters that did not answer
	lost         []clustermap.NodeID // nodes of voters that answered with another ID or none
}

func (p poll) summarizeColdStart() coldStart {
	members := p.getMembership()
	summary := coldStart{quorum: members.getQuorum()}
	for _, r := range p.reports {
		summary.floor.term = max(summary.floor.term, r.Term)
		// After an override, a replica without a log may hold the state of an earlier generation.
		if r.Membership.Generation == members.Generation && (r.Last.Index > 0 || members.Generation == 1) {
			summary.commit = max(summary.commit, r.Commit)
		}
	}
	for _, id := range members.Voters {
		switch r, answered := p.reports[getNode(id)]; {
		case !answered && !slices.Contains(p.nodesWithoutReplica, getNode(id)):
			summary.absent = append(summary.absent, getNode(id))
		case r.ID != id:
			summary.lost = append(summary.lost, getNode(id))
		default:
			summary.presentCount++
			if summary.floor.last.isBehind(r.Last) {
				summary.floor.last, summary.bestID = r.Last, id
			}
		}
	}
	return summary
}

// getWaitReason returns why the cold rule is not satisfied, or the empty string.
func (c coldStart) getWaitReason(isGracePeriodOver bool) string {
	switch {
	case len(c.absent) > 0 && (!isGracePeriodOver || c.presentCount <= c.quorum):
		return fmt.Sprintf("waiting for the voters on nodes %v", c.absent)
	case c.presentCount < c.quorum:
		return fmt.Sprintf("the voters on nodes %v have lost their state; an override is required", c.lost)
	case c.floor.last.Index < c.commit:
		return fmt.Sprintf("the best log ends at index %d, but index %d was committed; an override is required",
			c.floor.last.Index, c.commit)
	}
	return ""
}
