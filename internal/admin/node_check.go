package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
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
func (h *Handler) checkShardsComplete(ctx context.Context, set *clustermap.Set, isCounted func(clustermap.Member) bool) error {
	status, err := h.config.GetDataServices().Repair.GetStatus(ctx, set.ID)
	// A missing shard of a drive that the check counts as lost anyway costs nothing further.
	if !slices.ContainsFunc(status.OfflineMembers, func(index int) bool { return isCounted(set.Members[index]) }) {
		status.PendingExtents -= status.BlockedExtents
	}
	// An unrecoverable extent stays pending for good, but its members are complete once they hold all that can be restored.
	isRebuilding := status.PendingExtents > status.UnrecoverableCount || status.PendingExtents > 0 && len(status.IncompleteMembers) > 0
	if err == nil && (status.IsChecking || isRebuilding) {
		return fmt.Errorf("set %d is checking or rebuilding the shards of a drive; "+
			"`poolstore scrub status` shows when that has ended", set.ID)
	}
	return err
}

func (h *Handler) checkNodes(ctx context.Context, query NodeQuery) (NodeCheck, error) {
	if len(query.Nodes)+len(query.Racks) == 0 {
		return NodeCheck{}, errors.New("name at least one node or rack to check")
	}
	status, err := h.config.Agent.GetCurrentStatus(ctx)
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
	isStopped := map[clustermap.NodeID]bool{}
	for _, name := range query.Nodes {
		node, err := m.FindNode(name)
		if err != nil {
			return NodeCheck{}, err
		}
		if !isStopped[node.ID] {
			isStopped[node.ID], check.Nodes = true, append(check.Nodes, node.Name)
		}
	}
	if slices.ContainsFunc(status.ProblemDetails, func(problem control.Problem) bool { return problem.Kind == fault.ControlRolledBack }) {
		check.Reasons = append(check.Reasons,
			"the control group was rolled back, so its map may lack sets and votes; `poolstore status` has the remedy")
	}
	check.Reasons = append(check.Reasons, h.listStopRefusals(ctx, m, status, control.Evidence{}, isStopped)...)
	if len(check.Reasons) == 0 { // The periodic reports suffice only to refuse.
		sets := slices.DeleteFunc(m.ListLiveSets(), func(set clustermap.SetID) bool {
			return !slices.ContainsFunc(m.GetSet(set).Members, func(member clustermap.Member) bool { return isStopped[member.Node] })
		})
		evidence := h.config.Agent.CollectEvidence(ctx, m, sets, slices.Collect(maps.Keys(isStopped)))
		if status, err = h.config.Agent.GetCurrentStatus(ctx); err != nil {
			return NodeCheck{}, err
		}
		check.Reasons = append(check.Reasons, h.listStopRefusals(ctx, h.config.Agent.GetMap(), status, evidence, isStopped)...)
	}
	check.Safe = len(check.Reasons) == 0
	return check, nil
}

