package control_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// checkSetsStayAvailable asks for the status for duration, from several callers whose requests overlap.
func checkSetsStayAvailable(c *nodetest.Cluster, duration time.Duration) {
	var callers sync.WaitGroup
	deadline, agent := time.Now().Add(duration), c.GetAgent()
	for range 4 {
		callers.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				status, err := agent.GetStatus(c.T.Context())
				assert.NoError(c.T, err)
				for _, set := range status.Sets {
					assert.NotEqual(c.T, control.Unavailable, set.State, "set %d: %v", set.ID, status.Problems)
				}
			}
		})
		time.Sleep(130 * time.Millisecond)
	}
	callers.Wait()
}

func TestSetThatAnswersAfterAnElectionIsNotCalledUnavailable(t *testing.T) {
	for range 3 {
		nodetest.RunWithSSDs(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
			c.WaitUntilHealthy()
			time.Sleep(5 * time.Second)
			c.SetConditions(rpctest.Conditions{Delay: time.Millisecond})
			status := c.GetStatus()
			set := status.Sets[1]
			if set.Leader == status.ControlLeader {
				set = status.Sets[0]
			}
			c.CrashServers(c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return s.Name == set.Leader })])
			checkSetsStayAvailable(c, 3*time.Second)
		})
	}
}

// limitOperationRate makes a drive serve its operations one at a time.
func limitOperationRate(drive *drivetest.FS, operationsPerSecond time.Duration) {
	semaphore := make(chan struct{}, 1)
	drive.SetFaultHook(func(operation drivetest.Operation, _ string) error {
		if operation != drivetest.OperationOpen {
			semaphore <- struct{}{}
			time.Sleep(time.Second / operationsPerSecond)
			<-semaphore
		}
		return nil
	})
}

// The drive also holds the log of its voter, which is the leader or a follower.
func TestOneSlowDriveIsWrittenAround(t *testing.T) {
	// Each gateway detects the drive from its own writes, once for staging and once for extents. Each may take stalledLatency.
	const duration, stalledLatency = 9 * time.Second, 2 * time.Second
	const detectionTime = 2 * stalledLatency
	for _, voterIndex := range []int{0, 3} {
		nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
			time.Sleep(10 * time.Second)
			slow := c.ListCatalogVoters()[voterIndex]
			gateways := slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return s == slow })
			limitOperationRate(slow.Drives[0], 30)
			var clients sync.WaitGroup
			sizes, faultTime := []int{100, 20_000, 300_000, 2 << 20}, time.Now()
			for client := range 16 {
				clients.Go(func() {
					for index := 0; time.Since(faultTime) < duration; index++ {
						path, startTime := fmt.Sprintf("/%s/%d-%d", nodetest.BucketName, client, index), time.Now()
						response := gateways[client%4].SendS3Request(http.MethodPut, path, make([]byte, sizes[(client+index)%len(sizes)]))
						assert.Equal(t, http.StatusOK, response.Code, response.Body.String())
						maxLatency := stalledLatency
						if startTime.Sub(faultTime) > detectionTime {
							maxLatency = 500 * time.Millisecond
						}
						assert.Less(t, time.Since(startTime), maxLatency, "a PUT %v after the fault", startTime.Sub(faultTime))
						time.Sleep(200 * time.Millisecond)
					}
				})
			}
			clients.Wait()
			require.NotEqual(t, slow.Name, c.GetStatus().Sets[0].Leader)
			slow.Drives[0].SetFaultHook(nil)
			time.Sleep(time.Minute) // the queued operations end
		})
	}
}

func TestSetsServeAfterOneGracePeriodIfAPowerLossEmptiesOneNode(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		emptied := c.ListCatalogVoters()[0]
		c.CrashServers(c.Servers...)
		emptied.Drives[0], emptied.SSD = drivetest.NewFS(), drivetest.NewFS()
		c.StartServers(c.Servers...)
		startTime := time.Now()
		c.WaitUntil("a write succeeds", func() bool {
			return c.Servers[5].SendS3Request(http.MethodPut, "/"+nodetest.BucketName+"/new", nil).Code == http.StatusOK
		})
		require.Less(t, time.Since(startTime), 15*time.Second)
		c.RequireObjectsReadable()
	})
}
