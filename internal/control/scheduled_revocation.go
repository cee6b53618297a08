package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/drive"
)

// A minority that overrides the control group may have missed a revocation, and would make that key valid again.
// So the override revokes every admin key. Each surviving replica stores their IDs before the override
// begins, and whichever leads first revokes them before it publishes anything or takes a command.

const scheduledRevocationFile = "control/voter/revocation"

// scheduledRevocation takes effect in the generations above Generation. IDs are never reused, so it can stay forever.
type scheduledRevocation struct {
	Generation uint64   `json:"generation"`
	KeyIDs     []string `json:"key_ids"`
}

type revocationRequest struct {
	IsRevoking bool     `json:"revoke"`
	KeyIDs     []string `json:"key_ids"`
}

// scheduleKeyRevocation returns nil once every running replica of the control group has stored the admin keys
// or, unless isRevoking, has dropped those of an earlier override that took no effect.
func (r *groupRecoverer) scheduleKeyRevocation(ctx context.Context, group recoveryGroup, isRevoking bool) error {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	request := revocationRequest{IsRevoking: isRevoking, KeyIDs: r.agent.GetSettings().ListAdminKeyIDs()}
	m, nodes := r.agent.GetMap(), group.listRunningNodes()
	_, errs := mapConcurrently(nodes, func(node clustermap.NodeID) (struct{}, error) {
		return callNode[struct{}](ctx, r.config.Transport, r.agent.addresses.resolveAddress(m.GetNode(node)),
			methodScheduleKeyRevocation, request)
	})
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
		return fmt.Errorf("%s: %s cannot record whether the admin keys are to be revoked: %s; no override was sent",
			group.name, m.GetNode(nodes[index]).Name, errs[index].Error())
	}
	return nil
}

// handleScheduleKeyRevocation adds the admin keys of the replica's own state, which may be newer than every view.
func (r *groupRecoverer) handleScheduleKeyRevocation(_ context.Context, request revocationRequest) (struct{}, error) {
	current := r.agent.voterHost.voter.Load()
	if current == nil {
		return struct{}{}, errors.New("its replica of the control group has stopped")
	}
	next := scheduledRevocation{Generation: current.group.GetStatus().Generation}
	if request.IsRevoking {
		if settings := current.machine.getState().Settings; settings != nil {
			request.KeyIDs = append(request.KeyIDs, settings.ListAdminKeyIDs()...)
		}
		next.KeyIDs = slices.Compact(slices.Sorted(slices.Values(request.KeyIDs)))
		return struct{}{}, writeDocumentFile(current.drive.FS, scheduledRevocationFile, next)
	}
	// The list of an earlier generation stays, because its override has happened and no leader may have applied it yet.
	var stored scheduledRevocation
	if readDocumentFile(current.drive.FS, scheduledRevocationFile, &stored) != nil || stored.Generation < next.Generation {
		return struct{}{}, nil
	}
	return struct{}{}, writeDocumentFile(current.drive.FS, scheduledRevocationFile, next)
}

// revokeScheduledKeys runs after restoreLostState, which may bring keys back.
func (c *coordinator) revokeScheduledKeys() error {
	var scheduled scheduledRevocation
	switch err := readDocumentFile(c.machine.fs, scheduledRevocationFile, &scheduled); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case errors.Is(err, drive.ErrCorrupt): // A leader that stopped here would block the control group for good.
		c.logger.Error("cannot read the admin keys that an override has revoked; check `poolstore key list`", "error", err)
		return nil
	case err != nil:
		return err
	}
	s := c.getState()
	keyIDs := slices.DeleteFunc(scheduled.KeyIDs, func(id string) bool { return s.Settings.GetKey(id) == nil })
	if len(keyIDs) == 0 || c.group.GetStatus().Generation <= scheduled.Generation {
		return nil
	}
	c.logger.Warn("revoking every admin key after an override with --powered-off", "access_keys", keyIDs)
	operation := controlstate.Operation{ID: controlstate.NewOperationID(), Kind: controlstate.KindKeyRevoke, Actor: ClusterSecretActor,
		Subject: strings.Join(keyIDs, ","), Time: c.getTime(), State: controlstate.OperationApplied}
	return c.settings.commitDecision(policy.DecideForcedRevocation(s, keyIDs, operation))
}
