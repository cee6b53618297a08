package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// witnessInterval is the time between two log entries with the sets' commit indexes and figures.
const witnessInterval = 10 * time.Second

// runMaintenanceLoop makes the map changes that need no operator.
func (c *coordinator) runMaintenanceLoop() {
	witnessTime := time.Now()
	for {
		interval := max(time.Second, time.Duration(len(c.getState().Map.Drives))*2*time.Millisecond)
		if !waitForSignal(c.ctx, nil, interval) {
			return
		}
		c.logBackgroundError("rebuild the handoffs", c.rebuildHandoffs())
		c.logBackgroundError("update diversions", c.updateDiversions(0))
		c.checkSetsWithSwappedDrives()
		for _, decision := range listMembershipDecisions() {
			c.logBackgroundError(string(decision.kind), c.applyDecision(decision))
		}
		m := c.getState().Map
		c.isClusterFull.Store(m.IsFull(c.collectDriveSpace(m)))
		if time.Since(witnessTime) >= witnessInterval {
			witnessTime = time.Now()
			c.logBackgroundError("record commit indexes", c.recordCommits())
			c.logBackgroundError("record the sets' figures", c.recordSetFigures())
		}
	}
}

func (c *coordinator) applyDecision(decision membershipDecision) error {
	return c.changeMapAutomatically(decision.kind, func(change *mapChange) bool {
		subjects := decision.decide(c.takeSnapshot(0), change.Map)
		change.Operation.Subject = formatList(subjects)
		return len(subjects) > 0
	})
}

// checkSetsWithSwappedDrives gets the proof of a quorum that adoptEmptyDrives needs.
func (c *coordinator) checkSetsWithSwappedDrives() {
	snapshot := c.takeSnapshot(0)
	var sets []clustermap.SetID
	for _, set := range snapshot.assessSets() {
		if set.hasQuorum && slices.ContainsFunc(set.members, func(member memberHealth) bool { return snapshot.findSwappedDrive(member) != nil }) {
			sets = append(sets, set.id)
		}
	}
	c.checkSets(c.ctx, sets, statusTimeout)
}

// recordCommits logs each set's applied index. A set that restarts without some
// voter compares its best log with it, to detect a rollback of the others.
func (c *coordinator) recordCommits() error {
	s := c.getState()
	commits := map[clustermap.SetID]uint64{}
	for _, set := range s.Map.ListLiveSets() {
		commits[set] = max(s.WitnessedCommits[set], c.getSetObservation(set).summary.AppliedIndex)
	}
	if maps.Equal(commits, s.WitnessedCommits) {
		return nil
	}
	return c.commitCommand(command{Commits: commits})
}

func (c *coordinator) handleGetWitnessedCommit(_ context.Context, set clustermap.SetID) (uint64, error) {
	return c.getState().WitnessedCommits[set], nil
}
