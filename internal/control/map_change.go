package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func (c *coordinator) handleExecute(ctx context.Context, request leaderRequest) (Operation, error) {
	operation := Operation{ID: request.ID, Kind: request.Kind, Subject: request.Name, Actor: request.Actor, Time: c.getTime()}
	if request.Kind == KindScrubStart || request.Kind == KindStagingDrain || request.Kind == kindForcedRecovery ||
		request.Kind.IsImportCommand() {
		operation.State = OperationApplied
		return operation, c.commitCommand(command{Operation: &operation})
	}
	if findMapTransition(request.Kind) != nil {
		return c.executeMapChange(ctx, request.Request, operation)
	}
	return c.executeSettingsChange(ctx, request, operation)
}

// executeMapChange decides a command unless an earlier attempt has, and then
// waits until the outcome is in effect.
func (c *coordinator) executeMapChange(ctx context.Context, request Request, operation Operation) (Operation, error) {
	if err := c.decideMapChange(ctx, request, operation); err != nil {
		return Operation{}, err
	}
	s := c.getState()
	operation, _ = s.findOperation(request.ID)
	if operation.State == OperationRefused {
		c.waitForDelivery(deliveryTimeout)
		return operation, nil
	}
	lagging, err := c.waitForSets(func(set clustermap.SetID, observation setObservation) bool {
		isIncoming := func(h handoff) bool { return h.ID.Target == set && h.ID.Epoch <= s.Map.Epoch }
		return observation.summary.Epoch >= s.Map.Epoch && !slices.ContainsFunc(c.getState().Handoffs, isIncoming)
	})
	if err != nil {
		return Operation{}, err
	}
	if len(lagging) > 0 {
		operation.Message = fmt.Sprintf("not yet applied in %s; that follows when quorum returns", c.describeSets(c.getState().Map, lagging))
	}
	c.waitForDelivery(acknowledgementTimeout)
	return operation, c.recordProgress(true)
}

func (c *coordinator) decideMapChange(ctx context.Context, request Request, operation Operation) error {
	var input commandInput
	if _, isRetry := c.getState().findOperation(request.ID); !isRetry {
		input = c.gatherInput(ctx, request)
	}
	if !c.mapLock.lockBefore(ctx) {
		return errInterrupted
	}
	defer c.mapLock.unlock()
	if previous, exists := c.getState().findOperation(request.ID); exists {
		return checkSameCommand(previous, request.Kind)
	}
	change := c.newMapChange(operation)
	err := c.getState().decideMapCommand(request, input, change)
	if err == nil {
		err = c.waitForHandoffs(change.Map)
	}
	if ctx.Err() != nil || errors.Is(err, errInterrupted) {
		return errInterrupted
	}
	if err != nil {
		return c.commitCommand(command{Operation: c.refuseOperation(change.Operation, err)})
	}
	if err := c.commitCommand(command{Propose: change}); err != nil {
		return err
	}
	return c.decidePendingChange()
}

func checkSameCommand(previous Operation, kind OperationKind) error {
	if previous.Kind != kind {
		return fmt.Errorf("operation ID %s was already used for `%s`", previous.ID, previous.Kind)
	}
	return nil
}

// newMapChange returns a change that holds a modifiable copy of the map. The caller holds mapLock.
func (c *coordinator) newMapChange(operation Operation) *mapChange {
	s := c.getState()
	operation.State, operation.Time = OperationPending, c.getTime()
	return &mapChange{Map: s.Map.Derive(s.LastEpoch + 1), Operation: operation}
}

func (c *coordinator) refuseOperation(operation Operation, reason error) *Operation {
	operation.State, operation.Message, operation.RunID = OperationRefused, reason.Error(), 0
	c.logger.Warn("refused a command", "command", operation.Kind, "operation_id", operation.ID, "reason", reason)
	return &operation
}

