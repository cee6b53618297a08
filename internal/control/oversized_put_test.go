package control_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// A body that fits into no set must get 507, and must not take the slots from sets that have room for other bodies.
func TestKnownIssueOversizedPutDivertsTheSlotsOfEmptySets(t *testing.T) {
	const driveBytes, bodyBytes = 64 << 20, 160 << 20
	nodetest.RunWithSSDs(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, server := range c.Servers {
			server.Drives[0].SetCapacity(driveBytes)
		}
		time.Sleep(10 * time.Second) // The leader measures the new capacities.
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		listSlotCounts := func() (slotCounts []int) {
			for _, pool := range c.GetStatus().Pools {
				slotCounts = append(slotCounts, pool.SlotCount)
			}
			return slotCounts
		}
		slotCountsBefore := listSlotCounts()
		if slices.Contains(slotCountsBefore, 0) {
			t.Fatalf("slot counts after the rebalance = %v, expected slots in every pool", slotCountsBefore)
		}

		response := c.GetGateway().SendS3Request(http.MethodPut, "/"+nodetest.BucketName+"/oversized", make([]byte, bodyBytes))
		if response.Code != http.StatusInsufficientStorage && response.Code != http.StatusServiceUnavailable {
			t.Fatalf("PUT of %d bytes: status %d, expected 507 or 503", bodyBytes, response.Code)
		}
		time.Sleep(2 * time.Minute) // The refusals expire.

		var violation error
		if slotCounts := listSlotCounts(); response.Code != http.StatusInsufficientStorage || !slices.Equal(slotCounts, slotCountsBefore) {
			violation = fmt.Errorf("PUT of %d bytes: status %d and slot counts %v, expected status 507 and slot counts %v",
				bodyBytes, response.Code, slotCounts, slotCountsBefore)
		}
		knownissue.ExpectFailure(t, "bug-oversized-put-diverts-empty-sets.md", violation)
	})
}
