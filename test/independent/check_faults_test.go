package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailureNeedsAFaultOfItsNodeOrOfMoreNodesThanTheParity(t *testing.T) {
	for index, test := range []struct {
		faultyNodes            []string
		secondsSinceRecovery   int64
		message                string
		expectedViolationCount int
	}{
		{nil, 0, "", 1},
		{[]string{"b"}, 0, "", 1},
		{[]string{"a"}, 0, "", 0},
		{[]string{"b", "c"}, 0, "", 0},
		{[]string{"b", "d"}, 0, "", 1},
		{[]string{"a", "b", "c"}, 20, "", 1},
		{[]string{"b", "c"}, 0, "erasure set is unavailable: set 2: set 1: timeout", 0},
		{[]string{"b", "c"}, 0, "erasure set is unavailable: set 2: timeout at offset 1", 1},
	} {
		f := &fixture{operation: map[string]*operation{}, command: map[string]*command{}}
		f.addCommand("", command{Line: "status", Output: `{"pools": [{"parity_shards": 1}], "nodes": [{"name": "a", "endpoint": "a:9000"}],
			"drives": [{"node": "b", "set": 1}, {"node": "c", "set": 1}, {"node": "d", "set": 2}]}`})
		for _, fault := range []string{"kill", ""} {
			for _, node := range test.faultyNodes {
				f.marks = append(f.marks, &outageMark{Node: node, Fault: fault, Time: f.advanceTime()})
			}
		}
		f.time += test.secondsSinceRecovery * 1_000_000
		f.addOperation("", operation{Kind: kindGet, Endpoint: "http://a:9000", Status: 503, Message: test.message})
		require.Len(t, checkAvailability(&f.history), test.expectedViolationCount, "case %d", index)
		f.requiresAvailableSets = true
		isOwnNodeFaulty := slices.Contains(test.faultyNodes, "a") && test.secondsSinceRecovery == 0
		require.Equal(t, isOwnNodeFaulty, len(checkAvailability(&f.history)) == 0, "case %d with requiresAvailableSets", index)
	}
}

func TestOneOvertakenEntryExcusesItsBatchAndNoOther(t *testing.T) {
	const second = 1_000_000
	newEntry := func(key string, start int64) *operation {
		return &operation{Kind: kindDelete, Key: key, IsBatched: true, Start: start, End: 14 * second, SendDuration: 3 * second, Status: 503, Message: overtakenMessage}
	}
	later := &operation{Kind: kindPut, Key: "b/key", Start: 12 * second, End: 13 * second, Status: 200}
	batch := []*operation{newEntry("b/key", 10*second), newEntry("b/other", 10*second)}
	require.NotEmpty(t, checkAvailability(&history{operations: batch}))
	require.Empty(t, checkAvailability(&history{operations: append(batch, later)}))
	require.NotEmpty(t, checkAvailability(&history{operations: append(batch, later, newEntry("b/third", 11*second))}))
	require.True(t, batch[1].mayHaveApplied())
}

func TestRefusalAsOvertakenNeedsAStallOrASlowBodyAndALaterWriteOfItsKey(t *testing.T) {
	const second = 1_000_000
	for name, test := range map[string]struct {
		change     func(refused, later *operation, s *stall)
		isExpected bool
	}{
		"stall":                {func(_, _ *operation, _ *stall) {}, true},
		"slow body":            {func(refused, _ *operation, s *stall) { refused.SendDuration, *s = 3*second, stall{} }, true},
		"streaming body":       {func(refused, _ *operation, s *stall) { refused.SendDuration, *s = 2*second, stall{} }, false},
		"wait in the cluster":  {func(_, _ *operation, s *stall) { *s = stall{} }, false},
		"earlier stall":        {func(_, _ *operation, s *stall) { *s = stall{8 * second, 10 * second} }, false},
		"other error":          {func(refused, _ *operation, _ *stall) { refused.Message = "timeout" }, false},
		"fast":                 {func(refused, _ *operation, _ *stall) { refused.Start, refused.End = 11*second+1, 12*second+1 }, false},
		"other key":            {func(_, later *operation, _ *stall) { later.Key = "b/other" }, false},
		"read":                 {func(_, later *operation, _ *stall) { later.Kind = kindGet }, false},
		"delete by ID":         {func(_, later *operation, _ *stall) { later.Kind = kindDeleteVersion }, false},
		"refused delete by ID": {func(refused, _ *operation, _ *stall) { refused.Kind = kindDeleteVersion }, false},
		"earlier in that second": {func(refused, later *operation, _ *stall) {
			refused.Start, later.Start, later.End = 10*second+2, 10*second+1, 10*second+3
		}, false},
		"earlier, and stalled": {func(_, later *operation, _ *stall) { later.Start = 9 * second }, true},
		"afterwards":           {func(_, later *operation, _ *stall) { later.Start, later.End = 15*second, 16*second }, false},
		"retry":                {func(refused, _ *operation, _ *stall) { refused.RefusedDuration = 2 * second }, false},
		"much slower retry":    {func(refused, _ *operation, _ *stall) { refused.RefusedDuration = second }, true},
	} {
		refused := &operation{Kind: kindPut, Key: "b/key", Start: 10 * second, End: 14 * second, Status: 503, Message: overtakenMessage}
		later := &operation{Kind: kindPut, Key: "b/key", Start: 12 * second, End: 13 * second, Status: 200}
		h := &history{operations: []*operation{refused, later}, stalls: []stall{{10*second + second/2, 12 * second}}}
		test.change(refused, later, &h.stalls[0])
		require.Equal(t, test.isExpected, len(checkAvailability(h)) == 0, name)
	}
}

