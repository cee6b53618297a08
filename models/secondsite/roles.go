package secondsite

import (
	"cmp"

	"github.com/poolstore/poolstore/models/explorer"
)

// RoleModel searches the changes of role: pairing, its deletion, and both kinds of promotion, at either site.
//
// A command's number is its token and its link. Each request that a site has sent can arrive at any later time, any number of times, and so
// can each step of a promotion. Its reply can be lost. A site decides by a description of the other that may be older than that site's state.
//
// The sites must settle, once the link works, with one primary and its replica, unless a configuration is deleted or a promotion is running.
type RoleModel struct {
	Disabled     Rule
	CommandCount uint8 // at most maxCommands
}

// The rules of RoleModel.
const (
	// LogPairingFirst makes the primary store a pairing before it asks the other site.
	LogPairingFirst Rule = "log a pairing first"
	// StopBeforeEmptinessCheck makes a bucket refuse writes before it checks that it is empty.
	StopBeforeEmptinessCheck Rule = "stop the writes before the check for emptiness"
	// CountDeletions refuses a pairing that was decided before a DeleteBucketReplication at the receiver.
	CountDeletions Rule = "count the deletions"
	// RememberRefusals refuses each repetition of a refused pairing.
	RememberRefusals Rule = "remember a refused pairing"
	// RememberFormerState lets the site with the later promotion attach the other, after either has deleted its configuration.
	RememberFormerState Rule = "remember the deleted state"
	// FenceAfterRefusal keeps a refused pairing, as a fenced one, if the other site has been promoted since.
	FenceAfterRefusal Rule = "fence after a refusal"
	// EndTokenAtResume makes a primary refuse a stop that follows its resume.
	EndTokenAtResume Rule = "end the token at a resume"
	// EndTokenOfCommand refuses the late steps of a promotion that has ended.
	EndTokenOfCommand Rule = "end the token of a command"
	// LogPromotionFirst makes a replica store a token before it stops the primary, so that its coordinator can finish or cancel.
	LogPromotionFirst Rule = "log a promotion first"
	// ResumeEarlierToken ends the logged token at the primary before another replaces it.
	ResumeEarlierToken Rule = "resume the earlier token"
	// ResumeAfterDeletion resumes a primary whose replica has deleted its configuration during a promotion.
	ResumeAfterDeletion Rule = "resume after a deletion"
	// UseClock gives a forced promotion without contact the time as its generation.
	UseClock Rule = "order forced promotions by the clock"
	// BreakTies lets one of two primaries with equal generations take the next.
	BreakTies Rule = "break ties"
)

const (
	maxCommands = 4
	// initialLink and the links of coordinators, which follow it, are no command's.
	initialLink = maxCommands + 1
	// clockStep exceeds what the commands can add to a generation.
	clockStep = 3 * maxCommands
	// settleRoundCount exceeds the steps of any recovery.
	settleRoundCount = 12
)

type bucketRole uint8

const (
	unpairedBucket bucketRole = iota
	primaryBucket
	stoppedBucket
	fencedBucket
	replicaBucket
)

// pairState is a clustermap.Replication.
type pairState struct {
	role                        bucketRole
	generation, link, stopToken uint8
	isDetached                  bool
}

func (p pairState) isSending() bool { return p.role == primaryBucket || p.role == stoppedBucket }

func (p pairState) hasTakenWrites() bool { return p.isSending() || p.role == fencedBucket }

type tokenSet uint8

func (s tokenSet) contains(token uint8) bool { return token <= maxCommands && s>>token&1 == 1 }

func (s *tokenSet) add(token uint8) {
	if token > 0 && token <= maxCommands {
		*s |= 1 << token
	}
}

type bucket struct {
	pairState
	isPairing        bool
	previous, former pairState
	deletionCount    uint8
	ended            tokenSet
	hasVersions      bool
	// view is a description of the other site that was read since this one last changed, or zero.
	view pairState
}

func (b *bucket) getDecided() pairState {
	if b.isPairing {
		return b.previous
	}
	return b.pairState
}

func (b *bucket) setState(next pairState) {
	if b.stopToken != next.stopToken {
		b.ended.add(b.stopToken)
	}
	b.pairState, b.isPairing, b.previous, b.view = next, false, pairState{}, pairState{}
}

