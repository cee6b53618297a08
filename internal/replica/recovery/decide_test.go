package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const lastIndex = 100

type mark = clustermap.CommitMark

// newColdEvidence returns the evidence of node 1 after all voterCount voters have restarted, and every witness has confirmed them.
func newColdEvidence(voterCount int) Evidence {
	members := Membership{Generation: 1}
	for node := range uint64(voterCount) {
		members.Voters = append(members.Voters, (node+1)<<32)
	}
	reached := mark{Generation: 1, Index: lastIndex, HistoryID: 7}
	e := Evidence{
		Poll: Poll{Reports: map[clustermap.NodeID]Report{}}, FenceTerm: 3, HasWitnesses: true,
		Witnesses: WitnessPoll{
			Control: &ControlReply{Mark: reached},
			Sets:    []WitnessSet{{Name: "set 2", VoterCount: 3, Replies: []WitnessReply{{Mark: reached}, {}}}},
		},
	}
	for _, id := range members.Voters {
		e.Poll.Reports[GetNode(id)] = Report{
			ID: id, Term: 2, Last: Position{Term: 2, Index: lastIndex}, Membership: members,
			History: History{Generation: 1, AppliedIndex: lastIndex, Skips: clustermap.PositionSkips{{Index: 50, Position: 7}}},
		}
	}
	return e
}

func (e *Evidence) changeReports(change func(*Report), nodes ...clustermap.NodeID) {
	for _, node := range nodes {
		r := e.Poll.Reports[node]
		change(&r)
		e.Poll.Reports[node] = r
	}
}

// joinRunningGroup makes nodes recovered, and the first of them the leader.
func (e *Evidence) joinRunningGroup(nodes ...clustermap.NodeID) {
	e.changeReports(func(r *Report) { r.IsRecovered, r.IsLeader = true, GetNode(r.ID) == nodes[0] }, nodes...)
	e.Witnesses, e.FenceTerm = WitnessPoll{}, 0
}

func decideOnFirstNode(e Evidence) Decision {
	e.Poll.Self = e.Poll.Reports[1]
	return Decide(e)
}

func TestDecideComparesEveryMarkAndAwaitsTheWitnesses(t *testing.T) {
	ahead, otherHistory := mark{Generation: 1, Index: lastIndex + 1}, mark{Generation: 1, Index: lastIndex, HistoryID: 8}
	serve, stop, awaitWitnesses := Decision{Action: Serve}, Decision{Action: Stop}, Decision{Awaited: AwaitWitnesses}
	for name, test := range map[string]struct {
		change   func(*Evidence)
		expected Decision
	}{
		"confirmed":            {func(*Evidence) {}, serve},
		"not fenced":           {func(e *Evidence) { e.FenceTerm = 0 }, Decision{Awaited: AwaitFence}},
		"hard disk is ahead":   {func(e *Evidence) { e.changeReports(func(r *Report) { r.StoredCommit = ahead }, 3) }, stop},
		"control is ahead":     {func(e *Evidence) { e.Witnesses.Control.Mark = ahead }, stop},
		"later generation":     {func(e *Evidence) { e.Witnesses.Control.Mark = mark{Generation: 2, Index: 1} }, stop},
		"one pool voter ahead": {func(e *Evidence) { e.Witnesses.Sets[0].Replies = []WitnessReply{{Mark: ahead}} }, stop},
		"other history":        {func(e *Evidence) { e.Witnesses.Control.Mark = otherHistory }, stop},
		"other history, not applied": {func(e *Evidence) {
			e.Witnesses.Control.Mark = otherHistory
			e.changeReports(func(r *Report) { r.History.AppliedIndex-- }, 1)
		}, serve},
		"behind, with an absent voter": {func(e *Evidence) {
			e.Marks, e.IsGracePeriodOver = []mark{ahead}, true
			delete(e.Poll.Reports, 5)
		}, Decision{Awaited: AwaitVoters}},
		"control is silent":    {func(e *Evidence) { e.Witnesses.Control = nil }, awaitWitnesses},
		"pool lacks majority":  {func(e *Evidence) { e.Witnesses.Sets[0].Replies = []WitnessReply{{}} }, awaitWitnesses},
		"pool's leader":        {func(e *Evidence) { e.Witnesses.Sets[0].Replies = []WitnessReply{{IsLeader: true}} }, serve},
		"control is current":   {func(e *Evidence) { e.Witnesses.Control.IsCurrent, e.Witnesses.Sets[0].Replies = true, nil }, serve},
		"control group itself": {func(e *Evidence) { e.HasWitnesses, e.Witnesses = false, WitnessPoll{} }, serve},
		"resumed":              {func(e *Evidence) { e.IsResumed, e.Witnesses = true, WitnessPoll{} }, serve},
		"resumed but behind":   {func(e *Evidence) { e.IsResumed, e.Witnesses, e.Marks = true, WitnessPoll{}, []mark{ahead} }, stop},
		"running group":        {func(e *Evidence) { e.joinRunningGroup(2, 3, 4) }, serve},
		"running minority":     {func(e *Evidence) { e.joinRunningGroup(2, 3) }, awaitWitnesses},
		"leader is behind":     {func(e *Evidence) { e.joinRunningGroup(2, 3, 4); e.Marks = []mark{ahead} }, stop},
		"leader of another history": {func(e *Evidence) {
			e.joinRunningGroup(2, 3, 4)
			e.Marks = []mark{otherHistory}
			e.changeReports(func(r *Report) { r.History = History{} }, 1)
		}, stop},
		"unconfirmed leader of format version 4": {func(e *Evidence) {
			e.joinRunningGroup(2, 3, 4)
			e.changeReports(func(r *Report) { r.IsLogUnconfirmed = true }, 2)
		}, awaitWitnesses},
		"running quorum without a leader": {func(e *Evidence) {
			e.changeReports(func(r *Report) { r.IsRecovered = true }, 2, 3, 4)
			e.Witnesses, e.IsGracePeriodOver = WitnessPoll{}, true
		}, serve},
	} {
		t.Run(name, func(t *testing.T) {
			e := newColdEvidence(5)
			test.change(&e)
			actual := decideOnFirstNode(e)
			require.Equal(t, test.expected, Decision{Action: actual.Action, Awaited: actual.Awaited}, actual.Reason)
		})
	}
}

