package migration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/knownissue"
)

// The throttle divides its rate among the sources by their demands.
func TestKnownIssueSourceKeepsItsDemandForATargetThatIsDown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putLargeVersion("key", 100_000, 0)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		f.crashSet(2)
		defer f.startWalk(1)()
		time.Sleep(time.Minute)
		require.Contains(t, f.getSummary(1).WalkActivity.StallReason, "moving to set 2")
		source := f.WaitForLeader(1)
		running, isRunning := f.services[source.ID].walks.Load(source.Set)
		require.True(t, isRunning)
		synctest.Wait() // The walk calls updateDemand too.
		var violation error
		if demand := running.(*walk).updateDemand()[2]; demand > 0 {
			violation = fmt.Errorf("the demand for a target that has been down for a minute is %g", demand)
		}
		knownissue.ExpectFailure(t, "bug-bad-items-hold-up-other-work.md", violation)
	})
}
