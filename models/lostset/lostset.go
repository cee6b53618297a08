// Package lostset models the two ways out after a set has lost its catalog: a restore from the archive on its drives,
// and abandoning the set with its drives.
//
// One version starts on set 0. Handoffs in either direction, the walk, compaction, a tag, a transition, a delete and the
// remote tier's tasks interleave with the archiving of one set's catalog. That set is then restored or abandoned at
// any point, and everything continues. The other sets never fail, so their entries count as archived.
//
// A restore may lose only the clients' changes that the set had not archived, and never a body. After either
// command, whatever has survived must stay as it is.
package lostset

import "github.com/poolstore/poolstore/models/explorer"

// Rule is a part of the protocol that a test can disable.
type Rule string

// The rules.
const (
	// ArchiveBeforeExtentDrop keeps an extent while the archived catalog references it.
	ArchiveBeforeExtentDrop Rule = "archive before an extent is dropped"
	// ArchiveBeforeRemoteDelete runs a pending delete only once it is archived.
	ArchiveBeforeRemoteDelete Rule = "archive before a remote delete"
	// ArchiveBeforeReceipt gives a receipt only for what the owner has archived.
	ArchiveBeforeReceipt Rule = "archive before a receipt"
	// ArchiveBeforeSourceDrop reports a source as empty only once it has archived that.
	ArchiveBeforeSourceDrop Rule = "archive before a source is dropped"
	// ArchiveBeforeTaskMove moves a pending delete only once its source has archived it.
	ArchiveBeforeTaskMove Rule = "archive before a pending delete moves"
	// CheckVersionBeforeRemoteDelete keeps a remote object to which a live version points, whatever a task says.
	CheckVersionBeforeRemoteDelete Rule = "check the version before a remote delete"
	// CheckSourcesBeforeRemoteDelete defers a pending delete while a source's record points to the remote object.
	CheckSourcesBeforeRemoteDelete Rule = "check the sources before a remote delete"
	// ReplayHandoffs gives a restored set the outcome of its last handoff in the control group's log before it serves.
	ReplayHandoffs Rule = "replay the handoffs"
	// FenceReceipts makes every source refuse the receipts of an abandoned set.
	FenceReceipts Rule = "fence the receipts"
	// AskForSources takes the new owner's sources from the sets' reports, and not from the abandoned owner's last list.
	AskForSources Rule = "ask the sets for the sources"
)

const (
	setCount     = 3
	extentCount  = 2
	lastEpoch    = 3
	lastRevision = 3
)

// phase is the state of a record. It is ordered so that max merges two copies.
type phase uint8

const (
	absent phase = iota
	live
	tombstone
)

// recordKind indexes the three records of the key, each of which moves by itself.
type recordKind uint8

const (
	versionRecord recordKind = iota
	intentRecord             // of the transition, logged before its upload
	pendingDelete            // of the remote object
	kindCount
)

// records is what one set, or several together, store of the key.
type records struct {
	phases   [kindCount]phase
	revision uint8
	isTiered bool
}

func (r records) needsBody() bool { return r.phases[versionRecord] == live && !r.isTiered }

func (r records) merge(other records, kind recordKind) records {
	r.phases[kind] = max(r.phases[kind], other.phases[kind])
	if kind == versionRecord && other.revision > r.revision {
		r.revision, r.isTiered = other.revision, other.isTiered
	}
	if r.phases[versionRecord] == tombstone {
		r.revision, r.isTiered = 0, false
	}
	return r
}

// getVersion returns what a client sees.
func (r records) getVersion() records {
	if r.phases[versionRecord] != live {
		return records{}
	}
	return records{[kindCount]phase{live}, r.revision, r.isTiered}
}

// ownership is a set's state of the slot.
type ownership struct {
	epoch    uint8 // of its last handoff
	isOwner  bool
	isSealed bool
	sources  [setCount]uint8 // their seal epochs, otherwise zero
}

type catalog struct {
	ownership
	records
	body uint8 // the number of an extent, or zero
}

// receipt is a removal that has not been applied yet.
type receipt struct {
	issuer, source, sealEpoch uint8
	kind                      recordKind
}

// restoreViolation is what a command has done wrong at once.
type restoreViolation uint8

const (
	twoOwners restoreViolation = iota + 1
	lostVersion
	lostChange
	lostRemoteObject
)

