package migration

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func (f *fixture) fillFirstPartition(count int) { f.fillSlots(record.GetPartition(0).Slots(), count) }

// fillSlots stores count versions with random checksums and metadata, three for each key.
func (f *fixture) fillSlots(slots clustermap.SlotRange, count int) {
	random := rand.NewChaCha8([32]byte{})
	var puts errgroup.Group
	puts.SetLimit(500)
	var key string
	for index := range count {
		for isNew := index%3 == 0; isNew || !slots.Contains(f.View.GetMap().HashSlot(testBucket, key)); {
			key, isNew = fmt.Sprintf("videos/%016x", random.Uint64()), false
		}
		body := fmt.Appendf(nil, "%016x", random.Uint64())
		request := &catalog.PutRequest{Target: catalog.Target{Bucket: testBucket, Key: key}, Body: catalog.Body{Data: body}}
		request.Immutable = record.Immutable{
			Size: int64(len(body)), BodyCRC: checksum.ComputeCRC64(body), Headers: []clustermap.Pair{
				{Name: "content-type", Value: "application/mxf"}, {Name: "x-amz-meta-content", Value: string(body)},
				{Name: "x-amz-meta-origin", Value: "camera a"},
			},
		}
		_, _ = random.Read(request.Immutable.MD5[:]) // never fails
		puts.Go(func() error {
			_, err := f.client.PutVersion(f.t.Context(), request)
			return err
		})
	}
	require.NoError(f.t, puts.Wait())
}

// measureLeaderBytes moves count versions, and returns what the leaders of both sets send for each.
func (f *fixture) measureLeaderBytes(count int) (sourceBytes, targetBytes int64) {
	f.fillFirstPartition(count)
	f.HandOff(record.GetPartition(0).Slots(), 2)
	f.startRun()
	time.Sleep(time.Second)
	countSentBytes := func(set clustermap.SetID) int64 {
		return f.Network.CountSentBytes(rpctest.GetAddress(f.WaitForLeader(set).ID))
	}
	sourceStart, targetStart := countSentBytes(1), countSentBytes(2)
	require.EqualValues(f.t, count, f.finishWalk(1).Moved.Versions)
	sourceBytes, targetBytes = (countSentBytes(1)-sourceStart)/int64(count), (countSentBytes(2)-targetStart)/int64(count)
	f.t.Logf("bytes sent for each version: source's leader %d, target's leader %d", sourceBytes, targetBytes)
	time.Sleep(time.Second)
	for _, member := range f.View.GetMap().GetSet(2).Members {
		require.EqualValues(f.t, count, f.Nodes[member.Node].Set.CountRecords(catalog.GetAllSlots()))
	}
	return sourceBytes, targetBytes
}

func TestLeadersOfNineVotersSendFewBytesForEachMovedVersion(t *testing.T) {
	runWithSets(t, 2, 4, func(t *testing.T, f *fixture) {
		_, targetBytes := f.measureLeaderBytes(3000)
		require.Less(t, targetBytes, int64(30))
	})
}

func TestBatchesGrowUnderASlowThrottle(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.fillFirstPartition(3000)
		f.HandOff(record.GetPartition(0).Slots(), 2)
		f.setThrottle(2 << 10) // five minutes
		f.startRun()
		var batchCount atomic.Int64
		f.Network.SetRequestObserver(func(_ string, method rpc.Method, _ []byte) {
			if method == methodMoveBatch {
				batchCount.Add(1)
			}
		})
		require.EqualValues(t, 3000, f.finishWalk(1).Moved.Versions)
		require.InDelta(t, 40, batchCount.Load(), 10, "each takes an eighth of the time so far")
	})
}
