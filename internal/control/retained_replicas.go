package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
)

// DeleteRetainedReplicas makes every node that answers delete the replicas of a group that it has kept since an override.
// Set zero is the control group. Any other node reports its own when it returns.
func (a *Agent) DeleteRetainedReplicas(ctx context.Context, set clustermap.SetID) error {
	nodes := a.GetMap().ListGatewayNodes()
	_, errs := mapConcurrently(nodes, func(node clustermap.Node) (struct{}, error) {
		if a.pingNode(ctx, node.ID) != nil {
			return struct{}{}, nil
		}
		ctx, cancel := context.WithTimeout(ctx, retainedDeletionTimeout)
		defer cancel()
		// A node of the previous release fails the call, and has kept nothing.
		if problem, _ := callNode[string](ctx, a.config.Transport, a.addresses.resolveAddress(&node), methodDeleteRetainedReplicas, set); problem != "" {
			return struct{}{}, fmt.Errorf("%s cannot delete its kept replica: %s", node.Name, problem)
		}
		return struct{}{}, nil
	})
	return errors.Join(errs...)
}

// handleDeleteRetainedReplicas returns the text of its error, so that the caller can tell that from a failed call.
func (h *voterHost) handleDeleteRetainedReplicas(_ context.Context, set clustermap.SetID) (problem string, err error) {
	if !h.agent.hasJoined() {
		return "", ErrNotJoined
	}
	if set != 0 {
		err = h.agent.services.DeleteRetainedCatalogs(set)
	} else {
		for _, local := range h.agent.listWorkingDrives() {
			err = errors.Join(err, getVoterFiles(local).DeleteRetainedReplicas())
		}
		h.reportRetainedVoters()
	}
	if err != nil {
		return err.Error(), nil
	}
	return "", nil
}

// getVoterFiles returns a replica.Storage for the methods that need no proof from the group.
func getVoterFiles(local LocalDrive) replica.Storage {
	return replica.Storage{Group: replica.ControlGroup, FS: local.FS, Directory: voterDirectory}
}

// keepVoter vacates the directory of a replica that has stopped with replica.ErrSuperseded, and is closed.
func (h *voterHost) keepVoter(local LocalDrive) error {
	storage := getVoterFiles(local)
	storage.Host = h.agent.services.Replicas
	return storage.Keep()
}

func (h *voterHost) reportRetainedVoters() {
	mapConcurrently(h.agent.listWorkingDrives(), func(local LocalDrive) ([]string, error) {
		kept, err := callDrive(&h.agent.driveCalls, "list kept "+local.UUID, getVoterFiles(local).ListRetainedReplicas)
		if err == nil {
			h.config.Faults.UpdateRetainedReplicas(0, local.Path+"/"+voterDirectory, kept)
		}
		return kept, err
	})
}
