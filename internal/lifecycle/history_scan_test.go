package lifecycle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestTransitionThatAWriteMakesDueDoesNotWaitForTheRun(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		c.putObject("overwritten")
		c.putObject("tagged")
		c.HandOff(catalog.GetAllSlots(), 2)
		c.SetRun(1)
		c.putObject("overwritten")
		tags := []clustermap.Pair{{Name: "state", Value: "final"}}
		_, err := c.Gateway.Client.UpdateVersion(t.Context(), &catalog.UpdateRequest{Target: c.getTarget("tagged"), Tags: &tags})
		require.NoError(t, err)
		noncurrentRule, tagRule := newTransitionRule("overwritten", testTier), newTransitionRule("tagged", testTier)
		noncurrentRule.NoncurrentTransitions, noncurrentRule.Transitions, tagRule.Tags = noncurrentRule.Transitions, nil, tags
		c.putRules(noncurrentRule, tagRule)
		c.startLifecycle()
		time.Sleep(time.Minute)
		require.True(t, c.listHistory("overwritten")[1].IsTiered())
		require.False(t, c.getLatest("overwritten").IsTiered())
		require.True(t, c.getLatest("tagged").IsTiered())
		require.NoError(t, c.readLatest("tagged"))
		require.Len(t, c.stores[oldHost].ListKeys(), 2)
	})
}
