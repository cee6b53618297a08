package control

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/replica"
)

// groupRecoverer serves `cluster recover`, which must work without a control leader.
type groupRecoverer struct{ agentPart }

// recoveryGroup is the control group, whose ID is zero, or the catalog of a set.
type recoveryGroup struct {
	id      clustermap.SetID
	name    string
	members []clustermap.Member
	fenced  []clustermap.NodeID // those that the operator has named
	chosen  clustermap.NodeID   // the node of --keep, or zero
	// answers has the members that have answered, with nil for one that has no replica.
	answers map[clustermap.NodeID]*replica.Status
	// seed is set if the control group has no log left.
	seed *replica.Seed
}

func findRecoveryGroup(m *clustermap.Map, request RecoveryRequest) (recoveryGroup, error) {
	group := recoveryGroup{id: request.Set, name: "control group", members: m.ControlVoters}
	if set := m.GetSet(request.Set); set != nil {
		group.name, group.members = fmt.Sprintf("set %d", request.Set), set.Members
	} else if request.Set != 0 {
		return recoveryGroup{}, fmt.Errorf("set %d does not exist", request.Set)
	}
	for _, name := range request.Fence {
		node, err := m.FindNode(name)
		if err != nil {
			return recoveryGroup{}, err
		}
		group.fenced = append(group.fenced, node.ID)
	}
	if request.Keep == "" {
		return group, nil
	}
	chosen, err := m.FindNode(request.Keep)
	if err != nil {
		return recoveryGroup{}, err
	}
	if group.chosen = chosen.ID; request.Set == 0 || !slices.Contains(clusterhealth.ListMemberNodes(group.members), chosen.ID) {
		return recoveryGroup{}, fmt.Errorf("--keep %s is invalid: that node holds no catalog of %s", request.Keep, group.name)
	}
	return group, nil
}

// RecoveryRequest holds the arguments of `cluster recover`.
type RecoveryRequest struct {
	Set clustermap.SetID `json:"set"` // zero for the control group
	// Fence must name every member of the group whose node or drive does not answer, unless it is evicted.
	Fence []string `json:"fence,omitempty"`
	// Keep names the node whose catalog a set continues from, if its replicas differ or cannot all be compared.
	Keep string `json:"keep,omitempty"`
	// DiscardsArchive continues from a set's logs although its archive is newer.
	DiscardsArchive bool `json:"discard_archive,omitempty"`
	LastResortOptions
}

// RecoveryPlan describes an override that has passed its checks.
type RecoveryPlan struct {
	// Survivors are the nodes whose replicas run and have a log. The group continues from the best one.
	// Without any, the control group continues from the nodes' map and settings.
	Survivors []string `json:"survivors"`
	// RevokedKeys are the admin keys that the override revokes.
	RevokedKeys  []string     `json:"revoked_keys,omitempty"`
	NewerArchive NewerArchive `json:"newer_archive,omitzero"`
	Attendance
}

// NewerArchive describes a set's archive that is newer than every surviving log.
type NewerArchive struct {
	RecoveryPoint time.Time `json:"recovery_point"`
	// IsForked means that a quorum's logs belong to a history which the archive has left, as after an earlier override.
	IsForked bool `json:"forked,omitempty"`
}

// NeedsRestore reports whether the override is refused, because a restore loses less.
func (a NewerArchive) NeedsRestore() bool { return !a.RecoveryPoint.IsZero() && !a.IsForked }