type commandKind uint8

const (
	noCommand commandKind = iota
	putCommand
	deleteCommand
	plannedCommand
	forcedCommand
)

// attachMessage is unsent while its generation is zero.
type attachMessage struct {
	generation, link, stopToken      uint8
	isConfiguration                  bool
	deletionCount, primaryGeneration uint8
}

// command has the requests that it has caused, which its site has sent to the other.
type command struct {
	kind                 commandKind
	site                 uint8
	attach               attachMessage
	stopLink, resumeLink uint8 // zero while unsent
	// These are the replies that the sender may have.
	isAttached, isRefused, isStopped, isResumed bool
	// isDrained means that a planned promotion has seen an empty backlog, and hasLaterWrite that the primary has taken a write since.
	isDrained, hasLaterWrite bool
	hasEnded                 bool // for its client
}

// RoleState is both sites and every request.
type RoleState struct {
	buckets      [2]bucket
	commands     [maxCommands + 1]command // by number
	commandCount uint8
	lastLink     uint8
	clock        uint8
	// expectedPrimary is one more than the site whose forced promotion was the last command to take effect, or zero.
	expectedPrimary uint8
	wasPaired       bool
	violation       string
}

// NewRoleState returns two empty buckets, or a pair with versions in which site 0 takes the writes.
func NewRoleState(isPaired bool) RoleState {
	s := RoleState{lastLink: initialLink, wasPaired: isPaired}
	for index, role := range []bucketRole{primaryBucket, replicaBucket} {
		if isPaired {
			s.buckets[index] = bucket{pairState: pairState{role: role, generation: 1, link: initialLink}, hasVersions: true}
		}
	}
	return s
}

// VisitSuccessors implements explorer.Model.
func (m RoleModel) VisitSuccessors(s RoleState, visit func(string, RoleState)) {
	try := explorer.NewTry(s, visit)
	for site := range uint8(len(s.buckets)) {
		local, name := &s.buckets[site], [...]string{"east: ", "west: "}[site]
		start := func(n *RoleState, kind commandKind) uint8 {
			n.commandCount++
			n.commands[n.commandCount] = command{kind: kind, site: site}
			return n.commandCount
		}
		mayStart := s.commandCount < m.CommandCount
		try(name+"put the configuration", mayStart && m.canPair(&s, site), func(n *RoleState) { m.beginPairing(n, start(n, putCommand)) })
		try(name+"delete the configuration", mayStart, func(n *RoleState) { m.deleteConfiguration(n, start(n, deleteCommand)) })
		try(name+"promote", mayStart && local.role != unpairedBucket, func(n *RoleState) { start(n, plannedCommand) })
		try(name+"promote --force", mayStart && local.role != unpairedBucket, func(n *RoleState) { start(n, forcedCommand) })
		try(name+"write", local.role <= primaryBucket, func(n *RoleState) { n.writeVersion(site) })
		try(name+"delete all versions", local.role == unpairedBucket && !s.wasPaired, func(n *RoleState) { n.buckets[site].hasVersions = false })
		try(name+"describe", local.role != unpairedBucket, func(n *RoleState) { n.describePeer(site) })
		try(name+"coordinate", true, func(n *RoleState) { m.coordinate(n, site) })
	}
	for token := uint8(1); token <= s.commandCount; token++ {
		c := &s.commands[token]
		name := "command " + string('0'+rune(token)) + ": "
		try(name+"deliver attach", c.attach.generation != 0, func(n *RoleState) { m.deliverAttach(n, token) })
		try(name+"deliver stop", c.stopLink != 0, func(n *RoleState) { n.deliverStop(token) })
		try(name+"deliver resume", c.resumeLink != 0, func(n *RoleState) { m.deliverResume(n, token) })
		try(name+"finish the pairing", c.kind == putCommand, func(n *RoleState) { m.finishPairing(n, token) })
		if c.kind == forcedCommand {
			try(name+"force with contact", s.buckets[1-c.site].getDecided().role != unpairedBucket, func(n *RoleState) { m.force(n, token, true) })
			try(name+"force", true, func(n *RoleState) { m.force(n, token, false) })
			try(name+"force in the same second", s.clock > 0 && !c.hasEnded, func(n *RoleState) {
				n.clock -= clockStep
				m.force(n, token, false)
				n.clock, n.expectedPrimary = s.clock, 0
			})
		}
		if c.kind == plannedCommand {
			try(name+"begin", true, func(n *RoleState) { m.beginPromotion(n, token) })
			try(name+"see an empty backlog", c.isStopped && !c.isDrained && !c.hasEnded, func(n *RoleState) { n.commands[token].isDrained = true })
			try(name+"commit", c.isDrained, func(n *RoleState) { m.commitPromotion(n, token) })
			try(name+"cancel", c.stopLink != 0, func(n *RoleState) { m.cancelPromotion(n, token) })
		}
	}
}

