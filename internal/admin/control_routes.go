package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

const tierCheckTimeout = 20 * time.Second

type operationQuery struct {
	ID string `json:"operation_id,omitempty"`
}

type nodeQuery struct {
	Nodes []string `json:"nodes"`
}

type recoverRequest struct {
	Set clustermap.SetID `json:"set"` // zero for the control group
}

func (h *Handler) initCluster(ctx context.Context, _ string, request control.Request) (control.Operation, error) {
	request.Kind, request.Actor = control.KindClusterInit, request.Key.ID
	return h.config.Agent.Execute(ctx, request)
}

func (h *Handler) executeCommand(ctx context.Context, actor string, request control.Request) (control.Operation, error) {
	request.Actor = actor
	var err error
	switch request.Kind {
	case control.KindTierAdd:
		err = h.checkTier(ctx, request.Tier)
	case control.KindScrubStart:
		err = h.startScrub(ctx)
	case control.KindStagingDrain:
		err = h.drainStaging(ctx)
	}
	if err != nil {
		return control.Operation{}, err
	}
	return h.config.Agent.Execute(ctx, request)
}

func (h *Handler) forceRecovery(ctx context.Context, actor string, request recoverRequest) (recoverRequest, error) {
	return request, h.config.Agent.ForceRecovery(ctx, request.Set, actor)
}

func (h *Handler) getStatus(ctx context.Context, _ struct{}) (control.ClusterStatus, error) {
	return h.config.Agent.GetStatus(ctx)
}

func (h *Handler) listOperations(ctx context.Context, query operationQuery) ([]control.Operation, error) {
	return h.config.Agent.ListOperations(ctx, query.ID)
}

func (h *Handler) listKeys(context.Context, struct{}) ([]KeyInfo, error) {
	keys, infos := h.config.Agent.GetSettings().Keys, []KeyInfo{}
	for _, id := range slices.Sorted(maps.Keys(keys)) {
		infos = append(infos, DescribeKey(keys[id]))
	}
	return infos, nil
}

// checkShardsComplete returns an error while a drive of the set is up but may lack shards.
func (h *Handler) checkShardsComplete(ctx context.Context, set clustermap.SetID) error {
	status, err := h.config.GetDataServices().Repair.GetStatus(ctx, set)
	if err == nil && (status.IsChecking || status.PendingExtents > 0) {
		return fmt.Errorf("set %d is checking or rebuilding the shards of a drive; `poolstore scrub status` shows when that has ended", set)
	}
	return err
}

// checkNodes counts only drives that are up and caught up as survivors.
func (h *Handler) checkNodes(ctx context.Context, query nodeQuery) (NodeCheck, error) {
	if len(query.Nodes) == 0 {
		return NodeCheck{}, errors.New("name at least one node to check")
	}
	status, err := h.config.Agent.GetStatus(ctx)
	if err != nil {
		return NodeCheck{}, err
	}
	m, check := h.config.Agent.GetMap(), NodeCheck{Reasons: []string{}}
	isStopped, isUp := map[clustermap.NodeID]bool{}, map[clustermap.DriveID]bool{}
	for _, name := range query.Nodes {
		node, err := m.FindNode(name)
		if err != nil {
			return NodeCheck{}, err
		}
		isStopped[node.ID], check.Nodes = true, append(check.Nodes, node.Name)
	}
	for _, drive := range status.Drives {
		isUp[drive.ID] = drive.State == control.HealthUp
	}
	isAffected := func(member clustermap.Member) bool { return isStopped[member.Node] }
	survives := func(member clustermap.Member) bool { return isUp[member.Drive] && !isStopped[member.Node] }
	for _, set := range m.ListLiveSets() {
		if !slices.ContainsFunc(m.GetSet(set).Members, isAffected) {
			continue
		}
		err := m.CheckSetSurvives(set, survives)
		if err == nil {
			err = h.checkShardsComplete(ctx, set)
		}
		if err != nil {
			check.Reasons = append(check.Reasons, err.Error())
		}
	}
	if err := m.CheckControlSurvives(survives); err != nil && slices.ContainsFunc(m.ControlVoters, isAffected) {
		check.Reasons = append(check.Reasons, err.Error())
	}
	check.Safe = len(check.Reasons) == 0
	return check, nil
}
