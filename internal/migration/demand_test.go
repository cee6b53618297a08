package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

// The throttle divides its rate among the sources by their demands.
func TestSourceHasNoDemandForATargetThatIsDown(t *testing.T) {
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
		require.Zero(t, running.(*walk).updateDemand()[2])
	})
}
