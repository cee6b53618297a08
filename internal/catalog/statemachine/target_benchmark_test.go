package statemachine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// getThreadTime is meaningful on a locked thread.
func getThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for a bad argument.
	return time.Duration(now.Nano())
}

// encodeImports returns the log entries that import keyCount keys with three versions each, by partition and in key order.
func encodeImports(keyCount int) (imports [][]byte) {
	const importRecords = 512
	var keys [record.PartitionCount][]string
	clusterMap := &clustermap.Map{}
	for index := range keyCount {
		key := getBenchmarkKey(-1 - index)
		partition := record.GetPartition(clusterMap.HashSlot(1, key))
		keys[partition] = append(keys[partition], key)
	}
	for partition := range record.Partition(record.PartitionCount) {
		var entries []catalog.WalkEntry
		for _, key := range slices.Repeat(keys[partition], versionsPerKey) {
			entries = append(entries, newEntry(key, clusterMap.HashSlot(1, key), func(r *record.Record) {
				r.Sequence, r.ModTime = record.Sequence{Epoch: 1, Position: rand.Uint64N(1 << 30)}, 1<<60+rand.Int64N(1<<40)
				r.Size, r.BodyCRC, r.Headers = 1024, rand.Uint64(), []clustermap.Pair{{Name: "content-type", Value: "video/mp4"}}
				r.Location = record.Location{{Extent: 1, Offset: rand.Int64N(1 << 26), Length: 1024}}
				binary.BigEndian.PutUint64(r.MD5[:8], rand.Uint64())
				binary.BigEndian.PutUint64(r.MD5[8:], rand.Uint64())
			}))
		}
		slices.SortFunc(entries, func(a, b catalog.WalkEntry) int { return bytes.Compare(a.Key, b.Key) })
		fence := importFence
		fence.Slots = partition.Slots()
		for span := range slices.Chunk(entries, importRecords) {
			header := []byte{byte(clustermap.FormatVersion5), byte(catalog.OpImportCompressedRecords)}
			imports = append(imports, append(header, catalog.CompressWalkRequest(fence, span)...))
		}
	}
	return imports
}

// waitUntilCompacted gives the database the time that it has in a paced move.
func (s *testStore) waitUntilCompacted() {
	for metrics := s.db.Metrics(); metrics.Compact.NumInProgress+metrics.Flush.NumInProgress > 0; metrics = s.db.Metrics() {
		time.Sleep(10 * time.Millisecond)
	}
}

func (s *testStore) seekLatestVersion(key string) error {
	identity := record.Identity{Slot: s.newHeader(key, nil).Slot, Kind: record.KindVersion, Bucket: 1, Key: key}
	return s.readView(func(view *reader) error {
		if !view.base.SeekPrefixGE(identity.AppendObjectPrefix(nil)) {
			return fmt.Errorf("key %q is absent", key)
		}
		return nil
	})
}

// BenchmarkTargetVoter reports the CPU time that a voter of a move's target spends on each imported record, with one
// client write for 16 of them, flushes and compactions included. It reports the reads between the imports separately.
func BenchmarkTargetVoter(b *testing.B) {
	const keyCount, lookupsPerImport, importsPerPage = 1_500_000, 4, 16
	s := openTestDirectory(b, vfs.Default, b.TempDir()).acquireAllSlots(testSource)
	s.applyJSON(catalog.OpApplyEpoch, catalog.EpochCommand{Epoch: 2, Run: 1})
	s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion5)})
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	imports := encodeImports(keyCount)
	runtime.GC()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	measure := func(total *time.Duration, run func()) {
		startTime := getThreadTime()
		run()
		*total += getThreadTime() - startTime
	}
	var importTime, putTime, lookupTime, pageTime time.Duration
	startTime := getProcessTime()
	for index, data := range imports {
		measure(&importTime, func() { require.NoError(b, s.applyAll(data)[0].err) })
		puts := s.encodeBenchmarkPuts(index * benchmarkBatchSize)
		measure(&putTime, func() { require.NoError(b, s.Apply(puts, s.GetAppliedIndex()+1)) })
		measure(&lookupTime, func() {
			for range lookupsPerImport {
				require.NoError(b, s.seekLatestVersion(getBenchmarkKey(rand.IntN((index+1)*benchmarkBatchSize))))
			}
		})
		if index%importsPerPage == 0 {
			measure(&pageTime, func() {
				_, _, err := s.ScanListPages(encodeListQuery(fmt.Sprintf("videos/%03x", rand.IntN(1<<12))))
				require.NoError(b, err)
			})
			s.waitUntilCompacted()
		}
	}
	s.waitUntilCompacted()
	const recordCount = keyCount * versionsPerKey
	b.ReportMetric(float64(getProcessTime()-startTime-lookupTime-pageTime)/recordCount, "total-ns/record")
	b.ReportMetric(float64(importTime)/recordCount, "import-ns/record")
	b.ReportMetric(float64(s.GetStatistics().WrittenBytes)/recordCount, "written-B/record")
	b.ReportMetric(float64(putTime)/float64(len(imports)*benchmarkBatchSize), "ns/put")
	b.ReportMetric(float64(lookupTime)/float64(len(imports)*lookupsPerImport), "ns/lookup")
	b.ReportMetric(float64(pageTime)/float64(len(imports)/importsPerPage), "ns/page")
}
