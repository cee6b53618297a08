package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func TestUploadThatOutlivesItsIntentLeavesNoRemoteObject(t *testing.T) {
	for _, isSenderCrashed := range []bool{false, true} {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			setRules := func(rules ...clustermap.LifecycleRule) {
				require.NoError(t, c.GetAgent().UpdateBucket(t.Context(), nodetest.BucketName,
					func(bucket *clustermap.Bucket) error {
						bucket.Lifecycle = rules
						return nil
					}))
			}
			c.Tier.UploadDelay.Store(int64(2 * time.Minute))
			c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig("COLD")})
			setRules(clustermap.LifecycleRule{Enabled: true, Prefix: "key-0",
				Transitions: []clustermap.LifecycleAction{{Tier: "COLD"}}})
			time.Sleep(time.Second)
			setRules()
			if isSenderCrashed {
				c.CrashServers(c.Servers...)
				c.StartServers(c.Servers...)
			}
			time.Sleep(3 * time.Minute)
			require.Len(t, c.Tier.ListKeys(), 1, "the upload has arrived after the first deletion")
			removeTier := control.Request{Kind: control.KindTierRemove, Name: "COLD"}
			require.Equal(t, control.OperationRefused, c.ExecuteCommand(removeTier).State)

			time.Sleep(nodetest.LateUploadWindow)
			require.Empty(t, c.Tier.ListKeys())
			c.RequireApplied(removeTier)
			c.RequireObjectsReadable()
		})
	}
}
