package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// mapChanger makes one map change at a time: an operator's with every node's acknowledgement, the cluster's
// own without.
type mapChanger struct {
	*leaderTerm
	monitor *healthMonitor
	mapLock channelLock // held from reading the map until its successor is decided
	// closeLastRun is runSupervisor.closeLastRun.
	closeLastRun func() error
	// reconciledGenerations has the generations of the overridden sets at which reconcileOverriddenSets last found nothing to do.
	reconciledGenerations atomic.Pointer[map[clustermap.SetID]uint64]
}

// executeMapChange decides a command unless an earlier attempt has, and then
// waits until the outcome is in effect.
func (c *mapChanger) executeMapChange(ctx context.Context, request controlstate.Request, operation controlstate.Operation) (controlstate.Operation, error) {
	if err := c.decideMapChange(ctx, request, operation); err != nil {
		return controlstate.Operation{}, err
	}
	s := c.getState()
	operation, _ = s.FindOperation(request.ID)
	if operation.State == controlstate.OperationPending { // only after a restoration
		return controlstate.Operation{}, fmt.Errorf("%w: %s", ErrOutcomeUnknown, operation.Message)
	}
	if operation.State == controlstate.OperationRefused {
		c.monitor.waitForDelivery(deliveryTimeout)
		return operation, nil
	}
	lagging, err := c.monitor.waitForSets(func(set clustermap.SetID, observation clusterhealth.SetObservation) bool {
		isIncoming := func(h controlstate.Handoff) bool { return h.ID.Target == set && h.ID.Epoch <= s.Map.Epoch }
		return observation.Summary.Epoch >= s.Map.Epoch && !slices.ContainsFunc(c.getState().Handoffs, isIncoming)
	})
	if err != nil {
		return controlstate.Operation{}, err
	}
	if len(lagging) > 0 {
		operation.Message = fmt.Sprintf("not yet applied in %s; that follows when quorum returns",
			c.monitor.describeSets(c.getState().Map, lagging))
	}
	c.monitor.waitForDelivery(policy.AcknowledgementTimeout)
	if request.Kind == controlstate.KindPoolAdd {
		if err := c.spreadControlVotes(ctx); c.ctx.Err() != nil {
			return controlstate.Operation{}, errInterrupted
		} else if err != nil && len(lagging) == 0 {
			operation.Message = err.Error()
		}
	}
	return operation, nil
}

func (c *mapChanger) decideMapChange(ctx context.Context, request controlstate.Request, operation controlstate.Operation) error {
	var input policy.CommandInput
	if _, isRetry := c.getState().FindOperation(request.ID); !isRetry {
		c.waitForRebuiltHandoffs(ctx, request.Kind)
		input = c.gatherInput(ctx, request)
	}
	if !c.mapLock.lockBefore(ctx) {
		return errInterrupted
	}
	defer c.mapLock.unlock()
	if previous, exists := c.getState().FindOperation(request.ID); exists {
		return checkSameCommand(previous, request.Kind)
	}
	if err := c.monitor.checkSummariesLogged(ctx); err != nil {
		return err
	}
	if input.Health != nil && input.Health.Map != c.getState().Map { // another change has had the lock
		evidence := input.Health.Evidence
		input.Health = c.monitor.measureHealth(ctx, input.Abandonment.Sets...)
		input.Health.Evidence = evidence
	}
	change := c.newMapChange(operation)
	err := policy.DecideMapCommand(c.getState(), request, input, change)
	if err == nil && !request.Kind.IsAbandonment() { // That replaces the handoffs, which may wait for the lost sets.
		if err = c.waitForHandoffs(change.Map); err == nil && c.getState().Map.Run != nil && change.Map.Run == nil {
			err = c.waitForAbsentNodes()
		}
	}
	if err == nil && change.Run != nil {
		err = c.closeLastRun()
	}
	if ctx.Err() != nil || errors.Is(err, errInterrupted) {
		return errInterrupted
	}
	if err != nil {
		return c.commitCommand(controlstate.Command{Operation: change.Operation.Refuse(err)})
	}
	if err := c.commitCommand(controlstate.Command{Propose: change}); err != nil {
		return err
	}
	return c.decidePendingChange()
}

func checkSameCommand(previous controlstate.Operation, kind controlstate.OperationKind) error {
	if previous.Kind != kind {
		return fmt.Errorf("operation ID %s was already used for `%s`", previous.ID, previous.Kind)
	}
	return nil
}

// newMapChange returns a change that holds a modifiable copy of the map. The caller holds mapLock.
func (c *mapChanger) newMapChange(operation controlstate.Operation) *controlstate.MapChange {
	s := c.getState()
	operation.State, operation.Time = controlstate.OperationPending, c.getTime()
	return &controlstate.MapChange{Map: raiseMapFormat(s.Map).Derive(s.LastEpoch + 1), Operation: operation}
}