func (s *RoleState) describePeer(site uint8) {
	if s.buckets[site].role != unpairedBucket {
		s.buckets[site].view = s.buckets[1-site].getDecided()
	}
}

func (s *RoleState) writeVersion(site uint8) {
	s.buckets[site].hasVersions = true
	for token := range s.commands {
		// A write before the stop's reply is in the backlog. One after a resume is not, and forbids the commit.
		if c := &s.commands[token]; c.isDrained && c.site != site {
			c.hasLaterWrite = true
		}
	}
}

func (m RoleModel) getLastState(b *bucket) pairState {
	if m.Disabled == RememberFormerState {
		return b.getDecided()
	}
	return cmp.Or(b.getDecided(), b.former)
}

func (m RoleModel) canPair(s *RoleState, site uint8) bool {
	local, remote := &s.buckets[site], s.buckets[1-site].getDecided()
	isPaired := local.role == primaryBucket && remote.role != unpairedBucket && (remote.link == local.link || local.isDetached)
	return local.role <= primaryBucket && !local.isPairing && !isPaired
}

func (m RoleModel) beginPairing(s *RoleState, token uint8) {
	c := &s.commands[token]
	local, remote := &s.buckets[c.site], &s.buckets[1-c.site]
	generation := 1 + max(local.generation, local.former.generation, remote.getDecided().generation, remote.former.generation)
	c.attach = attachMessage{generation: generation, link: token, isConfiguration: true, deletionCount: remote.deletionCount}
	if last := m.getLastState(local); last.isSending() {
		c.attach.primaryGeneration = last.generation
	}
	if s.expectedPrimary = 0; m.Disabled != LogPairingFirst {
		previous := local.pairState
		local.setState(pairState{role: primaryBucket, generation: generation, link: token, isDetached: true})
		local.isPairing, local.previous = true, previous
	}
}

func (m RoleModel) finishPairing(s *RoleState, token uint8) {
	c := &s.commands[token]
	local, remote := &s.buckets[c.site], m.getLastState(&s.buckets[1-c.site])
	switch paired := (pairState{role: primaryBucket, generation: c.attach.generation, link: token}); {
	case m.Disabled == LogPairingFirst && c.isAttached && !c.hasEnded && local.role == unpairedBucket:
		local.setState(paired)
		c.hasEnded = true
	case !local.isPairing || local.link != token:
	case c.isAttached:
		local.setState(paired)
	case !c.isRefused:
	case remote.hasTakenWrites() && remote.generation >= local.generation && m.Disabled != FenceAfterRefusal:
		local.setState(pairState{role: fencedBucket, generation: min(local.generation, remote.generation-1), link: token, isDetached: true})
	default:
		local.setState(local.previous)
		c.hasEnded = true
	}
}

func (m RoleModel) deleteConfiguration(s *RoleState, token uint8) {
	local := &s.buckets[s.commands[token].site]
	local.ended.add(local.link)
	local.former, local.deletionCount, s.expectedPrimary = cmp.Or(local.getDecided(), local.former), local.deletionCount+1, 0
	local.setState(pairState{})
}

func (m RoleModel) deliverAttach(s *RoleState, token uint8) {
	c := &s.commands[token]
	receiver := &s.buckets[1-c.site]
	if m.applyAttach(s, 1-c.site, c.attach) {
		c.isAttached = c.isAttached || !receiver.isPairing
	} else if c.attach.isConfiguration {
		if c.isRefused = true; m.Disabled != RememberRefusals {
			receiver.ended.add(token)
		}
	}
}

