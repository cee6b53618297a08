// Package sourceread models a read whose barrier overlaps its query of a source.
//
// A key has one version, which starts on the source. The owner imports it, and the source then removes it.
// The reader is a replica of the owner that may have been deposed, so it applies the owner's log arbitrarily
// late. It serves two reads, so that one can use what the other has learned of the source's position.
package sourceread

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// CheckRemovals makes the source say whether it has removed the key after the reader's safe position.
	CheckRemovals Rule = "check removals"
	// CaptureBeforeBarrier makes safe only a position that was reported before the barrier began.
	CaptureBeforeBarrier Rule = "capture before the barrier"
	// PromoteAfterBarrier makes that position safe only once the barrier has passed.
	PromoteAfterBarrier Rule = "promote after the barrier"
	// RememberRestart makes a restarted source assume that it has removed every key.
	RememberRestart Rule = "remember a restart"
)

type step uint8

const (
	stepIdle step = iota
	stepStarted
	stepDone
)

type read struct {
	barrier, query   step
	barrierIndex     uint8 // the owner's commit index when the barrier began
	capturedPosition uint8
	safePosition     uint8 // as sent in the query
	isOnSource       bool
	isCovered        bool
	hasMissed        bool
}

// State has two logs of one entry each: the import at the owner, and the removal at the source.
type State struct {
	ownerCommit, readerApplied     uint8
	sourcePosition                 uint8
	isRemovalForgotten             bool
	reportedPosition, safePosition uint8
	reads                          [2]read
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := func(action string, isEnabled bool, change func(*State)) {
		if next := s; isEnabled {
			change(&next)
			visit(action, next)
		}
	}
	try("import", s.ownerCommit == 0, func(n *State) { n.ownerCommit = 1 })
	try("apply", s.readerApplied < s.ownerCommit, func(n *State) { n.readerApplied++ })
	try("remove", s.ownerCommit == 1, func(n *State) { n.sourcePosition = 1 })
	try("restart the source", s.sourcePosition == 1, func(n *State) { n.isRemovalForgotten = true })
	for i, r := range s.reads {
		try("start a barrier", r.barrier == stepIdle, func(n *State) { m.startBarrier(n, &n.reads[i]) })
		try("pass a barrier", r.barrier == stepStarted && s.readerApplied >= r.barrierIndex, func(n *State) {
			n.reads[i].barrier, n.safePosition = stepDone, r.capturedPosition
			if m.Disabled == CaptureBeforeBarrier {
				n.safePosition = s.reportedPosition
			}
		})
		try("send a query", r.barrier != stepIdle && r.query == stepIdle, func(n *State) {
			n.reads[i].query, n.reads[i].safePosition = stepStarted, s.safePosition
		})
		try("answer a query", r.query == stepStarted, func(n *State) { m.answerQuery(n, &n.reads[i]) })
		try("start a second barrier", r.query == stepDone && !r.isCovered, func(n *State) {
			n.reads[i].isCovered = true
			m.startBarrier(n, &n.reads[i])
		})
		try("evaluate", r.barrier == stepDone && r.query == stepDone && r.isCovered, func(n *State) {
			n.reads[i].hasMissed = !r.isOnSource && s.readerApplied == 0
		})
	}
}

func (m Model) startBarrier(s *State, r *read) {
	r.barrier, r.barrierIndex, r.capturedPosition = stepStarted, s.ownerCommit, s.reportedPosition
	if m.Disabled == PromoteAfterBarrier {
		s.safePosition = r.capturedPosition
	}
}

func (m Model) answerQuery(s *State, r *read) {
	r.query, r.isOnSource, s.reportedPosition = stepDone, s.sourcePosition == 0, s.sourcePosition
	r.isCovered = s.sourcePosition <= r.safePosition ||
		m.Disabled == CheckRemovals || m.Disabled == RememberRestart && s.isRemovalForgotten
}

// FindViolation implements explorer.Model.
func (Model) FindViolation(s State) string {
	if s.reads[0].hasMissed || s.reads[1].hasMissed {
		return "a read found the version nowhere"
	}
	return ""
}
