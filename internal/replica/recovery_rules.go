package replica

import (
	"cmp"
	"fmt"
	"maps"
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
// Beyond that, commit_mark.go still detects the loss of all but the last seconds.
//
// Only a lost voter, a failed drive and an evicted node, which count against the fault model, are
// not waited for. A replica that lacks a resource has lost nothing: it answers
// from its log if it can read that, and is otherwise absent.

// recoveryFloor bounds what a replica may have promised before its restart. It
// votes only in terms above term, and only for logs that are not behind last.
type recoveryFloor struct {
	term uint64
	last position
}

// poll holds the reports that were collected in one round, the local one included.
type poll struct {
	self           report
	reports        map[clustermap.NodeID]report // of the replicas that run
	stoppedReports map[clustermap.NodeID]report
	corruptNodes   []clustermap.NodeID
	// nodesWithoutDrive have answered, but their replica's drive has failed or is gone with the node's identity.
	// Evicted and removed nodes are among them.
	nodesWithoutDrive []clustermap.NodeID
	// possibleVoters may have been given a vote that no reported membership shows.
	possibleVoters []clustermap.NodeID
}

func (p poll) listAllReports() []report {
	return slices.AppendSeq(slices.Collect(maps.Values(p.reports)), maps.Values(p.stoppedReports))
}

// getMembership returns the newest membership that any replica has reported.
func (p poll) getMembership() membership {
	newest := p.self.Membership
	for _, r := range p.listAllReports() {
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
	floor              recoveryFloor
	bestID             uint64                // a running voter whose log is floor.last, or zero
	generation         uint64                // of that log
	commit             clustermap.CommitMark // the latest that any replica or witness has seen
	quorum             int
	runningCount       int // voters that run and answered with their ID, the local one included
	restoredDriveCount int // those of them with IsDriveRestored
	// The nodes of the other voters:
	stopped []clustermap.NodeID // answered from the log, and cannot run
	absent  []clustermap.NodeID // did not answer
	failed  []clustermap.NodeID // answered that the drive has failed or is missing
	lost    []clustermap.NodeID // answered with another ID, or that the replica is corrupt
	// unknown has the poll's other possibleVoters that reported no log. Theirs may be the newest.
	unknown []clustermap.NodeID
}

func (p poll) summarizeColdStart() coldStart {
	members := p.getMembership()
	summary := coldStart{quorum: members.getQuorum(), generation: members.Generation}
	for _, r := range p.listAllReports() {
		summary.floor.term = max(summary.floor.term, r.Term)
		// After an override, a replica without a log may hold the state of an earlier generation.
		if r.Membership.Generation == members.Generation && (r.Last.Index > 0 || members.Generation == 1) {
			summary.commit.Advance(clustermap.CommitMark{Generation: members.Generation, Index: r.Commit})
		}
		summary.commit.Advance(r.StoredCommit)
	}
	var bestStopped position
	for _, id := range members.Voters {
		node := getNode(id)
		switch r, isRunning := p.reports[node]; {
		case r.ID == id:
			summary.runningCount++
			if r.IsDriveRestored {
				summary.restoredDriveCount++
			}
			if summary.floor.last.isBehind(r.Last) {
				summary.floor.last, summary.bestID = r.Last, id
			}
		case p.stoppedReports[node].ID == id:
			summary.stopped = append(summary.stopped, node)
			if last := p.stoppedReports[node].Last; bestStopped.isBehind(last) {
				bestStopped = last
			}
		case isRunning || p.stoppedReports[node].IsStopped || slices.Contains(p.corruptNodes, node):
			summary.lost = append(summary.lost, node)
		case slices.Contains(p.nodesWithoutDrive, node):
			summary.failed = append(summary.failed, node)
		default:
			summary.absent = append(summary.absent, node)
		}
	}
	if summary.floor.last.isBehind(bestStopped) {
		summary.floor.last, summary.bestID = bestStopped, 0
	}
	summary.unknown = slices.DeleteFunc(slices.Clone(p.possibleVoters), func(node clustermap.NodeID) bool {
		return slices.Contains(getNodes(members.Voters), node) || slices.Contains(p.corruptNodes, node) ||
			p.reports[node].ID != 0 || p.stoppedReports[node].IsStopped
	})
	return summary
}

// getLostQuorumReason is getWaitReason for a recovered replica, which waits only if Raft itself has no quorum.
func (c coldStart) getLostQuorumReason() string {
	if c.runningCount >= c.quorum {
		return ""
	}
	return c.getWaitReason(true)
}

// getWaitReason returns why the cold rule is not satisfied, or the empty string.
func (c coldStart) getWaitReason(isGracePeriodOver bool) string {
	var awaited string
	switch {
	case len(c.absent) > 0:
		awaited = fmt.Sprintf("waiting for the voters on nodes %v", c.absent)
	case len(c.stopped) > 0:
		awaited = fmt.Sprintf("waiting for the voters on nodes %v, which are intact but cannot run", c.stopped)
	case len(c.failed) > 0:
		awaited = fmt.Sprintf("waiting for the voters on nodes %v, whose drives have failed or are missing", c.failed)
	case len(c.unknown) > 0:
		awaited = fmt.Sprintf("waiting for the replicas on nodes %v, which may have become voters", c.unknown)
	}
	switch {
	case c.isRolledBack():
		return c.describeRollback() + "; " + cmp.Or(awaited, overrideSuffix)
	case c.runningCount < c.quorum || c.bestID == 0 && len(c.stopped) > 0:
		return cmp.Or(awaited, fmt.Sprintf("the voters on nodes %v have lost their state; %s", c.lost, overrideSuffix))
	case len(c.absent) > 0 && (!isGracePeriodOver || c.runningCount+len(c.stopped) <= c.quorum):
		return awaited
	}
	return ""
}