func (m RoleModel) applyAttach(s *RoleState, site uint8, sent attachMessage) (isApplied bool) {
	receiver := &s.buckets[site]
	last := m.getLastState(receiver)
	isSuperseded, isLate := last.hasTakenWrites() && sent.primaryGeneration >= max(last.generation, 1), sent.isConfiguration && sent.deletionCount != receiver.deletionCount
	switch {
	case receiver.role == replicaBucket && receiver.link == sent.link:
		return true
	case receiver.ended.contains(sent.link), isLate && m.Disabled != CountDeletions, receiver.role == replicaBucket && receiver.isPairing,
		receiver.role == unpairedBucket && (!sent.isConfiguration || receiver.hasVersions && !isSuperseded && m.Disabled != StopBeforeEmptinessCheck),
		receiver.hasTakenWrites() && sent.isConfiguration && !isSuperseded,
		receiver.role != unpairedBucket && sent.generation <= receiver.generation,
		sent.stopToken != 0 && sent.stopToken != receiver.stopToken:
		return false
	case isLate:
		s.violation = "a pairing has taken effect after a later deletion"
	case sent.isConfiguration && s.commands[sent.link].hasEnded:
		s.violation = "a refused pairing has taken effect"
	case sent.stopToken != 0 && s.commands[sent.stopToken].hasLaterWrite:
		s.violation = "a planned promotion has lost a write"
	}
	needsEmptiness := receiver.role == unpairedBucket && !isSuperseded
	receiver.setState(pairState{role: replicaBucket, generation: sent.generation, link: sent.link})
	if receiver.isPairing = needsEmptiness && m.Disabled != StopBeforeEmptinessCheck; needsEmptiness && !receiver.isPairing && receiver.hasVersions {
		s.violation = "a bucket with a version has got a new sequence base" // the write has followed the check
	}
	s.wasPaired = s.wasPaired || !receiver.isPairing
	return true
}

func (s *RoleState) deliverStop(token uint8) {
	c := &s.commands[token]
	if receiver := &s.buckets[1-c.site]; receiver.link == c.stopLink && receiver.isSending() && !receiver.isDetached && !receiver.ended.contains(token) {
		receiver.setState(pairState{role: stoppedBucket, generation: receiver.generation, link: receiver.link, stopToken: token})
		c.isStopped = true
	}
}

func (m RoleModel) deliverResume(s *RoleState, token uint8) {
	c := &s.commands[token]
	receiver := &s.buckets[1-c.site]
	if receiver.role == unpairedBucket || receiver.link != c.resumeLink {
		return
	}
	if receiver.role == stoppedBucket && receiver.stopToken == token {
		receiver.setState(pairState{role: primaryBucket, generation: receiver.generation, link: receiver.link})
	}
	if c.isResumed = true; m.Disabled != EndTokenAtResume {
		receiver.ended.add(token)
	}
}

func (m RoleModel) endCommand(s *RoleState, token uint8) {
	c := &s.commands[token]
	if c.hasEnded = true; m.Disabled != EndTokenOfCommand {
		s.buckets[c.site].ended.add(token)
	}
}

// takeCommonStep returns true if it leaves nothing to do for a step of a planned promotion. Otherwise the sites are a pair.
func (m RoleModel) takeCommonStep(s *RoleState, token uint8, isCancel bool) (isDone bool) {
	c := &s.commands[token]
	local := &s.buckets[c.site]
	switch {
	case local.role == unpairedBucket || local.isPairing:
	case local.role == primaryBucket:
		m.endCommand(s, token)
	case local.ended.contains(token) && (!isCancel || local.role != replicaBucket):
	case local.role == stoppedBucket:
		local.setState(pairState{role: primaryBucket, generation: local.generation, link: local.link})
		m.endCommand(s, token)
	default:
		if isCancel {
			m.endCommand(s, token)
		}
		if local.hasCommitted() {
			s.takeOverWrites(c.site, local.view)
			m.endCommand(s, token)
			return true
		}
		return local.role != replicaBucket || !local.view.isSending() || local.view.link != local.link || local.view.isDetached
	}
	return true
}

func (b *bucket) hasCommitted() bool {
	return b.role == replicaBucket && b.view.role == replicaBucket && b.view.generation > b.generation
}

