package control

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// reliefDelay batches the requests of many gateways, and so limits the polls that a full cluster causes.
const reliefDelay = 100 * time.Millisecond

// RelieveFullSets makes the leader measure the drives and hand off the slots of full
// sets now, and returns with the resulting map installed. A gateway calls it when a
// set has filled faster than the periodic measurement. Concurrent calls share one request.
func (a *Agent) RelieveFullSets() error {
	_, err, _ := a.reliefCalls.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(a.ctx, refreshTimeout)
		defer cancel()
		if _, err := queryLeader[struct{}](ctx, a, methodRelieveFullSets, struct{}{}); err != nil {
			return nil, err
		}
		return nil, a.Sync(ctx)
	})
	return err
}

// IsClusterFull reports whether the leader's last measurement found no room for new bodies.
func (a *Agent) IsClusterFull() bool { return a.isClusterFull.Load() }

func (c *coordinator) handleRelieveFullSets(context.Context, struct{}) (struct{}, error) {
	_, err, _ := c.reliefCalls.Do("", func() (any, error) {
		waitForSignal(c.ctx, nil, reliefDelay)
		c.pollNodes(c.ctx)
		return nil, c.relieveFullSets()
	})
	return struct{}{}, err
}

func (c *coordinator) relieveFullSets() error {
	s := c.getState()
	if !s.isOwnershipSettled() || !s.Map.HasRelievableSet(c.collectDriveSpace(s.Map)) {
		return nil
	}
	return c.changeMapAutomatically(kindFullSetHandoff, func(change *mapChange) bool {
		space := c.collectDriveSpace(change.Map)
		relieved := change.Map.RelieveFullSets(space, func(set clustermap.SetID) bool { return c.getSetObservation(set).err == nil })
		change.Operation.Subject = c.describeSets(change.Map, relieved)
		return len(relieved) > 0 && c.getState().isOwnershipSettled()
	})
}
