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
	"github.com/poolstore/poolstore/internal/knownissue"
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

func TestOneSlowDriveDelaysNoRequest(t *testing.T) {
	const duration, maxLatency = 4 * time.Second, 500 * time.Millisecond
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		slowDrive := c.ListCatalogVoters()[0].Drives[0]
		limitOperationRate(slowDrive, 30)
		var clients sync.WaitGroup
		sizes, latencies, deadline := []int{100, 20_000, 300_000, 2 << 20}, make([]time.Duration, 16), time.Now().Add(duration)
		for client := range latencies {
			clients.Go(func() {
				for index := 0; time.Now().Before(deadline); index++ {
					path, startTime := fmt.Sprintf("/%s/%d-%d", nodetest.BucketName, client, index), time.Now()
					response := c.Servers[2+client%4].SendS3Request(http.MethodPut, path, make([]byte, sizes[(client+index)%len(sizes)]))
					assert.Equal(t, http.StatusOK, response.Code, response.Body.String())
					latencies[client] = max(latencies[client], time.Since(startTime))
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
		clients.Wait()
		slowDrive.SetFaultHook(nil)
		time.Sleep(time.Minute) // the queued operations end
		var violation error
		if latency := slices.Max(latencies); latency > maxLatency {
			violation = fmt.Errorf("a PUT through another node took %v of simulated time, more than %v", latency, maxLatency)
		}
		knownissue.ExpectFailure(t, "bug-slow-drive-delays-requests.md", violation)
	})
}

func TestSetsServeSoonAfterAPowerLossThatEmptiesOneNode(t *testing.T) {
	const maxOutage = 5 * time.Second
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
		outage := time.Since(startTime)
		require.Less(t, outage, 15*time.Second, "only one grace period is known to pass")
		c.RequireObjectsReadable()
		var violation error
		if outage > maxOutage {
			violation = fmt.Errorf("the first write succeeded %v after all nodes had started, more than %v", outage, maxOutage)
		}
		knownissue.ExpectFailure(t, "bug-cold-start-waits-for-emptied-node.md", violation)
	})
}