// State is the sets, their drives and the remote tier.
type State struct {
	catalogs        [setCount]catalog
	hasExtent       [setCount][extentCount + 1]bool
	hasRemoteObject bool
	hasTransitioned bool
	delayed         receipt

	// owner has acquired the slot, or is about to. handoff is the state that it takes.
	owner   uint8
	handoff ownership

	victim   uint8
	archived catalog
	logged   ownership // of the victim, as the control group has it
	// hasFailed is set by either command.
	hasFailed, isAbandoned bool

	revision   uint8
	expected   records
	guaranteed records // the newest acknowledged version that a restore must not lose
	isBodyLost bool    // with the abandoned set
	violation  restoreViolation
}

// NewState returns the initial state, in which the set victim will fail.
func NewState(victim uint8) (s State) {
	s.victim, s.revision = victim, 1
	s.expected = records{phases: [kindCount]phase{live}, revision: 1}
	s.handoff = ownership{epoch: 1, isOwner: true}
	s.catalogs[0], s.hasExtent[0][1] = catalog{s.handoff, s.expected, 1}, true
	s.archived, s.logged, s.guaranteed = s.catalogs[victim], s.catalogs[victim].ownership, s.expected
	return s
}

// Model implements explorer.Model.
type Model struct {
	Disabled Rule
	// IsTiering adds the transition, and leaves out compaction and the delayed removal, which keeps the number of states small.
	IsTiering bool
}

// getArchived returns the catalog on whose word something may be destroyed under rule.
func (m Model) getArchived(s *State, set uint8, rule Rule) *catalog {
	if set == s.victim && !s.hasFailed && m.Disabled != rule {
		return &s.archived
	}
	return &s.catalogs[set]
}

func (s *State) isServing() bool { return s.catalogs[s.owner].isOwner }

// readSources returns the sets that a read merges, as a mask. A listed source that has been released is empty.
func (s *State) readSources() (isRead [setCount]bool) {
	sources := s.handoff.sources
	if s.isServing() {
		sources = s.catalogs[s.owner].sources
	}
	for set := range isRead {
		isRead[set] = uint8(set) == s.owner || sources[set] != 0
	}
	return isRead
}

// mergeSets returns the merged records of the sets in a mask, and whether a live version can be read from them.
func (s *State) mergeSets(isRead [setCount]bool) (merged records, isReadable bool) {
	for set, stored := range s.catalogs {
		for kind := range kindCount {
			if isRead[set] {
				merged = merged.merge(stored.records, kind)
			}
		}
		isReadable = isReadable || isRead[set] && s.hasExtent[set][stored.body]
	}
	if !merged.needsBody() {
		isReadable = s.hasRemoteObject || merged.phases[versionRecord] != live
	}
	return merged, isReadable
}

// VisitSuccessors implements explorer.Model.
func (m Model) VisitSuccessors(s State, visit func(string, State)) {
	try := explorer.NewTry(s, func(action string, next State) {
		m.dropExtents(&next)
		visit(action, next)
	})
	try("acquire", !s.isServing(), func(n *State) { n.catalogs[s.owner].ownership = s.handoff; n.logHandoff(s.owner) })
	if s.isServing() {
		m.tryOwnerSteps(&s, try)
	}
	for set := range uint8(setCount) {
		if set != s.victim || !s.isAbandoned {
			m.trySetSteps(&s, set, try)
		}
	}
	source := &s.catalogs[s.delayed.source]
	try("apply the delayed removal", s.delayed.sealEpoch != 0, func(n *State) {
		if n.delayed = (receipt{}); source.isSealed && source.epoch == s.delayed.sealEpoch {
			n.catalogs[s.delayed.source].removeRecord(s.delayed.kind)
		}
	})
	try("archive", !s.hasFailed, func(n *State) { n.archived, n.guaranteed = s.catalogs[s.victim], s.expected })
	try("restore", !s.hasFailed, m.restoreVictim)
	for successor := range uint8(setCount) {
		try("abandon", !s.hasFailed && successor != s.victim, func(n *State) { m.abandonVictim(n, successor) })
	}
}

// dropExtents drops each extent as early as the rules allow, which is the worst case.
func (m Model) dropExtents(s *State) {
	for set := range uint8(setCount) {
		for extent := uint8(1); extent <= extentCount; extent++ {
			isReferenced := s.catalogs[set].body == extent || m.getArchived(s, set, ArchiveBeforeExtentDrop).body == extent
			s.hasExtent[set][extent] = s.hasExtent[set][extent] && isReferenced
		}
	}
}

func (s *State) logHandoff(set uint8) {
	if set == s.victim && !s.hasFailed {
		s.logged = s.catalogs[set].ownership
	}
}

func (c *catalog) storeRecord(written records, kind recordKind) {
	if c.records = c.merge(written, kind); !c.needsBody() {
		c.body = 0
	}
}