// ForceRecovery makes a group that waits for absent voters go on without them, and returns once it has a leader.
// It needs no control leader, so no access key can be confirmed: the caller must have verified the cluster secret.
func (a *Agent) ForceRecovery(ctx context.Context, request RecoveryRequest) (RecoveryPlan, error) {
	if !a.hasJoined() {
		return RecoveryPlan{}, ErrNotJoined
	}
	a.recoverer.fetchNewestView(ctx)
	group, err := findRecoveryGroup(a.GetMap(), request)
	if err != nil {
		return RecoveryPlan{}, err
	}
	if a.recoverer.hasLeader(ctx, group.id, refreshTimeout) {
		return RecoveryPlan{}, group.explainRefusal(a.GetMap(), replica.ErrHasLeader)
	}
	plan, err := a.recoverer.planRecovery(ctx, &group, request.IsPoweredOff)
	if err == nil && group.id != 0 && group.chosen == 0 && !request.DiscardsArchive {
		if plan.NewerArchive, err = a.services.FindNewerArchive(ctx, group.id); err != nil {
			err = fmt.Errorf("%s: cannot compare its archive with its logs: %w; nothing was changed. "+
				"Repeat the command, or add --discard-archive", group.name, err)
		}
	}
	if err != nil || request.IsDryRun {
		return plan, err
	}
	if plan.NewerArchive.NeedsRestore() {
		return RecoveryPlan{}, fmt.Errorf("%s: its archive has the requests up to %s, which the logs on %s lack; nothing was changed. "+
			"`poolstore set restore %d` continues from the archive, and --discard-archive gives it up",
			group.name, plan.NewerArchive.RecoveryPoint.Format(time.RFC3339), phrase.FormatList(plan.Survivors), group.id)
	}
	if group.id == 0 && group.seed == nil {
		if err := a.recoverer.scheduleKeyRevocation(ctx, group, request.IsPoweredOff); err != nil {
			return plan, err
		}
	}
	err = a.recoverer.overrideGroup(group, plan.RevokedKeys)
	// A group that has recovered by itself meanwhile has lost nothing, and revokes nothing.
	plan.RevokedKeys = slices.DeleteFunc(plan.RevokedKeys, func(id string) bool { return a.GetSettings().GetKey(id) != nil })
	return plan, err
}

// planRecovery returns the reason to refuse the override of a group that has failed hasLeader, if there is one.
// It completes group.members and sets group.answers.
func (r *groupRecoverer) planRecovery(ctx context.Context, group *recoveryGroup, isPoweredOff bool) (plan RecoveryPlan, err error) {
	m := r.agent.GetMap()
	if group.id == 0 {
		group.members = slices.Concat(group.members, r.listFormerControlVoters(ctx))
	}
	group.answers = r.pollReplicas(ctx, *group)
	survivors, err := group.listSurvivors(m)
	if errors.Is(err, errNoControlLog) {
		group.seed, err = r.planSeed(ctx, *group)
	}
	if err != nil {
		return plan, err
	}
	host, id, nodes := r.agent.services.Replicas, replica.GroupID(group.id), clusterhealth.ListMemberNodes(group.members)
	if group.chosen != 0 {
		survivors, err = []clustermap.NodeID{group.chosen}, host.CheckChoice(ctx, id, nodes, group.chosen, group.listLostNodes(m))
	} else if group.seed == nil {
		err = host.CheckRecovery(ctx, id, nodes, group.listLostNodes(m)...)
	}
	if errors.Is(err, replica.ErrHasLeader) && group.id != 0 { // although it has answered no request
		err = fmt.Errorf("%w, unless `poolstore status` advises --keep", err)
	}
	if err != nil {
		return plan, group.explainRefusal(m, err)
	}
	plan.Survivors = getNodeNames(m, survivors)
	// A fenced node that has answered that poll has reported that its replica is gone, as with a failed drive.
	silent := slices.DeleteFunc(slices.Clone(group.fenced), func(node clustermap.NodeID) bool {
		_, hasAnswered := group.answers[node]
		return hasAnswered
	})
	if plan.Attendance, err = r.agent.checkNodesGone(ctx, silent, isPoweredOff); err != nil {
		return RecoveryPlan{}, fmt.Errorf("%s: %w; nothing was changed", group.name, err)
	}
	if group.id == 0 && isPoweredOff {
		plan.RevokedKeys = r.agent.GetSettings().ListAdminKeyIDs()
	}
	return plan, nil
}

