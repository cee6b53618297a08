// Package tableingest models how the replicas of a set come to store an imported table.
//
// The log is a sequence of committed entries: the table's acceptance or its abandonment, a delete of its one version, and the
// purge of that tombstone. One of three voters is modelled in full. Its database has no write-ahead log, so a crash takes
// it back to its last flush, but an ingestion is durable at once and shadows every earlier write. The other two
// voters only hold the table, and send snapshots. One voter may lose its disk.
package tableingest

import "github.com/poolstore/poolstore/models/explorer"

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// HideUntilAccepted makes a table visible only through a key that the acceptance writes in the ordinary batch.
	HideUntilAccepted Rule = "hide a table until it is accepted"
	// IngestBeforeApply makes a voter wait for its own ingestion before it applies the acceptance.
	IngestBeforeApply Rule = "ingest before the acceptance is applied"
	// CheckFile makes a voter read the file back before it ingests it, or counts as a holder.
	CheckFile Rule = "check the file"
	// RefuseLateIngestion ingests nothing once the voter has applied the acceptance.
	RefuseLateIngestion Rule = "refuse a late ingestion"
	// MarkInsideTable records an ingestion by a key of the table itself, so that a snapshot replaces both together.
	MarkInsideTable Rule = "mark an ingestion inside the table"
	// SnapshotTables includes the accepted tables in a snapshot.
	SnapshotTables Rule = "include the tables in a snapshot"
	// RequireQuorum proposes the acceptance only once a quorum has synced the file.
	RequireQuorum Rule = "require a quorum of holders"
	// KeepUntilDecided lets a holder discard the table only after the log has abandoned it, and never after a timeout.
	KeepUntilDecided Rule = "keep a table until the log decides"
	// KeepFileUntilFlushed keeps the file until the acceptance is flushed, because a snapshot discards an ingested table that it lacks.
	KeepFileUntilFlushed Rule = "keep the file until the acceptance is flushed"
)

type entry uint8

const (
	acceptEntry entry = iota + 1
	abandonEntry
	deleteEntry
	purgeEntry
)

type content uint8

const (
	missing content = iota
	intact
	damaged
)

// database is what the ordinary batches write.
type database struct {
	appliedCount                          uint8
	isAccepted, isAbandoned, hasTombstone bool
	isCopyDeleted                         bool // a point delete covers the ingested copy
	liveCount                             int8
}

type voter struct {
	file, ingested   content
	isMarked         bool // the voter believes that it has ingested the table
	current, flushed database
}

// State is the log and the voters.
type State struct {
	log        [4]entry
	entryCount uint8
	voter      voter
	isHeld     [2]bool // by the other voters
	// hasReported has the voters that have told the worker that they hold the table, the modelled one last.
	hasReported [3]bool
	hasLostDisk bool
}

// Model implements explorer.Model.
type Model struct{ Disabled Rule }

// applyEntry takes whether the entry sees the table's copy.
func (d *database) applyEntry(applied entry, seesCopy bool) {
	d.appliedCount++
	switch applied {
	case acceptEntry:
		if d.isAccepted = !d.isAbandoned; d.isAccepted && !d.hasTombstone {
			d.liveCount++
		}
	case abandonEntry:
		d.isAbandoned = !d.isAccepted
	case deleteEntry:
		if d.hasTombstone = true; seesCopy {
			d.liveCount--
		}
	case purgeEntry:
		d.hasTombstone, d.isCopyDeleted = false, true
	}
}

// replayLog returns the database of a correct replica that has applied count entries.
func (s *State) replayLog(count uint8) (d database) {
	for _, applied := range s.log[:count] {
		d.applyEntry(applied, d.isAccepted)
	}
	return d
}

func (s *State) hasEntry(expected entry) bool {
	return s.log[0] == expected || s.log[1] == expected || s.log[2] == expected || s.log[3] == expected
}

func (m Model) readCopy(v *voter) content {
	if v.current.isCopyDeleted || !v.current.isAccepted && m.Disabled != HideUntilAccepted {
		return missing
	}
	return v.ingested
}

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTry(s, visit)
	m.tryLogSteps(&s, try)
	m.tryTableSteps(&s, try)
	m.tryVoterSteps(&s, try)
}

