// Package unreaddelete models the delete of a version whose owner writes the tombstone without the source's record.
//
// Set 0 has handed the slot to set 1. Each may hold the version, which is tiered, or its tombstone. The delete, the
// source read that describes it, one more handoff to either other set and all steps of the walk interleave. The reply must say whether
// the version existed, or that this is unknown. Its remote object must not be forgotten.
package unreaddelete

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// QueueForImportedRecord queues the remote delete when the record is imported under a tombstone.
	QueueForImportedRecord Rule = "queue the remote delete of an imported record"
	// QueueForImportedTombstone queues it when a tombstone is imported over the record.
	QueueForImportedTombstone Rule = "queue the remote delete for an imported tombstone"
	// ImportBeforeRemove imports a tiered record even if the owner's tombstone would let the source remove it at once.
	ImportBeforeRemove Rule = "import a deleted record before its removal"
	// CompareReceipt trusts an empty source only if its removals rest on receipts from before the delete.
	CompareReceipt Rule = "compare the receipt with the delete"
	// RequireSameEpoch trusts only a read of the source list that the delete saw.
	RequireSameEpoch Rule = "require the epoch of the delete"
)

const (
	setCount  = 3
	lastEpoch = 3
)

// storedRecord is ordered so that max merges two copies.
type storedRecord uint8

const (
	noRecord storedRecord = iota
	liveVersion
	tombstone
)

type setState struct {
	record   storedRecord
	isSource bool
	// hasLateReceipt says that the set has removed its record against a receipt from after the delete.
	hasLateReceipt bool
}

// sourcePage is the merged answer of all sources.
type sourcePage struct {
	epoch          uint8 // zero until it is read
	record         storedRecord
	hasLateReceipt bool
}

// State is the sets and one delete.
type State struct {
	sets         [setCount]setState
	owner, epoch uint8

	hasVersion, isDeleted, isRemoteDeleteQueued bool
	unreadEpoch                                 uint8 // of a delete that needs the source for its reply
	wasStored                                   bool  // at the owner, when that delete was applied
	page                                        sourcePage
}

// ListInitialStates returns each combination of the two sets' records.
func ListInitialStates() (states []State) {
	for source := range tombstone + 1 {
		for owner := range tombstone + 1 {
			s := State{owner: 1, epoch: 2, hasVersion: max(source, owner) == liveVersion}
			s.sets[0], s.sets[1] = setState{record: source, isSource: true}, setState{record: owner}
			states = append(states, s)
		}
	}
	return states
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

func (s *State) readSources() (page sourcePage, sourceCount int) {
	page.epoch = s.epoch
	for _, set := range s.sets {
		if set.isSource {
			page.record, page.hasLateReceipt = max(page.record, set.record), page.hasLateReceipt || set.hasLateReceipt
			sourceCount++
		}
	}
	return page, sourceCount
}

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := func(action string, isEnabled bool, change func(*State)) {
		if isEnabled {
			next := s
			change(&next)
			visit(action, next)
		}
	}
	stored := s.sets[s.owner].record
	page, sourceCount := s.readSources()
	try("read the source", sourceCount == 1, func(n *State) { n.page = page })
	try("delete", !s.isDeleted && sourceCount == 1, func(n *State) {
		n.isDeleted, n.sets[s.owner].record, n.isRemoteDeleteQueued = true, tombstone, s.isRemoteDeleteQueued || stored == liveVersion
		if stored != tombstone {
			n.unreadEpoch, n.wasStored = s.epoch, stored == liveVersion
		}
	})
	try("purge", stored == tombstone && sourceCount == 0, func(n *State) { n.sets[s.owner].record = noRecord })
	for index, other := range s.sets {
		remove := func(n *State) { n.sets[index].record, n.sets[index].hasLateReceipt = noRecord, s.isDeleted }
		try("import", other.isSource, func(n *State) { m.importRecord(n, other.record) })
		try("import and remove", other.isSource && other.record != noRecord,
			func(n *State) { m.importRecord(n, other.record); remove(n) })
		try("remove", other.isSource && other.record != noRecord && other.record <= stored &&
			(other.record == stored || m.Disabled == ImportBeforeRemove), remove)
		try("drop", other.isSource && other.record == noRecord, func(n *State) { n.sets[index] = setState{} })
		try("hand off", index != int(s.owner) && s.epoch < lastEpoch, func(n *State) {
			n.sets[s.owner].isSource, n.sets[index] = true, setState{record: other.record}
			n.owner, n.epoch = uint8(index), s.epoch+1
		})
	}
}

func (m Model) importRecord(s *State, imported storedRecord) {
	stored := &s.sets[s.owner].record
	if imported == liveVersion && *stored == tombstone && m.Disabled != QueueForImportedRecord ||
		imported == tombstone && *stored == liveVersion && m.Disabled != QueueForImportedTombstone {
		s.isRemoteDeleteQueued = true
	}
	*stored = max(*stored, imported)
}

// FindViolation implements explorer.Model.
func (m Model) FindViolation(s State) string {
	hasCopy := false
	for _, set := range s.sets {
		hasCopy = hasCopy || set.record == liveVersion
	}
	isDescribed := s.unreadEpoch != 0 && s.page.epoch != 0 && (s.page.epoch == s.unreadEpoch || m.Disabled == RequireSameEpoch) &&
		(s.page.record != noRecord || !s.page.hasLateReceipt || m.Disabled == CompareReceipt)
	switch {
	case s.hasVersion && !hasCopy && !s.isRemoteDeleteQueued:
		return "no record refers to the remote object"
	case s.hasVersion && s.isRemoteDeleteQueued && !s.isDeleted:
		return "the remote object of a live version is deleted"
	case isDescribed && s.hasVersion != (s.page.record == liveVersion || s.page.record == noRecord && s.wasStored):
		return "the reply is wrong about the deleted version"
	}
	return ""
}
