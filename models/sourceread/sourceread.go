// Package sourceread models a listing or a key read that asks a slot's owner and its sources at the same time.
//
// A key has one version. It starts on set 0, which has handed the slot to set 1. One more handoff, to either other
// set, a delete of the version and all steps of the walk interleave with the read. A source's replica may lag
// by any amount, which the model expresses as a page that was read before the request began. An owner's
// follower may lack all but the deletes and handoffs that preceded the request; see the package majorityread.
package sourceread

import "github.com/poolstore/poolstore/models/explorer"

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// ComparePosition rejects an owner's page whose log position is below that of a source's receipt.
	ComparePosition Rule = "compare the position"
	// CompareEpoch rejects an owner's page if a source has a receipt from a later ownership epoch.
	CompareEpoch Rule = "compare the ownership epoch"
	// SampleBeforeView makes an owner report a position that it had reached before it opened its view.
	SampleBeforeView Rule = "sample the position before the view"
	// RequireSeal rejects the page of a source's replica that has not applied the seal.
	RequireSeal Rule = "require the seal"
	// RequireStillSealed rejects the page of a source that has released or regained the slot, and with it its receipt.
	RequireStillSealed Rule = "require that the source is still sealed"
	// RequireListedSources lets the reader skip only the sources that the owner's page does not list.
	RequireListedSources Rule = "require every listed source"
	// IgnoreUnlistedSources discards the page of a source that the owner's page does not list.
	IgnoreUnlistedSources Rule = "ignore unlisted sources"
	// RequireUpgrade compares receipts only if the owner's format version makes it issue them with a sequence.
	RequireUpgrade Rule = "require the owner's format version"
	// InheritUpgrade lets a set acquire a slot only after it has reached the previous owner's format version.
	InheritUpgrade Rule = "inherit the format version"
	// CompareFollowerPosition compares the page of an owner's follower with the receipts even of a source that was read before.
	CompareFollowerPosition Rule = "compare a follower's position"
)

const (
	setCount  = 3
	lastEpoch = 3
)

type slotStatus uint8

const (
	slotAbsent slotStatus = iota
	slotOwned
	slotSealed
)

// storedRecord is ordered so that max merges two copies.
type storedRecord uint8

const (
	noRecord storedRecord = iota
	liveVersion
	tombstone
)

// sequence is an ownership epoch and a position in that owner's log.
type sequence struct{ epoch, position uint8 }

type setState struct {
	status     slotStatus
	sequence                   // the position advances only when the record changes
	sealEpochs [setCount]uint8 // of the listed sources, otherwise zero
	record     storedRecord
	receipt    sequence // behind the last removal
	isUpgraded bool
}

type sourcePage struct {
	isRead, isBeforeOwner bool
	status                slotStatus
	epoch                 uint8
	record                storedRecord
	receipt               sequence
}

// State is the sets and one read.
type State struct {
	sets                 [setCount]setState
	mayDelete, isDeleted bool
	// followerState is an earlier state of set 1 that a majority would confirm, or the zero value.
	followerState setState

	hasBegun, wasDeletedBefore bool
	owner                      uint8
	ownerPage                  setState
	sourcePages                [setCount - 1]sourcePage // the last set never becomes a source
}

// NewState returns the initial state. With isUpgrading, the targets have yet to raise their format
// version. The version is then never deleted, which keeps the number of states small.
func NewState(isUpgrading bool) (s State) {
	s.sets[0] = setState{status: slotSealed, sequence: sequence{epoch: 2}, record: liveVersion, isUpgraded: true}
	s.sets[1] = setState{status: slotOwned, sequence: sequence{epoch: 2}, sealEpochs: [setCount]uint8{2}}
	s.sets[1].isUpgraded, s.sets[2].isUpgraded, s.mayDelete = !isUpgrading, !isUpgrading, !isUpgrading
	return s
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

type tryFunc = explorer.TryFunc[State]

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTryFunc(s, visit)
	if _, isAccepted := m.mergePages(&s); isAccepted {
		return
	}
	m.tryReadSteps(&s, try)
	for owner, set := range s.sets {
		if set.status == slotOwned {
			m.tryOwnerSteps(&s, owner, try)
		}
	}
}