func (m Model) tryLogSteps(s *State, try explorer.Try[State]) {
	holderCount := 0
	for _, hasReported := range s.hasReported {
		if hasReported {
			holderCount++
		}
	}
	commit := func(action string, committed entry, isEnabled bool) {
		try(action, isEnabled && !s.hasEntry(committed), func(n *State) { n.log[s.entryCount] = committed; n.entryCount++ })
	}
	commit("commit the acceptance", acceptEntry, holderCount >= 2 || holderCount == 1 && m.Disabled == RequireQuorum)
	commit("commit the abandonment", abandonEntry, true)
	commit("commit the delete", deleteEntry, true)
	commit("commit the purge", purgeEntry, s.hasEntry(deleteEntry) && s.replayLog(s.entryCount).isAccepted)
}

func (m Model) tryTableSteps(s *State, try explorer.Try[State]) {
	v, last := &s.voter, s.replayLog(s.entryCount)
	mayReceive := !s.hasEntry(acceptEntry) || s.isHeld[0] || s.isHeld[1] // The worker keeps nothing after its proposal.
	try("receive the file", mayReceive && v.file == missing, func(n *State) { n.voter.file = intact })
	try("receive a damaged file", mayReceive && v.file == missing, func(n *State) { n.voter.file = damaged })
	isUsable := v.file == intact || v.file == damaged && m.Disabled == CheckFile
	try("report the file", isUsable, func(n *State) { n.hasReported[2] = true })
	try("ingest", isUsable && (!v.current.isAccepted || m.Disabled == RefuseLateIngestion), func(n *State) {
		n.voter.ingested, n.voter.isMarked = v.file, true
		n.voter.current.isCopyDeleted, n.voter.flushed.isCopyDeleted = false, false
	})
	try("delete the file", v.file == damaged || v.flushed.isAccepted || v.isMarked && m.Disabled == KeepFileUntilFlushed,
		func(n *State) { n.voter.file = missing })
	try("discard the table", v.current.isAbandoned || !v.current.isAccepted && m.Disabled == KeepUntilDecided,
		func(n *State) { n.voter.file, n.voter.ingested, n.voter.isMarked = missing, missing, false })
	for index, isHeld := range s.isHeld {
		try("another voter syncs the file", !s.hasEntry(acceptEntry), func(n *State) { n.isHeld[index], n.hasReported[index] = true, true })
		try("another voter discards the table", isHeld && last.isAbandoned, func(n *State) { n.isHeld[index] = false })
		try("another voter loses its disk", !s.hasLostDisk, func(n *State) { n.hasLostDisk, n.isHeld[index] = true, false })
	}
}

func (m Model) tryVoterSteps(s *State, try explorer.Try[State]) {
	v := &s.voter
	if v.current.appliedCount < s.entryCount {
		next := s.log[v.current.appliedCount]
		mustWait := next == acceptEntry && !v.current.isAbandoned && !v.isMarked && m.Disabled != IngestBeforeApply
		try("apply", !mustWait, func(n *State) { n.voter.current.applyEntry(next, m.readCopy(v) != missing) })
	}
	try("flush", true, func(n *State) { n.voter.flushed = v.current })
	try("crash", true, func(n *State) { n.voter.current = v.flushed })
	try("lose the disk", !s.hasLostDisk, func(n *State) { n.hasLostDisk, n.voter = true, voter{} })
	for count := v.current.appliedCount + 1; count <= s.entryCount; count++ {
		snapshot := s.replayLog(count)
		try("restore a snapshot", !snapshot.isAccepted || s.isHeld[0] || s.isHeld[1], func(n *State) {
			n.voter.current, n.voter.flushed, n.voter.ingested = snapshot, snapshot, missing
			if snapshot.isAccepted && m.Disabled != SnapshotTables {
				n.voter.ingested = intact
			}
			n.voter.isMarked = n.voter.ingested != missing || v.isMarked && m.Disabled == MarkInsideTable
		})
	}
}

// FindViolation implements explorer.Model.
func (m Model) FindViolation(s State) string {
	v := &s.voter
	expected, expectedCopy := s.replayLog(v.current.appliedCount), missing
	if expected.isAccepted && !expected.isCopyDeleted {
		expectedCopy = intact
	}
	switch {
	case v.current.liveCount != expected.liveCount:
		return "the replica's live count differs from that of the others"
	case v.current.isAccepted && m.readCopy(v) != expectedCopy:
		return "the replica's version differs from that of the others"
	case s.replayLog(s.entryCount).isAccepted && !s.isHeld[0] && !s.isHeld[1] && v.file != intact && v.ingested != intact:
		return "no voter can apply a committed entry"
	}
	return ""
}
