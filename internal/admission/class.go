package admission

import "context"

// Class says on whose behalf a resource works. A lower value has the higher priority.
// The values are part of the node-to-node protocols.
type Class uint8

// The classes. All but ClassClient are background work.
const (
	ClassClient         Class = iota
	ClassCriticalRepair       // of an extent that has lost all of its parity
	ClassUrgentRepair         // of an extent that has lost at least half of its parity
	ClassStaging              // writes staged bytes to their final location
	ClassRepair
	ClassMove
	ClassCompaction
	ClassScrub
	ClassReplication // to another site; from format version 5
	// ClassCount is not a class.
	ClassCount
)

// guaranteedShares has the fraction of a hard disk's time that each class gets when others could use all of it.
// A Gate divides its rate in the same proportions.
var guaranteedShares = [ClassCount]float64{
	ClassCriticalRepair: 0.7,  // One more failure loses data, which is worse than slow requests.
	ClassUrgentRepair:   0.4,  // Halves the time to full redundancy.
	ClassStaging:        0.3,  // Full staging would stop the clients' writes.
	ClassRepair:         0.2,  // Rebuilds 8 TB in 3 days.
	ClassMove:           0.15, // Empties a pool of 8 TB drives in 4 days.
	ClassCompaction:     0.05, // Reads or writes 600 GB a day on each drive.
	ClassScrub:          0.02, // Reads 8 TB in a month.
	ClassReplication:    0.15, // As much as a move: a backlog that grows ends by refusing writes.
}

var classNames = [ClassCount]string{
	"client", "critical_repair", "urgent_repair", "staging", "repair", "move", "compaction", "scrub", "replication",
}

func (c Class) String() string { return classNames[c] }

// GetShare returns the guaranteed share of a background class.
func (c Class) GetShare() float64 { return guaranteedShares[c] }

// getRateFactor returns how many times a Gate's rate the class may use. Redundancy outranks the clients' latency.
func (c Class) getRateFactor() float64 {
	switch c {
	case ClassCriticalRepair:
		return 8
	case ClassUrgentRepair:
		return 3
	default:
		return 1
	}
}

// GetRepairClass returns the class for the repair of an extent that lacks lostShards.
func GetRepairClass(lostShards, parityShards int) Class {
	switch {
	case lostShards >= parityShards:
		return ClassCriticalRepair
	case 2*lostShards >= parityShards:
		return ClassUrgentRepair
	default:
		return ClassRepair
	}
}

type classKey struct{}

// WithClass returns a context whose transfers and disk operations, on any node, belong to class.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// GetClass returns the class of ctx, which is ClassClient by default.
func GetClass(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}
