package control

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// diversionDelay batches the requests of many gateways, and so limits the polls that a full cluster causes.
	diversionDelay = 100 * time.Millisecond
	// freedSpaceTimeout is how long the drives may take to delete the files that a finished walk has dropped.
	freedSpaceTimeout = 20 * time.Second
)

// DivertFullSets makes the leader measure the drives and divert the slots of full
// sets now, and returns with the resulting map installed. A gateway calls it when
// refusing has no room for a body. Concurrent calls share one request.
func (a *Agent) DivertFullSets(refusing clustermap.SetID) error {
	_, err, _ := a.diversionCalls.Do(fmt.Sprint(refusing), func() (any, error) {
		ctx, cancel := context.WithTimeout(a.ctx, refreshTimeout)
		defer cancel()
		if _, err := queryLeader[struct{}](ctx, a, methodDivertFullSets, refusing); err != nil {
			return nil, err
		}
		return nil, a.Sync(ctx)
	})
	return err
}

// IsClusterFull reports whether the leader's last measurement found no room for new bodies.
func (a *Agent) IsClusterFull() bool { return a.isClusterFull.Load() }

func (c *coordinator) handleDivertFullSets(_ context.Context, refusing clustermap.SetID) (struct{}, error) {
	_, err, _ := c.diversionCalls.Do(fmt.Sprint(refusing), func() (any, error) {
		waitForSignal(c.ctx, nil, diversionDelay)
		c.pollNodes(c.ctx)
		c.observed.waitUntil(c.ctx, deliveryTimeout, func() bool { return c.getState().isOwnershipSettled() })
		return nil, c.updateDiversions(refusing)
	})
	return struct{}{}, err
}

// measureSpace returns the planner's input, except for the usage of the slots.
func (s *clusterSnapshot) measureSpace() clustermap.Measurements {
	measured := clustermap.Measurements{Space: s.collectDriveSpace(),
		CatalogSpace: map[clustermap.SetID]int64{}, Unavailable: map[clustermap.SetID]bool{}}
	for _, set := range s.assessSets() {
		measured.Unavailable[set.id] = s.sets[set.id].err != nil || set.countMembers(memberHealth.isWorking) < set.pool.DataShards
		switch summary := set.summary; {
		case summary == nil:
		case summary.CatalogFull:
			measured.CatalogSpace[set.id] = 0
		case summary.CatalogAvailableBytes > 0: // a new leader has not measured it yet
			measured.CatalogSpace[set.id] = summary.CatalogAvailableBytes
		}
	}
	return measured
}

// updateDiversions diverts the slots of full sets, or else returns slots to sets that have room again.
func (c *coordinator) updateDiversions(refusing clustermap.SetID) error {
	snapshot := c.takeSnapshot(0)
	measured := snapshot.measureSpace()
	measured.RefusingSet = refusing
	if !snapshot.isOwnershipSettled() || !snapshot.Map.MayChangeDiversions(measured) {
		return nil
	}
	if snapshot.Map.Run != nil {
		c.measureUsage(snapshot.Map, &measured)
	}
	return c.changeMapAutomatically(kindFullSetHandoff, func(change *mapChange) bool {
		sets := change.Map.DivertFullSets(measured)
		if len(sets) == 0 {
			sets, change.Operation.Kind = change.Map.ReturnDivertedSlots(measured), kindSlotReturn
		}
		change.Operation.Subject = c.describeSets(change.Map, sets)
		return len(sets) > 0 && c.getState().Map == snapshot.Map
	})
}

// measureUsage adds the usage of the sets that answer at once. Writes to a full set are waiting.
func (c *coordinator) measureUsage(m *clustermap.Map, measured *clustermap.Measurements) {
	ctx, cancel := context.WithTimeout(c.ctx, deliveryTimeout)
	defer cancel()
	sets := m.ListLiveSets()
	usages, _ := mapConcurrently(sets, func(set clustermap.SetID) (clustermap.SetUsage, error) {
		if measured.Unavailable[set] {
			return clustermap.SetUsage{}, nil
		}
		return c.sets.GetUsage(ctx, set)
	})
	measured.Usage = map[clustermap.SetID]clustermap.SetUsage{}
	for index, set := range sets {
		measured.Usage[set] = usages[index]
	}
}

// isAwaitingFreedSpace keeps a finished rebalance active for a moment, because only it returns diverted slots.
func (c *coordinator) isAwaitingFreedSpace(s *state) bool {
	if len(s.Map.Diversions) == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.progress.finishTime.IsZero() {
		c.progress.finishTime = time.Now()
	}
	return time.Since(c.progress.finishTime) < freedSpaceTimeout
}
