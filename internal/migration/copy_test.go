package migration

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// putInterleavedVersions stores versions of one key whose parts lie in one extent, in random order.
func (f *fixture) putInterleavedVersions(versionCount, partCount, partBytes int) (versions []storedVersion) {
	data := make([]byte, versionCount*partCount*partBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // ChaCha8.Read never fails.
	target := catalog.Target{Bucket: testBucket, Key: "interleaved"}
	slot, owner := f.client.GetOwner(testBucket, target.Key)
	writer := f.Gateway.Extents.NewWriter(f.t.Context(), owner, clustermap.SlotRange{First: slot, Last: slot}, int64(len(data)))
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(f.t, err)
	written, err := writer.Finish()
	require.NoError(f.t, err)
	partIndexes := rand.New(rand.NewPCG(1, 1)).Perm(versionCount * partCount)
	for version := range versionCount {
		var body []byte
		var location record.Location
		for _, index := range partIndexes[version*partCount:][:partCount] {
			body = append(body, data[index*partBytes:][:partBytes]...)
			location = written.AppendSlice(location, int64(index*partBytes), int64(partBytes))
		}
		result, err := f.client.PutVersion(f.t.Context(), &catalog.PutRequest{
			Target: target, Body: catalog.Body{Set: owner, Location: location},
			Immutable: record.Immutable{Size: int64(len(body)), BodyCRC: checksum.ComputeCRC64(body)},
		})
		require.NoError(f.t, err)
		versions = append(versions, storedVersion{target, catalog.Selector{Sequence: result.Sequence}, string(body)})
	}
	return versions
}

func TestInterleavedPartsKeepTheirOrderInEachBody(t *testing.T) {
	for _, hasSegments := range []bool{false, true} {
		t.Run(fmt.Sprint("hasSegments ", hasSegments), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				if hasSegments {
					f.reduceLimits()
				}
				versions := f.putInterleavedVersions(3, 30, 40_001)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				require.Zero(t, f.finishWalk(1).FailedVersions)
				f.requireStoredIn(2, versions...)
			})
		})
	}
}

func TestStreamsStartOnlyWhileAHardDiskHasAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waitingCount, isHardDisk := 0, true
		queue := &sourceQueue{countWaitingRuns: func() (int, bool) { return waitingCount, isHardDisk }}
		require.True(t, queue.tryStartStream(false))
		require.False(t, queue.tryStartStream(false), "the reads of the last stream have not arrived")
		time.Sleep(streamStartInterval)
		waitingCount = maxWaitingRuns
		require.False(t, queue.tryStartStream(false))
		require.True(t, queue.tryStartStream(true))
		isHardDisk = false
		require.True(t, queue.tryStartStream(false))
	})
}

func TestPacedStreamsStartGradually(t *testing.T) {
	isHardDisk := false
	queue := &sourceQueue{countWaitingRuns: func() (int, bool) { return 0, isHardDisk }}
	for quarter, expected := range []int{1, 3, 5, 7, 8, 8} {
		require.Equal(t, expected, queue.limitFirstStreams(8, time.Duration(quarter)*pacedStartDuration/4))
	}
	isHardDisk = true
	require.Equal(t, 8, queue.limitFirstStreams(8, 0))
}

func TestWritingIsMostOfAFastStreamsProgress(t *testing.T) {
	require.EqualValues(t, 700, (&copier{isFastStream: true}).getWriteProgress(800))
	require.EqualValues(t, 400, (&copier{}).getWriteProgress(800))
}
