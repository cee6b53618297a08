package control_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func TestBucketThatFillsTheSettingsBlocksNoOperatorCommand(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		agent := c.GetAgent()
		setTagLength := func(length int) error {
			return agent.UpdateBucket(t.Context(), nodetest.BucketName, func(bucket *clustermap.Bucket) error {
				bucket.Tags = []clustermap.Pair{{Value: strings.Repeat("x", length)}}
				return nil
			})
		}
		c.RequireApplied(newKeyRequest("second"))
		require.NoError(t, agent.CreateBucket(t.Context(), clustermap.Bucket{Name: "imported",
			Import: &clustermap.Import{State: clustermap.ImportStopped}}))
		require.NoError(t, setTagLength(0))
		encoded, err := json.Marshal(agent.GetSettings())
		require.NoError(t, err)
		maxLength := policy.MaxSettingsBytes - 1 - len(encoded)
		require.ErrorIs(t, setTagLength(maxLength+1), control.ErrSettingsTooLarge)
		require.NoError(t, setTagLength(maxLength))

		for _, request := range []control.Request{
			pauseMigration, newKeyRequest("third"), {Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName)},
			{Kind: controlstate.KindSessionEnd, Name: "session"}, {Kind: control.KindKeyRevoke, Name: "second"},
		} {
			operation := c.ExecuteCommand(request)
			assert.Equal(t, control.OperationApplied, operation.State, "%s: %s", request.Kind, operation.Message)
		}
		assert.NoError(t, agent.UpdateBucket(t.Context(), "imported", func(bucket *clustermap.Bucket) error {
			bucket.Import.State = clustermap.ImportFinished
			return nil
		}))
		require.NoError(t, setTagLength(maxLength-1), "a bucket may shrink while the settings exceed their limit")
		require.ErrorIs(t, setTagLength(maxLength), control.ErrSettingsTooLarge)

		oversized := newKeyRequest("oversized")
		for range 1024 {
			oversized.Key.Prefixes = append(oversized.Key.Prefixes, strings.Repeat("p", 1024))
		}
		c.RequireRefused(oversized, "too large")
	})
}
