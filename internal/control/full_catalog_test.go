package control_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func fillSSDs(t *testing.T, servers []*nodetest.Server) {
	for _, s := range servers {
		s.SSD.SetCapacity(1 << 30)
		usage, err := s.SSD.GetUsage()
		require.NoError(t, err)
		filler, err := s.SSD.Open("filler", drive.Create)
		require.NoError(t, err)
		require.NoError(t, errors.Join(filler.Preallocate(0, usage.AvailableBytes), filler.Close()))
	}
}

func TestBodilessWritesSucceedBetweenAFullCatalogAndItsDiversion(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		fillSSDs(t, c.Servers[:3])
		for index := range 1000 {
			response := c.GetGateway().SendS3Request(http.MethodPost, fmt.Sprintf("/%s/%d?uploads=", nodetest.BucketName, index), nil)
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			time.Sleep(5 * time.Millisecond)
		}
		require.Zero(t, c.GetStatus().Pools[0].SlotCount)
	})
}

func TestCatalogWithLessThanAMebibyteOfRoomDoesNotGetItsSlotsBack(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(100, bodyBytes)
		c.RequireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1000}})
		c.RequireApplied(startRebalance)
		fillSSDs(t, c.Servers[:3])
		c.WaitUntil("pool-2 takes the writes", func() bool { return c.GetStatus().Pools[0].SlotCount == 0 })
		for capacity := int64(1 << 30); ; capacity += 512 << 10 {
			for _, s := range c.Servers[:3] {
				s.SSD.SetCapacity(capacity)
			}
			time.Sleep(2 * time.Second)
			summary, err := c.GetGateway().GetServices().Catalog.GetSummary(t.Context(), 1)
			require.NoError(t, err)
			if !summary.CatalogFull {
				break
			}
		}
		time.Sleep(5 * time.Second)
		require.Zero(t, c.GetStatus().Pools[0].SlotCount)
		c.PutObjects(20, bodyBytes)
	})
}

// The measurements do not show every cause of a refusal, such as an SSD that has room for records but not for staging.
func TestRefusingSetDivertsToASetWithTheSameMeasurementsUnlessThatRefusesToo(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		require.NoError(t, c.GetAgent().DivertFullSets(1, 0))
		require.Zero(t, c.GetStatus().Pools[0].SlotCount)
		require.NoError(t, c.GetAgent().DivertFullSets(2, 0))
		time.Sleep(time.Minute)
		require.Zero(t, c.GetStatus().Pools[0].SlotCount)
	})
}

func TestSetWhoseSSDsHaveRoomOnlyForRecordsDoesNotGetItsSlotsBack(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		setFreeBytes := func(freeBytes int64) {
			for _, s := range c.Servers[:3] {
				s.SSD.SetCapacity(1<<30 + freeBytes)
			}
		}
		c.PutObjects(100, bodyBytes)
		c.RequireApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 1000}})
		c.RequireApplied(startRebalance)
		fillSSDs(t, c.Servers[:3])
		c.WaitUntil("pool-2 takes the writes", func() bool { return c.GetStatus().Pools[0].SlotCount == 0 })
		time.Sleep(30 * time.Second) // Without writes, a node measures its SSD only every few seconds.
		setFreeBytes(50 << 20)       // Staging leaves 64 MiB free, and a catalog 16 MiB.
		time.Sleep(30 * time.Second)
		require.Zero(t, c.GetStatus().Pools[0].SlotCount)
		setFreeBytes(1 << 30)
		c.WaitUntil("the slots return", func() bool { return c.GetStatus().Pools[0].SlotCount > 0 })
	})
}
