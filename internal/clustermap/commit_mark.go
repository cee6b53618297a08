package clustermap

import "slices"

// CommitMark is a position that a set's catalog is known to have committed. The hard disks, other pools and the
// control group keep a recent one, so that a catalog is caught if all of its replicas are rolled back.
type CommitMark struct {
	// Generation is raised by an override that gives committed entries up. Zero means unknown.
	Generation uint64 `json:"Generation"`
	Index      uint64 `json:"Index"`
	// HistoryID is PositionSkips.GetHistoryID of Index. A set's own drives do not keep it.
	HistoryID uint64 `json:"HistoryID,omitempty"`
	// Position is a position that the catalog has had, near Index. It is kept like HistoryID.
	Position uint64 `json:"Position,omitempty"`
}

// IsBehind compares indexes only within one generation, because an override may lower them.
func (m CommitMark) IsBehind(other CommitMark) bool {
	return m.Generation < other.Generation || m.Generation == other.Generation && m.Index < other.Index
}

// Advance sets m to other, if that is later.
func (m *CommitMark) Advance(other CommitMark) {
	if m.IsBehind(other) {
		*m = other
	}
}

// AdvanceToSummary is Advance for the applied state of summary. A set that continues a restored copy does not replace the mark that reveals it.
func (m *CommitMark) AdvanceToSummary(summary SetSummary) {
	if !summary.IsUnverified && (summary.Generation != m.Generation || !summary.PositionSkips.ContradictsMark(*m)) {
		m.Advance(CommitMark{Generation: summary.Generation, Index: summary.AppliedIndex,
			HistoryID: summary.PositionSkips.GetHistoryID(summary.AppliedIndex), Position: summary.Position})
	}
}

// ListWitnessSets returns the sets that keep the mark of set: one of each other pool that is not retired.
func (m *Map) ListWitnessSets(set SetID) (witnesses []SetID) {
	for _, pool := range m.Pools {
		if witness := m.selectWitness(set, m.ListPoolSets(pool.ID)); witness != 0 {
			witnesses = append(witnesses, witness)
		}
	}
	return witnesses
}

// ListWitnessedSets is the inverse of ListWitnessSets.
func (m *Map) ListWitnessedSets(witness SetID) []SetID {
	pool := m.GetSetPool(witness)
	if pool == nil {
		return nil
	}
	candidates := m.ListPoolSets(pool.ID)
	return slices.DeleteFunc(m.ListLiveSets(), func(set SetID) bool { return m.selectWitness(set, candidates) != witness })
}

// selectWitness returns the witness of set among candidates, which are the sets of one pool, or zero.
func (m *Map) selectWitness(set SetID, candidates []SetID) SetID {
	own := m.GetSetPool(set)
	if own == nil || len(candidates) == 0 {
		return 0
	}
	if pool := m.GetSetPool(candidates[0]); pool.ID == own.ID || pool.State == PoolRetired {
		return 0
	}
	return candidates[int(set)%len(candidates)]
}

// PositionSkip is a log entry that has raised a catalog's position by a random amount, after a cold start or an override.
type PositionSkip struct {
	Index    uint64 `json:"Index"`
	Position uint64 `json:"Position"`
	Count    uint64 `json:"Count,omitempty"` // of the positions just below Position that the catalog has never had
}

// PositionSkips has the last skips of a catalog, in log order. It is never modified in place.
// A catalog that is restored from a copy skips to another position than its original, so they identify its history.
type PositionSkips []PositionSkip

// maxPositionSkips exceeds the cold starts of a set in one outage of the control group.
const maxPositionSkips = 16

// firstHistoryID identifies the entries before any skip.
const firstHistoryID = 1

// AppendSkip returns the list that ends with skip.
func (s PositionSkips) AppendSkip(skip PositionSkip) PositionSkips {
	return slices.Concat(s[max(0, len(s)+1-maxPositionSkips):], PositionSkips{skip})
}

// GetHistoryID identifies the log up to index, which must be applied. Zero means unknown.
func (s PositionSkips) GetHistoryID(index uint64) uint64 {
	for _, skip := range slices.Backward(s) {
		if skip.Index <= index {
			return skip.Position
		}
	}
	if len(s) == maxPositionSkips {
		return 0
	}
	return firstHistoryID
}

// ContradictsMark reports whether mark is from another history. The catalog must have applied mark.Index in mark.Generation.
func (s PositionSkips) ContradictsMark(mark CommitMark) bool {
	// Entries without a command, such as a new leader's, take the indexes of lost entries before the skip, but not their positions.
	isSkipped := slices.ContainsFunc(s, func(skip PositionSkip) bool {
		return skip.Position-skip.Count <= mark.Position && mark.Position < skip.Position
	})
	id := s.GetHistoryID(mark.Index)
	return isSkipped || id != 0 && mark.HistoryID != 0 && id != mark.HistoryID
}
