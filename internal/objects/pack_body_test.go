package objects_test

import (
	"bytes"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// addGatewaySSD gives the gateway an SSD for its temporary files.
func (c *testCluster) addGatewaySSD() *drivetest.FS {
	ssd, gateway := drivetest.NewFS(), c.Gateway
	extents := extent.NewClient(
		extent.ClientConfig{Transport: gateway.Transport, View: c.View, Registry: gateway.Client, SSD: ssd},
	)
	packer := extent.NewPacker(extents)
	c.t.Cleanup(func() { packer.Close(); extents.Close() })
	c.Service = objects.New(
		objects.Config{View: c.View, Catalog: gateway.Client.ObjectClient, Extents: extents, Packer: packer},
	)
	return ssd
}

func TestSpooledBodySharesAnExtentAndSurvivesAHandoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, extent.MaxPackedBytes+1000)
		c.addGatewaySSD()
		request := newPutRequest("key", body)
		handOff := endHook(func() { c.HandOff(catalogtest.GetAllSlots(), 2) })
		request.Body = objects.NewBodyReader(io.MultiReader(bytes.NewReader(body), handOff), record.ChecksumNone)
		_, err := c.Put(t.Context(), request)
		require.NoError(t, err)
		first := c.getVersion("key", catalog.Selector{})
		require.NotEqualValues(t, 1, first.BodySet, "the body is in the sealed set")
		require.True(t, bytes.Equal(body, c.readBody(first, 0, first.Size)))

		c.putObject("key", body[:largeBytes])
		second := c.getVersion("key", catalog.Selector{})
		require.Equal(t, first.Location[0].Extent, second.Location[0].Extent)

		for _, difference := range []int64{-1, 1} {
			request = newPutRequest("key", body[:largeBytes])
			request.Size += difference
			_, err = c.Put(t.Context(), request)
			require.ErrorIs(t, err, objects.ErrIncompleteBody)
		}
	})
}

func TestUploadBypassesAFailedSpool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, largeBytes)
		c.addGatewaySSD().SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasPrefix(name, "spool") {
				return syscall.EIO
			}
			return nil
		})
		_, err := c.Put(t.Context(), newPutRequest("key", body))
		require.ErrorIs(t, err, extent.ErrUnavailable)
		c.putObject("key", body)
		version := c.getVersion("key", catalog.Selector{})
		require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))
	})
}

func TestPartsOfASpooledBodyAreAppendedTwoAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, 3*extent.MaxPackedBytes+1000)
		c.addGatewaySSD()
		c.putObject("key", body)
		version := c.getVersion("key", catalog.Selector{})
		require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))

		var unansweredCount atomic.Int64
		for _, node := range c.Nodes {
			node.Transport.HandleAsync(protocol.MethodAppendBody, func(clustermap.NodeID, []byte, func([]byte, error)) {
				unansweredCount.Add(1)
			})
		}
		_, err := c.Put(t.Context(), newPutRequest("key", body))
		require.ErrorIs(t, err, catalog.ErrOverloaded)
		require.EqualValues(t, 2, unansweredCount.Load())
	})
}

func TestUploadBypassesAHungSpool(t *testing.T) {
	for hung, expectedErr := range map[drivetest.Operation]error{
		drivetest.OperationOpen: nil, drivetest.OperationWrite: extent.ErrUnavailable, drivetest.OperationRead: extent.ErrUnavailable,
	} {
		t.Run(string(hung), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, body := newTestCluster(t), generateBody(1, largeBytes)
				const hangTime = 2 * time.Minute
				c.addGatewaySSD().SetFaultHook(func(operation drivetest.Operation, _ string) error {
					if operation == hung {
						time.Sleep(hangTime)
					}
					return nil
				})
				defer time.Sleep(hangTime)
				startTime := time.Now()
				_, err := c.Put(t.Context(), newPutRequest("key", body))
				require.Less(t, time.Since(startTime), 24*time.Second)
				require.ErrorIs(t, err, expectedErr)

				time.Sleep(30 * time.Second)
				startTime = time.Now()
				c.putObject("key", body)
				require.Less(t, time.Since(startTime), time.Second, "an upload waited for the SSD again")
				version := c.getVersion("key", catalog.Selector{})
				require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))
			})
		})
	}
}

func TestSpooledBodiesOfASetWithoutAQuorumDelayNoOtherSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, extent.MaxPackedBytes)
		c.addGatewaySSD()
		slot, _ := c.GetOwner(bucketID, "unavailable")
		c.HandOff(clustermap.SlotRange{First: slot, Last: slot}, 2)
		for _, member := range c.View.GetMap().GetSet(2).Members {
			c.Network.Pause(rpctest.GetAddress(member.Node))
			defer c.Network.Resume(rpctest.GetAddress(member.Node))
		}
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for range 9 {
			uploads.Go(func() {
				_, err := c.Put(t.Context(), newPutRequest("unavailable", body))
				assert.Error(t, err)
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		c.putObject("available", body)
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestSpooledBodiesThatWaitForASourceDelayNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, extent.MaxPackedBytes)
		c.addGatewaySSD()
		slot, _ := c.GetOwner(bucketID, "moving")
		c.HandOff(clustermap.SlotRange{First: slot, Last: slot}, 2)
		c.putObject("moving", nil)
		c.HandOff(clustermap.SlotRange{First: slot, Last: slot}, 1)
		for _, member := range c.View.GetMap().GetSet(2).Members {
			c.Network.Pause(rpctest.GetAddress(member.Node))
			defer c.Network.Resume(rpctest.GetAddress(member.Node))
		}
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for range 9 {
			uploads.Go(func() {
				request := newPutRequest("moving", body)
				request.Conditions = catalog.Conditions{IfMatch: "*"}
				_, err := c.Put(t.Context(), request)
				assert.Error(t, err)
			})
		}
		time.Sleep(2 * time.Second)
		startTime := time.Now()
		c.putObject("available", body)
		require.Less(t, time.Since(startTime), time.Second)
	})
}
