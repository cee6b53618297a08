package exhaustion_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node"
)

// stagingSSDBytes gives each journal a capacity of about 40 MiB.
const stagingSSDBytes = 352 << 20

// uploadBodies stores more than the journals hold, and returns the first failure.
func (c *cluster) uploadBodies(prefix string) error {
	const writerCount, bodyCount, bodyBytes = 2, 400, 256 << 10
	var writers errgroup.Group
	for writerIndex := range writerCount {
		writers.Go(func() error {
			conn, body := c.connect(), make([]byte, bodyBytes)
			defer conn.Close()
			_, _ = rand.Read(body) // never fails
			for index := writerIndex; index < bodyCount; index += writerCount {
				if err := sendProbe(conn, http.MethodPut, fmt.Sprint(prefix, index), body); err != nil {
					return fmt.Errorf("body %d: %w", index, err)
				}
			}
			return nil
		})
	}
	return writers.Wait()
}

func (c *cluster) getProbeStatus(path string) int {
	response, err := http.Get(c.Nodes[len(c.Nodes)-1].GetURL() + path)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func TestSteadyStagingTakesWritesWithParityNodesDown(t *testing.T) {
	c := startCluster(t, largeVolumeBytes, stagingSSDBytes)
	require.NoError(t, c.uploadBodies("before-"))
	require.NoError(t, c.Nodes[0].Kill())

	require.NoError(t, c.uploadBodies("during-"))
	problems := c.waitForProblem(string(control.ProblemNodeDown), c.Nodes[0].Name, "start them")
	require.NotContains(t, fmt.Sprint(problems), "staging")
	require.Equal(t, http.StatusOK, c.getProbeStatus(node.ReadinessPath))

	require.NoError(t, c.StartNodes(t.Context(), c.Nodes[0]))
	c.WaitUntilHealthy(conditionTimeout)
	require.NoError(t, c.Nodes[1].Kill())
	c.RequireCleanAudit(c.session)
}

func TestBlockedStagingShowsInStatusAndReadiness(t *testing.T) {
	c := startCluster(t, largeVolumeBytes, stagingSSDBytes)
	waitForReadiness := func(expectedStatus int) {
		c.waitUntil(fmt.Sprint("readiness answers ", expectedStatus), func() error {
			if status := c.getProbeStatus(node.ReadinessPath); status != expectedStatus {
				return fmt.Errorf("HTTP %d", status)
			}
			return nil
		})
	}
	for _, server := range c.Nodes[:2] {
		require.NoError(t, c.getSSD(server).Fill(0))
	}
	c.waitForProblem(string(fault.StagingBlocked), "set 1", "SSDs")
	waitForReadiness(http.StatusServiceUnavailable)
	require.Equal(t, http.StatusOK, c.getProbeStatus(node.ServingPath))

	for _, server := range c.Nodes[:2] {
		require.NoError(t, c.getSSD(server).Release())
	}
	waitForReadiness(http.StatusOK)
	c.WaitUntilHealthy(conditionTimeout)
	require.NoError(t, c.sendProbe(http.MethodPut, "afterwards", make([]byte, 1<<20)))
}

// The writers' 12.8 MB in flight nearly equal the capacity of the journals on such an SSD.
func TestSmallSSDTakesConcurrentBodiesWithoutSlowDown(t *testing.T) {
	const objectCount = 2048
	c := startCluster(t, largeVolumeBytes, smallSSDBytes)
	require.Len(t, c.storeObjects(bodyBytes, objectCount), objectCount)
}
