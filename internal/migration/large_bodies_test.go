package migration

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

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

// putLargeVersion stores random bytes in an extent of their own. crcError is added to the upload's CRC.
func (f *fixture) putLargeVersion(key string, size int, crcError uint64) storedVersion {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), key[len(key)-1]}).Read(data) // ChaCha8.Read never fails.
	slot, owner := f.client.GetOwner(testBucket, key)
	writer := f.Gateway.Extents.NewWriter(f.t.Context(), owner, clustermap.SlotRange{First: slot, Last: slot},
		int64(size))
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(f.t, err)
	location, err := writer.Finish()
	require.NoError(f.t, err)
	target := catalog.Target{Bucket: testBucket, Key: key}
	result, err := f.client.PutVersion(f.t.Context(), &catalog.PutRequest{
		Target: target, Body: catalog.Body{Set: owner, Location: location},
		Immutable: record.Immutable{Size: int64(size), BodyCRC: checksum.ComputeCRC64(data) + crcError},
	})
	require.NoError(f.t, err)
	return storedVersion{target, catalog.Selector{Sequence: result.Sequence}, string(data)}
}

// listRangeKeys returns keys of the first partition, in shuffled order.
func (f *fixture) listRangeKeys(count int) (keys []string) {
	for index := 0; len(keys) < count; index++ {
		if slot, _ := f.client.GetOwner(testBucket, fmt.Sprint(index)); slot < record.PartitionSlots {
			keys = append(keys, fmt.Sprint(index))
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(count, func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

func (f *fixture) reduceLimits() {
	for _, service := range f.services {
		service.limits = Limits{BatchShardBytes: 150_000, PartBytes: 100_000, LargeBodyBytes: largeBodyBytes, ScanBytes: 2800, DenseRecords: 50, StageRecords: minStageRecords}
	}
}

func (f *fixture) listFailedKeys(set clustermap.SetID) (keys []string) {
	for _, failure := range f.listFailures(set) {
		keys = append(keys, failure.Key)
	}
	return keys
}

func TestRangeOfMediumBodiesIsMovedInExtentOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, key := range f.listRangeKeys(5) {
			f.putLargeVersion(key, 30_000, 0)
		}
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		var scatteredCount atomic.Int64
		f.Network.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			const prefixBytes = 9 // the format version and the attempt
			if method == methodMoveBatch {
				if header, entries, err := decodeBatch(codec.NewReader(payload[prefixBytes:])); err == nil && header.isScattered {
					scatteredCount.Add(int64(len(entries)))
				}
			}
		})
		f.finishWalk(1)
		require.EqualValues(t, 5, scatteredCount.Load())
	})
}

func TestFailuresInExtentOrderNameEachVersionOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		var intact []storedVersion
		var damagedKeys []string
		for index, key := range f.listRangeKeys(30) {
			if version := f.putLargeVersion(key, 80_000+index, uint64(index%3)); index%3 == 0 {
				intact = append(intact, version)
			} else {
				damagedKeys = append(damagedKeys, key)
			}
		}
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(intact[0])
		f.startRun()
		report := f.finishWalk(1)
		require.EqualValues(t, 9, report.Moved.Versions)
		require.ElementsMatch(t, damagedKeys, f.listFailedKeys(1))
		f.requireDeleted(intact[0])
		f.requireStoredIn(2, intact[1:]...)
	})
}

func TestEveryNodeCopiesAPartOfAHugeBody(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		version := f.putLargeVersion("huge", 3_000_001, 0)
		time.Sleep(3 * time.Second) // A leader that has just had a client copies nothing.
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		require.Zero(t, f.finishWalk(1).FailedVersions)
		f.requireStoredIn(2, version)
		time.Sleep(time.Second)
		extents, err := f.WaitForLeader(2).Set.ListExtents(0, 100)
		require.NoError(t, err)
		require.Empty(t, slices.DeleteFunc(extents, func(d extent.Descriptor) bool { return d.Closed }))
		for _, member := range f.View.GetMap().GetSet(1).Members {
			require.InDelta(t, 1e6, f.getCopiedBytes(member.Node), 5e5)
		}
	})
}

