// Package tablemerge models the import of records as a table that the voters do not read.
//
// A set stores a version as an ordinary record, as a copy in an accepted table, or both, and every read merges the two.
// The entry that accepts a table adds the live counts that its builder has computed. One version starts on set 0, which
// has handed its slot to set 1. Further handoffs, a delete, a tag, a transition, relocations and the ordinary
// import interleave with the tables, one of which may be delayed and repeated without limit. Each set is one atomic
// state machine; the package tableingest models its replicas.
package tablemerge

import "github.com/poolstore/poolstore/models/explorer"

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// MergeTables lets a tombstone or a newer revision win over a table's copy, whenever it was written.
	MergeTables Rule = "merge the tables"
	// PreferRecordLocation takes the location of the ordinary record, if it has one. Only that can be relocated.
	PreferRecordLocation Rule = "prefer the record's location"
	// FenceAcceptance accepts a table only while the set owns the slot and lists the source with the table's seal epoch.
	FenceAcceptance Rule = "fence the acceptance"
	// RequireExtent accepts a table only while the extents of its bodies are pinned.
	RequireExtent Rule = "require the extent"
	// ReconcileChanges leaves a version uncounted whose body the owner's tombstone or revision has made unnecessary.
	ReconcileChanges Rule = "reconcile the owner's changes"
	// AcceptSpanOnce refuses a table for a span that an earlier one has covered.
	AcceptSpanOnce Rule = "accept a span once"
	// CloseSpanOnImport refuses a table for a span of which the ordinary import has brought a record.
	CloseSpanOnImport Rule = "close a span on an ordinary import"
	// RequireSoleSource refuses a table for a slot that had several sources when it was acquired.
	RequireSoleSource Rule = "require a sole source"
	// RequireNoOlderCopy refuses a table for a slot of which the set had records when it acquired it.
	RequireNoOlderCopy Rule = "require that there is no older copy"
	// PurgeEveryCopy deletes a table's copy together with the tombstone.
	PurgeEveryCopy Rule = "purge every copy"
	// RemoveEveryCopy makes a source's removal delete a table's copy too.
	RemoveEveryCopy Rule = "remove every copy"
	// ScanTablesBeforeDrop drops a source only if its tables are empty too.
	ScanTablesBeforeDrop Rule = "scan the tables before a drop"
	// ReceiptNeedsAcceptance gives no receipt for a table that has only been stored.
	ReceiptNeedsAcceptance Rule = "give a receipt only after the acceptance"
)

const (
	setCount    = 3
	extentCount = 2
	lastEpoch   = 4
)

// revision orders the changes of the version. A transitioned or deleted one needs no body.
type revision uint8

const (
	absent revision = iota
	original
	tagged
	transitioned
	deleted
)

// extent is the number of an extent of the set that stores the record, or zero.
type extent uint8

type record struct {
	revision revision
	body     extent
}

func (r revision) needsBody() bool { return r == original || r == tagged }

type setState struct {
	sealEpochs   [setCount]uint8 // of the listed sources, otherwise zero
	sealEpoch    uint8           // zero unless the set is sealed
	own, table   record
	liveCounts   [extentCount + 1]int8
	isSpanClosed [setCount]bool // for the tables of each source
}

// builtTable has a copy of a source's record, with a location in its target.
type builtTable struct {
	source, target, sealEpoch uint8
	record                    record
	isPinned                  bool
}

// State is the sets and one delayed table.
type State struct {
	sets         [setCount]setState
	owner, epoch uint8
	expected     revision
	delayed      builtTable
	hasLostBody  bool
}

// NewState returns the initial state.
func NewState() (s State) {
	s.owner, s.epoch, s.expected = 1, 2, original
	s.sets[0] = setState{sealEpoch: 2, own: record{original, 1}, liveCounts: [extentCount + 1]int8{1: 1}}
	s.sets[1].sealEpochs[0] = 2
	return s
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

// readSet returns what a set stores of the version.
func (m Model) readSet(set *setState) record {
	if m.Disabled == MergeTables && set.table.revision != absent {
		return set.table
	}
	merged := record{max(set.own.revision, set.table.revision), set.own.body}
	if merged.body == 0 || m.Disabled == PreferRecordLocation && set.table.body != 0 {
		merged.body = set.table.body
	}
	if !merged.revision.needsBody() {
		merged.body = 0
	}
	return merged
}

// writeRecord is how every entry but an acceptance changes a set: it reads the version, and so counts exactly.
func (m Model) writeRecord(set *setState, written record) {
	previous := m.readSet(set)
	if set.own = written; !written.revision.needsBody() {
		set.own.body = 0
	}
	set.liveCounts[previous.body]--
	set.liveCounts[set.own.body]++
	set.liveCounts[0] = 0
}

// findFreeExtent returns an extent of a set that has no live body and no pin, or zero. It stands for a new one, so the old one is dropped.
func (s *State) findFreeExtent(set uint8) extent {
	for candidate := extent(1); candidate <= extentCount; candidate++ {
		if s.sets[set].liveCounts[candidate] == 0 && (s.delayed.target != set || s.delayed.record.body != candidate) {
			return candidate
		}
	}
	return 0
}

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTry(s, visit)
	m.tryClientSteps(&s, try)
	for index := range uint8(setCount) {
		set := &s.sets[index]
		stored, free := m.readSet(set), s.findFreeExtent(index)
		try("relocate", stored.body != 0 && free != 0, func(n *State) { m.writeRecord(&n.sets[index], record{stored.revision, free}) })
		try("hand off", index != s.owner && s.epoch < lastEpoch, func(n *State) { m.handOff(n, index) })
		if s.sets[s.owner].sealEpochs[index] != 0 {
			m.tryWalkSteps(&s, index, try)
		}
	}
	try("accept the delayed table", m.mayAccept(&s, s.delayed), func(n *State) { m.acceptTable(n, s.delayed) })
	try("release the pin", s.delayed.isPinned, func(n *State) { n.delayed.isPinned = false })
	try("forget the delayed table", s.delayed != builtTable{}, func(n *State) { n.delayed = builtTable{} })
}

