package control_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait"
)

func TestSlowLeaderIsReplacedWithoutAFailedRequest(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3)
		slow := c.ListCatalogVoters()[0]
		for _, other := range c.Servers {
			c.SetLinkConditions(slow.Address, other.Address, rpctest.Conditions{Delay: 20 * time.Millisecond})
		}
		ctx, stopClients := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer stopClients()
		for client := range 64 {
			clients.Go(func() {
				for count := 0; wait.Sleep(ctx, 100*time.Millisecond) == nil; count++ {
					response := c.Servers[2].SendS3Request(http.MethodHead, fmt.Sprintf("/%s/%d-%d", nodetest.BucketName, client, count), nil)
					assert.Equal(t, http.StatusNotFound, response.Code)
				}
			})
		}
		c.WaitUntil("another node is preferred", func() bool { return c.ListCatalogVoters()[0] != slow })
		c.WaitUntil("it leads", func() bool { return c.GetStatus().Sets[0].Leader == c.ListCatalogVoters()[0].Name })
		c.RequireObjectsReadable()
	})
}