func (c *catalog) removeRecord(kind recordKind) {
	if c.phases[kind] = absent; kind == versionRecord {
		c.revision, c.isTiered, c.body = 0, false, 0
	}
}

// writeRecord logs a change at the owner. Without sources it leaves no tombstone.
func (s *State) writeRecord(kind recordKind, written phase, isTiered bool) {
	owner, changed := &s.catalogs[s.owner], records{isTiered: isTiered}
	if changed.phases[kind] = written; kind == versionRecord && written == live {
		s.revision++
		changed.revision = s.revision
	}
	if owner.storeRecord(changed, kind); written == tombstone && owner.sources == [setCount]uint8{} {
		owner.removeRecord(kind)
	}
	if kind == versionRecord {
		if s.expected = changed.getVersion(); s.owner != s.victim && !s.hasFailed {
			s.guaranteed = s.expected
		}
	}
}

func (m Model) tryOwnerSteps(s *State, try explorer.Try[State]) {
	owner := &s.catalogs[s.owner]
	merged, isReadable := s.mergeSets(s.readSources())
	isLive := merged.phases[versionRecord] == live
	mayRevise := isLive && s.revision < lastRevision
	try("tag", mayRevise, func(n *State) { n.writeRecord(versionRecord, live, merged.isTiered) })
	try("begin the transition", m.IsTiering && merged.needsBody() && isReadable && !s.hasTransitioned, func(n *State) {
		n.hasTransitioned, n.hasRemoteObject = true, true
		n.writeRecord(intentRecord, live, false)
	})
	// A worker that has begun before the failure is gone.
	try("commit the transition", mayRevise && merged.phases[intentRecord] == live && !s.hasFailed, func(n *State) {
		n.writeRecord(intentRecord, tombstone, false)
		n.writeRecord(versionRecord, live, true)
	})
	try("abandon the intent", merged.phases[intentRecord] == live, func(n *State) {
		n.writeRecord(intentRecord, tombstone, false)
		n.writeRecord(pendingDelete, live, false)
	})
	try("delete", isLive, func(n *State) {
		if n.writeRecord(versionRecord, tombstone, false); merged.isTiered {
			n.writeRecord(pendingDelete, live, false)
		}
	})
	for kind := range kindCount {
		try("purge", owner.phases[kind] == tombstone && owner.sources == [setCount]uint8{},
			func(n *State) { n.catalogs[s.owner].removeRecord(kind) })
	}
	isDeferred := false
	for set, isRead := range s.readSources() {
		isDeferred = isDeferred || isRead && s.catalogs[set].isTiered && !merged.isTiered && m.Disabled != CheckSourcesBeforeRemoteDelete
	}
	for set, isRead := range s.readSources() {
		isDue := isRead && !isDeferred && merged.phases[pendingDelete] == live && s.catalogs[set].phases[pendingDelete] == live &&
			m.getArchived(s, uint8(set), ArchiveBeforeRemoteDelete).phases[pendingDelete] == live
		try("run the pending delete", isDue, func(n *State) {
			n.hasRemoteObject = s.hasRemoteObject && merged.isTiered && m.Disabled != CheckVersionBeforeRemoteDelete
			n.writeRecord(pendingDelete, tombstone, false)
		})
	}
}

func (s *State) findFreeExtent(set uint8) uint8 {
	for extent := uint8(1); extent <= extentCount; extent++ {
		if !s.hasExtent[set][extent] {
			return extent
		}
	}
	return 0
}

func (m Model) trySetSteps(s *State, set uint8, try explorer.Try[State]) {
	stored, free := &s.catalogs[set], s.findFreeExtent(set)
	try("compact", !m.IsTiering && set == s.victim && !s.hasFailed && s.hasExtent[set][stored.body] && free != 0,
		func(n *State) { n.catalogs[set].body, n.hasExtent[set][free] = free, true })
	owner := &s.catalogs[s.owner]
	if !s.isServing() || set == s.owner {
		return
	}
	try("seal", owner.epoch < lastEpoch, func(n *State) {
		n.owner, n.handoff = set, ownership{epoch: owner.epoch + 1, isOwner: true, sources: owner.sources}
		n.handoff.sources[s.owner], n.handoff.sources[set] = n.handoff.epoch, 0
		n.catalogs[s.owner].ownership = ownership{epoch: n.handoff.epoch, isSealed: true}
		n.logHandoff(s.owner)
	})
	if owner.sources[set] != 0 {
		for kind := range kindCount {
			m.tryMoveSteps(s, set, kind, try)
		}
		reported := m.getArchived(s, set, ArchiveBeforeSourceDrop)
		try("drop the source", stored.records == records{} && reported.records == records{} && reported.epoch == stored.epoch,
			func(n *State) { n.catalogs[s.owner].sources[set], n.catalogs[set].isSealed = 0, false })
	}
}

