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
