package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

const tinyDriveBytes, largeBodyBytes = 64 << 20, 160 << 20

func listSlotCounts(c *nodetest.Cluster) (slotCounts []int) {
	for _, pool := range c.GetStatus().Pools {
		slotCounts = append(slotCounts, pool.SlotCount)
	}
	return slotCounts
}

func setDriveCapacities(servers []*nodetest.Server, capacityBytes int64) {
	for _, server := range servers {
		server.Drives[0].SetCapacity(capacityBytes)
	}
	time.Sleep(10 * time.Second) // The leader measures the new capacities.
}

func putLargeBody(c *nodetest.Cluster) (statusCode int) {
	return c.GetGateway().SendS3Request(http.MethodPut, "/"+nodetest.BucketName+"/large", make([]byte, largeBodyBytes)).Code
}

func TestPutThatFitsIntoNoSetGets507AndDivertsNoSlots(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		setDriveCapacities(c.Servers, tinyDriveBytes)
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		slotCounts := listSlotCounts(c)
		require.NotContains(t, slotCounts, 0)

		require.Equal(t, http.StatusInsufficientStorage, putLargeBody(c))
		time.Sleep(2 * time.Minute) // The refusals expire.
		require.Equal(t, slotCounts, listSlotCounts(c))
	})
}

func TestPutThatFitsIntoOneSetDivertsOnlyToThatSet(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		setDriveCapacities(c.Servers[:6], tinyDriveBytes)
		setDriveCapacities(c.Servers[6:], 2*largeBodyBytes)
		require.Equal(t, http.StatusOK, putLargeBody(c))
		require.Equal(t, []int{0, 0, clustermap.SlotCount}, listSlotCounts(c))
	})
}

func TestSetThatHasRefusedAnOversizedBodyTakesTheSlotsOfAFullSet(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		setDriveCapacities(c.Servers, tinyDriveBytes)
		require.NoError(t, c.GetAgent().DivertFullSets(2, largeBodyBytes))
		require.NoError(t, c.GetAgent().DivertFullSets(1, 0))
		require.Equal(t, []int{0, clustermap.SlotCount}, listSlotCounts(c))
	})
}
