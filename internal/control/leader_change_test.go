package control_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait"
)

func TestSlowLeaderIsReplacedWithoutAFailedRequest(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.driveCount = 2
		c.createCluster(3)
		slow := c.listCatalogVoters()[0]
		for _, other := range c.servers {
			c.SetLinkConditions(slow.address, other.address, rpctest.Conditions{Delay: 20 * time.Millisecond})
		}
		ctx, stopClients := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stopClients()
		for client := range 64 {
			clients.Go(func() {
				for count := 0; wait.Sleep(ctx, 100*time.Millisecond) == nil; count++ {
					response := c.servers[2].sendS3Request(http.MethodHead, fmt.Sprintf("/%s/%d-%d", bucketName, client, count), nil)
					assert.Equal(t, http.StatusNotFound, response.Code)
				}
			})
		}
		c.waitUntil("another node is preferred", func() bool { return c.listCatalogVoters()[0] != slow })
		c.waitUntil("it leads", func() bool { return c.getStatus().Sets[0].Leader == c.listCatalogVoters()[0].name })
		c.requireObjectsReadable()
	})
}
