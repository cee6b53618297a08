package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
)

// TestScripts runs the files in testdata. `go test -run Scripts -rewrite` updates their expected output.
//
//	init pools=(3,3)                 create one set for each pool; everything is up to date
//	propose COMMAND... [name=POOL]   decide an operator's command and log it as pending
//	publish nodes=(1,2) [view=NAME]  deliver the current or a saved view, and record the replies
//	save-view name=NAME              keep the current view, to deliver it late
//	decide [delay]                   log the outcome of the pending map
//	step set=N [delay|lose-reply]    perform the next step of a set
//	walk set=N sealed=N moved=N [finished]   set the report of a source
//	supervise                        log the changed reports, and print the run's next step
//	take-over                        start a new leader, which has observed nothing
//	deliver                          apply the log entries that `delay` has held back
//	crash nodes=(1,2), restart nodes=(1,2), sleep for=30s
//	maintain                         apply the membership decisions
//	settings STEP [name=NAME] [delay]   decide one step of a change of the settings; see changeSettings
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		c := &scriptedCluster{t: t, Snapshot: clusterhealth.Snapshot{State: &controlstate.State{}, Now: time.Unix(0, 0)}}
		commands := map[string]func(){
			"init": c.createCluster, "propose": c.proposeCommand, "publish": c.publishView, "save-view": c.saveView,
			"decide": func() { c.commitEntry(policy.DecidePendingOutcome(&c.Snapshot)) }, "step": c.stepSet, "walk": c.setWalkReport,
			"supervise": c.superviseRun, "take-over": c.takeOver, "deliver": c.deliverEntries,
			"crash": func() { c.setNodesDown(true) }, "restart": func() { c.setNodesDown(false) },
			"sleep": c.advanceTime, "maintain": c.maintainMembership,
			"settings": c.changeSettings,
		}
		datadriven.RunTest(t, path, func(_ *testing.T, data *datadriven.TestData) string {
			require.Contains(t, commands, data.Cmd)
			c.data, c.output = data, nil
			commands[data.Cmd]()
			return cmp.Or(strings.Join(c.output, "\n"), "ok")
		})
	})
}

// scriptedCluster is a leader's snapshot with models of the nodes and sets that it observes.
type scriptedCluster struct {
	clusterhealth.Snapshot
	t      *testing.T
	data   *datadriven.TestData
	output []string

	decider     policy.SettingsDecider
	scan        policy.TierScan
	leaderCount int
	delayed     []controlstate.Command
	savedViews  map[string]*viewState
	views       map[clustermap.NodeID]*viewState
	isDown      map[clustermap.NodeID]bool
	summaries   map[clustermap.SetID]*clustermap.SetSummary
}

var errScriptedFailure = errors.New("no reply")

func (c *scriptedCluster) printf(format string, arguments ...any) {
	c.output = append(c.output, fmt.Sprintf(format, arguments...))
}

func (c *scriptedCluster) getString(name string) (value string) {
	c.data.MaybeScanArgs(c.t, name, &value)
	return value
}

func (c *scriptedCluster) getNumbers(name string) (numbers []int) {
	argument, _ := c.data.Arg(name)
	for _, text := range argument.Vals {
		number, err := strconv.Atoi(text)
		require.NoError(c.t, err)
		numbers = append(numbers, number)
	}
	return numbers
}

func (c *scriptedCluster) createCluster() {
	var m *clustermap.Map
	for _, nodeCount := range c.getNumbers("pools") {
		var spec clustermap.PoolSpec
		for range nodeCount {
			name := fmt.Sprint("node-", len(spec.Nodes)+len(cmp.Or(m, &clustermap.Map{}).Nodes)+1)
			spec.Nodes = append(spec.Nodes, clustermap.NodeSpec{Name: name, Address: name + ":9001",
				Drives: []clustermap.DriveSpec{{UUID: name, Path: "/d1", TotalBytes: 1 << 40}}})
		}
		var err error
		if m == nil {
			m, err = clustermap.New("cluster", 1, spec)
		} else {
			_, err = m.AddPool(spec)
		}
		require.NoError(c.t, err)
	}
	c.State = &controlstate.State{Version: 1, Map: m, LastEpoch: m.Epoch, Settings: new(settings.Settings).SkipRevisions(1)}
	c.savedViews, c.views = map[string]*viewState{}, map[clustermap.NodeID]*viewState{}
	c.isDown, c.summaries = map[clustermap.NodeID]bool{}, map[clustermap.SetID]*clustermap.SetSummary{}
	c.takeOver()
	for _, node := range m.Nodes {
		c.views[node.ID] = c.deriveView()
	}
	for _, set := range m.ListLiveSets() {
		c.summaries[set] = &clustermap.SetSummary{Epoch: m.Epoch, SettingsRevision: 1}
		c.recordSetContact(set, nil)
	}
	c.pollNodes()
	c.output = nil
}

