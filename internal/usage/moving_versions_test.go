package usage_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/usage"
)

func startDecommission(c *nodetest.Cluster) {
	require.Equal(c.T, control.OperationApplied, c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"}).State)
}

func TestQuotaCountsACopiedVersionOnce(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 20
		createLimitedBucket(c, objectCount+1)
		for index := range objectCount {
			require.True(t, putObject(t, c.GetGateway(), index))
		}
		for _, s := range c.Servers[3:] { // The source removes a version only once the target has archived it.
			s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationWrite && strings.HasPrefix(name, archive.Directory) {
					return syscall.ENOMEM
				}
				return nil
			})
		}
		startDecommission(c)
		time.Sleep(20 * time.Second)
		require.True(t, putObject(t, c.GetGateway(), "last"))
		require.False(t, putObject(t, c.GetGateway(), "excess"))
	})
}

func TestQuotaIsExactThroughoutAMove(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 200
		createLimitedBucket(c, objectCount)
		for index := range objectCount {
			require.True(t, putObject(t, c.GetGateway(), index))
		}
		c.SetThrottle(objectCount * objectBytes / 20)
		startDecommission(c)
		round := 0
		for ; round < objectCount/2 && c.GetStatus().Run.State.IsActive(); round++ {
			gateway := c.Servers[round%len(c.Servers)]
			require.True(t, isAdmitted(t, gateway.SendS3Request(http.MethodDelete, fmt.Sprint("/limited/", round), nil)))
			require.True(t, putObject(t, gateway, fmt.Sprint("new-", round)), "round %d", round)
			require.False(t, putObject(t, gateway, "excess"), "round %d", round)
			time.Sleep(200 * time.Millisecond)
		}
		require.Greater(t, round, 10)
	})
}

// A stop can return slots to their former owner, which then counts versions whose tombstones are at its new source.
func TestQuotaIsExactAroundAStop(t *testing.T) {
	nodetest.RunWithoutReclaimer(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 40
		createLimitedBucket(c, objectCount)
		for index := range objectCount {
			require.True(t, putObject(t, c.GetGateway(), index))
		}
		c.RequireApplied(control.Request{Kind: control.KindPause})
		startDecommission(c)
		for index := range objectCount / 2 {
			require.True(t, isAdmitted(t, c.GetGateway().SendS3Request(http.MethodDelete, fmt.Sprint("/limited/", index), nil)))
		}
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/limited/large", make([]byte, objectCount/2*objectBytes-objectBytes)).Code)
		var stop sync.WaitGroup
		stop.Go(func() { c.ExecuteCommand(control.Request{Kind: control.KindDecommissionStop, Name: "pool-1"}) })
		defer stop.Wait()
		bucket, quotas := c.GetAgent().GetSettings().GetBucket("limited"), c.GetGateway().GetServices().Quotas
		for startTime := time.Now(); time.Since(startTime) < 5*time.Second; time.Sleep(time.Millisecond) {
			held, err := quotas.ClaimRoom(t.Context(), bucket, objectBytes)
			require.NoError(t, err, time.Since(startTime))
			quotas.ReleaseRoom(held, false)
			_, err = quotas.ClaimRoom(t.Context(), bucket, objectBytes+1)
			require.ErrorIs(t, err, usage.ErrQuotaExceeded)
		}
	})
}