func (m Model) tryMoveSteps(s *State, set uint8, kind recordKind, try explorer.Try[State]) {
	source, owner, free := &s.catalogs[set], &s.catalogs[s.owner], s.findFreeExtent(s.owner)
	if source.phases[kind] == absent {
		return
	}
	needsCopy := func(target *catalog) bool {
		return kind == versionRecord && source.body != 0 && target.body == 0 && target.merge(source.records, kind).needsBody()
	}
	isMovable := kind != pendingDelete || m.getArchived(s, set, ArchiveBeforeTaskMove).phases[kind] == source.phases[kind]
	try("import", isMovable && (!needsCopy(owner) || free != 0 && s.hasExtent[set][source.body]), func(n *State) {
		if n.catalogs[s.owner].storeRecord(source.records, kind); needsCopy(owner) {
			n.catalogs[s.owner].body, n.hasExtent[s.owner][free] = free, true
		}
	})
	isCovered := func(target *catalog) bool {
		return target.merge(source.records, kind) == target.records && !needsCopy(target)
	}
	hasReceipt := isCovered(owner) && isCovered(m.getArchived(s, s.owner, ArchiveBeforeReceipt))
	try("remove", hasReceipt, func(n *State) { n.catalogs[set].removeRecord(kind) })
	try("delay a removal", !m.IsTiering && hasReceipt && s.owner == s.victim && !s.hasFailed,
		func(n *State) { n.delayed = receipt{s.owner, set, source.epoch, kind} })
}

func (m Model) restoreVictim(s *State) {
	restored := &s.catalogs[s.victim]
	if *restored = s.archived; s.archived.epoch < s.logged.epoch && m.Disabled != ReplayHandoffs {
		restored.ownership = s.logged
	}
	merged, _ := s.mergeSets(s.readSources())
	found, isDeleted := merged.getVersion(), s.expected == records{}
	switch {
	case restored.isOwner && s.owner != s.victim:
		s.violation = twoOwners
	case found == records{} && !isDeleted:
		s.violation = lostVersion
	case found != records{} && (s.guaranteed == records{} || found.revision < s.guaranteed.revision):
		s.violation = lostChange
	}
	s.finishCommand(found)
}

func (s *State) finishCommand(found records) {
	s.hasFailed, s.expected, s.archived, s.logged, s.guaranteed = true, found, catalog{}, ownership{}, records{}
}

// abandonVictim gives the slot to successor if the victim owns it.
func (m Model) abandonVictim(s *State, successor uint8) {
	lastList := s.catalogs[s.victim].sources
	s.isAbandoned, s.catalogs[s.victim], s.hasExtent[s.victim] = true, catalog{}, [extentCount + 1]bool{}
	if s.delayed.issuer == s.victim && m.Disabled != FenceReceipts {
		s.delayed = receipt{}
	}
	if s.owner == s.victim {
		s.owner, s.handoff = successor, ownership{epoch: s.handoff.epoch + 1, isOwner: true}
		for set, stored := range s.catalogs {
			if stored.isSealed && uint8(set) != successor && (m.Disabled != AskForSources || lastList[set] != 0) {
				s.handoff.sources[set] = stored.epoch
			}
		}
	}
	s.handoff.sources[s.victim], s.catalogs[s.owner].sources[s.victim] = 0, 0
	survivors, isReadable := s.mergeSets([setCount]bool{true, true, true})
	if s.isBodyLost = !isReadable; s.isBodyLost && survivors.isTiered {
		s.violation = lostRemoteObject
	}
	s.finishCommand(survivors.getVersion())
}

// FindViolation implements explorer.Model.
func (Model) FindViolation(s State) string {
	switch merged, isReadable := s.mergeSets(s.readSources()); {
	case s.violation == twoOwners:
		return "two sets own the slot"
	case s.violation == lostVersion:
		return "a restore has lost a version that no client has deleted"
	case s.violation == lostChange:
		return "a restore has lost a change that was archived, or that another set had logged"
	case s.violation == lostRemoteObject:
		return "an abandonment has left a tiered version without its remote object"
	case merged.getVersion() != s.expected:
		return "the version differs from the acknowledged history, or from what had survived"
	case !isReadable && !s.isBodyLost:
		return "a live version has no body"
	}
	return ""
}
