package repair_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// putListedObjects is putObjects for an extent whose record list names the objects from firstListed on.
func (f *fixture) putListedObjects(prefix string, count, size, firstListed int) {
	data := f.generateData(count * size)
	writer := f.Gateway.Extents.NewWriter(f.t.Context(), testSet, catalogtest.GetAllSlots(), int64(len(data)))
	defer writer.Close()
	for index := firstListed; index < count; index++ {
		writer.AddRecordHint(extent.RecordHint{Bucket: testBucket, Key: fmt.Sprint(prefix, index)})
	}
	_, err := writer.Write(data)
	require.NoError(f.t, err)
	location, err := writer.Finish()
	require.NoError(f.t, err)
	for index := range count {
		body := catalog.Body{Set: testSet, Location: location.Slice(int64(index*size), int64(size))}
		f.putObject(fmt.Sprint(prefix, index), data[index*size:][:size], body)
	}
}

// A scan of the partition would find the unlisted record at once.
func TestCompactionFollowsTheRecordListAndScansOnlyForWhatItMisses(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putListedObjects("key", 100, 20_000, 1)
		source := f.getExtent("key0").ID
		for index := 1; index < 70; index++ {
			key := fmt.Sprint("key", index)
			_, err := f.Gateway.Client.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: newTarget(key)})
			require.NoError(t, err)
			delete(f.bodies, key)
		}
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 20_000, f.getExtent("key0").LiveBytes)
		require.Equal(t, source, f.getExtent("key0").ID)
		hints, err := f.Gateway.Extents.ReadRecordHints(t.Context(), testSet, f.getExtent("key99"))
		require.NoError(t, err)
		require.Len(t, hints, 30)
		require.Zero(t, f.requireHealth().DeadBytes)
	})
}

func TestCompactionYieldsToAnOverload(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isOverloaded.Store(true)
		f.putListedObjects("key", 100, 20_000, 0)
		source := f.getExtent("key99").ID
		for index := range 70 {
			key := fmt.Sprint("key", index)
			_, err := f.Gateway.Client.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: newTarget(key)})
			require.NoError(t, err)
			delete(f.bodies, key)
		}
		time.Sleep(settleTime)
		require.Equal(t, source, f.getExtent("key99").ID)
		f.isOverloaded.Store(false)
		require.Zero(t, f.requireHealth().DeadBytes)
	})
}

func TestOldLayoutIsRewrittenOnHardDisksOnly(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index := range 3 {
			f.putObjects(fmt.Sprint(index, "key"), 1, 3<<20) // It has no size hint, and so the cells of release 0.1.0.
		}
		require.True(t, new(f.getExtent("0key0")).HasSmallCells())
		time.Sleep(15 * time.Minute)
		require.Equal(t, 3, f.requireHealth().Count)

		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			f.Nodes[id].FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationRead && strings.HasPrefix(name, shardsDirectory) {
					time.Sleep(15 * time.Millisecond)
				}
				return nil
			})
		}
		for range 10 { // The drives learn their kind from the first read of each file.
			f.runScrub()
		}
		require.Equal(t, 1, f.requireHealth().Count)
		merged := f.getExtent("0key0")
		require.False(t, merged.HasSmallCells())
		require.Positive(t, merged.ListBytes)
	})
}

func TestTailThatADeadDriveKeepsInTheJournalsIsRewrittenNarrow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		data := f.generateData(50_000)
		f.putObject("key", data, catalog.Body{Data: data})
		members := f.getExtent("key").Layout.Members // The second shard of so short an extent is empty.
		follower := clustermap.NodeID(members[0]) + 1
		if follower == f.WaitForLeader(testSet).ID {
			follower = clustermap.NodeID(members[2]) + 1
		}
		f.CrashNode(follower)
		require.Zero(t, f.getStatusAfter(3*time.Minute).Extents.Narrow, "a reboot must cause no rewrite")
		status := f.getStatusAfter(3 * time.Minute)
		require.Equal(t, 1, status.Extents.Narrow)
		require.Equal(t, 1, status.Extents.Count)
		require.Empty(t, f.WaitForLeader(testSet).FS.ListFiles(journalDirectory))
		f.requireBodies()
	})
}

func TestCompactionCopiesOnAnotherMemberUnlessThatFails(t *testing.T) {
	const methodCopyRanges = rpc.MethodBaseRepair + 5
	for _, isFailing := range []bool{false, true} {
		t.Run(fmt.Sprint("failing=", isFailing), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var addresses []string
				f.Network.SetRequestObserver(func(address string, method rpc.Method, _ []byte) {
					if method == methodCopyRanges {
						addresses = append(addresses, address)
					}
				})
				for _, node := range f.Nodes {
					if isFailing {
						node.Transport.Handle(methodCopyRanges, func(context.Context, clustermap.NodeID, []byte) ([]byte, error) {
							return record.AppendLocation(nil, record.Location{{Extent: 1, Length: 1}}), nil
						})
					}
				}
				f.putListedObjects("key", 100, 20_000, 0)
				source := f.getExtent("key99").ID
				for index := range 100 {
					if key := fmt.Sprint("key", index); index%3 != 0 {
						_, err := f.Gateway.Client.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: newTarget(key)})
						require.NoError(t, err)
						delete(f.bodies, key)
					}
				}
				time.Sleep(time.Minute)
				require.NotEqual(t, source, f.getExtent("key99").ID)
				hints, err := f.Gateway.Extents.ReadRecordHints(t.Context(), testSet, f.getExtent("key99"))
				require.NoError(t, err)
				require.Len(t, hints, 34)
				f.requireBodies()
				f.Network.SetRequestObserver(nil)
				require.NotEmpty(t, addresses)
				require.NotContains(t, addresses, rpctest.GetAddress(f.WaitForLeader(testSet).ID))
			})
		})
	}
}

// The old and new locations of these versions exceed replica.MaxProposalBytes together.
func TestCompactionRelocatesManyVersionsOfTenThousandParts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const versionCount, partCount, partBytes = 128, 10_000, 128
		f.putObjects("dense", 1, 4<<20)
		f.putObjects("sparse", 1, 1<<20)
		dense, sparse := f.getExtent("dense0").ID, f.getExtent("sparse0").ID
		location := slices.Repeat(record.Location{{Extent: dense, Offset: 3 << 20, Length: partBytes}}, partCount)
		location[0] = record.Range{Extent: sparse, Length: partBytes}
		data := make([]byte, location.Size())
		for index := range versionCount {
			f.putObject(fmt.Sprint("key", index), data, catalog.Body{Set: testSet, Location: location})
		}
		f.deleteObjects("sparse", 1)
		time.Sleep(settleTime)
		_, exists, err := f.Gateway.Client.GetExtent(t.Context(), testSet, sparse)
		require.NoError(t, err)
		require.False(t, exists)
	})
}