// waitForHandoffs serializes changes of ownership. Other changes need not wait,
// and must not, since a replacement may be what a handoff is waiting for.
func (c *coordinator) waitForHandoffs(next *clustermap.Map) error {
	var s *state
	if c.observed.waitUntil(c.ctx, setCallTimeout, func() bool {
		s = c.getState()
		return s.isOwnershipSettled() || slices.Equal(s.Map.Assignments, next.Assignments)
	}) {
		return nil
	}
	if s.AreHandoffsLost {
		return errors.New("the recovered control group must first hear from every set; `poolstore status` names those that are unavailable")
	}
	blockingSet := s.Handoffs[0].ID.Target
	if s.Handoffs[0].Output == nil {
		blockingSet = s.Handoffs[0].ID.Source
	}
	return fmt.Errorf("the previous change is still waiting for %s; restore its quorum and try again", c.describeSets(s.Map, []clustermap.SetID{blockingSet}))
}

// resumePendingChange decides a change that the previous leader logged, and releases mapLock.
func (c *coordinator) resumePendingChange() {
	defer c.mapLock.unlock()
	if c.getState().Pending != nil {
		c.logBackgroundError("decide the pending map", c.decidePendingChange())
	}
}

func (c *coordinator) logBackgroundError(task string, err error) {
	if err != nil && c.ctx.Err() == nil {
		c.logger.Error("control task failed", "task", task, "error", err)
	}
}

// decidePendingChange activates the pending map if every node that is a member both
// before and after it acknowledges it in time, and aborts it otherwise. Joining
// servers receive only an activated map, so an abort leaves them waiting, unchanged.
func (c *coordinator) decidePendingChange() error {
	s := c.getState()
	change := s.Pending
	required := slices.DeleteFunc(s.Map.ListMemberNodes(), func(node clustermap.Node) bool { return !change.Map.IsMember(node.ID) })
	missing := c.waitForNodes(required, acknowledgementTimeout, func(observation nodeObservation) bool {
		return observation.report.Stamp.PendingEpoch == change.Map.Epoch && observation.report.Problem == ""
	})
	if c.ctx.Err() != nil {
		return errInterrupted
	}
	if len(missing) == 0 {
		c.logger.Info("activating a map", "command", change.Operation.Kind, "subject", change.Operation.Subject,
			"epoch", change.Map.Epoch, "operation_id", change.Operation.ID)
		return c.commitCommand(command{Activate: true})
	}
	names := make([]string, len(missing))
	for index, node := range missing {
		names[index] = node.Name
		if observation := c.getNodeObservation(node.ID); observation.err == nil && observation.report.Problem != "" {
			names[index] += " (" + observation.report.Problem + ")"
		}
	}
	reason := fmt.Errorf("%d of %d nodes did not acknowledge the new state within %s: %s; nothing was changed. Bring them back, or remove dead ones with `poolstore node evict`, and try again",
		len(missing), len(required), acknowledgementTimeout, formatList(names))
	return c.commitCommand(command{Abort: true, Operation: c.refuseOperation(change.Operation, reason)})
}

// changeMapAutomatically activates the change that modify makes, if it reports one.
// It waits for no acknowledgement, so a dead node cannot block it.
func (c *coordinator) changeMapAutomatically(kind OperationKind, modify func(*mapChange) bool) error {
	c.mapLock.lock()
	defer c.mapLock.unlock()
	if c.ctx.Err() != nil {
		return errInterrupted
	}
	change := c.newMapChange(Operation{ID: NewOperationID(), Kind: kind, Actor: ClusterActor})
	if !modify(change) {
		return nil
	}
	c.logger.Info("activating a map", "command", kind, "subject", change.Operation.Subject, "epoch", change.Map.Epoch)
	return c.commitCommand(command{Propose: change, Activate: true})
}

func (c *coordinator) handleListOperations(_ context.Context, id string) ([]Operation, error) {
	return slices.DeleteFunc(slices.Clone(c.getState().Operations), func(operation Operation) bool {
		return id != "" && operation.ID != id
	}), nil
}