func (s *RoleState) takeOverWrites(site uint8, remote pairState) {
	s.buckets[site].setState(pairState{role: primaryBucket, generation: remote.generation, link: remote.link})
}

func (m RoleModel) beginPromotion(s *RoleState, token uint8) {
	c := &s.commands[token]
	local := &s.buckets[c.site]
	if m.takeCommonStep(s, token, false) {
		return
	}
	if earlier := &s.commands[local.stopToken]; local.stopToken != 0 && local.stopToken != token && m.Disabled != ResumeEarlierToken && !earlier.isResumed {
		earlier.resumeLink = local.link
		return
	}
	if c.stopLink = local.link; m.Disabled != LogPromotionFirst && local.stopToken != token {
		s.commands[local.stopToken].hasEnded = local.stopToken != 0
		local.setState(pairState{role: replicaBucket, generation: local.generation, link: local.link, stopToken: token})
	}
}

func (m RoleModel) commitPromotion(s *RoleState, token uint8) {
	c := &s.commands[token]
	local := &s.buckets[c.site]
	if c.isAttached && local.role == replicaBucket && local.link == c.stopLink {
		s.takeOverWrites(c.site, pairState{generation: c.attach.generation, link: token})
		m.endCommand(s, token)
	} else if !m.takeCommonStep(s, token, false) {
		c.attach, s.expectedPrimary = attachMessage{generation: local.generation + 1, link: token, stopToken: token}, 0
	}
}

func (m RoleModel) cancelPromotion(s *RoleState, token uint8) {
	if c := &s.commands[token]; !m.takeCommonStep(s, token, true) {
		c.resumeLink = s.buckets[c.site].link
	}
}

func (m RoleModel) force(s *RoleState, token uint8, hasContact bool) {
	c := &s.commands[token]
	local, remote, hasEnded := &s.buckets[c.site], s.buckets[1-c.site].getDecided(), c.hasEnded
	if local.role == unpairedBucket || local.isPairing || local.ended.contains(token) {
		return
	}
	m.endCommand(s, token)
	if local.role == primaryBucket && (local.link == token || hasContact && (remote.role == replicaBucket || remote.generation < local.generation)) {
		return
	}
	generation := local.generation + 1
	if hasContact {
		if generation = max(generation, remote.generation+1); remote.isDetached {
			generation++
		}
	} else {
		if local.role != replicaBucket {
			generation++
		}
		if s.clock += clockStep; m.Disabled != UseClock {
			generation = max(generation, s.clock)
		}
	}
	local.setState(pairState{role: primaryBucket, generation: generation, link: token, isDetached: true})
	if s.expectedPrimary = c.site + 1; hasEnded {
		s.violation = "a forced promotion has taken effect again"
	}
}

func (m RoleModel) coordinate(s *RoleState, site uint8) {
	local, other := &s.buckets[site], &s.buckets[1-site]
	remote, next := local.view, local.pairState
	switch {
	case local.isPairing && local.role == replicaBucket:
		if local.hasVersions {
			local.ended.add(local.link)
			next = pairState{}
		}
		local.setState(next)
		s.wasPaired = s.wasPaired || !local.hasVersions
	case local.isPairing:
		m.finishPairing(s, local.link)
	case local.role == stoppedBucket && other.getDecided().role == unpairedBucket && !other.former.hasTakenWrites() &&
		other.ended.contains(local.stopToken) && m.Disabled != ResumeAfterDeletion:
		next.role, next.stopToken = primaryBucket, 0
		local.setState(next)
	case remote.role == unpairedBucket || local.role == replicaBucket && local.stopToken == 0:
	case local.hasCommitted():
		s.takeOverWrites(site, remote)
	case local.role == replicaBucket:
		if c := &s.commands[local.stopToken]; c.isResumed {
			next.stopToken = 0
			local.setState(next)
		} else if local.ended.contains(local.stopToken) {
			c.resumeLink = local.link
		}
	case remote.role == replicaBucket && remote.link == local.link && local.isDetached:
		next.isDetached = false
		local.setState(next)
	case remote.role != replicaBucket && remote.generation > local.generation && local.role != fencedBucket:
		next.role, next.stopToken = fencedBucket, 0
		local.setState(next)
	case !local.isDetached || local.role != primaryBucket:
	case remote.generation < local.generation && local.link <= maxCommands:
		s.commands[local.link].attach = attachMessage{generation: local.generation, link: local.link}
	case remote.generation < local.generation:
		m.applyAttach(s, 1-site, attachMessage{generation: local.generation, link: local.link})
	case remote.role == replicaBucket || m.Disabled != BreakTies && (remote.role != primaryBucket || !remote.isDetached || site == 1):
		s.lastLink++
		local.setState(pairState{role: primaryBucket, generation: remote.generation + 1, link: s.lastLink, isDetached: true})
	}
}

