package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestControlGroupRecoversFromTheLossOfAllItsDrives(t *testing.T) {
	for _, returnsEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("returns empty: ", returnsEmpty), func(t *testing.T) {
			t.Parallel()
			nodetest.RunWithCluster(t, []int{6, 6, 6}, func(t *testing.T, c *nodetest.Cluster) {
				c.WaitUntilHealthy()
				voters := c.ListControlVoters()
				gateway := c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return !slices.Contains(voters, s) })]
				bucketID := gateway.GetAgent().GetSettings().GetBucket(nodetest.BucketName).ID
				c.CrashServers(voters...)
				var request control.RecoveryRequest
				for _, s := range voters {
					if request.Fence = append(request.Fence, s.Name); returnsEmpty {
						s.Drives[0] = drivetest.NewFS()
						c.StartServers(s)
					}
				}
				time.Sleep(15 * time.Second)
				if !returnsEmpty {
					_, err := gateway.GetAgent().ForceRecovery(t.Context(), control.RecoveryRequest{Fence: request.Fence[1:]})
					require.ErrorContains(t, err, "--fence "+voters[0].Name)
				}
				_, err := gateway.GetAgent().ForceRecovery(t.Context(), request)
				require.NoError(t, err)
				require.NoError(t, gateway.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "another"}))
				require.Greater(t, gateway.GetAgent().GetSettings().GetBucket("another").ID, bucketID)
				if !returnsEmpty { // Their replicas are of an earlier generation.
					c.StartServers(voters...)
				}
				c.WaitUntil("the drives are complete, and the votes have moved", func() bool {
					status := c.GetStatus()
					return status.ControlFailuresTolerated == 2 &&
						!slices.ContainsFunc(status.Sets, func(set control.SetStatus) bool { return set.State != control.Healthy })
				})
				require.NotNil(t, c.GetLeader().GetAgent().GetSettings().GetBucket("another"))
				c.RequireObjectsReadable()
				c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
				c.RequireRunCompletes()
				c.RequireObjectsReadable()
			})
		})
	}
}
