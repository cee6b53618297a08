package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/replica"
)

// Every pool may hold m control votes, so the loss of m drives in each set can take all control replicas. Every node has
// the map and the settings, though, and an override restores those from the nodes anyway. So without any log, the
// override starts a generation with an empty one on the node that runs the command.

// errNoControlLog means that no running replica of the control group holds any of its state.
var errNoControlLog = errors.New("no running replica of the control group has a log")

// seedRequest asks the voter loop to start the control group anew.
type seedRequest struct {
	seed replica.Seed
	// revokedKeyIDs are revoked by its first leader.
	revokedKeyIDs []string
	result        chan error
}

// planSeed fails unless every member of group is known to have no log, or is given up.
func (r *groupRecoverer) planSeed(ctx context.Context, group recoveryGroup) (*replica.Seed, error) {
	m := r.agent.GetMap()
	if !m.IsMember(r.agent.GetNodeID()) {
		return nil, fmt.Errorf("%w; send the command to a node of a pool that is not retired", errNoControlLog)
	}
	survey := r.agent.services.Replicas.SurveyGroup(ctx, replica.ControlGroup, clusterhealth.ListMemberNodes(group.members))
	if len(survey.Logs) > 0 {
		return nil, fmt.Errorf("the control replicas on %s have logs but cannot run; their nodes' logs name the cause; nothing was changed",
			phrase.FormatList(getNodeNames(m, slices.Sorted(maps.Keys(survey.Logs)))))
	}
	lost := group.listLostNodes(m)
	if unfenced := slices.DeleteFunc(survey.Silent, func(node clustermap.NodeID) bool { return slices.Contains(lost, node) }); len(unfenced) > 0 {
		return nil, group.explainRefusal(m, &replica.AbsentVotersError{Unfenced: unfenced})
	}
	return new(survey.NewEmptySeed(r.agent.GetNodeID(), time.Now())), nil
}

// seedControlGroup returns once the local replica has been written.
func (r *groupRecoverer) seedControlGroup(seed replica.Seed, revokedKeyIDs []string) error {
	host, request := &r.agent.voterHost, &seedRequest{seed, revokedKeyIDs, make(chan error, 1)}
	if !host.pendingSeed.CompareAndSwap(nil, request) {
		return errors.New("another override is in progress")
	}
	defer host.pendingSeed.CompareAndSwap(request, nil) // The survey does not hold for a later start.
	host.voterWakeup.notifyAll()
	select {
	case err := <-request.result:
		return err
	case <-time.After(forcedRecoveryTimeout):
		return errors.New("the node's drives do not answer")
	case <-r.ctx.Done():
		return r.ctx.Err()
	}
}

// writeSeed runs on the voter loop, which then opens the replica. The log comes last, so an interrupted call leaves no voter.
func (h *voterHost) writeSeed(request *seedRequest) error {
	drives := h.agent.listWorkingDrives()
	if current := h.voter.Load(); current != nil {
		if !clusterhealth.IsReplicaEmpty(current.group.GetStatus()) {
			return errors.New("its control replica has received the group's state meanwhile")
		}
		h.closeVoter()
		drives = slices.Insert(drives, 0, current.drive)
	}
	if len(drives) == 0 {
		return errors.New("the node has no working drive")
	}
	for _, local := range drives {
		if getVoterFiles(local).HasEntries() {
			return fmt.Errorf("drive %s has a control log", local.Path)
		}
	}
	h.settledEpoch.Store(0) // The former leader has told this node that it has no vote.
	filesystem := drives[0].FS
	if err := filesystem.RemoveAll(voterDirectory); err != nil {
		return err
	}
	if err := writeDocumentFile(filesystem, scheduledRevocationFile, scheduledRevocation{KeyIDs: request.revokedKeyIDs}); err != nil {
		return err
	}
	return request.seed.WriteLog(filesystem, voterDirectory)
}
