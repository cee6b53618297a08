// Package unreadremoval models a removal that the voters of a source apply without reading a record.
//
// The leader scans a span once. The entry carries the keys or the bounds of the span, and the changes of the
// extents' live counts. The span holds two records of the moving slots, and may hold one of a neighbouring slot.
// Removals of either kind, relocations, handoffs of both slots, client writes and restarts interleave with two
// scans, whose entries may be delayed and repeated without limit.
//
// To refuse an outdated entry, a set stores the position of the last change of each of a few spans. It
// forgets one by raising a floor, below which it refuses every scan.
package unreadremoval

import "github.com/poolstore/poolstore/models/explorer"

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// RequireSealEpoch refuses an entry unless the moving slots are still sealed at the epoch of its scan.
	RequireSealEpoch Rule = "require the seal epoch"
	// RecordUnreadRemovals makes an unread removal a change of its span, so that its own retry is refused.
	RecordUnreadRemovals Rule = "record unread removals"
	// RecordKeyedRemovals does the same for a removal that reads its records.
	RecordKeyedRemovals Rule = "record keyed removals"
	// RecordRelocations does the same for repair and compaction.
	RecordRelocations Rule = "record relocations"
	// SampleBeforeScan makes the entry name a position that the leader had reached before it opened its view.
	SampleBeforeScan Rule = "sample the position before the scan"
	// RaiseFloor refuses the scans that precede a forgotten change.
	RaiseFloor Rule = "raise the floor"
	// StoreChanges keeps the changes in the database, where restarts and snapshots find them.
	StoreChanges Rule = "store the changes"
	// RequireSealedNeighbours deletes a range only if the set owned no slot of the partition at the scan.
	RequireSealedNeighbours Rule = "require sealed neighbours"
	// RequireNeighbourEpochs also requires that it has acquired none since, even if it has sealed that slot again.
	RequireNeighbourEpochs Rule = "require the neighbours' epochs"
)

const (
	extentCount = 2
	// The first records belong to the moving slots, and the last one to the neighbour.
	recordCount, neighbour = 3, 2
	maxPosition            = 4
	maxHandoffCount        = 2
)

// extent is the number of the extent that holds a record's body, or zero if the record is absent.
type extent uint8

type scan struct {
	isOpen, isProposed              bool
	position, epoch, neighbourEpoch uint8
	records                         [recordCount]extent
}

// State is a source set and its leader's scans.
type State struct {
	records    [recordCount]extent
	hasReceipt [recordCount]bool // the owner has the record's present content
	liveCounts [extentCount + 1]int8
	// An even epoch means that the set owns the slots, and an odd one that they are sealed.
	epoch, neighbourEpoch uint8
	handoffCount          uint8

	position, changePosition, floor uint8
	scans                           [2]scan
	hasLostRecord                   bool
}

// NewState returns the initial state, in which the set has sealed the moving slots, and owns the neighbour or not.
func NewState(ownsNeighbour bool) State {
	s := State{records: [recordCount]extent{1, 1}, liveCounts: [extentCount + 1]int8{1: 2}, epoch: 1, neighbourEpoch: 1}
	if ownsNeighbour {
		s.neighbourEpoch = 0
	}
	return s
}

func isSealed(epoch uint8) bool { return epoch%2 == 1 }

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTry(s, visit)
	m.tryRecordSteps(&s, try)
	for index := range s.scans {
		m.tryScanSteps(&s, index, try)
	}
	mayHandOff := s.handoffCount < maxHandoffCount
	try("hand the moving slots off or back", mayHandOff, func(n *State) { n.handoffCount, n.epoch = s.handoffCount+1, s.epoch+1 })
	try("hand the neighbour off or back", mayHandOff, func(n *State) {
		n.handoffCount, n.neighbourEpoch = s.handoffCount+1, s.neighbourEpoch+1
	})
	try("forget the span", s.changePosition != 0, func(n *State) {
		if n.changePosition = 0; m.Disabled != RaiseFloor {
			n.floor = s.changePosition
		}
	})
	try("restart", m.Disabled == StoreChanges, func(n *State) { n.changePosition, n.floor = 0, 0 })
}

