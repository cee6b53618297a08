package replica

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
)

// Survey is what the replicas of a group report while an operator considers replacing its state.
type Survey struct {
	// Leader is zero unless a replica leads. VoterCount is from its membership.
	Leader     clustermap.NodeID
	VoterCount int
	// Logs has the end of each log that holds an entry, whether or not its replica runs.
	Logs map[clustermap.NodeID]clustermap.CommitMark
	// LastTerms has the term of the last entry of each of Logs.
	LastTerms map[clustermap.NodeID]uint64
	// QuorumLast is the end of the best of Logs, if those are from a quorum of voters. Otherwise it is zero.
	QuorumLast Position
	// Running are the nodes whose replicas run. Silent are those that have neither reported nor proven that they have no replica.
	Running, Silent []clustermap.NodeID
	// HighestGeneration and HighestTerm cover every report and the drives' commit marks.
	HighestGeneration, HighestTerm uint64
}

// SurveyGroup polls the replicas on nodes, and those of the members that they name. It changes nothing.
func (h *Host) SurveyGroup(ctx context.Context, group GroupID, nodes []clustermap.NodeID) Survey {
	p := h.pollMembers(ctx, group, nodes)
	survey := Survey{Logs: map[clustermap.NodeID]clustermap.CommitMark{}, Running: slices.Sorted(maps.Keys(p.Reports))}
	survey.LastTerms = map[clustermap.NodeID]uint64{}
	reports := maps.Clone(p.Reports)
	maps.Copy(reports, p.StoppedReports)
	for _, node := range slices.Sorted(maps.Keys(reports)) {
		r := reports[node]
		survey.HighestGeneration = max(survey.HighestGeneration, r.Membership.Generation, r.StoredCommit.Generation)
		survey.HighestTerm = max(survey.HighestTerm, r.Term)
		if r.Last.Index > bootstrapIndex {
			survey.Logs[node] = clustermap.CommitMark{Generation: r.Membership.Generation, Index: r.Last.Index}
			survey.LastTerms[node] = r.Last.Term
		}
		if r.IsLeader {
			survey.Leader, survey.VoterCount = node, len(r.Membership.Voters)
		}
	}
	if summary := p.SummarizeColdStart(); summary.RunningCount >= summary.Quorum {
		survey.QuorumLast = summary.Floor.Last
	}
	survey.Silent = slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.NodeID) bool {
		_, hasReported := reports[node]
		return hasReported || slices.Contains(p.CorruptNodes, node) || slices.Contains(p.NodesWithoutDrive, node)
	})
	return survey
}

// GetGenerationAfter returns the generation of an override at now, which is above highest.
func GetGenerationAfter(highest uint64, now time.Time) uint64 {
	return max(highest+clockGenerationStep, uint64(max(now.UnixMilli(), 0))) / clockGenerationStep * clockGenerationStep
}

// Seed describes a replica that starts a generation as its only voter, from a state machine that is durable at Last.
type Seed struct {
	Node             clustermap.NodeID
	Generation, Term uint64
	Last             Position
}

// NewEmptySeed returns the Seed of a group that starts again from an empty state machine, above every generation of s.
func (s Survey) NewEmptySeed(node clustermap.NodeID, now time.Time) Seed {
	return Seed{
		Node: node, Generation: GetGenerationAfter(s.HighestGeneration, now), Term: s.HighestTerm + 1,
		Last: Position{Term: bootstrapIndex, Index: bootstrapIndex},
	}
}

// WriteLog replaces the log in the directory of a replica that does not run. The other nodes join it as after an override.
func (s Seed) WriteLog(filesystem drive.FS, replicaDirectory string) error {
	id := newReplicaID(s.Node)
	return raftlog.Replace(filesystem, path.Join(replicaDirectory, LogDirectoryName), &raftlog.Frame{Previous: s.Last, State: raftlog.State{
		ID: id, Term: max(s.Term, s.Last.Term), Commit: s.Last.Index,
		Membership: membership{Generation: s.Generation, Version: 1, Voters: []uint64{id}},
	}})
}

// HasEntries reports whether the log in Directory holds an entry, or cannot be read. Its replica must not be running.
func (s Storage) HasEntries() bool {
	log, err := raftlog.OpenReadOnly(s.FS, path.Join(s.Directory, LogDirectoryName))
	return err != nil && !errors.Is(err, fs.ErrNotExist) || err == nil && log.GetLast().Index > bootstrapIndex
}
