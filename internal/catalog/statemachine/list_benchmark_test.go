package statemachine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

const listedPrefixCount = 256

// generatePartition returns the sorted records of a partition, whose keys are spread over listedPrefixCount prefixes.
func generatePartition(partition record.Partition, count int) (entries []catalog.WalkEntry) {
	random := rand.New(rand.NewPCG(uint64(partition), 1))
	for index := range uint64(count) {
		key := fmt.Sprintf("%02x/%06x", random.IntN(listedPrefixCount), random.IntN(1<<24))
		entries = append(entries, newEntry(key, partition.Slots().First+clustermap.Slot(random.IntN(record.PartitionSlots)),
			func(r *record.Record) {
				r.Sequence, r.BodyCRC = record.Sequence{Epoch: 1, Position: index}, random.Uint64()
			}))
	}
	slices.SortFunc(entries, func(a, b catalog.WalkEntry) int { return bytes.Compare(a.Key, b.Key) })
	return entries
}

// encodeListQuery asks for the first 1,000 versions under prefix, in the owned and the sealed slots.
func encodeListQuery(prefix string) []byte {
	query := []byte{byte(catalog.ListVersions), byte(catalog.SlotOwned | catalog.SlotSealed), 1, 0, 0}
	query = record.AppendSequence(append(codec.AppendString(query, prefix), 0, 0), record.Sequence{})
	return append(codec.AppendUvarint(append(query, 1), 1001), 1, 0, 0, 0)
}

// BenchmarkListPage reports the duration of one set's page. Between two pages, a source applies one removal of a
// walk that works on all sealed partitions at once, and a target one import.
func BenchmarkListPage(b *testing.B) {
	const partitionCount, partitionRecords, entryRecords = 16, 64 << 10, 256
	for _, state := range []string{"at rest", "source", "scattered source", "target"} {
		b.Run(state, func(b *testing.B) {
			s := newOwnerStore(b, testSource)
			s.applyJSON(catalog.OpApplyEpoch, catalog.EpochCommand{Epoch: 2, Run: 1})
			s.raiseFormat()
			s.applyJSON(catalog.OpSeal, catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{
				{First: partitionCount * record.PartitionSlots, Last: clustermap.SlotCount - 1}}})
			released := removeFence
			released.Slots = clustermap.SlotRange{First: partitionCount * record.PartitionSlots, Last: clustermap.SlotCount - 1}
			require.NoError(b, s.applyJSON(catalog.OpRelease, released).err)
			var steps []func()
			for partition := range record.Partition(partitionCount) {
				entries, importFence, removeFence := generatePartition(partition, partitionRecords), importFence, removeFence
				importFence.Slots, removeFence.Slots = partition.Slots(), partition.Slots()
				spans := slices.Collect(slices.Chunk(entries, entryRecords))
				for index, span := range spans {
					step := func() { require.NoError(b, s.importEntries(importFence, span...)) }
					if state != "target" {
						step()
					}
					switch state {
					case "at rest":
						step = func() {}
					case "source":
						step = func() {
							require.NoError(b, s.applyPayload(catalog.OpRemove, encodeRemove(removeFence, "", span...)).err)
						}
					case "scattered source":
						var scattered []catalog.WalkEntry
						for position := index; position < len(entries); position += len(spans) {
							scattered = append(scattered, entries[position])
						}
						step = func() {
							payload := catalog.AppendKeys(encodeRemove(removeFence, "", scattered...), scattered)
							require.NoError(b, s.applyPayload(catalog.OpRemove, payload).err)
						}
					}
					steps = append(steps, step)
				}
			}
			require.NoError(b, s.db.Flush())
			if state == "source" || state == "scattered source" {
				s.applyJSON(catalog.OpSeal, catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{{Last: partitionCount*record.PartitionSlots - 1}}})
			}
			spanCount := len(steps) / partitionCount
			var times []int
			for index := range len(steps) {
				steps[index%partitionCount*spanCount+index/partitionCount]()
				startTime := time.Now()
				_, _, err := s.ScanListPages(encodeListQuery(fmt.Sprintf("%02x/", index*37%listedPrefixCount)))
				require.NoError(b, err)
				times = append(times, int(time.Since(startTime)))
			}
			slices.Sort(times)
			b.ReportMetric(float64(times[len(times)/2])/1000, "p50-µs")
			b.ReportMetric(float64(times[len(times)*99/100])/1000, "p99-µs")
		})
	}
}
