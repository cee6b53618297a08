package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// NodeQuery names nodes, singly or by rack.
type NodeQuery struct {
	Nodes []string `json:"nodes"`
	Racks []string `json:"racks,omitempty"`
}

// NodeCheck says whether nodes can be stopped together without interrupting service.
type NodeCheck struct {
	Nodes   []string `json:"nodes"`
	Safe    bool     `json:"safe"`
	Reasons []string `json:"reasons"` // why not
}

// checkShardsComplete returns an error while a drive of the set is up but may lack shards.
func (h *Handler) checkShardsComplete(ctx context.Context, set clustermap.SetID) error {
	status, err := h.config.GetDataServices().Repair.GetStatus(ctx, set)
	if err == nil && (status.IsChecking || status.PendingExtents > 0) {
		return fmt.Errorf("set %d is checking or rebuilding the shards of a drive; "+
			"`poolstore scrub status` shows when that has ended", set)
	}
	return err
}

// checkNodes counts only drives that are up and caught up as survivors.
func (h *Handler) checkNodes(ctx context.Context, query NodeQuery) (NodeCheck, error) {
	if len(query.Nodes)+len(query.Racks) == 0 {
		return NodeCheck{}, errors.New("name at least one node or rack to check")
	}
	status, err := h.config.Agent.GetStatus(ctx)
	if err != nil {
		return NodeCheck{}, err
	}
	m, check := h.config.Agent.GetMap(), NodeCheck{Reasons: []string{}}
	for _, rack := range query.Racks {
		names, err := m.ListRackNodes(rack)
		if err != nil {
			return NodeCheck{}, err
		}
		query.Nodes = append(query.Nodes, names...)
	}
	isStopped, isUp := map[clustermap.NodeID]bool{}, map[clustermap.DriveID]bool{}
	for _, name := range query.Nodes {
		node, err := m.FindNode(name)
		if err != nil {
			return NodeCheck{}, err
		}
		if !isStopped[node.ID] {
			isStopped[node.ID], check.Nodes = true, append(check.Nodes, node.Name)
		}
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
