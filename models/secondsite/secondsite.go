// Package secondsite models the replication of one key to another cluster, and both kinds of promotion.
//
// Each change commits with an outbox record. To deliver one, the primary reads the key and sends the version with the ID of its
// predecessor, or sends the predecessor first. A delete needs no read, and has its own position.
// Records are delivered in any order, replies are lost, and one message may be delayed and
// repeated without limit. A handoff at either site, a restore that loses a version, and two promotions interleave with that.
//
// An acknowledged version that no client has deleted must stay in a history or the quarantine.
// Whenever the primary's outbox is empty, its replica must have the same history. No delete removes a key that the primary has had throughout.
//
// RoleModel searches the commands and requests that change the sites' roles.
package secondsite

import (
	"cmp"
	"slices"

	"github.com/poolstore/poolstore/models/explorer"
)

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// RequireAnchor rejects a version whose predecessor the replica lacks.
	RequireAnchor Rule = "require the anchor"
	// FenceAtDelete makes a delete raise the key's highest position to its own.
	FenceAtDelete Rule = "raise the highest position at a delete"
	// RejectOlderReads rejects a message whose read position is below the key's highest.
	RejectOlderReads Rule = "reject older reads"
	// ResendAfterRejection does not take such a rejection for a delivery, because the newer message may lack the change.
	ResendAfterRejection Rule = "resend after a rejection"
	// SampleBeforeView makes the read position one that the sender had reached before it opened its view.
	SampleBeforeView Rule = "sample the position before the view"
	// CompareEpochs puts the ownership epoch into the read position, because each set counts its own log.
	CompareEpochs Rule = "compare the ownership epochs"
	// MoveHighestPosition moves the key's highest position with the key.
	MoveHighestPosition Rule = "move the highest position"
	// KeepHighestPosition keeps it after the key's last version, until older messages have expired.
	KeepHighestPosition Rule = "keep the highest position"
	// CompareGenerations rejects a message of another generation. Positions are compared only within one.
	CompareGenerations Rule = "compare the generations"
	// DeleteOnlyIfLogged never deletes a version at the replica because a message lacks it.
	DeleteOnlyIfLogged Rule = "delete only what was logged"
	// DrainBeforePromotion makes a planned promotion wait for an empty outbox.
	DrainBeforePromotion Rule = "drain before a planned promotion"
	// Quarantine keeps the versions that only the fenced site has.
	Quarantine Rule = "quarantine"
	// SendSuccessorsFirst delays a delete until the replica has the versions that are newer than the deleted one.
	SendSuccessorsFirst Rule = "send the successors before a delete"
	// ClearOutbox discards the fenced site's outbox when it becomes the replica.
	ClearOutbox Rule = "clear the fenced site's outbox"
)

const (
	versionCount   = 2
	lastGeneration = 2
)

type version struct {
	id       uint8 // from 1, or zero for none
	isTagged bool
}

// history has a key's versions, oldest first.
type history [versionCount]version

func (h history) findIndex(id uint8) int {
	return slices.IndexFunc(h[:], func(v version) bool { return v.id == id })
}

func (h history) hasVersion(id uint8) bool { return h.findIndex(id) >= 0 }

// storeVersion updates a version, or appends it.
func (h *history) storeVersion(stored version) {
	if h.hasVersion(stored.id) {
		h[h.findIndex(stored.id)] = stored
	} else {
		h[h.findIndex(0)] = stored
	}
}

func (h *history) deleteVersion(id uint8) {
	_ = slices.DeleteFunc(h[:], func(v version) bool { return v.id == id }) // which clears the last element
}

type changeKind uint8

const (
	putChange changeKind = iota
	tagChange
	deleteChange
	changeKindCount
)

type position struct{ epoch, index uint8 }

type role uint8

const (
	primary role = iota
	replica
	fenced
)

type site struct {
	role       role
	generation uint8
	history    history
	position   position
	outbox     [versionCount + 1][changeKindCount]bool
	deletedAt  [versionCount + 1]position // of the deletes in the outbox
	highest    position                   // of the applied messages
}

type message struct {
	sender, generation uint8
	position           position
	history            history
	id                 uint8 // of the outbox record's version, or zero if there is no message
	kind               changeKind
	// isAnchorOnly sends the oldest version instead, and finishes no outbox record.
	isAnchorOnly bool
}