func (m Model) tryClientSteps(s *State, try explorer.Try[State]) {
	owner := &s.sets[s.owner]
	for next := tagged; next <= deleted; next++ {
		try([]string{tagged: "tag", transitioned: "transition", deleted: "delete"}[next], s.expected < next, func(n *State) {
			n.expected = next
			m.writeRecord(&n.sets[s.owner], record{next, m.readSet(owner).body})
		})
	}
	try("purge the tombstone", m.readSet(owner).revision == deleted && owner.sealEpochs == [setCount]uint8{},
		func(n *State) { m.deleteRecord(&n.sets[s.owner], PurgeEveryCopy) })
}

func (m Model) deleteRecord(set *setState, rule Rule) {
	if m.writeRecord(set, record{}); m.Disabled != rule {
		set.table = record{}
	}
}

func (m Model) handOff(s *State, target uint8) {
	previous, next := &s.sets[s.owner], &s.sets[target]
	s.epoch++
	next.sealEpochs, next.sealEpoch = previous.sealEpochs, 0
	next.sealEpochs[s.owner], next.sealEpochs[target] = s.epoch, 0
	previous.sealEpochs, previous.sealEpoch, previous.isSpanClosed = [setCount]uint8{}, s.epoch, [setCount]bool{}
	hasOtherSource := next.sealEpochs[setCount-target-s.owner] != 0
	isClosed := hasOtherSource && m.Disabled != RequireSoleSource || m.readSet(next).revision != absent && m.Disabled != RequireNoOlderCopy
	next.isSpanClosed, s.owner = [setCount]bool{isClosed, isClosed, isClosed}, target
}

func (m Model) tryWalkSteps(s *State, source uint8, try explorer.Try[State]) {
	stored, atOwner := m.readSet(&s.sets[source]), m.readSet(&s.sets[s.owner])
	built := builtTable{source, s.owner, s.sets[source].sealEpoch, record{revision: stored.revision}, true}
	if stored.body != 0 {
		built.record.body = s.findFreeExtent(s.owner)
	}
	mayCopy := stored.revision != absent && (stored.body == 0 || built.record.body != 0)
	try("build the delayed table", mayCopy && s.delayed == builtTable{}, func(n *State) { n.delayed = built })
	try("build and accept a table", mayCopy && m.mayAccept(s, built), func(n *State) { m.acceptTable(n, built) })
	try("import the record", mayCopy, func(n *State) {
		merged := record{max(atOwner.revision, stored.revision), atOwner.body}
		if merged.body == 0 {
			merged.body = built.record.body
		}
		m.writeRecord(&n.sets[s.owner], merged)
		n.sets[s.owner].isSpanClosed[source] = s.sets[s.owner].isSpanClosed[source] || m.Disabled != CloseSpanOnImport
	})
	if m.Disabled == ReceiptNeedsAcceptance && s.delayed.target == s.owner && s.delayed.isPinned {
		atOwner = s.delayed.record
	}
	hasReceipt := atOwner.revision >= stored.revision && (stored.body == 0 || atOwner.body != 0 || !atOwner.revision.needsBody())
	try("remove", stored.revision != absent && hasReceipt, func(n *State) { m.deleteRecord(&n.sets[source], RemoveEveryCopy) })
	isEmpty := stored.revision == absent || m.Disabled == ScanTablesBeforeDrop && s.sets[source].own.revision == absent
	try("drop the source", isEmpty, func(n *State) { n.sets[s.owner].sealEpochs[source], n.sets[source].sealEpoch = 0, 0 })
}

func (m Model) mayAccept(s *State, table builtTable) bool {
	target := &s.sets[table.target]
	return table.record.revision != absent && !target.isSpanClosed[table.source] &&
		(target.sealEpochs[table.source] == table.sealEpoch || m.Disabled == FenceAcceptance) &&
		(table.isPinned || m.Disabled == RequireExtent)
}

// acceptTable reads no record of the table. It reads only the owner's changes of older versions in the span, which are few.
func (m Model) acceptTable(s *State, table builtTable) {
	target := &s.sets[table.target]
	target.table, target.isSpanClosed[table.source] = table.record, m.Disabled != AcceptSpanOnce
	isUnneeded := target.own.revision > tagged && m.Disabled != ReconcileChanges
	if table.record.body != 0 && !isUnneeded {
		target.liveCounts[table.record.body]++
		s.hasLostBody = s.hasLostBody || !table.isPinned // The extent may have been dropped.
	}
}

// FindViolation implements explorer.Model.
func (m Model) FindViolation(s State) string {
	var merged revision
	hasBody := false
	for index := range s.sets {
		set := &s.sets[index]
		stored := m.readSet(set)
		var expected [extentCount + 1]int8
		if stored.body != 0 {
			expected[stored.body] = 1
		}
		if expected != set.liveCounts {
			return "an extent's live count is wrong, so it is dropped too early or never"
		}
		if uint8(index) == s.owner || s.sets[s.owner].sealEpochs[index] != 0 {
			merged, hasBody = max(merged, stored.revision), hasBody || stored.body != 0
		} else if stored.revision != absent {
			return "a set that is no source has a record"
		}
	}
	switch {
	case merged != s.expected && (merged != absent || s.expected != deleted):
		return "the version differs from the acknowledged history"
	case s.hasLostBody || s.expected.needsBody() && !hasBody:
		return "the version has lost its body"
	}
	return ""
}