func (s *State) storeRecord(index int, location extent) {
	s.liveCounts[s.records[index]]--
	s.liveCounts[location]++
	s.liveCounts[0], s.records[index] = 0, location
}

// logChange advances the position, and records the change unless rule is disabled.
func (m Model) logChange(s *State, rule Rule) {
	if s.position++; m.Disabled != rule {
		s.changePosition = s.position
	}
}

func (m Model) tryRecordSteps(s *State, try explorer.Try[State]) {
	mayLog := s.position < maxPosition
	for index, location := range s.records {
		isOwned := !isSealed(s.epoch)
		if index == neighbour {
			isOwned = !isSealed(s.neighbourEpoch)
		}
		// A client's write records no change: that would cost every write, and starve the removals beside it.
		try("write a record", isOwned && index != 0, func(n *State) { n.storeRecord(index, 1); n.hasReceipt[index] = false })
		try("import a record", !isOwned && location != 0 && index != neighbour, func(n *State) { n.hasReceipt[index] = true })
		try("remove by key", mayLog && !isOwned && location != 0 && s.hasReceipt[index], func(n *State) {
			n.storeRecord(index, 0)
			m.logChange(n, RecordKeyedRemovals)
		})
		try("relocate", mayLog && location != 0 && index == 0, func(n *State) {
			n.storeRecord(index, extentCount+1-location)
			m.logChange(n, RecordRelocations)
		})
	}
}

func (m Model) tryScanSteps(s *State, index int, try explorer.Try[State]) {
	current := s.scans[index]
	try("scan", !current.isOpen && isSealed(s.epoch), func(n *State) {
		n.scans[index] = scan{isOpen: true, position: s.position, epoch: s.epoch, neighbourEpoch: s.neighbourEpoch, records: s.records}
	})
	isVerified := true
	for record, location := range current.records[:neighbour] {
		isVerified = isVerified && (location == 0 || s.hasReceipt[record])
	}
	try("propose", current.isOpen && !current.isProposed && isVerified, func(n *State) {
		if n.scans[index].isProposed = true; m.Disabled == SampleBeforeScan {
			n.scans[index].position = s.position
		}
	})
	isCurrent := current.isProposed && s.position < maxPosition && current.position >= max(s.changePosition, s.floor) &&
		(current.epoch == s.epoch || m.Disabled == RequireSealEpoch)
	try("apply with keys", isCurrent, func(n *State) { m.applyRemoval(n, current, false) })
	mayDeleteRange := current.records[neighbour] == 0 &&
		(isSealed(current.neighbourEpoch) && isSealed(s.neighbourEpoch) || m.Disabled == RequireSealedNeighbours) &&
		(current.neighbourEpoch == s.neighbourEpoch || m.Disabled == RequireNeighbourEpochs)
	try("apply as a range", isCurrent && mayDeleteRange, func(n *State) { m.applyRemoval(n, current, true) })
}

func (m Model) applyRemoval(s *State, entry scan, isRange bool) {
	for index, scanned := range entry.records {
		isListed := scanned != 0 && index != neighbour
		if isListed {
			s.liveCounts[scanned]--
		}
		if isListed || isRange {
			s.hasLostRecord = s.hasLostRecord || s.records[index] != 0 && !s.hasReceipt[index]
			s.records[index] = 0
		}
	}
	m.logChange(s, RecordUnreadRemovals)
}

// FindViolation implements explorer.Model.
func (Model) FindViolation(s State) string {
	var expected [extentCount + 1]int8
	for _, location := range s.records {
		expected[location]++
	}
	switch expected[0] = 0; {
	case s.hasLostRecord:
		return "a record was removed without a receipt"
	case expected != s.liveCounts:
		return "an extent's live count is wrong, so it is dropped too early or never"
	}
	return ""
}
