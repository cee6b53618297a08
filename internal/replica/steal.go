package replica

import "time"

// Every request of a set waits for its leader's CPUs, and for the fastest followers' only. So a leader whose host withholds
// CPU time hands over to a voter on a quieter host. Steal is in percent of the demanded time. See journal/cpu-steal.md.
const (
	// From minLeaderSteal on, a leader's p99 is twice that of one without steal.
	minLeaderSteal = 25
	// minStealGain outweighs the delays of a transfer, and the steal that the leader's load adds on the successor.
	minStealGain = 15
	// otherLeadershipSteal is added for a voter that leads another set.
	otherLeadershipSteal = 15
	// A preferred leader that has handed over returns after minStealAbsence, once its peak is below maxQuietSteal.
	// Each transfer delays clients and restarts a walk, and steal often comes back within minutes.
	minStealAbsence = 15 * time.Minute
	maxQuietSteal   = 15
	// A successor must stay better for stealConfirmationTime, in which the nodes of one machine all sample the same steal.
	stealConfirmationTime = time.Second
	// firstStealCode follows the other values of a heartbeat response's LogTerm. Format version 4 ignores these.
	firstStealCode = 4
)

// stealReport is what a follower tells its leader. The zero value is no report.
type stealReport struct {
	isKnown       bool
	percent       int // the recent peak
	leadsOtherSet bool
	hasLeft       bool // it has handed over for its steal, and does not ask to return as the preferred leader
}

func (r stealReport) encode() (code uint64) {
	if !r.isKnown {
		return 0
	}
	if r.leadsOtherSet {
		code |= 1
	}
	if r.hasLeft {
		code |= 2
	}
	return firstStealCode + 4*uint64(r.percent) + code
}

func decodeStealReport(code uint64) stealReport {
	if code < firstStealCode {
		return stealReport{}
	}
	return stealReport{isKnown: true, percent: int(min((code-firstStealCode)/4, 100)), leadsOtherSet: code&1 != 0, hasLeft: code&2 != 0}
}

func (l *raftLoop) buildStealReport() stealReport {
	h := l.group.host
	if h.getStealShares == nil {
		return stealReport{}
	}
	_, peak := h.getStealShares()
	percent := int(100 * peak)
	if percent < maxQuietSteal && l.now.Sub(l.stealTransferTime) >= minStealAbsence {
		l.stealTransferTime = time.Time{}
	}
	return stealReport{isKnown: true, percent: percent, leadsOtherSet: h.ledSetCount.Load() > 0, hasLeft: !l.stealTransferTime.IsZero()}
}

func (h *Host) getRecentSteal() int {
	if h.getStealShares == nil {
		return 0
	}
	recent, _ := h.getStealShares()
	return int(100 * recent)
}

// findLeastStolenVoter returns the voter with the least steal up to maxSteal that could take over now, or zero.
func (t *followerTracker) findLeastStolenVoter(maxSteal int, now time.Time) (bestID uint64) {
	for _, id := range t.state.Membership.Voters {
		f := t.getTransferCandidate(id, now)
		if f == nil || f.isImpaired() || !f.steal.isKnown {
			continue
		}
		steal := f.steal.percent
		if f.steal.leadsOtherSet {
			steal += otherLeadershipSteal
		}
		if steal <= maxSteal {
			bestID, maxSteal = id, steal-1
		}
	}
	return bestID
}

// avoidSteal runs at each tick of a leader. A set without clients stays, because a transfer restarts its walk.
func (l *raftLoop) avoidSteal() {
	s, steal := l.leadership, l.group.host.getRecentSteal()
	var successor uint64
	if steal >= minLeaderSteal && l.group.config.ID != ControlGroup && l.pacing.isServingClients(l.now) &&
		l.group.longWorkCount.Load() == 0 {
		successor = l.followers.findLeastStolenVoter(min(steal-minStealGain, steal/2), l.now)
	}
	if successor == 0 {
		s.stealTime = time.Time{}
	} else if s.stealTime.IsZero() {
		s.stealTime = l.now
	} else if l.now.Sub(s.stealTime) >= stealConfirmationTime && l.followers.tickCount > minTicksBeforeStarvedTransfer &&
		l.startTransfer(successor) {
		l.stealTransferTime = l.now
	}
}

func (l *raftLoop) transferToPreferredLeader(id uint64) {
	if f := l.followers.getTransferCandidate(id, l.now); f != nil && !f.steal.hasLeft {
		l.startOptionalTransfer(id)
	}
}

// KeepLeadership prevents transfers for steal until release is called. It is for long work that a transfer would restart.
func (g *Group) KeepLeadership() (release func()) {
	g.longWorkCount.Add(1)
	return func() { g.longWorkCount.Add(-1) }
}