func TestRestartedReplicaPollsOneOfEveryQuorum(t *testing.T) {
	for _, test := range []struct {
		voterCount, pollSize int
		isSettled            bool
		loggedVersion        uint64
	}{{3, 2, false, 0}, {4, 2, true, 0}, {4, 3, false, 0}, {5, 3, false, 0}, {5, 3, false, 8}, {6, 3, true, 0}, {6, 3, true, 7}, {6, 4, true, 8}, {6, 4, false, 0}} {
		for _, otherCount := range []int{test.pollSize - 1, test.pollSize} {
			e := newColdEvidence(test.voterCount)
			e.changeReports(func(r *Report) {
				r.Membership.Version, r.Membership.IsSettled, r.LoggedVersion = 7, test.isSettled, test.loggedVersion
			}, 2)
			e.joinRunningGroup([]clustermap.NodeID{2, 3, 4, 5}[:otherCount]...)
			require.Equal(t, otherCount == test.pollSize, decideOnFirstNode(e).Action == Serve, "%+v with %d others", test, otherCount)
		}
	}
}

func TestColdStartReportsAQuorumOfRestoredDrives(t *testing.T) {
	marks := DriveMarks{Stored: mark{Generation: 1, Index: 5}, Mirrored: mark{Generation: 1, Index: 6}}
	for _, nodes := range [][]clustermap.NodeID{{1, 2}, {1, 2, 3}} {
		e := newColdEvidence(5)
		e.changeReports(func(r *Report) { r.IsDriveRestored = marks.IsDriveRestored() }, nodes...)
		require.Equal(t, slices.Contains(nodes, 3), decideOnFirstNode(e).AreDrivesRestored)
	}
}

func TestColdStartOfTwoVotersConsidersALearnerThatMayHaveBeenPromoted(t *testing.T) {
	e := newColdEvidence(3)
	e.changeReports(func(r *Report) {
		r.Membership.Voters, r.Membership.Learners = r.Membership.Voters[:2], r.Membership.Voters[2:]
		r.LoggedVersion = r.Membership.Version + 1
	}, 1, 2, 3)
	e.Poll.Self = e.Poll.Reports[1]
	require.False(t, e.Poll.SummarizeColdStart().IsRolledBack())

	e.changeReports(func(r *Report) { r.Last.Index++ }, 3)
	require.True(t, e.Poll.SummarizeColdStart().IsRolledBack())

	delete(e.Poll.Reports, 3)
	require.Equal(t, []clustermap.NodeID{3}, e.Poll.SummarizeColdStart().Absent)
}
