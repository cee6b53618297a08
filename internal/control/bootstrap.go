package control

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// createCluster installs the first map on the selected servers, whose voters then
// form the control group. The request's ID becomes the cluster ID, so a retry is recognized.
func (e *enrollment) createCluster(ctx context.Context, request Request) error {
	if e.agent.GetNodeID() != 0 {
		if e.agent.GetMap().ClusterID == request.ID {
			return nil
		}
		return errors.New("the cluster is already initialized; add servers with `poolstore pool add`")
	}
	settings := &clustermap.Settings{Revision: 1, Buckets: map[string]*clustermap.Bucket{},
		Keys: map[string]*clustermap.AccessKey{}, Tiers: map[string]*clustermap.Tier{}}
	key := clustermap.AccessKey{ID: request.Key.ID, Secret: request.Key.Secret, Permission: clustermap.PermissionAdmin,
		CreationTime: e.config.Now().UTC()}
	if err := settings.AddKey(key); err != nil {
		return err
	}
	spec, err := e.selectServers(ctx, request.Pool)
	if err != nil {
		return err
	}
	// Clients know neither input, so they cannot choose keys that share a slot.
	hashKey := sha256.Sum256([]byte(request.ID + key.Secret))
	m, err := clustermap.New(request.ID, binary.LittleEndian.Uint64(hashKey[:]), spec)
	if err != nil {
		return err
	}
	m.FormatVersion = chooseFirstFormat(spec.Nodes)
	view, err := (&viewState{}).deriveFromState(&state{Map: m, Settings: settings})
	if err != nil {
		return err
	}
	if m.GetNodeByName(e.config.Name) == nil {
		return fmt.Errorf("server %s is not in the first pool; send `cluster init` to a server that is", e.config.Name)
	}
	if err := checkServerFormats(spec.Nodes, m); err != nil {
		return err
	}
	if err := e.reserveServers(ctx, spec.Nodes, claim{ClusterID: m.ClusterID}); err != nil {
		return err
	}
	// From here on the caller's cancellation is ignored. The leader delivers the map to a server that misses it.
	ctx, cancel := context.WithTimeout(e.ctx, reservationLifetime)
	defer cancel()
	_, errs := mapConcurrently(m.Nodes, func(node clustermap.Node) (nodeReport, error) {
		return callNode[nodeReport](ctx, e.config.Transport, node.Address, methodPublish,
			view.buildPublication(node.ID, stamp{}))
	})
	if err := cmp.Or(errs...); err != nil {
		e.config.Logger.Warn("a server did not receive the first map", "error", err)
	}
	return nil
}

// deliverFirstMap gives the first map to a founding server that missed it. No
// leader can do so yet, because the control group forms only when all its voters run.
func (e *enrollment) deliverFirstMap(ctx context.Context, address string) error {
	view := e.agent.view.Load()
	if !e.agent.hasJoined() || view.stamp.Version != 0 {
		return nil
	}
	for _, node := range view.active.value.Nodes {
		if node.Address == address {
			_, err := callNode[nodeReport](ctx, e.config.Transport, address, methodPublish,
				view.buildPublication(node.ID, stamp{}))
			return err
		}
	}
	return nil
}

// buildFirstCommand returns the entry that puts the first map and settings into an empty log.
func (e *enrollment) buildFirstCommand() command {
	m, settings := e.agent.GetMap(), e.agent.GetSettings()
	operation := Operation{ID: m.ClusterID, Kind: KindClusterInit, Subject: m.Pools[0].Name, Time: e.config.Now().UTC(),
		Message: describeRackAdvice(m, m.Pools[0].ID)}
	for id := range settings.Keys {
		operation.Actor = id
	}
	return command{Propose: &mapChange{Map: m, Operation: operation}, Activate: true, Settings: settings}
}