// State is both sites and one delayed message.
type State struct {
	sites   [2]site
	delayed message

	createdCount                 uint8
	isExcused, isQuarantined     [versionCount + 1]bool // a version is excused once it is deleted, or lost before it was replicated
	hasTagged, hasMoved, hasLost bool
	// hasEmptiedKey means that a client has deleted the key's last version, and hasEmptiedReplica that a message has done so before any client.
	hasEmptiedKey, hasEmptiedReplica bool
}

// NewState returns the initial state, in which site 0 takes the writes.
func NewState() (s State) {
	s.sites[1].role = replica
	return s
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTry(s, visit)
	for index := range uint8(len(s.sites)) {
		if s.sites[index].role == primary {
			m.tryClientSteps(&s, index, try)
			m.tryDeliveries(&s, index, try)
		}
		m.trySiteSteps(&s, index, try)
	}
	try("apply the delayed message", s.delayed.id != 0, func(n *State) { m.applyMessage(n, s.delayed) })
	try("deliver the delayed message", s.delayed.id != 0, func(n *State) { m.deliverMessage(n, s.delayed) })
	try("expire the delayed message", s.delayed.id != 0, func(n *State) { n.delayed = message{} })
}

func (m Model) tryClientSteps(s *State, index uint8, try explorer.Try[State]) {
	commit := func(n *State, id uint8, kind changeKind) {
		n.sites[index].position.index++
		n.sites[index].outbox[id][kind] = true
	}
	try("put", s.createdCount < versionCount, func(n *State) {
		n.createdCount++
		n.sites[index].history.storeVersion(version{id: n.createdCount})
		commit(n, n.createdCount, putChange)
	})
	for _, stored := range s.sites[index].history {
		try("tag", stored.id == 1 && !s.hasTagged, func(n *State) {
			n.hasTagged = true
			n.sites[index].history.storeVersion(version{stored.id, true})
			commit(n, stored.id, tagChange)
		})
		try("delete", stored.id != 0, func(n *State) {
			n.isExcused[stored.id] = true
			n.sites[index].history.deleteVersion(stored.id)
			n.hasEmptiedKey = n.hasEmptiedKey || n.sites[index].history == history{}
			commit(n, stored.id, deleteChange)
			n.sites[index].deletedAt[stored.id] = n.sites[index].position
		})
		try("lose a version in a restore", stored.id != 0 && !s.hasLost && s.sites[0].generation+s.sites[1].generation == 0, func(n *State) {
			n.hasLost, n.isExcused[stored.id] = true, !s.sites[1-index].history.hasVersion(stored.id)
			n.sites[index].history.deleteVersion(stored.id)
			n.sites[index].position = position{epoch: s.sites[index].position.epoch + 1}
		})
	}
}

func (m Model) tryDeliveries(s *State, index uint8, try explorer.Try[State]) {
	sender := &s.sites[index]
	for id, records := range sender.outbox {
		for kind, isPending := range records {
			read := message{index, sender.generation, sender.position, sender.history, uint8(id), changeKind(kind), false}
			if read.kind == deleteChange {
				read.position, read.history = sender.deletedAt[id], history{}
				isPending = isPending && (!sender.hasUnsentSuccessor(read.id) || m.Disabled == SendSuccessorsFirst)
			}
			anchor := read
			anchor.isAnchorOnly = true
			hasAnchor := isPending && read.history.findIndex(read.id) > 0
			try("read and deliver the anchor", hasAnchor, func(n *State) { m.deliverMessage(n, anchor) })
			try("read and delay the anchor", hasAnchor && s.delayed.id == 0, func(n *State) { n.delayed = anchor })
			try("read and deliver", isPending, func(n *State) { m.deliverMessage(n, read) })
			try("read and delay", isPending && s.delayed.id == 0, func(n *State) { n.delayed = read })
		}
	}
	isOwn := s.delayed.id != 0 && s.delayed.sender == index && s.delayed.generation == sender.generation
	try("sample the position late", isOwn && s.delayed.kind != deleteChange && m.Disabled == SampleBeforeView, func(n *State) { n.delayed.position = sender.position })
}

func (m Model) deliverMessage(s *State, sent message) {
	sender, receiver := &s.sites[sent.sender], &s.sites[1-sent.sender]
	isApplied := m.applyMessage(s, sent)
	switch {
	case sender.role == primary && receiver.generation > sender.generation:
		sender.role = fenced
	case sent.isAnchorOnly:
	case sender.generation == sent.generation && (isApplied || receiver.role == replica && m.Disabled == ResendAfterRejection):
		if sender.outbox[sent.id][sent.kind] = false; sent.kind == deleteChange {
			sender.deletedAt[sent.id] = position{}
		}
	}
}