// waitForRebuiltHandoffs precedes a start or a stop. The caller must not hold mapLock, which rebuildHandoffs needs.
func (c *mapChanger) waitForRebuiltHandoffs(ctx context.Context, kind controlstate.OperationKind) {
	if slices.Contains([]controlstate.OperationKind{controlstate.KindRebalanceStart, controlstate.KindRebalanceStop,
		controlstate.KindDecommissionStart, controlstate.KindDecommissionStop}, kind) {
		c.monitor.observed.waitUntil(ctx, clusterhealth.SetCallTimeout, func() bool { return !c.getState().AreHandoffsLost })
	}
}

// waitForHandoffs serializes changes of ownership. Other changes need not wait,
// and must not, since a replacement may be what a handoff is waiting for.
func (c *mapChanger) waitForHandoffs(next *clustermap.Map) error {
	if err := c.checkReconcilable(next); err != nil {
		return err
	}
	s := c.getState()
	if s.AreHandoffsLost && !slices.Equal(s.Map.Assignments, next.Assignments) {
		return errors.New("the recovered control group must first hear from every set; " +
			"`poolstore status` names those that are unavailable")
	}
	if c.monitor.observed.waitUntil(c.ctx, clusterhealth.SetCallTimeout, func() bool {
		s = c.getState()
		return s.IsOwnershipSettled() || slices.Equal(s.Map.Assignments, next.Assignments)
	}) {
		return nil
	}
	blockingSet := s.Handoffs[0].ID.Target
	if s.Handoffs[0].Output == nil {
		blockingSet = s.Handoffs[0].ID.Source
	}
	return fmt.Errorf("the previous change is still waiting for %s; restore its quorum and try again",
		c.monitor.describeSets(s.Map, []clustermap.SetID{blockingSet}))
}

// waitForAbsentNodes precedes a stop. A node halts its walks when it acknowledges one, so
// a stop that cannot succeed is refused before any node sees it. Otherwise retries would starve the run.
func (c *mapChanger) waitForAbsentNodes() error {
	nodes := c.getState().Map.ListMemberNodes()
	isPresent := func(observation clusterhealth.NodeObservation) bool {
		return !observation.IsDown() && observation.Report.Problem == ""
	}
	c.monitor.requestNodePoll(0)
	if len(c.monitor.waitForNodes(nodes, policy.AcknowledgementTimeout, isPresent)) == 0 {
		return nil
	}
	if c.ctx.Err() != nil {
		return errInterrupted
	}
	return policy.CheckAcknowledgements(c.monitor.takeSnapshot(0), nodes, isPresent)
}

// resumePendingChange decides a change that the previous leader logged, and releases mapLock.
func (c *mapChanger) resumePendingChange() {
	defer c.mapLock.unlock()
	if c.getState().Pending != nil {
		c.logBackgroundError("decide the pending map", c.decidePendingChange())
	}
}

// decidePendingChange waits for the acknowledgements of the pending map, and logs its outcome.
func (c *mapChanger) decidePendingChange() error {
	s := c.getState()
	c.monitor.waitForNodes(s.ListRequiredNodes(), policy.AcknowledgementTimeout, func(observation clusterhealth.NodeObservation) bool {
		return observation.HasAcknowledged(s.Pending)
	})
	if c.ctx.Err() != nil {
		return errInterrupted
	}
	outcome := policy.DecidePendingOutcome(c.monitor.takeSnapshot(0))
	if operation := s.Pending.Operation; outcome.Activate {
		c.logger.Info("activating a map", "command", operation.Kind, "subject", operation.Subject,
			"epoch", s.Pending.Map.Epoch, "operation_id", operation.ID)
	}
	return c.commitCommand(outcome)
}

// changeMapAutomatically activates the change that modify makes, if it reports one.
// It waits for no acknowledgement, so a dead node cannot block it.
func (c *mapChanger) changeMapAutomatically(kind controlstate.OperationKind, modify func(*controlstate.MapChange) bool) error {
	c.mapLock.lock()
	defer c.mapLock.unlock()
	if c.ctx.Err() != nil {
		return errInterrupted
	}
	change := c.newMapChange(controlstate.Operation{ID: controlstate.NewOperationID(), Kind: kind, Actor: controlstate.ClusterActor})
	if !modify(change) {
		return nil
	}
	if err := c.monitor.checkSummariesLogged(c.ctx); err != nil {
		return err
	}
	c.logger.Info("activating a map", "command", change.Operation.Kind, "subject", change.Operation.Subject,
		"epoch", change.Map.Epoch)
	return c.commitCommand(controlstate.Command{Propose: change, Activate: true})
}