// overrideGroup may take effect at each step, so none of its errors is a refusal, and the
// caller's disconnection ends no step. Each has a timeout of its own.
func (r *groupRecoverer) overrideGroup(group recoveryGroup, revokedKeyIDs []string) error {
	m := r.agent.GetMap()
	if group.id == 0 {
		r.prepareControlRecovery(r.ctx)
	}
	host, id, nodes := r.agent.services.Replicas, replica.GroupID(group.id), clusterhealth.ListMemberNodes(group.members)
	var err error
	switch {
	case group.seed != nil:
		err = r.seedControlGroup(*group.seed, revokedKeyIDs)
	case group.chosen != 0:
		err = host.ForceChoice(r.ctx, id, nodes, group.chosen, group.listLostNodes(m))
	default:
		err = host.ForceRecovery(r.ctx, id, nodes, group.listLostNodes(m)...)
	}
	if err != nil {
		return fmt.Errorf("%w: the replicas of %s changed during the override: %s; check `poolstore status`",
			ErrOutcomeUnknown, group.name, err.Error())
	}
	r.config.Logger.Warn("operator forced a recovery", "group", group.name, "fenced", getNodeNames(m, group.fenced))
	isRecovered := r.hasLeader(r.ctx, group.id, forcedRecoveryTimeout)
	request := controlstate.Request{ID: controlstate.NewOperationID(), Kind: controlstate.KindForcedRecovery,
		Actor: ClusterSecretActor, Name: group.name}
	if _, err := r.agent.Execute(r.ctx, request); err != nil {
		r.config.Logger.Warn("cannot add the forced recovery to the history", "error", err)
	} else if isRecovered && group.id != 0 {
		r.waitForDeletionHold(group.id)
	}
	if !isRecovered {
		return fmt.Errorf("%w: %s has no leader %s after the override; "+
			"the logs of its nodes say what their replicas wait for",
			ErrOutcomeUnknown, group.name, forcedRecoveryTimeout)
	}
	return nil
}

// listLostNodes returns the fenced nodes, and those that an operator has evicted or removed before.
func (g recoveryGroup) listLostNodes(m *clustermap.Map) []clustermap.NodeID {
	lost := slices.Clone(g.fenced)
	for id := clustermap.NodeID(1); id <= m.LastIDs.Node; id++ {
		if node := m.GetNode(id); node == nil || node.Evicted {
			lost = append(lost, id)
		}
	}
	return lost
}

// explainRefusal rewrites an error of replica.Host.ForceRecovery for an operator.
func (g recoveryGroup) explainRefusal(m *clustermap.Map, err error) error {
	absent, hasAbsentVoters := errors.AsType[*replica.AbsentVotersError](err)
	outdated, hasOutdatedReplicas := errors.AsType[*replica.OutdatedReplicasError](err)
	switch {
	case hasOutdatedReplicas:
		err = fmt.Errorf("the previous release runs on %s, and cannot take part in this override; restart those nodes with this release",
			phrase.FormatList(getNodeNames(m, outdated.Nodes)))
	case hasAbsentVoters && len(absent.Stopped) > 0:
		err = fmt.Errorf("the replicas on %s are intact but cannot run; their nodes' logs name the cause, "+
			"such as a full filesystem", phrase.FormatList(getNodeNames(m, absent.Stopped)))
	case hasAbsentVoters:
		names := getNodeNames(m, absent.Unfenced)
		err = fmt.Errorf("the replicas on %s are absent and may hold acknowledged writes; bring them back or, "+
			"only if they can never return, give those writes up with --fence %s",
			phrase.FormatList(names), strings.Join(names, ","))
	case errors.Is(err, replica.ErrChoiceBehind):
		err = fmt.Errorf("cannot keep %s: %w", m.GetNode(g.chosen).Name, err)
	case !errors.Is(err, replica.ErrHasLeader):
		return err
	}
	return fmt.Errorf("%s: %w; nothing was changed", g.name, err)
}

