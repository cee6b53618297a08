package control

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// OperationUnchanged is the outcome of a command whose result already exists. It is never logged.
const OperationUnchanged controlstate.OperationState = "unchanged"

// repetitionCheckTimeout covers an election.
const repetitionCheckTimeout = 5 * time.Second

// ExecuteIdempotently is Execute, except that a `cluster init`, `pool add` or `key create` whose result already exists
// is answered from a linearizable read: as OperationUnchanged, or with a refusal that names the difference.
// Neither is added to the history, from which a periodic job would otherwise displace the operators' commands.
func (a *Agent) ExecuteIdempotently(ctx context.Context, request controlstate.Request) (controlstate.Operation, error) {
	if err := ValidateOperationID(request.ID); err != nil {
		return controlstate.Operation{}, err
	}
	if request.Kind != controlstate.KindClusterInit && request.Kind != controlstate.KindPoolAdd && request.Kind != controlstate.KindKeyCreate {
		return a.Execute(ctx, request)
	}
	if existing := a.findExistingResult(ctx, request); existing != nil {
		// A retry of the operation that created the result must get its first outcome.
		switch previous, err := a.ListOperations(ctx, request.ID); {
		case err != nil:
			return controlstate.Operation{}, err
		case len(previous) == 0:
			return *existing, nil
		}
	}
	operation, err := a.Execute(ctx, request)
	if err == nil && operation.State == controlstate.OperationRefused { // An equal command, or an election, may have intervened.
		if existing := a.findExistingResult(ctx, request); existing != nil && existing.State == OperationUnchanged {
			return *existing, nil
		}
	}
	return operation, err
}

// findExistingResult returns nil if request creates something new, or if the node cannot tell. The leader then decides.
func (a *Agent) findExistingResult(ctx context.Context, request controlstate.Request) *controlstate.Operation {
	ctx, cancel := context.WithTimeout(ctx, repetitionCheckTimeout)
	defer cancel()
	if a.Sync(ctx) != nil {
		return nil
	}
	m, now := a.GetMap(), a.config.Now().UTC()
	subject, conflict := policy.FindExistingResult(m, a.GetSettings(), request, now)
	operation := controlstate.Operation{ID: request.ID, Kind: request.Kind, Subject: subject, Actor: request.Actor, Time: now,
		State: OperationUnchanged}
	switch {
	case subject == "":
		return nil
	case conflict != nil:
		return operation.Refuse(conflict)
	case request.Kind == controlstate.KindClusterInit:
		operation.ID = m.ClusterID // as in the first reply
	}
	return &operation
}
