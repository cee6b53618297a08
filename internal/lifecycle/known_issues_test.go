package lifecycle

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/knownissue"
)

func TestKnownIssueCorruptionThatAReadFindsIsNotListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.startLifecycle()
		body := c.putTieredBody("key", 2000)
		c.flipRemoteBit(1000)
		require.ErrorContains(t, c.readBody("key", body), "does not match the checksum")
		c.startScrub()
		time.Sleep(time.Minute)
		lostCount, hasEnded := c.getScrubResult()
		require.True(t, hasEnded)
		var violation error
		if lostCount == 0 {
			violation = errors.New("a read has found the remote object corrupt, and no list names its version")
		}
		knownissue.ExpectFailure(t, "bug-damage-that-goes-unnoticed.md", violation)
	})
}

// Each of two sources has one version, which is current by its own records.
func TestKnownIssueActionThatOnlyAMergedHistoryMakesDueWaitsForTheRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		c.putObject("key")
		c.HandOff(catalog.GetAllSlots(), 2)
		c.putObject("key")
		c.HandOff(catalog.GetAllSlots(), 1)
		c.SetRun(1)
		rule := newTransitionRule("", testTier)
		rule.NoncurrentTransitions, rule.Transitions = rule.Transitions, nil
		c.putRules(rule)
		c.startLifecycle()
		time.Sleep(2 * testDayLength)
		var violation error
		if !c.listHistory("key")[1].IsTiered() {
			violation = errors.New("the noncurrent version is not tiered a day after it was due")
		}
		c.startWalkers()
		time.Sleep(2 * testDayLength)
		require.True(t, c.listHistory("key")[1].IsTiered(), "once the versions have moved")
		knownissue.ExpectFailure(t, "bug-bad-items-hold-up-other-work.md", violation)
	})
}
