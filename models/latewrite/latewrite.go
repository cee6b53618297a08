// Package latewrite models the order of one key's writes when a client closes its connection before the reply.
//
// The first of three writes may be abandoned at any time, and every message may be delayed without limit. Set 0 has two
// leaders that alternate, and set 1 has one. The key's slot may go to set 1 and back. The abandoned write must never be
// applied after a write that began after the close.
package latewrite

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/models/explorer"
)

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// ReadPositionFirst reads the set's position before the gateway checks its client.
	ReadPositionFirst Rule = "read the position before the check of the client"
	// CompareLastPosition requires a confirmation if the key was written after the request's position.
	CompareLastPosition Rule = "compare the position with the key's last write"
	// CountProposedWrites requires one while a write of the key is proposed and not applied.
	CountProposedWrites Rule = "count proposed writes"
	// CountQueuedWrites requires one while a write of the key is queued.
	CountQueuedWrites Rule = "count queued writes"
	// ProposeInQueueOrder proposes a confirmed write only at the head of its queue.
	ProposeInQueueOrder Rule = "propose in queue order"
	// RaiseFloorInNewTerm treats the start of a term as a write of every key.
	RaiseFloorInNewTerm Rule = "raise the floor in a new term"
	// DropQueueInNewTerm proposes a write only in the term in which it was queued.
	DropQueueInNewTerm Rule = "drop the queue in a new term"
	// RaiseFloorForAcquire treats an Acquire as a write of every key.
	RaiseFloorForAcquire Rule = "raise the floor for an Acquire"
	// DropQueueForAcquire drops the writes that were queued before an Acquire.
	DropQueueForAcquire Rule = "drop the queue for an Acquire"
)

const (
	writeCount       = 3
	abandonedWrite   = 0
	leaderCount      = 3
	maxElectionCount = 2
	maxHandoffCount  = 2
	// acquireEntry is an element of a log, beside the index of a write plus one.
	acquireEntry = writeCount + 1
)

type writePhase uint8

const (
	phaseIdle        writePhase = iota
	phasePrepared               // the gateway has done one of: reading the position, checking the client
	phaseSent                   // it has done both
	phaseUnconfirmed            // queued, and the leader's question is on its way
	phaseConfirming             // the gateway has checked the client again
	phaseConfirmed
	phaseProposed
	phaseFinished
)

type writeState struct {
	phase           writePhase
	set, position   uint8
	beganAfterClose bool // of the abandoned write's client
}

// entryList is a queue whose elements are not zero.
type entryList [writeCount + 1]uint8

func (l *entryList) push(entry uint8) { l[slices.Index(l[:], 0)] = entry }

func (l *entryList) remove(entry uint8) {
	index := slices.Index(l[:], entry)
	copy(l[index:], l[index+1:])
	l[len(l)-1] = 0
}

// leaderState is in a node's memory.
type leaderState struct {
	queue        entryList
	lastPosition uint8 // of the key's last write, or the floor
}

type setState struct {
	position, leader uint8
	isOwner          bool
	log              entryList // proposed, and not applied
}

// State is the writes, the sets and their leaders.
type State struct {
	writes  [writeCount]writeState
	sets    [2]setState
	leaders [leaderCount]leaderState

	electionCount, handoffCount uint8
	isAcquireDue                bool

	hasClientClosed, hasLaterWrite, isLaterWriteReplaced bool
}

// NewInitialState returns the state in which set 0 owns the key.
func NewInitialState() State {
	return State{sets: [2]setState{{isOwner: true}, {leader: 2}}}
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

type tryFunc = explorer.TryFunc[State]

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTryFunc(s, visit)
	try("the client closes", !s.hasClientClosed && s.writes[abandonedWrite].phase != phaseIdle,
		func(n *State) { n.hasClientClosed = true })
	for index := range uint8(writeCount) {
		m.visitGateway(&s, index, try)
		m.visitLeader(&s, index, try)
	}
	for index := range uint8(len(s.sets)) {
		try(fmt.Sprint("apply in set ", index), s.sets[index].log[0] != 0, func(n *State) { m.applyEntry(n, index) })
	}
	try("elect", s.electionCount < maxElectionCount, m.electLeader)
	owner := s.handoffCount % 2
	try("seal", s.handoffCount < maxHandoffCount && s.sets[owner].isOwner, func(n *State) {
		n.sets[owner].isOwner, n.isAcquireDue = false, true
		n.handoffCount++
	})
	try("propose the Acquire", s.isAcquireDue, func(n *State) {
		n.isAcquireDue = false
		n.sets[owner].log.push(acquireEntry)
		if m.Disabled != DropQueueForAcquire {
			n.dropQueue(n.sets[owner].leader)
		}
	})
}