func (c *scriptedCluster) takeOver() {
	c.leaderCount++
	c.decider = policy.NewSettingsDecider()
	c.State, _ = c.ApplyCommand(&controlstate.Command{Coordinator: fmt.Sprint("leader-", c.leaderCount), TakeOver: true})
	c.Nodes, c.Sets = map[clustermap.NodeID]clusterhealth.NodeObservation{}, map[clustermap.SetID]clusterhealth.SetObservation{}
	for _, node := range c.Map.Nodes {
		c.Nodes[node.ID] = clusterhealth.NodeObservation{Contact: clusterhealth.Contact{DownSince: c.Now, Err: clusterhealth.ErrNotContacted}}
	}
	for _, set := range c.Map.ListLiveSets() {
		c.Sets[set] = clusterhealth.SetObservation{Contact: clusterhealth.Contact{DownSince: c.Now, Err: clusterhealth.ErrNotContacted}}
	}
	c.ControlVoters = clusterhealth.ListVoterNodes(c.Map)
	c.printf("%s leads", c.Coordinator)
}

func (c *scriptedCluster) commitEntry(entry controlstate.Command) {
	if entry.Coordinator = c.Coordinator; c.data.HasArg("delay") {
		c.delayed = append(c.delayed, entry)
		c.printf("the log entry is delayed")
		return
	}
	c.applyAndDescribe(entry)
}

func (c *scriptedCluster) deliverEntries() {
	for _, entry := range c.delayed {
		c.applyAndDescribe(entry)
	}
	c.delayed = nil
}

func (c *scriptedCluster) applyAndDescribe(entry controlstate.Command) {
	encoded, err := encodeCommand(c.State, &entry)
	require.NoError(c.t, err)
	next, isApplied, err := applyEntry(c.State, encoded)
	require.NoError(c.t, err)
	switch c.State = next; {
	case !isApplied:
		c.printf("the entry of %s has no effect", entry.Coordinator)
	case entry.Abort:
		c.printf("aborted: %s", strings.Split(entry.Operation.Message, ";")[0])
	case entry.Activate:
		c.printf("epoch %d is active, with %d handoffs", c.Map.Epoch, len(c.Handoffs))
	case entry.Propose != nil:
		c.printf("epoch %d is pending", c.Pending.Map.Epoch)
	}
}

func (c *scriptedCluster) newChange(kind controlstate.OperationKind) *controlstate.MapChange {
	return &controlstate.MapChange{Map: c.Map.Derive(c.LastEpoch + 1), Operation: controlstate.Operation{ID: fmt.Sprint(c.LastEpoch), Kind: kind}}
}

func (c *scriptedCluster) proposeCommand() {
	request := controlstate.Request{Kind: controlstate.OperationKind(c.data.CmdArgs[0].Key + " " + c.data.CmdArgs[1].Key),
		Name: c.getString("name")}
	change := c.newChange(request.Kind)
	if err := policy.DecideMapCommand(c.State, request, policy.CommandInput{Health: &c.Snapshot}, change); err != nil {
		c.printf("refused: %s", strings.Split(err.Error(), ";")[0])
		return
	}
	c.commitEntry(controlstate.Command{Propose: change})
}

func (c *scriptedCluster) deriveView() *viewState {
	view, err := (&viewState{}).deriveFromState(c.State)
	require.NoError(c.t, err)
	return view
}

func (c *scriptedCluster) saveView() { c.savedViews[c.getString("name")] = c.deriveView() }

func (c *scriptedCluster) publishView() {
	view := cmp.Or(c.savedViews[c.getString("view")], c.deriveView())
	for _, number := range c.getNumbers("nodes") {
		id := clustermap.NodeID(number)
		next, err := c.views[id].decideAdoption(id, c.Map.GetNode(id).Name, view.buildPublication(id, controlstate.StateVersion{}))
		require.NoError(c.t, err)
		c.views[id] = next
		c.pollNode(id)
		c.printf("node-%d holds epoch %d, pending %d", id, next.stateVersion.MapEpoch, next.stateVersion.PendingEpoch)
	}
}

func (c *scriptedCluster) pollNodes() {
	for _, node := range c.Map.Nodes {
		c.pollNode(node.ID)
	}
}

