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

const tierName = "COLD"

func TestScanOfATierRemovalDoesNotBlockOtherSettings(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName)})
		c.CrashServers(c.Servers[6:]...) // makes the scan slow
		removal := executeInBackground(c, control.Request{Kind: control.KindTierRemove, Name: tierName})
		time.Sleep(100 * time.Millisecond)
		c.RequireApplied(newKeyRequest("second"))
		require.Equal(t, control.OperationRefused, (<-removal).State)
		history, err := c.GetAgent().ListOperations(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, control.KindTierRemove, history[len(history)-1].Kind)
	})
}

func TestRuleCannotNameATierThatWasRemovedMeanwhile(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName)})
		require.ErrorContains(t, c.GetAgent().UpdateBucket(t.Context(), nodetest.BucketName,
			func(bucket *clustermap.Bucket) error {
				c.RequireApplied(control.Request{Kind: control.KindTierRemove, Name: tierName})
				bucket.Lifecycle = []clustermap.LifecycleRule{{Enabled: true,
					Transitions: []clustermap.LifecycleAction{{Tier: tierName}}}}
				return nil
			}), "tier does not exist")
	})
}