func (m Model) tryReadSteps(s *State, try tryFunc) {
	try("begin the read", !s.hasBegun, func(n *State) { n.hasBegun, n.wasDeletedBefore = true, s.isDeleted })
	try("sample the position", m.Disabled == SampleBeforeView && s.ownerPage.status == slotOwned,
		func(n *State) { n.ownerPage.position = s.sets[s.owner].position })
	for index, page := range s.sourcePages {
		try("read a source", !page.isRead, func(n *State) {
			set := s.sets[index]
			n.sourcePages[index] = sourcePage{true, false, set.status, set.epoch, set.record, set.receipt}
		})
	}
	try("let a follower lag", !s.hasBegun && s.sets[1].status == slotOwned && s.sets[1].isUpgraded,
		func(n *State) { n.followerState = s.sets[1] })
	try("read the follower", s.hasBegun && s.followerState.status == slotOwned, func(n *State) {
		n.owner, n.ownerPage, n.followerState = 1, s.followerState, setState{}
		for source, page := range s.sourcePages {
			n.sourcePages[source].isBeforeOwner = page.isRead && m.Disabled == CompareFollowerPosition
		}
	})
	for index, set := range s.sets {
		try("read the owner", s.hasBegun && set.status == slotOwned, func(n *State) {
			n.owner, n.ownerPage = uint8(index), set
			for source, page := range s.sourcePages {
				n.sourcePages[source].isBeforeOwner = page.isRead
			}
		})
	}
}

func (m Model) tryOwnerSteps(s *State, owner int, try tryFunc) {
	target := s.sets[owner]
	store := func(n *State, record storedRecord) {
		n.sets[owner].record = record
		n.sets[owner].position++
	}
	recordConflict := func(n *State) {
		if !s.hasBegun {
			n.followerState = setState{}
		}
	}
	try("delete", s.mayDelete && !s.isDeleted, func(n *State) { n.isDeleted = true; store(n, tombstone); recordConflict(n) })
	try("purge", target.record == tombstone && target.sealEpochs == [setCount]uint8{},
		func(n *State) { store(n, noRecord) })
	for index, other := range s.sets {
		isListed := target.sealEpochs[index] != 0
		try("upgrade", !other.isUpgraded, func(n *State) { n.sets[index].isUpgraded = true })
		try("import", isListed && other.record > target.record, func(n *State) { store(n, other.record) })
		try("remove", isListed && other.record != noRecord && other.record <= target.record, func(n *State) {
			n.sets[index].record = noRecord
			if target.isUpgraded {
				n.sets[index].receipt = target.sequence
			}
		})
		try("drop", isListed && other.record == noRecord, func(n *State) { n.sets[owner].sealEpochs[index] = 0 })
		try("release", !isListed && other.status == slotSealed, func(n *State) {
			n.sets[index].status, n.sets[index].receipt = slotAbsent, sequence{}
		})
		mayAcquire := other.isUpgraded || !target.isUpgraded || m.Disabled == InheritUpgrade
		try("hand off", index != owner && target.epoch < lastEpoch && mayAcquire, func(n *State) {
			recordConflict(n)
			previous, next := &n.sets[owner], &n.sets[index]
			previous.status, previous.epoch = slotSealed, target.epoch+1
			next.status, next.epoch, next.sealEpochs = slotOwned, previous.epoch, target.sealEpochs
			next.sealEpochs[owner], next.sealEpochs[index], next.receipt = previous.epoch, 0, sequence{}
		})
	}
}

// mergePages returns the record that the read reports, if it accepts its pages.
func (m Model) mergePages(s *State) (merged storedRecord, isAccepted bool) {
	merged, isAccepted = s.ownerPage.record, s.ownerPage.status == slotOwned
	for source, page := range s.sourcePages {
		sealEpoch := s.ownerPage.sealEpochs[source]
		if sealEpoch != 0 || m.Disabled == IgnoreUnlistedSources {
			merged = max(merged, page.record)
		}
		isAccepted = isAccepted && (sealEpoch == 0 || m.acceptSource(s.ownerPage, page, sealEpoch))
	}
	return merged, isAccepted
}

func (m Model) acceptSource(owner setState, page sourcePage, sealEpoch uint8) bool {
	switch {
	case !page.isRead:
		return m.Disabled == RequireListedSources
	case page.epoch < sealEpoch:
		return m.Disabled == RequireSeal
	case page.isBeforeOwner:
		return true
	case page.status != slotSealed || page.epoch != sealEpoch:
		return m.Disabled == RequireStillSealed
	case !owner.isUpgraded:
		return m.Disabled == RequireUpgrade
	case page.receipt.epoch > owner.epoch:
		return m.Disabled == CompareEpoch
	case page.receipt.epoch == owner.epoch && page.receipt.position > owner.position:
		return m.Disabled == ComparePosition
	}
	return true
}

// FindViolation implements explorer.Model.
func (m Model) FindViolation(s State) string {
	switch merged, isAccepted := m.mergePages(&s); {
	case isAccepted && merged != liveVersion && !s.isDeleted:
		return "a read missed the version"
	case isAccepted && merged == liveVersion && s.wasDeletedBefore:
		return "a read returned the deleted version"
	}
	return ""
}
