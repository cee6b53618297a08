package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
)

// CheckNodesGone returns an error if a node that answers reaches one of targets or, unless isPoweredOff, too few answer.
func (a *Agent) CheckNodesGone(ctx context.Context, targets []clustermap.NodeID, isPoweredOff bool) (Attendance, error) {
	return a.checkNodesGone(ctx, targets, isPoweredOff)
}

// HoldDeletionsForRestore places the deletion hold of a set that is about to be restored.
// When it returns, this node's settings have the hold, and every change that preceded the call.
func (a *Agent) HoldDeletionsForRestore(ctx context.Context, set clustermap.SetID, slots []clustermap.SlotRange) error {
	if err := a.executeWithClusterSecret(ctx, settings.PlaceDeletionHold{Set: set, Cause: settings.HoldAfterRestore, Slots: slots}); err != nil {
		return fmt.Errorf("hold the deletions of set %d: %w", set, err)
	}
	return nil
}

// executeWithClusterSecret returns once this node's settings have the change. A refusal is an error.
func (a *Agent) executeWithClusterSecret(ctx context.Context, command settings.Command) error {
	request, err := NewSettingsRequest(command)
	if err != nil {
		return err
	}
	request.ID, request.Actor = controlstate.NewOperationID(), ClusterSecretActor
	operation, err := a.Execute(ctx, request)
	if err != nil {
		return err
	} else if operation.State != controlstate.OperationApplied {
		return errors.New(operation.Message)
	}
	return a.Sync(ctx)
}
