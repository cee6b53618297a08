package control

import (
	"cmp"
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

func (c *coordinator) handleExecute(ctx context.Context, request controlstate.LeaderRequest) (controlstate.Operation, error) {
	operation, err := c.newOperation(request.Request)
	defer c.commands.trackCommand(operation)()
	if previous, _ := c.getState().FindOperation(request.ID); previous.Kind == controlstate.KindCancelled {
		if request.Kind.IsImportCommand() { // It has acted already. The CLI never shows its ID, which only names it in the history.
			return c.recordExternalCommand(request, operation)
		}
		return previous, nil
	}
	if err := cmp.Or(err, c.checkOperationID(operation)); err != nil {
		return controlstate.Operation{}, err
	}
	outcome, err := c.executeCommand(ctx, request, operation)
	// A concurrent command with the same ID may have come first, and outcome is then that one's.
	return describeOperation(outcome), cmp.Or(err, c.checkOperationID(operation))
}

func (c *coordinator) executeCommand(
	ctx context.Context, request controlstate.LeaderRequest, operation controlstate.Operation,
) (controlstate.Operation, error) {
	if request.Kind.ActsOnGateway() || request.Kind == controlstate.KindForcedRecovery || request.Kind.IsImportCommand() {
		return c.recordExternalCommand(request, operation)
	}
	if request.Kind == controlstate.KindAcceptLoss {
		if previous, exists := c.getState().FindOperation(request.ID); exists {
			return previous, nil
		}
		operation.State = controlstate.OperationApplied
		return operation, c.commitCommand(controlstate.Command{Operation: &operation, LostBodies: request.LostBodies})
	}
	if request.Kind.IsAbandonment() {
		return c.executeAbandonment(ctx, request.Request, operation)
	}
	if policy.FindMapTransition(request.Kind) != nil {
		outcome, err := c.maps.executeMapChange(ctx, request.Request, operation)
		if err != nil || outcome.State == controlstate.OperationRefused {
			return outcome, err
		}
		return outcome, c.runs.recordProgress(true)
	}
	outcome, err := c.settings.executeSettingsChange(ctx, request, operation)
	if err == nil && request.Kind == controlstate.KindKeyRevoke {
		// A map change that the key began before its revocation must not be activated after this reply.
		if !c.maps.mapLock.lockBefore(ctx) {
			return controlstate.Operation{}, errInterrupted
		}
		c.maps.mapLock.unlock()
	}
	return outcome, err
}

// handleGetStatus polls the nodes, whose replies include the state of their replicas. It asks
// only the sets that have a problem or have changed, so a healthy set costs it no message.
func (c *coordinator) handleGetStatus(ctx context.Context, query statusQuery) (clusterhealth.ClusterStatus, error) {
	maxAge := getStatusPollAge(c.getState().Map)
	if query.NeedsNewPoll {
		maxAge = 0
	}
	pollNumber := c.monitor.pollNodesWithin(ctx, maxAge)
	c.monitor.checkSets(ctx, c.monitor.takeSnapshot(pollNumber).ListUnsettledSets(), statusTimeout)
	if !c.confirmLeadership(ctx) { // If this node has stalled meanwhile, the others' silence says nothing about them.
		return clusterhealth.ClusterStatus{}, errNotLeader
	}
	status := c.describeCluster(pollNumber)
	ctx, cancel := context.WithTimeout(ctx, waitingListTimeout)
	defer cancel()
	status.WaitingServers = c.agent.ListWaitingServers(ctx)
	return status, nil
}

func (c *coordinator) describeCluster(pollNumber uint64) clusterhealth.ClusterStatus {
	snapshot := c.monitor.takeSnapshot(pollNumber)
	if run := snapshot.GetLastRun(); run != nil {
		snapshot.Run = new(c.runs.describeRun(snapshot.Map, run))
		snapshot.Run.LostBodies = snapshot.SumLostBodies(run.ID)
		snapshot.Run.LostBodies.Versions = nil
	}
	return snapshot.DescribeCluster()
}

func (c *coordinator) handleListOperations(_ context.Context, id string) ([]controlstate.Operation, error) {
	operations := []controlstate.Operation{}
	for _, operation := range c.getState().Operations {
		if id == "" || operation.ID == id {
			if operation.IsUnconfirmed() {
				operation.State = controlstate.OperationPending
			}
			operations = append(operations, describeOperation(operation))
		}
	}
	return operations, nil
}

// handleGetCurrentMark also uses the set's last summary, which the log may not have yet.
func (c *coordinator) handleGetCurrentMark(_ context.Context, set clustermap.SetID) (recovery.ControlReply, error) {
	if c.agent.IsSetFenced(set) {
		return recovery.ControlReply{}, fmt.Errorf("%w: set %d is abandoned, or this node is evicted", ErrUnavailable, set)
	}
	mark, summary := c.getState().GetWitnessedMark(set), c.monitor.getSetObservation(set).Summary
	mark.AdvanceToSummary(summary)
	isCurrent := summary.Generation != 0 && mark.Generation == summary.Generation && mark.Index == summary.AppliedIndex
	return recovery.ControlReply{Mark: mark, IsCurrent: isCurrent}, nil
}

// handleGetWitnessedMark serves the release of format version 4.
func (c *coordinator) handleGetWitnessedMark(_ context.Context, set clustermap.SetID) (clustermap.CommitMark, error) {
	return c.getState().GetWitnessedMark(set), nil
}

func (c *coordinator) handleRegisterWaiting(_ context.Context, address string) (bool, error) {
	c.agent.enrollment.waiting.addAddress(address)
	return true, nil
}

func (c *coordinator) handleSync(ctx context.Context, request syncRequest) (*publication, error) {
	return c.publisher.handleSync(ctx, request)
}

func (c *coordinator) handlePlan(ctx context.Context, request controlstate.Request) (RunPlan, error) {
	return c.runs.handlePlan(ctx, request)
}

func (c *coordinator) handleListRuns(ctx context.Context, query RunQuery) ([]controlstate.RunStatus, error) {
	return c.runs.handleListRuns(ctx, query)
}

func (c *coordinator) handleDivertFullSets(ctx context.Context, refusal writeRefusal) (struct{}, error) {
	return c.diverter.handleDivertFullSets(ctx, refusal)
}