func (r *groupRecoverer) hasLeader(ctx context.Context, set clustermap.SetID, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		var err error
		if set == 0 {
			err = r.agent.Sync(ctx)
		} else {
			_, err = r.agent.services.Catalog.GetSummary(ctx, set)
		}
		if err == nil || !waitForSignal(ctx, nil, probeRetryInterval) {
			return err == nil
		}
	}
}

// listRunningNodes returns the members whose replicas run.
func (g recoveryGroup) listRunningNodes() []clustermap.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.answers)), func(node clustermap.NodeID) bool {
		return g.answers[node] == nil || g.answers[node].Role == replica.RoleStopped
	})
}

// listSurvivors returns the nodes whose running replicas hold some of the group's state. It fails if there is none, or one is fenced.
func (g recoveryGroup) listSurvivors(m *clustermap.Map) ([]clustermap.NodeID, error) {
	running := g.listRunningNodes()
	survivors := slices.DeleteFunc(slices.Clone(running), func(node clustermap.NodeID) bool {
		return clusterhealth.IsReplicaEmpty(*g.answers[node])
	})
	fenced := slices.DeleteFunc(slices.Clone(survivors), func(node clustermap.NodeID) bool { return !slices.Contains(g.fenced, node) })
	switch {
	case g.id == 0 && len(survivors) == 0:
		return nil, errNoControlLog
	case len(running) == 0:
		return nil, fmt.Errorf("no replica of %s runs; start at least one of its nodes", g.name)
	case len(fenced) > 0:
		return nil, fmt.Errorf("%s: --fence names %s, whose replicas run and answer; nothing was changed",
			g.name, phrase.FormatList(getNodeNames(m, fenced)))
	case len(survivors) > 0:
		return survivors, nil
	}
	return nil, fmt.Errorf("the catalogs of %s are gone: all %d running replicas are empty, and nothing was changed. "+
		"Start its other nodes, if any; otherwise %s", g.name, len(running), clusterhealth.RestoreCatalogsRemedy)
}

// pollReplicas returns the value of recoveryGroup.answers.
func (r *groupRecoverer) pollReplicas(ctx context.Context, group recoveryGroup) map[clustermap.NodeID]*replica.Status {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	m := r.agent.GetMap()
	statuses, errs := mapConcurrently(group.members, func(member clustermap.Member) (*replica.Status, error) {
		return callNode[*replica.Status](ctx, r.config.Transport,
			r.agent.addresses.resolveAddress(m.GetNode(member.Node)), methodGetReplicaStatus, group.id)
	})
	answers := map[clustermap.NodeID]*replica.Status{}
	for index, member := range group.members {
		if errs[index] == nil {
			answers[member.Node] = statuses[index]
		}
	}
	return answers
}

// listFormerControlVoters returns the nodes that run a control replica but have no vote in the map.
// The group's membership lags behind the map, so they may hold its only logs.
func (r *groupRecoverer) listFormerControlVoters(ctx context.Context) []clustermap.Member {
	m := r.agent.GetMap()
	members, _ := mapConcurrently(m.ListMemberNodes(), func(node clustermap.Node) ([]clustermap.Member, error) {
		group := recoveryGroup{members: []clustermap.Member{{Node: node.ID}}}
		if slices.Contains(clusterhealth.ListVoterNodes(m), node.ID) || r.pollReplicas(ctx, group)[node.ID] == nil {
			return nil, nil
		}
		return group.members, nil
	})
	return slices.Concat(members...)
}

// handleGetReplicaStatus returns nil if the node runs no replica of the group.
func (r *groupRecoverer) handleGetReplicaStatus(_ context.Context, set clustermap.SetID) (*replica.Status, error) {
	if !r.agent.hasJoined() {
		return nil, ErrNotJoined
	}
	if current := r.agent.voterHost.voter.Load(); set == 0 && current != nil {
		return new(current.group.GetStatus()), nil
	}
	for _, local := range r.agent.services.ListReplicas() {
		if local.Set == set {
			return &local.Status, nil
		}
	}
	return nil, nil
}
