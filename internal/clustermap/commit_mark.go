package clustermap

// CommitMark is a position that a set's catalog is known to have committed. The hard disks and the
// control group keep a recent one, so that a catalog is caught if all of its replicas are rolled back.
type CommitMark struct {
	// Generation is raised by an override that gives committed entries up. Zero means unknown.
	Generation uint64
	Index      uint64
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