func TestOvertakenWriteIsRecordedAndSentAgain(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			http.Error(w, "<Error><Code>ServiceUnavailable</Code><Message>"+overtakenMessage+"</Message></Error>", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	directory := t.TempDir()
	recorder, err := newRecorder(directory)
	require.NoError(t, err)
	newClient(nil, "key", "secret", recorder).executeOperation(&operation{Kind: kindPut, Endpoint: server.URL, Key: "b/key"})
	recorder.appendEvent(event{Stall: &stall{1, 2}})
	require.NoError(t, recorder.close())
	h, err := loadHistory(directory)
	require.NoError(t, err)
	require.Len(t, h.operations, 2)
	require.True(t, h.operations[0].isRefusedAsOvertaken())
	require.Zero(t, h.operations[0].RefusedDuration)
	require.False(t, h.operations[1].isFailure())
	require.Empty(t, h.operations[1].Error)
	require.Positive(t, h.operations[1].RefusedDuration)
	require.Contains(t, h.stalls, stall{1, 2})
}

func TestOnlyFaultsDuringMovesAreCounted(t *testing.T) {
	f := &fixture{command: map[string]*command{}}
	addFault := func(fault string) { f.marks = append(f.marks, &outageMark{Fault: fault, Time: f.advanceTime()}) }
	addStatus := func(runID, movedCount int) {
		const format = `{"run": {"run_id": %d, "state": "running", "moved_versions": %d, "account": {"remaining": {"versions": 1}}}}`
		f.addCommand("", command{Line: "status", Output: fmt.Sprintf(format, runID, movedCount)})
	}
	for index, phase := range phases {
		require.Len(t, checkCoverage(&f.history, []string{"kill"}), len(phases)-index)
		runID := index + 1
		f.addCommand("", command{Line: phase.starts[0]})
		addStatus(runID, 0)
		addFault("before the first move")
		addStatus(runID, 5)
		addFault("kill")
		addStatus(runID, 5)
		addStatus(runID, 5)
		addFault("without recent progress")
		addStatus(runID, 6)
		f.addCommand("", command{Line: "rebalance stop", Output: fmt.Sprintf(`{"run_id": %d}`, runID)})
		addFault("after the stop")
	}
	expected := map[string]int64{"rebalance: kill": 1, "reversed decommission: kill": 1, "decommission: kill": 1}
	require.Equal(t, expected, countFaultsDuringMoves(&f.history))
	require.Empty(t, checkCoverage(&f.history, []string{"kill"}))
}

func TestFaultNeedsANewMoveOfTheHeldRun(t *testing.T) {
	buildStatus := func(runID, movedCount int64) runStatus {
		return runStatus{RunID: runID, State: "running", MovedVersions: movedCount, Account: runAccount{Remaining: versionCounts{Versions: 1}}}
	}
	for name, test := range map[string]struct {
		previous, current runStatus
		heldRunID         int64
		isAllowed         bool
	}{
		"move of the held run": {buildStatus(1, 5), buildStatus(1, 6), 1, true},
		"move of a new run":    {buildStatus(1, 5), buildStatus(2, 1), 2, true},
		"no hold":              {buildStatus(1, 5), buildStatus(1, 6), 0, false},
		"hold of another run":  {buildStatus(1, 0), buildStatus(2, 6), 1, false},
		"no new move":          {buildStatus(1, 5), buildStatus(1, 5), 1, false},
		"no previous status":   {runStatus{}, buildStatus(1, 5), 1, false},
	} {
		require.Equal(t, test.isAllowed, test.current.allowsFault(test.previous, test.heldRunID), name)
	}
}

func TestHoldIsGrantedOnlyBetweenItsRequestAndItsRelease(t *testing.T) {
	hold, run := newRunHold(t.TempDir()), runStatus{RunID: 7, State: "running"}
	for range 2 {
		hold.grant(run)
		require.False(t, hold.isRequested())
		require.NoError(t, hold.request())
		hold.grant(runStatus{RunID: 6, State: "stopped"})
		require.Zero(t, hold.getRunID())
		hold.grant(run)
		require.Equal(t, run.RunID, hold.getRunID())
		require.NoError(t, hold.release())
	}
}
