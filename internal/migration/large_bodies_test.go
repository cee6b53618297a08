package migration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// putLargeVersion stores random bytes in an extent of their own. crcError is added to the upload's CRC.
func (f *fixture) putLargeVersion(key string, size int, crcError uint64) storedVersion {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), key[len(key)-1]}).Read(data) // ChaCha8.Read never fails.
	slot, owner := f.client.GetOwner(testBucket, key)
	writer := f.Gateway.Extents.NewWriter(f.t.Context(), owner, clustermap.SlotRange{First: slot, Last: slot}, int64(size))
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

// listUnitKeys returns keys of the first partition, in shuffled order.
func (f *fixture) listUnitKeys(count int) (keys []string) {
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
		service.limits = limits{batchShardBytes: 150_000, sweepBytes: 700}
	}
}

func (f *fixture) listFailedKeys(set clustermap.SetID) (keys []string) {
	for _, failure := range f.listFailures(set) {
		keys = append(keys, failure.Key)
	}
	return keys
}

func TestSweepsReturnEachRecordOnceInExtentOrder(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		keys := f.listUnitKeys(60)
		bodiless, expected := keys[:20], keys[20:]
		for _, key := range expected {
			f.putVersion(key, "body")
		}
		for _, key := range bodiless {
			f.putVersion(key, "")
		}
		for _, limitBytes := range []int{1, 700, maxSweepBytes} {
			s := &sweeper{
				set: f.WaitForLeader(1).Set, unit: catalog.Fence{Slots: record.GetPartition(0).Slots()},
				limitBytes: limitBytes, pace: context.Context.Err,
			}
			var actual []string
			for {
				b, err := s.cutBatch(t.Context(), func(batchSize) bool { return true })
				if require.NoError(t, err); b == nil {
					break
				}
				require.LessOrEqual(t, len(s.pending)*sweptRecordOverhead, 2*limitBytes)
				actual = append(actual, b.first.ObjectKey())
			}
			require.ElementsMatch(t, bodiless, actual[:20])
			require.Equal(t, expected, actual[20:])
		}
	})
}

func TestFailuresInExtentOrderNameEachVersionOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		var intact []storedVersion
		var damagedKeys []string
		for index, key := range f.listUnitKeys(30) {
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

func TestUnreachableTargetFailsEachLargeVersionOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		keys := f.listUnitKeys(60)
		for _, key := range keys {
			f.putLargeVersion(key, 80_000, 0)
		}
		f.HandOff(record.GetPartition(0).Slots(), 2)
		f.startRun()
		for _, member := range f.View.GetMap().GetSet(2).Members {
			f.CrashNode(member.Node)
		}
		require.EqualValues(t, len(keys), f.finishWalk(1).FailedVersions)
		require.ElementsMatch(t, keys, f.listFailedKeys(1))
	})
}

func TestEveryNodeCopiesAPartOfAHugeBody(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		version := f.putLargeVersion("huge", 3_000_001, 0)
		// The first segments then wait for the last ones much longer than a lease lasts.
		f.UpdateSettings(func(settings *clustermap.Settings) { settings.Throttle.BytesPerSecond = 30_000 })
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(4 * extent.LeaseDuration)
		isClosed := func(d extent.Descriptor) bool { return d.Closed }
		extents, err := f.WaitForLeader(2).Set.ListExtents(0, 100)
		require.NoError(t, err)
		require.Greater(t, len(extents), catalogtest.SetSize)
		require.False(t, slices.ContainsFunc(extents, isClosed))

		time.Sleep(time.Minute)
		f.requireStoredIn(2, version)
		extents, err = f.WaitForLeader(2).Set.ListExtents(0, 100)
		require.NoError(t, err)
		require.Empty(t, slices.DeleteFunc(extents, isClosed))
		for _, member := range f.View.GetMap().GetSet(1).Members {
			registry := prometheus.NewRegistry()
			registry.MustRegister(f.services[member.Node].metrics.copiedBytes)
			families, err := registry.Gather()
			require.NoError(t, err)
			require.InDelta(t, 1e6, families[0].GetMetric()[0].GetCounter().GetValue(), 5e5)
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
		require.Equal(t, errBodyChecksum.Error(), f.listFailures(1)[0].Cause)
		f.requireStoredIn(1, damaged)
		f.requireStoredIn(2, intact)
	})
}

func TestManySourcesShareTheStreamsOfOneTarget(t *testing.T) {
	require.Equal(t, 24, computeStreamLimit(6, 2, 1))
	require.Equal(t, 12, computeStreamLimit(16, 16, 4))
	require.Equal(t, 32, computeStreamLimit(16, 4, 16))
	require.Equal(t, 1, computeStreamLimit(8, 100, 1))
}

func TestStreamCountFollowsTheRateOfEachStream(t *testing.T) {
	workers := &workerPool{memberCount: 6, targetSetCount: 1, limiter: &throttle.Limiter{}}
	b := &batch{batchHeader: batchHeader{isScattered: true}, batchSize: batchSize{work: throttle.Work{Bytes: 100e6}}}
	for _, step := range []struct {
		elapsed       time.Duration
		expectedCount int
	}{{10 * time.Second, minStreamsPerSource}, {time.Second, 24}} {
		for range 30 {
			workers.adaptStreams(b, step.elapsed)
		}
		require.Equal(t, step.expectedCount, workers.getCapacity(true))
	}
}
