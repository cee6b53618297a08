package objects_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/knownissue"
)

// storeDamagedRestoredCopy returns the body of a tiered version of "key" whose restored copy has lost its shards.
func (c *testCluster) storeDamagedRestoredCopy() []byte {
	body := generateBody(1, 9<<20) // in an extent of its own
	c.putObject("key", body)
	c.applyRules(clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}})
	_, err := c.Restore(c.t.Context(), &catalog.RestoreRequest{Target: newTarget("key"), Days: 30})
	require.NoError(c.t, err)
	time.Sleep(settleDuration)
	c.removeShards(c.getVersion("key", catalog.Selector{}))
	time.Sleep(time.Minute) // leadership moves once more after the restarts, and a walker does not follow it
	return body
}

func TestDamagedRestoredCopyIsReadFromItsTier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		body := c.storeDamagedRestoredCopy()
		require.True(t, bytes.Equal(body, c.readBody(c.getVersion("key", catalog.Selector{}), 0, int64(len(body)))))
	})
}

func TestWalkKeepsALaterRevisionOfAVersionWithADamagedRestoredCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.storeDamagedRestoredCopy()
		c.HandOff(catalog.GetAllSlots(), 2)
		_, err := c.UpdateVersion(t.Context(), &catalog.UpdateRequest{Target: newTarget("key"), Tags: &coldTags})
		require.NoError(t, err)
		c.HandOff(catalog.GetAllSlots(), 1)
		c.HandOff(catalog.GetAllSlots(), 2)
		c.startWalker(c.WaitForLeader(1))
		c.SetRun(1)
		time.Sleep(time.Minute)
		require.Equal(t, coldTags, c.getVersion("key", catalog.Selector{}).Tags)
	})
}

func TestKnownIssueVersionWithADamagedRestoredCopyStaysOnItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		body := c.storeDamagedRestoredCopy()
		c.HandOff(catalog.GetAllSlots(), 2)
		c.startWalker(c.WaitForLeader(1))
		c.SetRun(1)
		time.Sleep(time.Minute)
		version := c.getVersion("key", catalog.Selector{})
		require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))
		require.True(t, c.WaitForLeader(1).Set.GetWalkReport().Finished)
		var violation error
		if c.getTally(1).Versions > 0 {
			violation = errors.New("a version whose remote object is intact stays on its source")
		}
		knownissue.ExpectFailure(t, "bug-damaged-restored-copy.md", violation)
	})
}
