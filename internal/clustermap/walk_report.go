package clustermap

// Tally counts versions. Markers and Tiered are included in Versions; Bytes
// counts local bodies, without parity, including the parts of open uploads.
type Tally struct {
	Versions int64
	Markers  int64
	Tiered   int64
	Bytes    int64
}

// Add adds other to the tally.
func (t *Tally) Add(other Tally) {
	t.Versions += other.Versions
	t.Markers += other.Markers
	t.Tiered += other.Tiered
	t.Bytes += other.Bytes
}

// Subtract subtracts other from the tally.
func (t *Tally) Subtract(other Tally) {
	t.Add(Tally{-other.Versions, -other.Markers, -other.Tiered, -other.Bytes})
}

// WalkReport is one source set's replicated account of one run. The account
// balances when Sealed = Moved + Deleted + Remaining and the digests are equal.
type WalkReport struct {
	Run            RunID
	Sealed         Tally // in sealed slots when the set began the run
	Moved          Tally // removed on a receipt for an equivalent version
	Deleted        Tally // removed on a receipt for a tombstone
	Remaining      Tally // in sealed slots now, failed versions included
	FailedVersions int64
	SourceDigest   uint64 // sum over moved records, computed by the source
	TargetDigest   uint64 // the same sum, computed by the targets from their catalogs
	// Finished is set when every sealed slot is released or holds only failed records.
	Finished bool
	// StallReason says what the walk waits for. It is empty while the walk advances.
	StallReason string
}

// WalkFailure names a version that stayed on its source.
type WalkFailure struct {
	Source    SetID
	Target    SetID
	Bucket    BucketID
	Key       string
	VersionID string
	Cause     string
}