// settle runs the coordinators on a link that works. It delivers only the requests that they repeat.
func (m RoleModel) settle(s *RoleState) {
	for range settleRoundCount {
		before := *s
		for site := range uint8(len(s.buckets)) {
			s.describePeer(site)
			m.coordinate(s, site)
			local := &s.buckets[site]
			if local.role == primaryBucket && local.isDetached && local.link <= maxCommands && s.commands[local.link].attach.generation != 0 {
				m.deliverAttach(s, local.link)
			} else if local.role == replicaBucket && s.commands[local.stopToken].resumeLink != 0 {
				m.deliverResume(s, local.stopToken)
			}
		}
		if before == *s {
			return
		}
	}
}

func (s *RoleState) isWorkingPair() bool {
	east, west := &s.buckets[0], &s.buckets[1]
	return min(east.role, west.role) == primaryBucket && max(east.role, west.role) == replicaBucket && east.link == west.link && !east.isDetached && !west.isDetached
}

// FindViolation implements explorer.Model.
func (m RoleModel) FindViolation(s RoleState) string {
	var hasKind [forcedCommand + 1]bool
	for _, c := range s.commands {
		hasKind[c.kind] = true
	}
	east, west := &s.buckets[0], &s.buckets[1]
	if !hasKind[forcedCommand] && !hasKind[deleteCommand] && east.getDecided().role == primaryBucket && west.getDecided().role == primaryBucket {
		return "both sites take writes without a forced promotion"
	}
	switch m.settle(&s); {
	case s.violation != "":
		return s.violation
	case east.isPairing || west.isPairing:
		return "a pairing stays undecided"
	case east.role == stoppedBucket && west.role == unpairedBucket && west.former.role == replicaBucket:
		return "the writes stay stopped for a replica that has left"
	case east.role == unpairedBucket || west.role == unpairedBucket:
		if !hasKind[deleteCommand] && east.role != west.role {
			return "only one site is paired, and no configuration was deleted"
		}
		return m.findDeadEnd(s)
	}
	for site := range s.buckets {
		if stopped := &s.buckets[site]; stopped.role == stoppedBucket {
			if s.commands[stopped.stopToken].hasEnded {
				return "the writes stay stopped for a promotion that has ended"
			}
			return "" // its client is running, or was killed
		}
	}
	if !s.isWorkingPair() {
		return "the sites settle without one primary and its replica"
	}
	if s.expectedPrimary != 0 && s.buckets[s.expectedPrimary-1].role != primaryBucket {
		return "an earlier command has reversed a forced promotion"
	}
	return ""
}

// findDeadEnd requires that a new configuration, or else a forced promotion, joins two buckets that were a pair.
// A bucket whose configuration was deleted while it was a replica, or before it was decided, is an ordinary one.
func (m RoleModel) findDeadEnd(s RoleState) string {
	for site := range s.buckets {
		if b := &s.buckets[site]; b.role == unpairedBucket && !b.former.hasTakenWrites() || s.commandCount == maxCommands {
			return ""
		}
	}
	for site := range uint8(len(s.buckets)) {
		for _, kind := range []commandKind{putCommand, forcedCommand} {
			next, token := s, s.commandCount+1
			if next.commandCount, next.commands[token] = token, (command{kind: kind, site: site}); kind == forcedCommand {
				m.force(&next, token, false)
			} else if m.canPair(&next, site) {
				m.beginPairing(&next, token)
			}
			if m.settle(&next); next.isWorkingPair() {
				return ""
			}
		}
	}
	return "no command pairs the sites again"
}
