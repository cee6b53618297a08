package reader_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// requireBackgroundRead reads ranges of the only extent of body as a move does, in reads of up to maxBytes.
func requireBackgroundRead(c *extenttest.Cluster, body extenttest.StoredBody, ranges record.Location, maxBytes int64) {
	ctx := admission.WithClass(c.Test.Context(), admission.ClassMove)
	reads, err := c.Reader.PlanBulkReads(ctx, extenttest.SetID, ranges, maxBytes)
	assert.NoError(c.Test, err)
	var actual, expected []byte
	for _, read := range reads {
		read.MayReadParity = true
		read.Fetch(ctx)
		assert.Nil(c.Test, read.Errors)
		for _, part := range read.IterateData() {
			actual = append(actual, part...)
		}
		read.Release()
	}
	for _, span := range ranges {
		expected = append(expected, body.Data[span.Offset:span.End()]...)
	}
	assert.True(c.Test, bytes.Equal(expected, actual))
}

// writeStripes stores three stripes, of which the last is short.
func writeStripes(c *extenttest.Cluster) (extenttest.StoredBody, base.Layout) {
	body := c.WriteBulk(11*2*base.ShardReadBytes + 1000)
	synctest.Wait() // The extent is closed.
	return body, c.Registry.ListExtents()[0].Layout
}

func sumSentBytes(c *extenttest.Cluster) (total int64) {
	for member := range c.Drives {
		total += c.CountSentBytes(extenttest.GetAddress(member))
	}
	return total
}

func TestBackgroundReadsUseParityDrivesMoreThanASlowDataDrive(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body, layout := writeStripes(c)
		readCounts := make([]atomic.Int64, len(c.Drives))
		for shard, member := range layout.Members {
			actuator, latency := make(chan struct{}, 1), 10*time.Millisecond
			if shard == 0 {
				latency *= 4
			}
			c.Drives[member].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
					actuator <- struct{}{}
					time.Sleep(latency)
					readCounts[shard].Add(1)
					<-actuator
				}
				return nil
			})
		}
		var streams sync.WaitGroup
		for range 6 {
			streams.Go(func() {
				for range 8 {
					requireBackgroundRead(c, body, body.Location.Slice(0, layout.GetStripeBytes()), layout.GetStripeBytes())
				}
			})
			time.Sleep(time.Millisecond)
		}
		streams.Wait()
		for shard := 1; shard < len(readCounts); shard++ {
			require.Greater(t, readCounts[shard].Load(), readCounts[0].Load()*3/2, "shard %d", shard)
		}
	})
}

func TestBackgroundReadWithoutDataDrivesReadsEachByteOnce(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body, layout := writeStripes(c)
		var ranges record.Location
		random := rand.New(rand.NewPCG(1, 1))
		for offset := int64(0); offset < 2*layout.GetStripeBytes(); offset += random.Int64N(20_000) {
			ranges = append(ranges, body.Location.Slice(offset, min(random.Int64N(1<<20), 2*layout.GetStripeBytes()-offset))...)
			offset = ranges[len(ranges)-1].End()
		}
		ranges[len(ranges)-1].Length = 2*layout.GetStripeBytes() - ranges[len(ranges)-1].Offset
		for _, shard := range []int{3, 0} {
			c.Crash(extenttest.GetAddress(int(layout.Members[shard])))
			sentBytes := sumSentBytes(c)
			requireBackgroundRead(c, body, ranges, 2*layout.GetStripeBytes())
			require.InEpsilon(t, 2*layout.GetStripeBytes(), sumSentBytes(c)-sentBytes, 0.01)
			requireBackgroundRead(c, body, body.Location, 64<<20) // The short stripe comes from the degraded path.
		}
	})
}

func TestBackgroundReadFallsBackFromDamagedParityToTheBusyDrive(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body, layout := writeStripes(c)
		for _, member := range layout.Members[:2] {
			c.GetTransport(extenttest.GetNodeID(int(member))).HandleAsync(protocol.MethodGetLoad, func(clustermap.NodeID, []byte, func([]byte, error)) {})
		}
		for _, member := range layout.Members[4:] {
			require.True(t, c.Drives[member].FlipBit(format.GetShardPath(body.Location[0].Extent), 5000))
		}
		requireBackgroundRead(c, body, body.Location.Slice(0, 2*layout.GetStripeBytes()), 64<<20)
	})
}

func TestMembersOfAnOlderBuildAreReadByTheirDataShards(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body, layout := writeStripes(c)
		for member := range c.Drives {
			c.GetTransport(extenttest.GetNodeID(member)).Handle(protocol.MethodGetLoad, nil)
		}
		requests := c.RecordRequests(func() { requireBackgroundRead(c, body, body.Location.Slice(0, 2*layout.GetStripeBytes()), 64<<20) })
		require.Len(t, requests[protocol.MethodReadPieces], 4)
		require.NotContains(t, requests[protocol.MethodReadPieces], extenttest.GetAddress(int(layout.Members[4])))
		require.Empty(t, requests[protocol.MethodReadWindow])
	})
}

