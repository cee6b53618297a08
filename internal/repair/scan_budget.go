package repair

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// Finding the records of an extent without a record list takes a scan of its partition. Compaction scans at once if
// that frees minGainPerRecord bytes for each record, and otherwise once per scanIntervalPerRecord
// for each record: with 33 million records, for 2 GB or every 55 minutes.
const (
	minGainPerRecord = 64
	// liveBytesPerGain admits a scan whose 25 s are less than the time of the rewrites that it prepares.
	liveBytesPerGain      = 4
	scanIntervalPerRecord = 100 * time.Microsecond
)

// scanBudget lets due extents accumulate, so that they share a scan.
type scanBudget struct {
	countRecords func(clustermap.SlotRange) int64
	scanTimes    map[clustermap.SlotRange]time.Time
}

func newScanBudget(countRecords func(clustermap.SlotRange) int64) *scanBudget {
	return &scanBudget{countRecords, map[clustermap.SlotRange]time.Time{}}
}

// getScannedSlots returns the partitions that hold the records of slots.
func getScannedSlots(slots clustermap.SlotRange) clustermap.SlotRange {
	return clustermap.SlotRange{
		First: record.GetPartition(slots.First).Slots().First,
		Last:  record.GetPartition(slots.Last).Slots().Last,
	}
}

// admitPlans removes the plans that need a scan of partitions which may not be scanned now.
func (b *scanBudget) admitPlans(plans []*rewritePlan) []*rewritePlan {
	gains, admitted := map[clustermap.SlotRange]int64{}, map[clustermap.SlotRange]bool{}
	for _, plan := range plans {
		if plan.needsScan && plan.hasStuckTail {
			admitted[getScannedSlots(plan.slots)] = true
		}
		for _, descriptor := range plan.sources {
			if plan.needsScan {
				gains[getScannedSlots(plan.slots)] += descriptor.GetDeadBytes() + descriptor.LiveBytes/liveBytesPerGain
			}
		}
	}
	for slots, gain := range gains {
		recordCount := b.countRecords(slots)
		if gain >= recordCount*minGainPerRecord ||
			time.Since(b.scanTimes[slots]) >= time.Duration(recordCount)*scanIntervalPerRecord {
			admitted[slots], b.scanTimes[slots] = true, time.Now()
		}
	}
	return slices.DeleteFunc(
		plans,
		func(plan *rewritePlan) bool { return plan.needsScan && !admitted[getScannedSlots(plan.slots)] },
	)
}
