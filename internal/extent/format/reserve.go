package format

// New bodies leave a reserve of each filesystem free. Repair and compaction may use half of it.
// The other half is for the catalog, so that a full set can still delete and move away.
const (
	// ReserveDivisor makes the reserve 2% of the filesystem, within the limits below.
	ReserveDivisor = 50
	// minReserveBytes holds a few flushes of the catalog.
	minReserveBytes = 64 << 20
	// MaxReserveBytes holds the shards of all concurrent rewrites.
	MaxReserveBytes = 2 << 30
)

// GetReservedBytes returns the space that new bodies leave free on a filesystem of totalBytes.
func GetReservedBytes(totalBytes int64) int64 {
	return min(max(totalBytes/ReserveDivisor, minReserveBytes), MaxReserveBytes, totalBytes/4)
}
