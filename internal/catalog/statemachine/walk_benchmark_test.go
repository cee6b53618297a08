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
	"github.com/poolstore/poolstore/internal/extent"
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
	const entryRecords = 1024
	entries := generateEntries(600_000)
	for _, slotCount := range []clustermap.Slot{record.PartitionSlots, record.PartitionSlots / 8} {
		b.Run(fmt.Sprint(slotCount, " slots"), func(b *testing.B) {
			fence := catalog.Fence{Run: 1, Source: removeFence.Source, Slots: clustermap.SlotRange{Last: slotCount - 1}}
			moved := slices.DeleteFunc(slices.Clone(entries),
				func(e catalog.WalkEntry) bool { return e.Value.Slot() >= slotCount })
			var imports, removals [][]byte
			for span := range slices.Chunk(entries, entryRecords) {
				imports = append(
					imports,
					catalog.EncodeWalkRequest(
						catalog.Fence{Run: 1, Source: testSource, Slots: record.GetPartition(0).Slots()}, span,
					),
				)
			}
			for span := range slices.Chunk(moved, entryRecords) {
				removals = append(removals, encodeRemove(fence, "", span...))
			}
			var importTime, removeTime time.Duration
			for b.Loop() {
				s := newStoreInRun(b)
				s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
				measure := func(op catalog.Opcode, payloads [][]byte) time.Duration {
					startTime := getProcessTime()
					for _, payload := range payloads {
						require.NoError(b, s.applyPayload(op, payload).err)
					}
					require.NoError(b, s.db.Flush())
					return getProcessTime() - startTime
				}
				importTime += measure(catalog.OpImportRecords, imports)
				s.applyJSON(catalog.OpSeal, catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{fence.Slots}})
				removeTime += measure(catalog.OpRemove, removals)
			}
			b.ReportMetric(float64(importTime)/float64(b.N*len(entries)), "import-ns/record")
			b.ReportMetric(float64(removeTime)/float64(b.N*len(moved)), "remove-ns/record")
		})
	}
}
