// Package acknowledgement models how a start or a stop of a run is acknowledged by
// every node, or refused. internal/control implements it.
//
// The control group's log is one atomic value. Messages may be lost, repeated or
// delayed for ever. Nodes crash and lose what they have not fsynced. The
// coordinator can be deposed, without knowing it, by a successor that resumes its work.
package acknowledgement

const (
	nodeCount  = 3
	epochCount = 2 // one command for each epoch
	allNodes   = 1<<nodeCount - 1
)

// Rule is one rule of the protocol.
type Rule string

// The rules.
const (
	WaitForAllNodes       Rule = "activation waits for every node, not a majority"
	SyncBeforeAcknowledge Rule = "a node fsyncs a map before it acknowledges"
	MatchEpoch            Rule = "an acknowledgement counts only for its own epoch"
	IgnoreOlderEpochs     Rule = "a node ignores a delayed, older map"
	DecideInLog           Rule = "an outcome is reported only if it was committed"
	WaitForActivation     Rule = "nothing acts on a map before it is activated"
)

// Model is the protocol without the rule that Disabled names, if any.
type Model struct{ Disabled Rule }

type outcome uint8

const (
	unused outcome = iota
	pending
	activated
	aborted
)

type node struct{ memoryEpoch, diskEpoch uint8 }

// command holds all that has happened to one epoch. Sets of nodes are bit masks.
type command struct {
	logged                           outcome
	syncedBy, acknowledgedBy         uint8
	hasEffect                        bool // a handoff or a walk has begun
	reportedSuccess, reportedRefusal bool
}

type coordinator struct {
	epoch            uint8 // the map that it is deciding, or zero
	acknowledgements uint8
}

// State is a state of the cluster. The zero value is the initial state.
type State struct {
	nodes        [nodeCount]node
	commands     [epochCount + 1]command
	coordinators [2]coordinator
	leaderIndex  int
	lastEpoch    uint8
}

// FindViolation implements explorer.Model.
func (Model) FindViolation(s State) string {
	for epoch, c := range s.commands {
		switch {
		case (c.reportedSuccess || c.hasEffect) && c.syncedBy != allNodes:
			return "a command took effect before every node had stored its map"
		case c.reportedRefusal && (c.hasEffect || c.logged == activated):
			return "a refused command took effect"
		case c.reportedSuccess && c.logged != activated:
			return "a successful command is not active"
		}
		for _, n := range s.nodes {
			if c.reportedSuccess && int(n.diskEpoch) < epoch {
				return "a node would restart with a map older than a successful command's"
			}
		}
	}
	return ""
}

type visitor = func(action string, next State)

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit visitor) {
	isPending := s.commands[s.lastEpoch].logged == pending
	if next := s; !isPending && s.lastEpoch < epochCount {
		next.lastEpoch++
		next.commands[next.lastEpoch].logged = pending
		next.coordinators[s.leaderIndex] = coordinator{epoch: next.lastEpoch}
		visit("log a new map", next)
	}
	if next := s; s.leaderIndex == 0 {
		if next.leaderIndex++; isPending {
			next.coordinators[next.leaderIndex].epoch = s.lastEpoch
		}
		visit("elect another coordinator", next)
	}
	for i := range s.nodes {
		m.visitNodeSteps(s, i, visit)
	}
	for i, c := range s.coordinators {
		if c.epoch != 0 {
			m.visitCoordinatorSteps(s, i, visit)
		}
	}
}

func (m Model) visitNodeSteps(s State, i int, visit visitor) {
	n := s.nodes[i]
	for epoch := uint8(1); epoch <= s.lastEpoch; epoch++ {
		if next := s; epoch > n.memoryEpoch || m.Disabled == IgnoreOlderEpochs {
			next.nodes[i].memoryEpoch = epoch
			visit("receive a map", next)
		}
	}
	if n.memoryEpoch == 0 {
		return
	}
	synced, crashed := s, s
	synced.nodes[i].diskEpoch, crashed.nodes[i].memoryEpoch = n.memoryEpoch, n.diskEpoch
	synced.commands[n.memoryEpoch].syncedBy |= 1 << i
	visit("fsync", synced)
	visit("crash", crashed)
	if next := s; n.diskEpoch == n.memoryEpoch || m.Disabled == SyncBeforeAcknowledge {
		next.commands[n.memoryEpoch].acknowledgedBy |= 1 << i
		visit("acknowledge", next)
	}
	if next := s; s.commands[n.memoryEpoch].logged == activated || m.Disabled == WaitForActivation {
		next.commands[n.memoryEpoch].hasEffect = true
		visit("act on the map", next)
	}
}

func (m Model) visitCoordinatorSteps(s State, i int, visit visitor) {
	c := s.coordinators[i]
	for epoch, sent := range s.commands {
		for sender := uint8(1); sender <= allNodes; sender <<= 1 {
			if next := s; sent.acknowledgedBy&sender != 0 && (epoch == int(c.epoch) || m.Disabled == MatchEpoch) {
				next.coordinators[i].acknowledgements |= sender
				visit("receive an acknowledgement", next)
			}
		}
	}
	missing := allNodes &^ c.acknowledgements
	if missing == 0 || m.Disabled == WaitForAllNodes && missing&(missing-1) == 0 {
		visit("activate", m.decide(s, i, activated))
	}
	visit("abort after the timeout", m.decide(s, i, aborted))
}

// decide commits an outcome, which only the current leader can, and reports it.
func (m Model) decide(s State, i int, decision outcome) State {
	c := &s.commands[s.coordinators[i].epoch]
	s.coordinators[i] = coordinator{}
	if i == s.leaderIndex {
		c.logged = decision
	}
	if i == s.leaderIndex || m.Disabled == DecideInLog {
		c.reportedSuccess = c.reportedSuccess || decision == activated
		c.reportedRefusal = c.reportedRefusal || decision == aborted
	}
	return s
}
