package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
)

// A command without a record may be waiting on the control leader, or still be on its way there. So an operator
// is told that it was not executed only after a refusal is logged under its ID, which it then gets as its outcome.

// commandTracker knows the commands that the leader is executing.
type commandTracker struct {
	*leaderTerm
	lock    channelLock // held from finding no trace of an operation until its refusal is logged
	running []*controlstate.Operation
}

// trackCommand must precede the first look at the history. The caller must call untrack.
func (t *commandTracker) trackCommand(operation controlstate.Operation) (untrack func()) {
	t.lock.lock()
	defer t.lock.unlock()
	t.running = append(t.running, &operation)
	return func() {
		t.lock.lock()
		defer t.lock.unlock()
		t.running = slices.DeleteFunc(t.running, func(other *controlstate.Operation) bool { return other == &operation })
	}
}

func (c *coordinator) handleResolveOperation(ctx context.Context, request controlstate.Request) (controlstate.Operation, error) {
	t := c.commands
	if !t.lock.lockBefore(ctx) {
		return controlstate.Operation{}, errInterrupted
	}
	defer t.lock.unlock()
	if logged, err := c.handleListOperations(ctx, request.ID); err != nil {
		return controlstate.Operation{}, err
	} else if len(logged) > 0 {
		return logged[0], nil
	}
	operation := controlstate.Operation{ID: request.ID, Kind: controlstate.KindCancelled, Actor: request.Actor, Time: c.getTime()}
	_, isBucketChange := c.getState().FindOperation(request.ID)
	if index := slices.IndexFunc(t.running, func(other *controlstate.Operation) bool { return other.ID == request.ID }); index >= 0 {
		operation = *t.running[index]
		operation.State, operation.Message = controlstate.OperationPending, "the control leader is executing it"
	} else if isBucketChange || c.getState().MayHaveForgotten(request.ID, operation.Time) {
		operation.State = controlstate.OperationPending
		operation.Message = "its outcome may be lost, because the history no longer reaches back to it; `poolstore status` shows the current state"
	} else {
		refusal := operation.Refuse(errors.New("the command had not been executed when its outcome was looked up, and now never will be; run it again"))
		return *refusal, c.commitCommand(controlstate.Command{Operation: refusal})
	}
	return describeOperation(operation), nil
}

// ResolveOperation returns the outcome of the command with request's ID. If that has not reached the control leader, it is refused for good.
func (a *Agent) ResolveOperation(ctx context.Context, request controlstate.Request) (controlstate.Operation, error) {
	if err := ValidateOperationID(request.ID); err != nil {
		return controlstate.Operation{}, err
	}
	if !a.hasFormatVersion6() {
		return controlstate.Operation{}, settings.ErrFormatTooOld
	}
	return queryLeader[controlstate.Operation](ctx, a, methodResolveOperation, request)
}

func (a *Agent) hasFormatVersion6() bool {
	return a.hasJoined() && a.GetMap().GetFormatVersion() >= clustermap.FormatVersion6
}

// ExecuteOnGateway calls act for a command whose kind ActsOnGateway, unless its ID has an outcome, and records the result.
// The record is pending meanwhile, and stays so unless act succeeds or isRefusal accepts its error.
func (a *Agent) ExecuteOnGateway(
	ctx context.Context, request controlstate.Request, act func() error, isRefusal func(error) bool,
) (controlstate.Operation, error) {
	isRecorded := a.hasFormatVersion6()
	if isRecorded {
		previous, err := callLeader[controlstate.Operation](ctx, a, methodExecute, controlstate.LeaderRequest{Request: request, IsBeginning: true})
		if err != nil || previous.State != controlstate.OperationPending {
			return previous, err
		}
	} else if previous, err := a.ListOperations(ctx, request.ID); err != nil {
		return controlstate.Operation{}, err
	} else if len(previous) > 0 && (previous[0].Kind != request.Kind || previous[0].Subject != request.Name) {
		return controlstate.Operation{}, fmt.Errorf("operation ID %s was already used for another command", request.ID)
	} else if len(previous) > 0 {
		return previous[0], nil
	}
	if err := act(); err != nil {
		if isRecorded && isRefusal(err) { // The caller gets the refusal, also if this fails.
			_, _ = callLeader[controlstate.Operation](ctx, a, methodExecute, controlstate.LeaderRequest{Request: request, Refusal: err.Error()})
		}
		return controlstate.Operation{}, err
	}
	operation, err := a.Execute(ctx, request)
	if err != nil {
		err = fmt.Errorf("%w: the command has acted, but is not recorded: %s", ErrOutcomeUnknown, err.Error())
	}
	return operation, err
}

// recordExternalCommand adds a command that is executed elsewhere to the history.
func (c *coordinator) recordExternalCommand(request controlstate.LeaderRequest, operation controlstate.Operation) (controlstate.Operation, error) {
	previous, exists := c.getState().FindOperation(operation.ID)
	switch {
	case exists && (request.IsBeginning || request.Refusal != "" && previous.State != controlstate.OperationPending):
		return previous, nil
	case request.IsBeginning:
		operation.State, operation.Message = controlstate.OperationPending, "a node has begun it, and has not reported its end"
	case request.Refusal != "":
		operation.State, operation.Message = controlstate.OperationRefused, request.Refusal
	default:
		operation.State = controlstate.OperationApplied
	}
	return operation, c.commitCommand(controlstate.Command{Operation: &operation})
}
