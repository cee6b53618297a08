package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A change that the sets enforce is logged with its operation unconfirmed, which is recorded again once every set has it.
// Until then a set behind a partition may follow the old settings, so nothing may report the new ones.

const (
	// pendingChangeTimeout is how long a read waits for a pending change, which sets with a leader apply in milliseconds.
	pendingChangeTimeout = 2 * time.Second
	// PendingQueryTimeout lets a control leader that is up answer ConfirmChanges.
	PendingQueryTimeout = pendingChangeTimeout + time.Second
)

// ErrChangePending means that a set has yet to apply a change of what was asked for.
var ErrChangePending = rpc.NewError("control.change_pending", "a change is logged, but not every set has applied it")

// changeQuery has the arguments of controlstate.State.FindPendingChanges.
type changeQuery struct {
	Kind    controlstate.OperationKind `json:"Kind"`
	Subject string                     `json:"Subject"`
}

// ConfirmChanges returns nil if every set has applied the changes of subject that the node's settings had before the call.
// kind is any command for subjects of that type. An empty subject selects all of them.
func (a *Agent) ConfirmChanges(ctx context.Context, kind controlstate.OperationKind, subject string) error {
	_, err := queryLeader[struct{}](ctx, a, methodConfirmChanges, changeQuery{kind, subject})
	return err
}

// ConfirmBucketChanges is ConfirmChanges for the settings of a bucket.
func (a *Agent) ConfirmBucketChanges(ctx context.Context, name string) error {
	return a.ConfirmChanges(ctx, controlstate.KindBucketUpdate, name)
}

func (c *coordinator) handleConfirmChanges(ctx context.Context, query changeQuery) (struct{}, error) {
	return struct{}{}, c.settings.confirmChanges(ctx, query)
}

// confirmChanges waits for the changes that are pending now, and not for later ones.
func (c *settingsChanger) confirmChanges(ctx context.Context, query changeQuery) error {
	for _, operation := range c.getState().FindPendingChanges(query.Kind, query.Subject) {
		if !c.waitUntilApplied(ctx, operation.ID, pendingChangeTimeout) {
			s := c.getState()
			lagging := slices.DeleteFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
				return c.getState().HasAppliedSettings(c.monitor.getSetObservation(set).Summary, s.Settings.Revision)
			})
			return fmt.Errorf("%w: `%s %s` (operation %s) waits for %s", ErrChangePending,
				operation.Kind, operation.Subject, operation.ID, c.monitor.describeSets(s.Map, lagging))
		}
	}
	return nil
}

func (c *settingsChanger) waitUntilApplied(ctx context.Context, operationID string, timeout time.Duration) bool {
	return c.machine.changed.waitUntil(ctx, timeout, func() bool {
		operation, _ := c.getState().FindOperation(operationID)
		return !operation.IsUnconfirmed()
	})
}

// recordAppliedChanges ends the pending changes, those of earlier leaders too, until the term ends.
func (c *settingsChanger) recordAppliedChanges() {
	for c.ctx.Err() == nil {
		changed, s := c.machine.changed.getChannel(), c.getState()
		pending := s.ListPendingChanges()
		if len(pending) == 0 {
			waitForSignal(c.ctx, changed, setApplyTimeout)
			continue
		}
		lagging, err := c.monitor.waitForSets(func(_ clustermap.SetID, observation clusterhealth.SetObservation) bool {
			return c.getState().HasAppliedSettings(observation.Summary, s.Settings.Revision)
		})
		for index := 0; index < len(pending) && len(lagging) == 0 && err == nil; index++ {
			pending[index].Message = ""
			err = c.commitCommand(controlstate.Command{Operation: &pending[index]})
		}
		c.logBackgroundError("record applied changes", err)
	}
}
