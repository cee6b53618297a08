package migration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// packedExtent describes an extent of the first partition with one version for each of keys, in that order.
type packedExtent struct {
	keys      []string
	bodyBytes int
	// Its record list omits the first unlistedCount keys. The version of damagedKey has a wrong CRC.
	unlistedCount int
	damagedKey    string
}

func (f *fixture) putExtent(packed packedExtent) (versions []storedVersion) {
	ctx, data := f.t.Context(), make([]byte, len(packed.keys)*packed.bodyBytes)
	f.extentCount++
	_, _ = rand.NewChaCha8([32]byte{f.extentCount}).Read(data) // ChaCha8.Read never fails.
	writer := f.Gateway.Extents.NewWriter(ctx, 1, record.GetPartition(0).Slots(), int64(len(data)))
	defer writer.Close()
	for _, key := range packed.keys[packed.unlistedCount:] {
		writer.AddRecordHint(extent.RecordHint{Bucket: testBucket, Key: key})
	}
	_, err := writer.Write(data)
	require.NoError(f.t, err)
	location, err := writer.Finish()
	require.NoError(f.t, err)
	for index, key := range packed.keys {
		body, target := data[index*packed.bodyBytes:][:packed.bodyBytes], catalog.Target{Bucket: testBucket, Key: key}
		immutable := record.Immutable{Size: int64(len(body)), BodyCRC: checksum.ComputeCRC64(body)}
		if key == packed.damagedKey {
			immutable.BodyCRC++
		}
		result, err := f.client.PutVersion(ctx, &catalog.PutRequest{
			Target: target, Immutable: immutable,
			Body: catalog.Body{Set: 1, Location: location.Slice(int64(index*packed.bodyBytes), int64(packed.bodyBytes))},
		})
		require.NoError(f.t, err)
		versions = append(versions, storedVersion{target, catalog.Selector{Sequence: result.Sequence}, string(body)})
	}
	return versions
}

// putExtents stores one version of each key, in listed extents of keysPerExtent, and waits until those are closed.
func (f *fixture) putExtents(keys []string, keysPerExtent, bodyBytes int) (versions []storedVersion) {
	for chunk := range slices.Chunk(keys, keysPerExtent) {
		versions = append(versions, f.putExtent(packedExtent{keys: chunk, bodyBytes: bodyBytes})...)
	}
	time.Sleep(3 * time.Second)
	return versions
}

func (f *fixture) sumCounters(getCounter func(*metrics) prometheus.Counter) (sum int) {
	for _, service := range f.services {
		registry := prometheus.NewRegistry()
		registry.MustRegister(getCounter(service.metrics))
		families, err := registry.Gather()
		require.NoError(f.t, err)
		sum += int(families[0].GetMetric()[0].GetCounter().GetValue())
	}
	return sum
}

func (f *fixture) countScannedRecords() int {
	return f.sumCounters(func(m *metrics) prometheus.Counter { return m.scannedRecords })
}

// findKeysByPosition returns the object key of each reference of the first partition, in the finder's order.
func (f *fixture) findKeysByPosition(limitBytes int) (keys []string) {
	leader := f.WaitForLeader(1)
	service := f.services[leader.ID]
	w := &walk{Service: service, set: leader.Set, gate: service.gate, groupSlots: record.PartitionSlots}
	w.ctx, w.cancel = context.WithCancelCause(f.t.Context())
	defer w.cancel(nil)
	r := &slotRange{Fence: catalog.Fence{Slots: record.GetPartition(0).Slots()}, target: newTarget(2)}
	r.target.pacer = &copyPacer{}
	finder := &referenceFinder{walk: w, slotRange: r, limitBytes: limitBytes, appendReferences: w.appendBodyReferences}
	require.NoError(f.t, finder.visitReferences(func(references []reference) error {
		for _, found := range references {
			keys = append(keys, found.key.ObjectKey())
		}
		return nil
	}))
	return keys
}

func TestScansReturnEachBodyOnceByPosition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.listRangeKeys(60)
		for chunk := range slices.Chunk(keys[20:], 10) {
			f.putExtent(packedExtent{keys: chunk, bodyBytes: 10, unlistedCount: len(chunk)})
		}
		for _, key := range keys[:20] {
			f.putVersion(key, "")
		}
		for _, limitBytes := range []int{1, 700, maxScanBytes} {
			require.Equal(t, keys[20:], f.findKeysByPosition(limitBytes))
		}
	})
}

func TestRecordListsReplaceTheScansOfALargeRange(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.listRangeKeys(400)
		f.putExtents(keys, 20, 10)
		require.Equal(t, keys, f.findKeysByPosition(1000))
		require.Equal(t, len(keys), f.countScannedRecords())
	})
}

func TestExtentWithAnIncompleteListIsLeftToOneScan(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.listRangeKeys(405)
		f.putExtent(packedExtent{keys: keys[400:], bodyBytes: 10, unlistedCount: 1})
		f.putExtents(keys[:400], 20, 10)
		require.Equal(t, keys, f.findKeysByPosition(1000))
		require.Less(t, f.countScannedRecords(), 2*len(keys)+1)
	})
}

func TestObjectsWithVersionsInEveryExtentCostNoMoreThanScans(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const versionCount, limitBytes = 400, 100 * typicalReferenceBytes
		keys := slices.Repeat(f.listRangeKeys(4), versionCount/4)
		f.putExtents(keys, 4, 10)
		require.Equal(t, keys, f.findKeysByPosition(limitBytes))
		require.Less(t, f.countScannedRecords(), (8+listedExtentsAhead)*versionCount, "a lookup for each extent visits %d records", 100*versionCount)
	})
}

