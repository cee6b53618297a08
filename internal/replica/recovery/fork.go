package recovery

// Fork says from which log an override has started Generation.
type Fork struct {
	Generation       uint64   `json:"generation"`
	ParentGeneration uint64   `json:"parent_generation"`
	Last             Position `json:"last"` // of that log
	// HadQuorum means that a quorum of the voters took part, and was behind no commit mark. Within the fault model it has lost nothing.
	HadQuorum bool `json:"has_kept_quorum,omitempty"`
}

// Covers reports whether generation has every committed entry of a log of logGeneration that ends at last.
// A lower term proves nothing: a restored copy elects leaders of higher terms, and may outgrow its original.
func (f Fork) Covers(generation, logGeneration uint64, last Position) bool {
	return f.Generation == generation && f.ParentGeneration == logGeneration && last.Term == f.Last.Term && last.Index <= f.Last.Index
}