// listStopRefusals counts only drives that are up and caught up as survivors.
func (h *Handler) listStopRefusals(
	ctx context.Context, m *clustermap.Map, status control.ClusterStatus, evidence control.Evidence, isStopped map[clustermap.NodeID]bool,
) (reasons []string) {
	states, isServing := map[clustermap.DriveID]control.Health{}, map[clustermap.SetID]bool{}
	for _, drive := range status.Drives {
		if states[drive.ID] = drive.State; drive.IsUnconfirmed {
			states[drive.ID] = control.HealthUnknown
		}
	}
	for _, set := range status.Sets {
		isServing[set.ID] = set.State != control.Unavailable && set.VotersUp > set.VoterCount/2
	}
	isRelayed := map[clustermap.NodeID]bool{} // Consensus messages are not relayed.
	for _, node := range status.Nodes {
		isRelayed[node.ID] = node.IsRelayed
	}
	isNamed := func(member clustermap.Member) bool { return isStopped[member.Node] }
	isLost := func(member clustermap.Member) bool {
		return isNamed(member) && states[member.Drive] != control.HealthDown
	}
	survives := func(member clustermap.Member) bool {
		return !isNamed(member) && states[member.Drive] == control.HealthUp && !isRelayed[member.Node] && evidence.Confirms(member)
	}
	maySurvive := func(member clustermap.Member) bool {
		return survives(member) || !isNamed(member) && states[member.Drive] == control.HealthUnknown && !isRelayed[member.Node]
	}
	explainRefusal := func(refusal error, members []clustermap.Member) string {
		return evidence.ExplainRefusal(refusal, func(member clustermap.Member) bool {
			return slices.Contains(members, member) && !isNamed(member) && states[member.Drive] != control.HealthDown
		}).Error()
	}
	if err := evidence.CheckCovers(m, isNamed); err != nil {
		return []string{err.Error()}
	}
	for _, set := range m.ListLiveSets() {
		// A set that serves without the nodes that are down loses nothing if they stay down.
		members := m.GetSet(set).Members
		if !slices.ContainsFunc(members, isNamed) || isServing[set] && !slices.ContainsFunc(members, isLost) {
			continue
		}
		err := m.CheckSetSurvives(set, maySurvive)
		if err == nil && m.CheckSetSurvives(set, survives) != nil {
			err = fmt.Errorf("set %d of %s has not confirmed that its drives hold all their shards and votes; "+
				"try again in a few seconds", set, m.GetSetPool(set).Name)
		} else if err == nil {
			err = cmp.Or(checkDivergedReplicas(m, status, set, isLost), h.checkShardsComplete(ctx, m.GetSet(set), survives))
		}
		if err != nil {
			reasons = append(reasons, explainRefusal(err, members))
		}
	}
	// The control group has just answered, so it has a quorum without the nodes that its leader cannot reach.
	if slices.ContainsFunc(m.ControlVoters, isLost) && m.CheckControlSurvives(survives) != nil {
		reasons = append(reasons, explainRefusal(cmp.Or(m.CheckControlSurvives(maySurvive),
			errors.New("the state of the other control voters' drives is unknown; try again in a few seconds")), m.ControlVoters))
	} else if stopsVoterDuringChange(m, status, isStopped) {
		reasons = append(reasons, "the control group is changing its voters, and may still need these; try again in a few seconds")
	}
	return reasons
}

// checkDivergedReplicas returns an error if the set has a diverged replica and would lose another voter, which can move the leadership.
func checkDivergedReplicas(m *clustermap.Map, status control.ClusterStatus, set clustermap.SetID, isLost func(clustermap.Member) bool) error {
	for _, problem := range status.ProblemDetails {
		if problem.Kind != fault.KindCatalogDiverged || !slices.Contains(problem.Sets, set) {
			continue
		}
		for _, voter := range m.GetVoters(set) {
			if isLost(voter) && !slices.Contains(problem.Nodes, m.GetNode(voter.Node).Name) {
				return fmt.Errorf("set %d has a diverged catalog replica; `poolstore status` has the remedy", set)
			}
		}
	}
	return nil
}

// stopsVoterDuringChange reports whether a running control voter would stop while the voters are not those of m.
func stopsVoterDuringChange(m *clustermap.Map, status control.ClusterStatus, isStopped map[clustermap.NodeID]bool) bool {
	var isChanging, stopsVoter bool
	for _, node := range status.Nodes {
		isVoting := node.ControlVoter != node.IsControlVoteMoving
		isAssigned := slices.ContainsFunc(m.ControlVoters, func(voter clustermap.Member) bool { return voter.Node == node.ID })
		isChanging = isChanging || node.IsControlVoteMoving || isVoting != isAssigned
		stopsVoter = stopsVoter || isVoting && isStopped[node.ID] && node.State == control.HealthUp
	}
	return isChanging && stopsVoter
}
