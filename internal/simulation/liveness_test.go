package simulation

import (
	"fmt"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/record"
)

// maxMovedRatio bounds what a run moves, relative to its plan and the clients' writes.
const maxMovedRatio = 1.25

// waitForRun returns the last run, once it has ended. Its ID is zero if there was none.
// There must be no fault: the run has to end within conditionTimeout, and may not move more than is explained.
func (o *operator) waitForRun() (last control.RunStatus) {
	o.test.Helper()
	var first control.RunStatus
	plannedCount, requestsBefore := int64(0), o.session.GetProgress()
	countCorrections := sync.OnceValue(o.watchCorrections())
	defer countCorrections()
	o.waitUntil("the run has ended", func() error {
		runs, err := o.getAgent().ListRuns(o.ctx, control.RunQuery{Limit: 1})
		if err != nil || len(runs) == 0 {
			return err
		}
		last = runs[0]
		if last.RunID != first.RunID {
			// The total lacks the sets that have not sealed yet, and the moved count lags behind the catalogs.
			first, plannedCount = last, max(last.TotalVersions, last.MovedVersions+o.countMisplacedVersions())
		}
		if last.IsActive() {
			return fmt.Errorf("%+v", last)
		}
		return o.getAgent().Sync(o.ctx)
	})
	// One body is a large share of a seed's bytes, so a correction of the balance may replan every version.
	plannedCount += int64(countCorrections()) * o.countVersions(
		func(clustermap.SetID, clustermap.Slot) bool { return true },
	)
	requestCount := o.session.GetProgress() - requestsBefore
	require.LessOrEqual(o.test, float64(last.MovedVersions), maxMovedRatio*float64(plannedCount+requestCount),
		"the run moved more than %d planned versions and %d requests explain: %+v", plannedCount, requestCount, last)
	return last
}

// watchCorrections returns a function that stops the watch, and returns how often a rebalance has been extended.
func (c *cluster) watchCorrections() func() int {
	stopped, result, agent := make(chan struct{}), make(chan int), c.getAgent()
	go func() {
		for count := 0; ; {
			changed := agent.Changed()
			if run := agent.GetMap().Run; run != nil {
				count = max(count, run.CorrectionCount)
			}
			select {
			case <-changed:
			case <-stopped:
				result <- count
				return
			}
		}
	}()
	return func() int {
		close(stopped)
		return <-result
	}
}

// countMisplacedVersions counts the versions that are not in the set where they belong.
// In a rebalance, those of a diverted slot belong in the set that diverted it first, not in its temporary owner.
func (c *cluster) countMisplacedVersions() int64 {
	current := c.getMap()
	isRebalancing := current.Run != nil && current.Run.Kind == clustermap.RunRebalance
	return c.countVersions(func(set clustermap.SetID, slot clustermap.Slot) bool {
		for _, diversion := range current.Diversions {
			if isRebalancing && diversion.Slots.Contains(slot) {
				return diversion.Set != set
			}
		}
		return current.GetAssignment(slot).Owner != set
	})
}

// countVersions scans the catalogs.
func (c *cluster) countVersions(isIncluded func(clustermap.SetID, clustermap.Slot) bool) (count int64) {
	current := c.getMap()
	for _, id := range current.ListLiveSets() {
		replica := c.findNewestReplica(current, id)
		if replica == nil {
			continue
		}
		var counts clustermap.VersionCounts
		require.NoError(c.test, replica.ScanRecords(allSlots, nil, func(key record.Key, value record.Value) bool {
			if isIncluded(id, value.Slot()) {
				counts.Add(value.VersionCounts(key.Kind()))
			}
			return true
		}))
		count += counts.Versions
	}
	return count
}
