package statemachine

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

var cachedRecordCount = flag.Int("cached-records", 0, "records of TestReadsOfALookupByCacheSize; 300 million take 7 GB in TMPDIR")

const (
	versionsPerKey = 3
	// syntheticValueBytes gives a record 2.5 bytes of index, like the indexes and filters of the small workload. Its zeros keep the files small.
	syntheticValueBytes = 165
	readerCount         = 8
)

func encodeSyntheticKey(partition, keyIndex, version int) record.Key {
	identity := record.Identity{
		Slot: record.Partition(partition).Slots().First, Kind: record.KindVersion, Bucket: clustermap.BucketID(1),
		Key: fmt.Sprintf("k%012x", keyIndex*977), Sequence: record.Sequence{Epoch: 1, Position: uint64(keyIndex*versionsPerKey + versionsPerKey - version)},
	}
	return identity.AppendKey(nil)
}

// ingestSyntheticPartition adds one table to the last level.
func ingestSyntheticPartition(db *pebble.DB, options sstable.WriterOptions, name string, partition, keyCount int) error {
	file, err := vfs.Default.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	value := make([]byte, syntheticValueBytes)
	for index := range keyCount * versionsPerKey {
		if err := writer.Set(encodeSyntheticKey(partition, index/versionsPerKey, index%versionsPerKey), value); err != nil {
			return err
		}
	}
	if err := writer.Close(); err != nil {
		return err
	}
	return db.Ingest(context.Background(), []string{name})
}

func lookUpRandomKeys(db *pebble.DB, keyCount, lookupCount int) error {
	var group errgroup.Group
	for range readerCount {
		group.Go(func() error {
			iterator, err := db.NewIter(nil)
			if err != nil {
				return err
			}
			for range lookupCount / readerCount {
				if key := encodeSyntheticKey(rand.IntN(record.PartitionCount), rand.IntN(keyCount), 0); !iterator.SeekPrefixGE(key) {
					return errors.Join(fmt.Errorf("key %q is absent", key), iterator.Close())
				}
			}
			return iterator.Close()
		})
	}
	return group.Wait()
}

// TestReadsOfALookupByCacheSize prints how many file reads a lookup of a uniformly random key needs.
func TestReadsOfALookupByCacheSize(t *testing.T) {
	if *cachedRecordCount == 0 {
		t.Skip("a measurement of a few minutes; pass -cached-records")
	}
	directory, keyCount := t.TempDir(), *cachedRecordCount/versionsPerKey/record.PartitionCount
	var readCount atomic.Int64
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	options := newPebbleOptions(fs, nil, pebbleLogger{slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }})
	options.EnsureDefaults()
	openDatabase := func(cacheBytes int64) *pebble.DB {
		options.CacheSize = cacheBytes
		db, err := pebble.Open(directory, options)
		require.NoError(t, err)
		return db
	}
	db, tableDirectory := openDatabase(1<<20), t.TempDir()
	writerOptions := options.MakeWriterOptions(len(options.Levels)-1, db.TableFormat())
	writerOptions.DisableValueBlocks = true // as the store's span policy does
	var group errgroup.Group
	for partition := range record.PartitionCount {
		group.Go(func() error {
			return ingestSyntheticPartition(db, writerOptions, filepath.Join(tableDirectory, fmt.Sprint(partition)), partition, keyCount)
		})
	}
	require.NoError(t, group.Wait())
	tables, err := db.SSTables(pebble.WithProperties())
	require.NoError(t, err)
	var indexBytes, filterBytes uint64
	for _, table := range slices.Concat(tables...) {
		indexBytes, filterBytes = indexBytes+table.Properties.IndexSize, filterBytes+table.Properties.FilterSize
	}
	t.Logf("%d MiB of indexes, %d MiB of filters", indexBytes>>20, filterBytes>>20)
	require.NoError(t, db.Close())

	for _, cacheMebibytes := range []int64{192, 512, 768, 1536} {
		db := openDatabase(cacheMebibytes << 20)
		const measuredCount = 200_000
		require.NoError(t, lookUpRandomKeys(db, keyCount, *cachedRecordCount/100)) // about 20 lookups for each index block
		readCount.Store(0)
		require.NoError(t, lookUpRandomKeys(db, keyCount, measuredCount))
		t.Logf("%4d MiB: %.2f reads for each lookup", cacheMebibytes, float64(readCount.Load())/measuredCount)
		require.NoError(t, db.Close())
	}
}
