// Package majorityread models a read on a follower that a majority of the voters confirms without the leader.
//
// The follower reads its state at an applied index. Each voter then reports whether its log has a conflicting entry
// after that index. The model has one log, of which each replica holds a prefix: Raft never removes a committed
// entry, and an entry that it does remove can only make a voter refuse. The log gets one conflicting write and two
// changes of the membership, in any order. One replica is rolled back or emptied. A replica may have applied, and
// truncated, any committed prefix of its log.
package majorityread

import (
	"math/bits"

	"github.com/poolstore/poolstore/models/explorer"
)

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// RequireMajority accepts a read only if more than half of the voters have confirmed it.
	RequireMajority Rule = "require a majority"
	// CheckUncommitted makes a voter examine all of its entries, and not only those that it has applied.
	CheckUncommitted Rule = "check the uncommitted entries"
	// RefuseMembershipChange makes each change of the membership a conflict.
	RefuseMembershipChange Rule = "refuse a membership change"
	// RequireEntries makes a voter refuse if it has truncated an entry after the index.
	RequireEntries Rule = "require every entry after the index"
	// RequireRecovered makes a restarted voter refuse until its log holds all that it may have acknowledged.
	RequireRecovered Rule = "require a recovered voter"
	// CompareReplicaID ignores a node that has lost its state, and so answers with a new ID.
	CompareReplicaID Rule = "compare the replica ID"
)

const (
	replicaCount = 4
	readerIndex  = 0
)

// voterMasks is the sequence of memberships: a fourth voter is added, and then the reader is removed.
var voterMasks = [...]uint8{0b0111, 0b1111, 0b1110}

type replicaState struct {
	logLength         uint8
	acknowledgedIndex uint8 // exceeds logLength after a rollback
	hasNewID          bool
}

// State is the group and one read.
type State struct {
	replicas               [replicaCount]replicaState
	logLength, commitIndex uint8
	writeIndex             uint8 // zero until the write is proposed; every other entry changes the membership
	hasHadFault            bool

	hasBegun, wasCommittedBefore bool
	readIndex, confirmedMask     uint8
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

// countChanges returns the number of membership changes up to index.
func (s *State) countChanges(index uint8) int {
	if s.writeIndex != 0 && s.writeIndex <= index {
		return int(index) - 1
	}
	return int(index)
}

func hasMajority(mask, voterMask uint8) bool {
	return 2*bits.OnesCount8(mask&voterMask) > bits.OnesCount8(voterMask)
}

// mayCommitNextEntry uses the membership of the committed entries, because a change takes effect when it is applied.
func (s *State) mayCommitNextEntry() bool {
	var mask uint8
	for index, replica := range s.replicas {
		if replica.acknowledgedIndex > s.commitIndex {
			mask |= 1 << index
		}
	}
	return hasMajority(mask, voterMasks[s.countChanges(s.commitIndex)])
}

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTryFunc(s, visit)
	try("propose the write", s.writeIndex == 0, func(n *State) { n.logLength++; n.writeIndex = n.logLength })
	changeCount := s.countChanges(s.logLength)
	try("propose a membership", changeCount+1 < len(voterMasks) && changeCount == s.countChanges(s.commitIndex),
		func(n *State) { n.logLength++ })
	try("commit", s.mayCommitNextEntry(), func(n *State) { n.commitIndex++ })
	for appliedIndex := range min(s.replicas[readerIndex].logLength, s.commitIndex) + 1 {
		try("begin the read", !s.hasBegun, func(n *State) {
			n.hasBegun, n.readIndex = true, appliedIndex
			n.wasCommittedBefore = s.writeIndex != 0 && s.writeIndex <= s.commitIndex
		})
	}
	for index, r := range s.replicas {
		try("append", r.logLength < s.logLength && !r.hasNewID, func(n *State) {
			n.replicas[index].logLength++
			n.replicas[index].acknowledgedIndex = max(r.acknowledgedIndex, r.logLength+1)
		})
		mayFail := !s.hasHadFault && index != readerIndex
		try("roll back", mayFail, func(n *State) { n.hasHadFault, n.replicas[index].logLength = true, 0 })
		try("lose the state", mayFail, func(n *State) { n.hasHadFault, n.replicas[index].hasNewID = true, true })
		for appliedIndex := range min(r.logLength, s.commitIndex) + 1 {
			try("confirm", s.hasBegun && m.confirmsRead(&s, r, appliedIndex, 0),
				func(n *State) { n.confirmedMask |= 1 << index })
			try("truncate and confirm", s.hasBegun && m.confirmsRead(&s, r, appliedIndex, appliedIndex),
				func(n *State) { n.confirmedMask |= 1 << index })
		}
	}
}

func (m Model) confirmsRead(s *State, r replicaState, appliedIndex, truncatedIndex uint8) bool {
	switch {
	case r.hasNewID:
		return m.Disabled == CompareReplicaID
	case r.logLength < r.acknowledgedIndex && m.Disabled != RequireRecovered,
		truncatedIndex > s.readIndex && m.Disabled != RequireEntries:
		return false
	}
	lastIndex := r.logLength
	if m.Disabled == CheckUncommitted {
		lastIndex = appliedIndex
	}
	for index := max(s.readIndex, truncatedIndex) + 1; index <= lastIndex; index++ {
		if index == s.writeIndex || m.Disabled != RefuseMembershipChange {
			return false
		}
	}
	return true
}

// FindViolation implements explorer.Model.
func (m Model) FindViolation(s State) string {
	voterMask := voterMasks[s.countChanges(s.readIndex)]
	isAccepted := hasMajority(s.confirmedMask, voterMask) ||
		m.Disabled == RequireMajority && s.confirmedMask&voterMask != 0
	if isAccepted && s.wasCommittedBefore && s.readIndex < s.writeIndex {
		return "a read missed a committed write"
	}
	return ""
}