func TestHugeBodiesAreCheckedWhileANodeIsDown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		intact, damaged := f.putLargeVersion("intact", 2_000_000, 0), f.putLargeVersion("damaged", 2_000_000, 1)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.CrashNode(f.WaitForLeader(1).ID%catalogtest.SetSize + 1)
		f.startRun()
		require.EqualValues(t, 1, f.finishWalk(1).FailedVersions)
		require.Equal(t, wrongChecksum.Cause, f.listFailures(1)[0].Cause)
		f.requireStoredIn(1, damaged)
		f.requireStoredIn(2, intact)
		f.requireReferencedBytes(2, 2_000_000)
	})
}

func TestSlowWorkerGetsFewerStreams(t *testing.T) {
	pool, members := newWorkerPool(), []clustermap.Member{{Node: 1}, {Node: 2}, {Node: 3}}
	for _, secondsPerByte := range []float64{1, 1.2, 3} {
		pool.releaseWorker(nil, acquireAnyWorker(pool, members, matchNode(0), nil), secondsPerByte, nil)
	}
	counts := map[clustermap.NodeID]int{}
	for range 14 {
		counts[acquireAnyWorker(pool, members, matchNode(0), nil)]++
	}
	require.Equal(t, map[clustermap.NodeID]int{1: 6, 2: 6, 3: 2}, counts)
}

// requireReferencedBytes checks that no segment keeps an extent beyond what the records need.
func (f *fixture) requireReferencedBytes(set clustermap.SetID, expected int64) {
	f.t.Helper()
	extents, err := f.WaitForLeader(set).Set.ListExtents(0, 1000)
	require.NoError(f.t, err)
	var actual int64
	for _, descriptor := range extents {
		actual += descriptor.LiveBytes
	}
	require.Equal(f.t, expected, actual)
}

func TestSegmentsAreDroppedWhenNothingWillUseThem(t *testing.T) {
	for name, change := range map[string]func(*fixture, storedVersion){
		"reversal": func(f *fixture, _ storedVersion) { f.HandOff(catalogtest.GetAllSlots(), 1) },
		"delete": func(f *fixture, version storedVersion) {
			f.deleteVersion(version)
			f.setThrottle(0)
			require.EqualValues(f.t, 1, f.finishWalk(1).Deleted.Versions)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				version := f.putLargeVersion("master", 3_000_000, 0)
				f.setThrottle(30_000)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				stopWalk := f.startWalk(1)
				time.Sleep(45 * time.Second)
				require.InDelta(t, 1_350_000, f.getSummary(1).WalkActivity.CopiedBytes, 300_000)
				stopWalk()
				copiedBytes := f.sumCopiedBytes()
				change(f, version)
				f.requireReferencedBytes(2, 0)
				require.Equal(t, copiedBytes, f.sumCopiedBytes())
			})
		})
	}
}

func TestOverlappingSegmentOfAnEarlierLeaderIsIgnored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		version := f.putLargeVersion("master", 2_000_000, 0)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		fence, entries := f.readEntries(1, version)
		for _, span := range []byteSpan{{70_000, 500_000}, {569_999, 100_000}, {1, 70_000}} {
			data := []byte(version.body[span.offset:][:span.length])
			writer := f.Gateway.Extents.NewWriter(t.Context(), 2, fence.Slots, span.length)
			_, err := writer.Write(data)
			require.NoError(t, err)
			segment := catalog.Segment{Offset: span.offset, CRC: checksum.ComputeCRC64(data)}
			segment.Location, err = writer.Finish()
			require.NoError(t, err)
			require.NoError(t, f.client.SaveSegment(t.Context(), fence, catalog.GetBodyID(entries[0]), segment))
			writer.Close()
		}
		f.requireReferencedBytes(2, 500_000)
		require.Zero(t, f.finishWalk(1).FailedVersions)
		require.EqualValues(t, 1_500_000, f.sumCopiedBytes())
		f.requireReferencedBytes(2, 2_000_000)
		f.requireStoredIn(2, version)
	})
}

func TestLeaderGetsABatchOnlyIfEveryOtherWorkerHasFailed(t *testing.T) {
	pool, members := newWorkerPool(), []clustermap.Member{{Node: 1}, {Node: 2}}
	for range 10 {
		require.EqualValues(t, 2, acquireAnyWorker(pool, members, matchNode(1), nil))
	}
	pool.releaseWorker(nil, 2, 0, rpc.ErrNotSent)
	require.EqualValues(t, 1, acquireAnyWorker(pool, members, matchNode(1), nil))
}
