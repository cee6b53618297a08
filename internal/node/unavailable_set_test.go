package node_test

import (
	"net/http"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestRequestsToASetThatHasJustFailedTakeNoRequestSlots(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.RequireRunCompletes()
		c.PutObjects(40, 1)
		gateway, paths := c.Servers[0], map[clustermap.SetID]string{}
		bucket := gateway.GetAgent().GetSettings().GetBucket(nodetest.BucketName).ID
		for objectPath := range c.Objects {
			_, owner := gateway.GetServices().Catalog.GetOwner(bucket, path.Base(objectPath))
			paths[owner] = objectPath
		}
		c.CrashServers(c.Servers[3:]...)
		readBesideUnavailableSet := func() (statusCode int) {
			var readers sync.WaitGroup
			defer readers.Wait()
			for range 1600 {
				readers.Go(func() { gateway.SendS3Request(http.MethodGet, paths[2], nil) })
			}
			time.Sleep(3 * time.Second)
			return gateway.SendS3Request(http.MethodGet, paths[1], nil).Code
		}
		require.Equal(t, http.StatusOK, readBesideUnavailableSet(), "before the first timeout")
		require.Equal(t, http.StatusOK, readBesideUnavailableSet(), "after the first timeout")
	})
}