func (m Model) visitGateway(s *State, index uint8, try tryFunc) {
	write, isClientWaiting := s.writes[index], index != abandonedWrite || !s.hasClientClosed
	isPositionFirst := m.Disabled != ReadPositionFirst
	for set := range uint8(len(s.sets)) {
		try(fmt.Sprintf("begin write %d for set %d", index, set),
			write.phase == phaseIdle && (index == 0 || s.writes[index-1].phase != phaseIdle), func(n *State) {
				n.writes[index] = writeState{phasePrepared, set, s.sets[set].position, s.hasClientClosed}
			})
	}
	try(fmt.Sprint("send write ", index), write.phase == phasePrepared && (isClientWaiting || !isPositionFirst), func(n *State) {
		if n.writes[index].phase = phaseSent; !isPositionFirst {
			n.writes[index].position = s.sets[write.set].position
		}
	})
	try(fmt.Sprint("confirm write ", index), write.phase == phaseUnconfirmed && isClientWaiting,
		func(n *State) { n.writes[index].phase = phaseConfirming })
}

func (m Model) visitLeader(s *State, index uint8, try tryFunc) {
	write, entry := s.writes[index], index+1
	set := s.sets[write.set]
	queue := s.leaders[set.leader].queue
	propose := func(n *State) {
		n.writes[index].phase = phaseProposed
		n.sets[write.set].log.push(entry)
	}
	try(fmt.Sprint("receive write ", index), write.phase == phaseSent, func(n *State) {
		if n.writes[index].position = 0; m.needsConfirmation(s, write) { // the position is not used again
			n.writes[index].phase = phaseUnconfirmed
			n.leaders[set.leader].queue.push(entry)
		} else {
			propose(n)
		}
	})
	if !slices.Contains(queue[:], entry) {
		return
	}
	try(fmt.Sprint("receive the confirmation of write ", index), write.phase == phaseConfirming,
		func(n *State) { n.writes[index].phase = phaseConfirmed })
	try(fmt.Sprint("propose write ", index), write.phase == phaseConfirmed && (queue[0] == entry || m.Disabled == ProposeInQueueOrder),
		func(n *State) { n.leaders[set.leader].queue.remove(entry); propose(n) })
	try(fmt.Sprint("drop write ", index), write.phase != phaseConfirmed, func(n *State) {
		n.leaders[set.leader].queue.remove(entry)
		n.writes[index] = writeState{phase: phaseFinished}
	})
}

func (m Model) needsConfirmation(s *State, write writeState) bool {
	set := s.sets[write.set]
	leader := s.leaders[set.leader]
	hasProposedWrite := slices.ContainsFunc(set.log[:], func(entry uint8) bool { return entry != 0 && entry != acquireEntry })
	return write.position < leader.lastPosition && m.Disabled != CompareLastPosition ||
		hasProposedWrite && m.Disabled != CountProposedWrites ||
		leader.queue[0] != 0 && m.Disabled != CountQueuedWrites ||
		slices.Contains(set.log[:], acquireEntry) && m.Disabled != RaiseFloorForAcquire
}

func (m Model) applyEntry(s *State, setIndex uint8) {
	set := &s.sets[setIndex]
	entry := set.log[0]
	set.log.remove(entry)
	set.position++
	if entry != acquireEntry || m.Disabled != RaiseFloorForAcquire {
		s.leaders[set.leader].lastPosition = set.position
	}
	if entry == acquireEntry {
		set.isOwner = true
		return
	}
	if set.isOwner {
		s.isLaterWriteReplaced = s.isLaterWriteReplaced || entry-1 == abandonedWrite && s.hasLaterWrite
		s.hasLaterWrite = s.hasLaterWrite || s.writes[entry-1].beganAfterClose
	}
	s.writes[entry-1] = writeState{phase: phaseFinished}
}

// electLeader discards the entries of set 0 that are not applied. A leader serves only after it has applied the others.
func (m Model) electLeader(s *State) {
	set := &s.sets[0]
	for _, entry := range set.log {
		if entry == acquireEntry {
			s.isAcquireDue = true
		} else if entry != 0 {
			s.writes[entry-1] = writeState{phase: phaseFinished}
		}
	}
	set.log, set.leader = entryList{}, 1-set.leader
	s.electionCount++
	if m.Disabled != RaiseFloorInNewTerm {
		s.leaders[set.leader].lastPosition = set.position
	}
	if m.Disabled != DropQueueInNewTerm {
		s.dropQueue(set.leader)
	}
}

func (s *State) dropQueue(leader uint8) {
	for _, entry := range s.leaders[leader].queue {
		if entry != 0 {
			s.writes[entry-1] = writeState{phase: phaseFinished}
		}
	}
	s.leaders[leader].queue = entryList{}
}

// FindViolation implements explorer.Model.
func (Model) FindViolation(s State) string {
	if s.isLaterWriteReplaced {
		return "the abandoned write is applied after a write that began after its client had closed"
	}
	return ""
}
