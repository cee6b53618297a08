package members

import (
	"sync/atomic"
	"time"
)

const (
	// readsPerHedgedRead keeps the reads that hedges cause at 5% of all reads.
	readsPerHedgedRead = 20
	// maxHedgeBurst lets reads bypass a paused member until lateReads or a probe identifies it.
	maxHedgeBurst = 2 * minLateReads
	// maxCommonStall outlasts the slice of a volume with a limited rate. A stripe stalls all drives of a set at once, and
	// the bursts of many gateways' budgets would prolong that to seconds. So a single late read of a live node waits this long.
	maxCommonStall = 150 * time.Millisecond
)

// hedgeBudget is a token bucket that bounds hedged reads. A hedge reads k shards, so
// without a bound a set that is slow because it is busy would multiply its own load.
type hedgeBudget struct {
	cost int64 // of one hedge, in reads
	debt atomic.Int64
}

func (b *hedgeBudget) recordRead() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// TryHedge reports whether a late read may be reconstructed.
func (b *hedgeBudget) tryHedge() bool {
	if b.debt.Add(b.cost) > maxHedgeBurst*b.cost {
		b.debt.Add(-b.cost)
		return false
	}
	return true
}
