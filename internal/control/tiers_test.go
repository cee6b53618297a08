package control_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const tierName = "COLD"

func TestScanOfATierRemovalDoesNotBlockOtherSettings(t *testing.T) {
	runWithCluster(t, []int{6, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName)})
		c.crashServers(c.servers[6:]...) // makes the scan slow
		removal := c.executeInBackground(control.Request{Kind: control.KindTierRemove, Name: tierName})
		time.Sleep(100 * time.Millisecond)
		c.requireApplied(newKeyRequest("second"))
		require.Equal(t, control.OperationRefused, (<-removal).State)
		history, err := c.getAgent().ListOperations(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, control.KindTierRemove, history[len(history)-1].Kind)
	})
}

func TestRuleCannotNameATierThatWasRemovedMeanwhile(t *testing.T) {
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName)})
		require.ErrorContains(t, c.getAgent().UpdateBucket(t.Context(), bucketName,
			func(bucket *clustermap.Bucket) error {
				c.requireApplied(control.Request{Kind: control.KindTierRemove, Name: tierName})
				bucket.Lifecycle = []clustermap.LifecycleRule{{Enabled: true,
					Transitions: []clustermap.LifecycleAction{{Tier: tierName}}}}
				return nil
			}), "tier does not exist")
	})
}
