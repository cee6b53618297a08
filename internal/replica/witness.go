package replica

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Witness supplies the commit marks of a group, which are stored outside its logs. Package recovery says how they are used.
type Witness interface {
	// GetDriveMarks returns the results of Group.GetCommitMark that the local node has stored. It must not block.
	GetDriveMarks() recovery.DriveMarks
	// PollWitnesses asks the control group and the other pools, and returns the answers that arrive before ctx ends.
	PollWitnesses(ctx context.Context) recovery.WitnessPoll
}

// witnessTimeout covers an election of the control group. The supervisor then polls the voters again.
const witnessTimeout = 2 * pollTimeout

// AwaitsWitnesses reports whether Host.Resume would end the replica's wait.
func (s Status) AwaitsWitnesses() bool {
	return strings.HasSuffix(s.WaitReason, recovery.WitnessSuffix)
}

// pollWitnesses also remembers the marks, so that a witness which falls silent hides no rollback that it has shown.
func (s *supervisor) pollWitnesses() recovery.WitnessPoll {
	ctx, cancel := context.WithTimeout(s.group.ctx, witnessTimeout)
	defer cancel()
	witnesses := s.group.config.Witness.PollWitnesses(ctx)
	s.addMarks(witnesses.ListMarks()...)
	return witnesses
}

func (s *supervisor) addMarks(marks ...clustermap.CommitMark) {
	for _, mark := range marks {
		if !slices.Contains(s.marks, mark) {
			s.marks = append(s.marks, mark)
		}
	}
}

// getHistory returns zero without a log, because the state machine may then be from an earlier generation.
func (l *raftLoop) getHistory() recovery.History {
	keeper, isKeeper := l.group.config.StateMachine.(HistoryKeeper)
	if !isKeeper || l.storage.GetLast().Index == 0 || l.restoring || l.state.Restoring.Index != 0 {
		return recovery.History{}
	}
	return recovery.History{Generation: l.state.Membership.Generation, AppliedIndex: l.storage.AppliedIndex, Skips: keeper.GetPositionSkips()}
}

// compareAppliedMarks completes recovery.Decide, which cannot compare a history with a mark above its applied index.
// A leader serves only after it has applied an entry of its own term, and so never before this comparison.
func (l *raftLoop) compareAppliedMarks() {
	if len(l.unappliedMarks) == 0 {
		return
	}
	history := l.getHistory()
	if slices.ContainsFunc(l.unappliedMarks, history.Contradicts) {
		l.resumePolling()
	}
	l.unappliedMarks = slices.DeleteFunc(l.unappliedMarks, func(mark clustermap.CommitMark) bool { return mark.Index <= history.AppliedIndex })
}

// resumePolling takes the replica out of its group until recovery.Decide admits it again.
func (l *raftLoop) resumePolling() {
	if !l.recovery.polling {
		l.group.logger.Error("replica stops serving: a witness shows that its log lacks committed entries")
		l.restartRaft(func() { l.recovery.polling, l.recovery.waitReason = true, pollingReason })
	}
}

// missingMarkReport says that the group, in Generation, serves without the entries of Mark, or without Entry.
type missingMarkReport struct {
	Generation uint64                  `json:"Generation"`
	Mark       clustermap.CommitMark   `json:"Mark,omitzero"`
	Entry      recovery.CommittedEntry `json:"Entry,omitzero"`
}

// ReportMissingMark is for a witness that has read summary from set after it took mark. If the set lacks the entries
// of mark, its replicas stop serving and recover with that mark. A lost report is repeated after the next summary.
func (h *Host) ReportMissingMark(ctx context.Context, set *clustermap.Set, summary clustermap.SetSummary, mark clustermap.CommitMark) {
	if set == nil || !recovery.IsMarkMissing(summary, mark) {
		return
	}
	h.logger.Error("set lacks entries that it has committed", "set", set.ID, "generation", summary.Generation,
		"applied_index", summary.AppliedIndex, "marked_generation", mark.Generation, "marked_index", mark.Index)
	h.callNodes(ctx, GroupID(set.ID), listMemberNodes(set), methodReportMissingMark, missingMarkReport{Generation: summary.Generation, Mark: mark})
}

func (g *Group) serveMissingMark(ctx context.Context, request missingMarkReport) ([]byte, error) {
	return queryLoop(ctx, g, func(l *raftLoop, reply func([]byte)) {
		if l.state.Membership.Generation == request.Generation && l.state.Membership.Contains(l.state.ID) {
			g.missingMark.Store(&request)
			g.isResumed.Store(false)
			l.resumePolling()
		}
		reply(nil)
	})
}

// Resume lets the replicas of set that are recovering go on without the witnesses that do not answer.
// Each remembers that until it restarts.
func (h *Host) Resume(ctx context.Context, set *clustermap.Set) {
	h.callNodes(ctx, GroupID(set.ID), listMemberNodes(set), methodResume, struct{}{})
}

func (g *Group) serveResume(context.Context, struct{}) ([]byte, error) {
	if g.GetStatus().Role == RoleRecovering && !g.isResumed.Swap(true) {
		g.logger.Warn("operator resume: starting without the witnesses that do not answer")
	}
	return nil, nil
}

func listMemberNodes(set *clustermap.Set) (nodes []clustermap.NodeID) {
	for _, member := range set.Members {
		nodes = append(nodes, member.Node)
	}
	return nodes
}

// callNodes ignores failures. The callers observe the effect, and repeat the call.
func (h *Host) callNodes(ctx context.Context, group GroupID, nodes []clustermap.NodeID, method rpc.Method, request any) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			_, _ = peer{h.transport, group, node}.call(ctx, rpc.ClassInteractive, method, request)
		})
	}
	calls.Wait()
}