// pollNode models a node with one drive, whose set is led by its first voter that is up.
func (c *scriptedCluster) pollNode(id clustermap.NodeID) {
	drive := c.Map.GetDrive(clustermap.DriveID(id))
	voters := clusterhealth.ListMemberNodes(c.Map.GetVoters(drive.Set))
	described := clusterhealth.ReplicaReport{Set: drive.Set, Status: replica.Status{Role: replica.RoleIdle, Voters: voters}}
	if up := slices.DeleteFunc(slices.Clone(voters), func(voter clustermap.NodeID) bool {
		return c.isDown[voter]
	}); slices.Contains(up, id) {
		if described.Role = replica.RoleFollower; up[0] == id && 2*len(up) > len(voters) {
			described.Role, described.Summary = replica.RoleLeader, c.summaries[drive.Set]
		}
	}
	report := clusterhealth.NodeReport{StateVersion: c.views[id].stateVersion, Replicas: []clusterhealth.ReplicaReport{described},
		Drives: []clusterhealth.DriveReport{{DriveSpec: clustermap.DriveSpec{UUID: drive.UUID, Path: drive.Path}}}}
	var err error
	if c.isDown[id] {
		err = errScriptedFailure
	}
	observation := c.Nodes[id]
	observation.RecordReport(c.Now, c.Now, 0, report, err)
	c.Nodes[id] = observation
}

func (c *scriptedCluster) setNodesDown(isDown bool) {
	for _, number := range c.getNumbers("nodes") {
		c.isDown[clustermap.NodeID(number)] = isDown
	}
	c.pollNodes()
}

func (c *scriptedCluster) advanceTime() {
	duration, err := time.ParseDuration(c.getString("for"))
	require.NoError(c.t, err)
	c.Now = c.Now.Add(duration)
	c.pollNodes()
}

func (c *scriptedCluster) recordSetContact(set clustermap.SetID, err error) {
	observation := c.Sets[set]
	observation.RecordSummary(c.Now, *c.summaries[set], err)
	c.Sets[set] = observation
}

func (c *scriptedCluster) stepSet() {
	set := clustermap.SetID(c.getNumbers("set")[0])
	step := policy.ChooseSetStep(c.State, set, func(id clustermap.SetID) clusterhealth.SetObservation { return c.Sets[id] })
	c.printf("set %d: %s", set, step.Kind)
	if step.Kind == policy.StepApplyEpoch {
		epoch := policy.BuildEpochCommand(c.State, set)
		c.summaries[set].Epoch, c.summaries[set].Run = epoch.Epoch, epoch.Run
		c.printf("  epoch %d, run %d, kept slots %v", epoch.Epoch, epoch.Run, epoch.DivertedSlots)
	}
	var err error
	if c.data.HasArg("lose-reply") {
		err = errScriptedFailure
	}
	for _, h := range step.Handoffs {
		entry, verb := controlstate.Command{Acquired: &controlstate.AcquireOutcome{ID: h.ID}}, "acquire"
		if h.Output == nil {
			entry, verb = controlstate.Command{Sealed: &controlstate.SealOutcome{ID: h.ID, Output: []catalog.Handoff{{Slots: h.Slots[0]}}}}, "seal"
		}
		if c.printf("  %s %v from set %d to set %d at epoch %d", verb, h.Slots, h.ID.Source, h.ID.Target,
			h.ID.Epoch); err == nil {
			c.commitEntry(entry)
		}
	}
	c.recordSetContact(set, err)
}

func (c *scriptedCluster) setWalkReport() {
	set := clustermap.SetID(c.getNumbers("set")[0])
	sealed, moved := int64(c.getNumbers("sealed")[0]), int64(c.getNumbers("moved")[0])
	c.summaries[set].Walk = clustermap.WalkReport{Run: c.summaries[set].Run, Finished: c.data.HasArg("finished"),
		Sealed: clustermap.VersionCounts{Versions: sealed}, Moved: clustermap.VersionCounts{Versions: moved},
		Remaining: clustermap.VersionCounts{Versions: sealed - moved}}
	c.recordSetContact(set, nil)
}

func (c *scriptedCluster) superviseRun() {
	if changed := policy.SelectChangedReports(&c.Snapshot, true); len(changed) > 0 {
		c.commitEntry(controlstate.Command{Progress: changed})
	}
	step, end := policy.ChooseRunStep(&c.Snapshot)
	total := c.GetLastRun().Total
	c.printf("%d of %d moved; next: %s", total.Moved.Versions, total.Sealed.Versions, step)
	if step != policy.RunStepWait {
		c.printf("outcome: %s", end.State)
	}
}

func (c *scriptedCluster) maintainMembership() {
	for _, decision := range policy.ListMembershipDecisions() {
		change := c.newChange(decision.Kind)
		subjects := decision.Decide(&c.Snapshot, change.Map)
		if len(subjects) == 0 {
			continue
		}
		c.printf("%s: %s", decision.Kind, phrase.FormatList(subjects))
		c.commitEntry(controlstate.Command{Propose: change, Activate: true})
		if c.ControlVoters = clusterhealth.ListVoterNodes(c.Map); decision.Kind == controlstate.KindCatalogVoterChange {
			c.printf("set 1 has the voters %v", clusterhealth.ListMemberNodes(c.Map.GetVoters(1)))
		}
	}
	c.pollNodes()
}