func TestLargeRangeIsMovedThroughItsRecordLists(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		keys := f.listRangeKeys(60)
		versions := f.putExtents(keys[:50], 5, 40_000)
		for _, key := range keys[50:] {
			versions = append(versions, f.putVersion(key, ""))
		}
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		require.EqualValues(t, 60, f.finishWalk(1).Moved.Versions)
		f.requireStoredIn(2, versions...)
		require.EqualValues(t, 50*40_000, f.sumCopiedBytes())
		require.LessOrEqual(t, f.countScannedRecords(), 2*len(keys))
	})
}

// recordReadRanges returns a function that lists, for each batch so far, the source's bytes that it has copied.
func (f *fixture) recordReadRanges() (listReadRanges func() []record.Location) {
	var mutex sync.Mutex
	var readRanges []record.Location
	f.Network.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
		if method != methodMoveBatch {
			return
		}
		r := codec.NewReader(slices.Clone(payload))
		extension, _ := readBatchPrefix(r)
		_, entries, err := decodeBatch(r)
		require.NoError(f.t, err)
		var ranges, joined record.Location
		for _, entry := range entries {
			ranges = entry.Value.AppendRanges(ranges)
		}
		for _, segment := range extension.segments {
			ranges = append(ranges, segment.Ranges...)
		}
		slices.SortFunc(ranges, record.Range.Compare)
		for _, span := range ranges {
			joined = joined.AppendJoined(span)
		}
		mutex.Lock()
		defer mutex.Unlock()
		readRanges = append(readRanges, joined)
	})
	return func() []record.Location {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(readRanges)
	}
}

func TestInterleavedPartsAreReadInContiguousReadRanges(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		versions := f.putInterleavedVersions(4, 20, 40_001)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		listReadRanges := f.recordReadRanges()
		require.Zero(t, f.finishWalk(1).FailedVersions)
		f.requireStoredIn(2, versions...)
		require.Greater(t, len(listReadRanges()), 4)
		for _, readRange := range listReadRanges() {
			require.Len(t, readRange, 1)
		}
		require.EqualValues(t, 80*40_001, f.sumCopiedBytes())
		f.requireReferencedBytes(2, 80*40_001)
	})
}

func TestNextWalkCopiesOnlyThePartsThatAreNotSaved(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		versions := f.putInterleavedVersions(4, 20, 40_001)
		f.setThrottle(30_000)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		stopWalk := f.startWalk(1)
		time.Sleep(time.Minute)
		require.InDelta(t, 1_800_000, f.getSummary(1).WalkActivity.CopiedBytes, 300_000)
		stopWalk()
		f.deleteVersion(versions[0])
		f.setThrottle(0)
		require.EqualValues(t, 3, f.finishWalk(1).Moved.Versions)
		f.requireStoredIn(2, versions[1:]...)
		require.Less(t, f.sumCopiedBytes(), 80*40_001.0+300_000)
		f.requireReferencedBytes(2, 60*40_001)
	})
}

func TestVerdictOnASplitBodyNamesItsVersionOnce(t *testing.T) {
	for corruptedSet, expectedKind := range map[clustermap.SetID]clustermap.FailureKind{1: clustermap.FailureUnreadable, 2: clustermap.FailureUnverified} {
		t.Run(fmt.Sprint("set ", corruptedSet), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				f.putInterleavedVersions(1, 20, 40_001)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.corruptReads(corruptedSet)
				f.startRun()
				require.EqualValues(t, 1, f.finishWalk(1).Remaining.Versions)
				require.Len(t, f.listFailures(1), 1)
				require.Equal(t, expectedKind, f.listFailures(1)[0].Kind)
				f.requireReferencedBytes(2, 0)
			})
		})
	}
}

func TestNoBatchIsExtendedBeforeFormatVersion5(t *testing.T) {
	runWithCluster(t, func(t *testing.T) *catalogtest.Cluster {
		return catalogtest.NewClusterAtFormat(t, 3, clustermap.FormatVersion4)
	}, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		versions := slices.Concat(f.putInterleavedVersions(8, 4, 40_001), f.putExtents(f.listRangeKeys(100), 25, 100))
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		f.Network.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			if method == methodCopyAhead || method == methodMoveBatch && payload[0] != batchVersion {
				t.Errorf("a request of method %d needs format version 5", method)
			}
		})
		require.Zero(t, f.finishWalk(1).FailedVersions)
		f.requireStoredIn(2, versions...)
	})
}

func FuzzReadBatch(f *testing.F) {
	b := &batch{batchHeader: batchHeader{catalog.Fence{}, true, 1}}
	key := (&record.Identity{Kind: record.KindVersion, Key: "key"}).AppendKey(nil)
	extension := batchExtension{segments: []segmentSource{{Body: catalog.BodyID{Key: key}, Ranges: record.Location{{Length: 1}}}}}
	f.Add(b.appendHeader(extension.appendPrefix(nil, 1)))
	f.Fuzz(func(_ *testing.T, request []byte) {
		r := codec.NewReader(request)
		readBatchPrefix(r)
		_, _, _ = decodeBatch(r) // It must not panic.
	})
}

// These bodies get about 8,000 segments each, so a step must not read all that are saved.
func TestBodiesOfTenThousandInterleavedPartsAreCopiedOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		for _, service := range f.services {
			service.limits.ScanBytes = maxScanBytes
		}
		versions := f.putInterleavedVersions(2, 10_000, 100)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		require.Zero(t, f.finishWalk(1).FailedVersions)
		f.requireStoredIn(2, versions...)
		require.EqualValues(t, 2_000_000, f.sumCopiedBytes())
	})
}
