package control_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/wait"
)

// Meanwhile the set elects a leader, the dead nodes' votes move, and repair retries the extents that lack their shards.
func TestIntactDrivesStayUpWhileParityManyNodesAreDown(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{7}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		c.SetConditions(rpctest.Conditions{Delay: 2 * time.Millisecond})
		voters := c.ListCatalogVoters()
		// The control leader survives, and has seen that the drives were complete.
		gateway := c.GetLeader()
		if gateway == voters[0] {
			require.NoError(t, gateway.GetAgent().Resign(t.Context()))
			time.Sleep(10 * time.Second)
			gateway = c.GetLeader()
		}
		dead := slices.DeleteFunc(voters, func(s *nodetest.Server) bool { return s == gateway })[:2]
		for _, s := range c.Servers { // An inventory takes time.
			s.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationMetadata && strings.Contains(name, "shards") {
					time.Sleep(50 * time.Millisecond)
				}
				return nil
			})
		}
		c.PutObjects(3, 700_000)
		var client sync.WaitGroup
		defer client.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		client.Go(func() {
			for index := 0; wait.Sleep(ctx, 200*time.Millisecond) == nil; index++ {
				body := make([]byte, []int{2000, 30_000, 300_000}[index%3])
				assert.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, fmt.Sprint("/", nodetest.BucketName, "/load-", index), body).Code)
				assert.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodGet, fmt.Sprint("/", nodetest.BucketName, "/load-", index/8), nil).Code)
			}
		})
		time.Sleep(5 * time.Second)
		c.CrashServers(dead...)
		for deadline := time.Now().Add(80 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			for _, drive := range c.GetStatus().Drives {
				isDead := drive.Node == dead[0].Name || drive.Node == dead[1].Name
				require.True(t, isDead || drive.State == control.HealthUp, "the drive of %s is %s", drive.Node, drive.State)
			}
		}
		require.NotContains(t, c.ListCatalogVoters(), dead[0])
	})
}
