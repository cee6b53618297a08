package recovery

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// firstGeneration is that of a group which has had no override.
const firstGeneration = 1

// Summary summarizes the voters' reports for the cold rule.
type Summary struct {
	Floor              Floor
	BestID             uint64                // a running voter whose log is floor.Last, or zero
	Generation         uint64                // of that log
	Commit             clustermap.CommitMark // the latest that any replica or witness has seen
	Quorum             int
	RunningCount       int // voters that run and answered with their ID, the local one included
	RestoredDriveCount int // those of them with IsDriveRestored
	// The nodes of the other voters:
	Stopped []clustermap.NodeID // answered from the log, and cannot run
	Absent  []clustermap.NodeID // did not answer
	Failed  []clustermap.NodeID // answered that the drive has failed or is missing
	Lost    []clustermap.NodeID // answered with another ID, or that the replica is corrupt
	// Unknown has the poll's other possibleVoters that reported no log. Theirs may be the newest.
	Unknown []clustermap.NodeID

	bestStoppedNode clustermap.NodeID // of Stopped, with the best of their logs
	isContradicted  bool              // a mark or a replica's commit is from another history
}

// SummarizeColdStart classifies the voters of the newest membership, and finds their best log.
func (p Poll) SummarizeColdStart() Summary {
	members := p.GetMembership()
	summary := Summary{Quorum: members.GetQuorum(), Generation: members.Generation}
	for _, r := range p.listAllReports() {
		summary.Floor.Term = max(summary.Floor.Term, r.Term)
		// After an override, a replica without a log may hold the state of an earlier generation.
		if r.Membership.Generation == members.Generation && (r.Last.Index > 0 || members.Generation == 1) {
			summary.Commit.Advance(clustermap.CommitMark{Generation: members.Generation, Index: r.Commit})
		}
		summary.Commit.Advance(r.StoredCommit)
	}
	var bestStopped Position
	for _, id := range members.Voters {
		node := GetNode(id)
		switch r, isRunning := p.Reports[node]; {
		case r.ID == id:
			summary.RunningCount++
			if r.IsDriveRestored {
				summary.RestoredDriveCount++
			}
			if summary.Floor.Last.IsBehind(r.Last) {
				summary.Floor.Last, summary.BestID = r.Last, id
			}
		case p.StoppedReports[node].ID == id:
			summary.Stopped = append(summary.Stopped, node)
			if last := p.StoppedReports[node].Last; bestStopped.IsBehind(last) {
				bestStopped, summary.bestStoppedNode = last, node
			}
		case isRunning || p.StoppedReports[node].IsStopped || slices.Contains(p.CorruptNodes, node):
			summary.Lost = append(summary.Lost, node)
		case slices.Contains(p.NodesWithoutDrive, node):
			summary.Failed = append(summary.Failed, node)
		default:
			summary.Absent = append(summary.Absent, node)
		}
	}
	if summary.Floor.Last.IsBehind(bestStopped) {
		summary.Floor.Last, summary.BestID = bestStopped, 0
	}
	for _, r := range p.listAllReports() {
		summary.compareEntry(r.getCommittedEntry(), p.Reports[GetNode(summary.BestID)])
	}
	// Two voters cannot give the further answer that getRequiredCount asks for. One of them may have committed with a learner that it has promoted.
	if len(members.Voters) == 2 && p.isChanging() {
		for _, id := range members.Learners {
			if r := p.Reports[GetNode(id)]; r.ID != id {
				summary.Absent = append(summary.Absent, GetNode(id))
			} else if summary.Floor.Last.IsBehind(r.Last) {
				summary.isContradicted = true
			}
		}
	}
	summary.Unknown = slices.DeleteFunc(slices.Clone(p.PossibleVoters), func(node clustermap.NodeID) bool {
		return slices.Contains(GetNodes(members.Voters), node) || slices.Contains(p.CorruptNodes, node) ||
			p.Reports[node].ID != 0 || p.StoppedReports[node].IsStopped
	})
	return summary
}

// AddMarks compares marks with the best log, and with histories. It takes a mark that has no
// generation, as format version 2 stored them, for one of assumedGeneration.
func (c *Summary) AddMarks(marks []clustermap.CommitMark, assumedGeneration uint64, histories ...History) {
	for _, mark := range marks {
		if mark.Generation == 0 {
			mark.Generation = assumedGeneration
		}
		c.Commit.Advance(mark)
		for _, history := range histories {
			c.isContradicted = c.isContradicted || history.Generation == c.Generation && history.Contradicts(mark)
		}
	}
}

// compareEntry compares entry with best, which is the report of the best log.
func (c *Summary) compareEntry(entry CommittedEntry, best Report) {
	if entry.Generation != c.Generation || entry.Term == 0 {
		return
	}
	c.Commit.Advance(clustermap.CommitMark{Generation: entry.Generation, Index: entry.Index})
	if term := best.getTerm(entry.Index); term != 0 && term != entry.Term && best.getCommittedEntry().Generation == entry.Generation {
		c.isContradicted = true
	}
}

// IsRolledBack reports whether the best log is behind Commit, or a history contradicts a mark.
func (c Summary) IsRolledBack() bool {
	return c.isContradicted || clustermap.CommitMark{Generation: c.Generation, Index: c.Floor.Last.Index}.IsBehind(c.Commit)
}

func (c Summary) describeRollback() string {
	switch {
	case c.Generation < c.Commit.Generation:
		return fmt.Sprintf("the best log ends at index %d of generation %d, but an override has started generation %d",
			c.Floor.Last.Index, c.Generation, c.Commit.Generation)
	case c.isContradicted:
		return "the log continues an earlier copy, and lacks entries that were committed"
	}
	return fmt.Sprintf("the best log ends at index %d, but index %d was committed", c.Floor.Last.Index, c.Commit.Index)
}

// describeAwaitedVoters returns the empty string if no further voter can contribute a log.
func (c Summary) describeAwaitedVoters() string {
	switch {
	case len(c.Absent) > 0:
		return fmt.Sprintf("waiting for the voters on nodes %v", c.Absent)
	case len(c.Stopped) > 0:
		return fmt.Sprintf("waiting for the voters on nodes %v, which are intact but cannot run", c.Stopped)
	case len(c.Failed) > 0:
		return fmt.Sprintf("waiting for the voters on nodes %v, whose drives have failed or are missing", c.Failed)
	case len(c.Unknown) > 0:
		return fmt.Sprintf("waiting for the replicas on nodes %v, which may have become voters", c.Unknown)
	}
	return ""
}
