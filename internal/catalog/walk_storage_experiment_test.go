package catalog

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// These benchmarks compare the ways in which one replica could store an import and a
// removal. CPU time includes flushes and compactions.

const experimentRecords = 1 << 20

type storageExperiment struct {
	b       *testing.B
	db      *pebble.DB
	options *pebble.Options
	random  *rand.ChaCha8
}

func newStorageExperiment(b *testing.B) *storageExperiment {
	cache := pebble.NewCache(defaultCacheBytes)
	defer cache.Unref()
	options := newPebbleOptions(vfs.Default, cache, pebbleLogger{slog.New(slog.DiscardHandler), func(err error) { b.Error(err) }})
	db, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, db.Close()) })
	return &storageExperiment{b, db, options, rand.NewChaCha8([32]byte{})}
}

// makeRecord returns records in key order for ascending indexes, three versions per key.
func (e *storageExperiment) makeRecord(index int, epoch clustermap.Epoch) (key, value []byte) {
	r := record.Record{
		Identity: record.Identity{
			Slot: clustermap.Slot(index / (experimentRecords / clustermap.SlotCount)), Kind: record.KindVersion, Bucket: 1,
			Key: fmt.Sprintf("videos/%012d", index/3), Sequence: record.Sequence{Epoch: epoch, Position: uint64(experimentRecords - index)},
		},
		Immutable: record.Immutable{
			ModTime: int64(e.random.Uint64()), Size: 1024, BodyCRC: e.random.Uint64(),
			Headers: []clustermap.Pair{{Name: "content-type", Value: "application/octet-stream"}},
		},
		Location: record.Location{{Extent: 1, Offset: int64(index) << 10, Length: 1024}},
	}
	_, _ = e.random.Read(r.MD5[:])
	return r.AppendKey(nil), r.Encode().Bytes()
}

func (e *storageExperiment) commitBatch(fill func(*pebble.Batch)) {
	batch := e.db.NewIndexedBatch()
	fill(batch)
	require.NoError(e.b, batch.Commit(pebble.NoSync))
	require.NoError(e.b, batch.Close())
}

func (e *storageExperiment) writeBatch(keys, values [][]byte) {
	e.commitBatch(func(batch *pebble.Batch) {
		for i := range keys {
			_ = batch.Set(keys[i], values[i], nil)
		}
	})
}

func (e *storageExperiment) ingestTable(keys, values [][]byte) {
	path := filepath.Join(e.b.TempDir(), "import.sst")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(e.b, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(0, e.db.TableFormat()))
	for i := range keys {
		_ = writer.Set(keys[i], values[i])
	}
	require.NoError(e.b, writer.Close())
	// Without a write-ahead log, a table must not become durable before the earlier log entries.
	require.NoError(e.b, e.db.Flush())
	require.NoError(e.b, e.db.Ingest(e.b.Context(), []string{path}))
}

func (e *storageExperiment) deletePoints(keys, _ [][]byte) {
	e.commitBatch(func(batch *pebble.Batch) {
		for _, key := range keys {
			_ = batch.Delete(key, nil)
		}
	})
}

func (e *storageExperiment) deleteRange(keys, _ [][]byte) {
	e.commitBatch(func(batch *pebble.Batch) { _ = batch.DeleteRange(keys[0], getSuccessor(keys[len(keys)-1]), nil) })
}

func getProcessCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkWalkStorage(b *testing.B) {
	for _, variant := range []struct {
		name         string
		chunkRecords int
		isRemoval    bool
		apply        func(e *storageExperiment, keys, values [][]byte)
	}{
		{"import-batch-1024", 1024, false, (*storageExperiment).writeBatch},
		{"import-ingest-1024", 1024, false, (*storageExperiment).ingestTable},
		{"import-ingest-32768", 32768, false, (*storageExperiment).ingestTable},
		{"remove-points-1024", 1024, true, (*storageExperiment).deletePoints},
		{"remove-range-1024", 1024, true, (*storageExperiment).deleteRange},
	} {
		for _, clientShare := range []float64{0, 0.5} {
			b.Run(fmt.Sprint(variant.name, "/client-writes-per-record=", clientShare), func(b *testing.B) {
				e := newStorageExperiment(b)
				keys, values := make([][]byte, 2*experimentRecords), make([][]byte, 2*experimentRecords)
				for i := range experimentRecords {
					keys[i], values[i] = e.makeRecord(i, 1)
					keys[experimentRecords+i], values[experimentRecords+i] = e.makeRecord(int(e.random.Uint64()%experimentRecords), 2)
				}
				for start := 0; variant.isRemoval && start < experimentRecords; start += 1 << 16 {
					e.ingestTable(keys[start:start+1<<16], values[start:start+1<<16])
				}
				startCPU, stall := getProcessCPU(), time.Duration(0)
				for start := 0; start < experimentRecords; start += variant.chunkRecords {
					client, clientCount := experimentRecords+start, int(clientShare*float64(variant.chunkRecords))
					e.writeBatch(keys[client:client+clientCount], values[client:client+clientCount])
					startTime := time.Now()
					variant.apply(e, keys[start:start+variant.chunkRecords], values[start:start+variant.chunkRecords])
					stall += time.Since(startTime)
				}
				require.NoError(b, e.db.Flush())
				for e.db.Metrics().Compact.NumInProgress > 0 {
					time.Sleep(10 * time.Millisecond)
				}
				b.ReportMetric(float64(getProcessCPU()-startCPU)/experimentRecords, "cpu-ns/record")
				b.ReportMetric(stall.Seconds()*1000*float64(variant.chunkRecords)/experimentRecords, "apply-ms/chunk")
			})
		}
	}
}
