package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func getProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// generateEntries returns the sorted records of one partition, three versions for each key.
func generateEntries(count int) (entries []catalog.WalkEntry) {
	random := rand.New(rand.NewPCG(1, 1))
	for len(entries) < count {
		key := fmt.Sprintf("videos/%03x/%012x", random.IntN(4096), random.Int64N(1<<48))
		slot := random.IntN(record.PartitionSlots)
		for range 3 {
			entries = append(entries, newEntry(key, clustermap.Slot(slot), func(r *record.Record) {
				r.Sequence, r.ModTime = record.Sequence{Epoch: 1, Position: uint64(len(entries))}, random.Int64()
				r.Size, r.BodyCRC = 1024, random.Uint64()
				r.Location = record.Location{{Extent: 1, Offset: 1024 * int64(len(entries)), Length: 1024}}
				_, _ = rand.NewChaCha8([32]byte{byte(len(entries)), byte(slot)}).Read(r.MD5[:])
			}))
		}
	}
	slices.SortFunc(entries, func(a, b catalog.WalkEntry) int { return bytes.Compare(a.Key, b.Key) })
	return entries
}

// BenchmarkWalkEntries reports the CPU time that one voter spends on each record of a walk, flushes included.
// A range of fewer slots than a partition has records of other slots between its own.
func BenchmarkWalkEntries(b *testing.B) {
	const importRecords, removalRecords = 512, 2048
	entries := generateEntries(600_000)
	for _, slotCount := range []clustermap.Slot{record.PartitionSlots, record.PartitionSlots / 8} {
		b.Run(fmt.Sprint(slotCount, " slots"), func(b *testing.B) {
			fence := catalog.Fence{Run: 1, Source: removeFence.Source, Slots: clustermap.SlotRange{Last: slotCount - 1}}
			moved := slices.DeleteFunc(slices.Clone(entries),
				func(e catalog.WalkEntry) bool { return e.Value.Slot() >= slotCount })
			var imports, removals [][]byte
			for span := range slices.Chunk(entries, importRecords) {
				imports = append(imports, catalog.CompressWalkRequest(getPartitionFence(importFence), span))
			}
			for span := range slices.Chunk(moved, removalRecords) {
				removals = append(removals, encodeRemove(fence, "", span...))
			}
			var importTime, applyTime, removeTime, unreadTime time.Duration
			for b.Loop() {
				measure := func(s *testStore, op catalog.Opcode, payloads [][]byte) (cpuTime, applyTime time.Duration) {
					startCPUTime, startTime := getProcessTime(), time.Now()
					for _, payload := range payloads {
						require.NoError(b, s.applyAll(append([]byte{byte(clustermap.FormatVersion5), byte(op)}, payload...))[0].err)
					}
					applyTime = time.Since(startTime)
					require.NoError(b, s.db.Flush())
					return getProcessTime() - startCPUTime, applyTime
				}
				reading, unread := newStoreAtFormat5(b), newStoreAtFormat5(b)
				for _, s := range []*testStore{reading, unread} {
					cpuTime, duration := measure(s, catalog.OpImportCompressedRecords, imports)
					importTime, applyTime = importTime+cpuTime/2, applyTime+duration/2
					s.sealSlots(3, fence.Slots)
				}
				var plans [][]byte
				for _, payload := range removals {
					planned, err := unread.PlanUnreadRemoval(catalog.OpRemove, payload)
					require.NoError(b, err)
					plans = append(plans, planned.Data)
				}
				readingTime, _ := measure(reading, catalog.OpRemove, removals)
				plannedTime, _ := measure(unread, catalog.OpRemoveUnread, plans)
				removeTime, unreadTime = removeTime+readingTime, unreadTime+plannedTime
			}
			b.ReportMetric(float64(applyTime)/float64(b.N*len(entries)), "import-applier-ns/record")
			b.ReportMetric(float64(unreadTime)/float64(b.N*len(moved)), "remove-unread-ns/record")
			b.ReportMetric(float64(importTime)/float64(b.N*len(entries)), "import-ns/record")
			b.ReportMetric(float64(removeTime)/float64(b.N*len(moved)), "remove-ns/record")
		})
	}
}