func (m Model) applyMessage(s *State, sent message) (isApplied bool) {
	receiver := &s.sites[1-sent.sender]
	order := cmp.Compare(sent.position.index, receiver.highest.index)
	if m.Disabled != CompareEpochs {
		order = cmp.Or(cmp.Compare(sent.position.epoch, receiver.highest.epoch), order)
	}
	if receiver.role != replica || sent.generation != receiver.generation && m.Disabled != CompareGenerations {
		return false
	}
	if sent.kind == deleteChange {
		isLast := receiver.history.hasVersion(sent.id) && receiver.history[1].id == 0
		s.hasEmptiedReplica = s.hasEmptiedReplica || isLast && !s.hasEmptiedKey && !s.hasLost
		if receiver.history.deleteVersion(sent.id); order > 0 && m.Disabled != FenceAtDelete {
			receiver.highest = sent.position
		}
		return true
	}
	index := sent.history.findIndex(sent.id)
	if sent.isAnchorOnly {
		index = 0
	}
	switch {
	case index < 0: // the version was deleted before the read, so nothing is sent
		return true
	case order < 0 && m.Disabled != RejectOlderReads,
		index > 0 && !receiver.history.hasVersion(sent.history[index-1].id) && m.Disabled != RequireAnchor:
		return false
	}
	receiver.highest = sent.position
	for _, stored := range receiver.history {
		if !sent.history.hasVersion(stored.id) && m.Disabled == DeleteOnlyIfLogged {
			receiver.history.deleteVersion(stored.id)
		}
	}
	receiver.history.storeVersion(sent.history[index])
	return true
}

func (m Model) trySiteSteps(s *State, index uint8, try explorer.Try[State]) {
	local, other := &s.sites[index], &s.sites[1-index]
	try("hand the key's slot off", !s.hasMoved && !s.hasLost && local.generation+other.generation == 0, func(n *State) {
		if n.hasMoved, n.sites[index].position = true, (position{epoch: local.position.epoch + 1}); m.Disabled == MoveHighestPosition {
			n.sites[index].highest = position{}
		}
	})
	try("purge the highest position", local.history == history{} && (s.delayed.id == 0 || m.Disabled == KeepHighestPosition),
		func(n *State) { n.sites[index].highest = position{} })
	// After a restore, the sites are compared before anything else. That is not modelled.
	mayPromote := local.role == replica && local.generation < lastGeneration && !s.hasLost
	promote := func(n *State) {
		n.sites[index].role, n.sites[index].generation, n.sites[index].highest = primary, local.generation+1, position{}
	}
	try("force a promotion", mayPromote, promote)
	try("promote as planned", mayPromote && (other.isDrained() || m.Disabled == DrainBeforePromotion), func(n *State) {
		promote(n)
		n.sites[1-index] = site{role: replica, generation: local.generation + 1, history: other.history, position: other.position}
	})
	try("fence the old site", local.role == primary && local.generation < other.generation, func(n *State) { n.sites[index].role = fenced })
	try("make the old site the replica", local.role == fenced, func(n *State) {
		for _, stored := range local.history {
			if stored.id != 0 && !other.history.hasVersion(stored.id) && m.Disabled != Quarantine {
				n.isQuarantined[stored.id] = true
			}
		}
		n.sites[index] = site{role: replica, generation: other.generation, history: other.history, position: local.position, highest: other.position}
		if m.Disabled == ClearOutbox {
			n.sites[index].outbox, n.sites[index].deletedAt = local.outbox, local.deletedAt
		}
	})
}

func (s *site) hasUnsentSuccessor(id uint8) bool {
	return slices.ContainsFunc(s.history[:], func(stored version) bool { return stored.id > id && s.outbox[stored.id][putChange] })
}

func (s *site) isDrained() bool { return s.outbox == [versionCount + 1][changeKindCount]bool{} }

// FindViolation implements explorer.Model.
func (Model) FindViolation(s State) string {
	if s.hasEmptiedReplica {
		return "the replica has lost a key that the primary has had throughout"
	}
	for id := uint8(1); id <= s.createdCount; id++ {
		if !s.isExcused[id] && !s.isQuarantined[id] && !s.sites[0].history.hasVersion(id) && !s.sites[1].history.hasVersion(id) {
			return "an acknowledged version is in neither history, nor in the quarantine"
		}
	}
	for index, local := range s.sites {
		if other := s.sites[1-index]; other.role == replica && local.isDrained() && !s.hasLost && local.history != other.history {
			return "the outbox is empty, and the histories differ"
		}
	}
	return ""
}
