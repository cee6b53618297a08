package repair

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// Finding an extent's records takes a scan of its partition. Compaction scans at once if
// that frees minGainPerRecord bytes for each record, and otherwise once per scanIntervalPerRecord
// for each record: with 33 million records, for 2 GB or every 55 minutes.
const (
	minGainPerRecord      = 64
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
	return clustermap.SlotRange{First: record.GetPartition(slots.First).Slots().First, Last: record.GetPartition(slots.Last).Slots().Last}
}

// admitExtents returns those of due whose partitions may be scanned now.
func (b *scanBudget) admitExtents(due []extent.Descriptor) []extent.Descriptor {
	gains := map[clustermap.SlotRange]int64{}
	for _, descriptor := range due {
		gains[getScannedSlots(descriptor.Layout.Slots)] += descriptor.GetDeadBytes()
	}
	admitted := map[clustermap.SlotRange]bool{}
	for slots, gain := range gains {
		recordCount := b.countRecords(slots)
		if gain >= recordCount*minGainPerRecord || time.Since(b.scanTimes[slots]) >= time.Duration(recordCount)*scanIntervalPerRecord {
			admitted[slots], b.scanTimes[slots] = true, time.Now()
		}
	}
	return slices.DeleteFunc(due, func(descriptor extent.Descriptor) bool { return !admitted[getScannedSlots(descriptor.Layout.Slots)] })
}