// delayMember makes the round trips of member's node vary, until every node has noticed.
func delayMember(c *extenttest.Cluster, slowMember int, jitter time.Duration) {
	c.SetFormatVersion(clustermap.FormatVersion5)
	c.SetNodeJitter(extenttest.GetNodeID(slowMember), jitter)
	for range 20 {
		for _, transport := range c.Transports {
			transport.GetLink().RecordClient()
			for member := range c.Drives {
				transport.CallAsync(extenttest.GetNodeID(member), rpc.ClassInteractive, protocol.MethodProbe, func([]byte, error) {})
			}
		}
		time.Sleep(time.Second)
	}
}

func TestBodiesAndBackgroundReadsAvoidASlowNodeUntilItRecovers(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.StartMemberPackers()
		body, layout := writeStripes(c)
		slowMember := int(layout.Members[slices.IndexFunc(layout.Members, func(member uint8) bool { return member != extenttest.LeaderMember })])
		for _, jitter := range []time.Duration{20 * time.Millisecond, 0} {
			delayMember(c, slowMember, jitter)
			requests := c.RecordRequests(func() {
				for group := range 16 {
					c.PackAtMember(group, 10_000)
				}
				requireBackgroundRead(c, body, body.Location.Slice(0, layout.GetStripeBytes()), 64<<20)
			})
			for _, method := range []rpc.Method{protocol.MethodAppendBody, protocol.MethodReadPieces} {
				require.Equal(t, jitter == 0, slices.Contains(requests[method], extenttest.GetAddress(slowMember)), "method %#x, jitter %v", method, jitter)
			}
		}
	})
}

func TestSetHasHardDisksUntilItsDrivesProveFast(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		require.True(t, c.Reader.HasHardDisks(context.Background(), extenttest.SetID))
		c.WriteBulk(1 << 20)
		require.False(t, c.Reader.HasHardDisks(context.Background(), extenttest.SetID))
	})
}

func TestPiecesOfABodyAvoidASlowNode(t *testing.T) {
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		const slowMember = 5
		delayMember(c, slowMember, 20*time.Millisecond)
		requests := c.RecordRequests(func() { c.PackBodies(16, 100_000, 16) })
		require.NotEmpty(t, requests[protocol.MethodAppendTails])
		require.NotContains(t, requests[protocol.MethodAppendTails], extenttest.GetAddress(slowMember))
	})
}

func TestBackgroundReadsAvoidABusyLeader(t *testing.T) {
	const leaderMethod = rpc.MethodBaseCatalog
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.SetFormatVersion(clustermap.FormatVersion6)
		body, layout := writeStripes(c)
		leader, gateway := int(layout.Members[0]), c.GetTransport(extenttest.GetNodeID(int(layout.Members[1])))
		c.GetTransport(extenttest.GetNodeID(leader)).HandleRelayable(leaderMethod,
			func(_ clustermap.NodeID, _ []byte, respond func([]byte, error)) { respond(nil, nil) })
		for _, isBusy := range []bool{true, false} {
			for range 500 {
				if time.Sleep(5 * time.Millisecond); isBusy {
					gateway.CallAsync(extenttest.GetNodeID(leader), rpc.ClassInteractive, leaderMethod, func([]byte, error) {})
				}
			}
			requests := c.RecordRequests(func() { requireBackgroundRead(c, body, body.Location.Slice(0, layout.GetStripeBytes()), 64<<20) })
			require.Equal(t, !isBusy, slices.Contains(requests[protocol.MethodReadPieces], extenttest.GetAddress(leader)))
		}
	})
}

func TestBackgroundReadsOfAStripeAreSpacedWhileTheReaderHasClients(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body, layout := writeStripes(c)
		link := c.GetTransport(extenttest.GetNodeID(len(c.Drives) + 1)).GetLink()
		var requestTimes []time.Time
		c.SetRequestObserver(func(_ string, method rpc.Method, _ []byte) {
			if method == protocol.MethodReadPieces {
				requestTimes = append(requestTimes, time.Now())
			}
		})
		requireBackgroundRead(c, body, body.Location.Slice(0, layout.GetStripeBytes()), 64<<20)
		require.Equal(t, requestTimes[0], requestTimes[3], "without clients")

		link.RecordClient()
		requireBackgroundRead(c, body, body.Location.Slice(0, layout.GetStripeBytes()), 64<<20)
		for index := 5; index < 8; index++ {
			require.InEpsilon(t, 16*time.Millisecond, requestTimes[index].Sub(requestTimes[index-1]), 0.2)
		}
	})
}
