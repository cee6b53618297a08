package control

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/settings"
)

// createCluster installs the first map on the selected servers, whose voters then
// form the control group. The request's ID becomes the cluster ID, so a retry is recognized.
func (e *enrollment) createCluster(ctx context.Context, request controlstate.Request) error {
	if e.agent.GetNodeID() != 0 {
		if e.agent.GetMap().ClusterID == request.ID {
			return nil
		}
		return errors.New("the cluster is already initialized; add servers with `poolstore pool add`")
	}
	key := clustermap.AccessKey{ID: request.Key.ID, Secret: request.Key.Secret, Permission: clustermap.PermissionAdmin}
	if err := key.Validate(); err != nil {
		return err
	}
	isMember, announceErrs := e.announceServer(ctx, e.config.Join)
	for index, err := range announceErrs {
		isMember[index] = isMember[index] || errors.Is(err, errMemberWithoutLeader)
	}
	if index := slices.Index(isMember, true); index >= 0 {
		return fmt.Errorf("server %s is waiting to join the running cluster of %s; send `poolstore pool add` to a node of that "+
			"cluster or, for a separate one, restart the servers without its nodes in --join", e.config.Name, e.config.Join[index])
	}
	spec, err := e.selectServers(ctx, request.Pool)
	if err != nil {
		return err
	}
	// Clients know neither input, so they cannot choose keys that share a slot.
	hashKey := e.config.RootKeys.HashSecret([]byte(request.ID + key.Secret))
	m, err := clustermap.New(request.ID, binary.LittleEndian.Uint64(hashKey), spec)
	if err != nil {
		return err
	}
	first, err := e.buildFirstSettings(m.GetFormatVersion(), key)
	if err != nil {
		return err
	}
	view, err := (&viewState{}).deriveFromState(&controlstate.State{Map: m, Settings: first})
	if err != nil {
		return err
	}
	if m.GetNodeByName(e.config.Name) == nil {
		return fmt.Errorf("server %s is not in the first pool; send `cluster init` to a server that is", e.config.Name)
	}
	if err := policy.CheckServerFormats(spec.Nodes, m); err != nil {
		return err
	}
	if err := e.reserveServers(ctx, spec.Nodes, claim{ClusterID: m.ClusterID}); err != nil {
		return err
	}
	// From here on the caller's cancellation is ignored. The leader delivers the map to a server that misses it.
	ctx, cancel := context.WithTimeout(e.ctx, reservationLifetime)
	defer cancel()
	_, errs := mapConcurrently(m.Nodes, func(node clustermap.Node) (clusterhealth.NodeReport, error) {
		return callNode[clusterhealth.NodeReport](ctx, e.config.Transport, node.Address, methodPublish,
			view.buildPublication(node.ID, controlstate.StateVersion{}))
	})
	if err := cmp.Or(errs...); err != nil {
		e.config.Logger.Warn("a server did not receive the first map", "error", err)
	}
	return nil
}

func (e *enrollment) buildFirstSettings(format clustermap.FormatVersion, key clustermap.AccessKey) (*settings.Settings, error) {
	change := new(settings.Settings).WithRootKeys(e.config.RootKeys).BeginChange(format)
	change.Time = e.config.Now().UTC()
	if err := change.StartWithEncryption(); err != nil {
		return nil, err
	}
	key.CreationTime = change.Time
	change.PutKey(key)
	return change.Commit()
}

// deliverFirstMap gives the first map to a founding server that missed it. No
// leader can do so yet, because the control group forms only when all its voters run.
// For any other server, a member returns errMemberWithoutLeader.
func (e *enrollment) deliverFirstMap(ctx context.Context, address string) error {
	view := e.agent.view.Load()
	if !e.agent.hasJoined() {
		return nil
	}
	for _, node := range view.active.value.Nodes {
		if node.Address == address && view.stateVersion.Version == 0 {
			_, err := callNode[clusterhealth.NodeReport](ctx, e.config.Transport, address, methodPublish,
				view.buildPublication(node.ID, controlstate.StateVersion{}))
			return err
		}
	}
	return errMemberWithoutLeader
}

// buildFirstCommand returns the entry that puts the first map and settings into an empty log.
func (e *enrollment) buildFirstCommand() controlstate.Command {
	m, first := e.agent.GetMap(), e.agent.GetSettings()
	operation := controlstate.Operation{ID: m.ClusterID, Kind: controlstate.KindClusterInit, Subject: m.Pools[0].Name, Time: e.config.Now().UTC(),
		Message: policy.DescribeRackAdvice(m, m.Pools[0].ID)}
	for id := range first.ListKeys() {
		operation.Actor = id
	}
	return controlstate.Command{Propose: &controlstate.MapChange{Map: m, Operation: operation}, Activate: true, Settings: first}
}
