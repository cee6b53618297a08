package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
)

// groupRecoverer serves `cluster recover`, which must work without a control leader.
type groupRecoverer struct{ agentPart }

// recoveryGroup is the control group, whose ID is zero, or the catalog of a set.
type recoveryGroup struct {
	id      clustermap.SetID
	name    string
	members []clustermap.Member
}

func findRecoveryGroup(m *clustermap.Map, id clustermap.SetID) (recoveryGroup, error) {
	switch {
	case id == 0:
		return recoveryGroup{id, "control group", m.ControlVoters}, nil
	case m.GetSet(id) == nil:
		return recoveryGroup{}, fmt.Errorf("set %d does not exist", id)
	}
	return recoveryGroup{id, fmt.Sprintf("set %d", id), m.GetSet(id).Members}, nil
}

// ForceRecovery makes a group that waits for absent voters go on without them, and returns
// once it has a leader. Set zero means the control group. It needs no control leader.
// fencedNodes must name every absent member of the group that is not evicted.
func (a *Agent) ForceRecovery(ctx context.Context, set clustermap.SetID, actor string, fencedNodes ...string) error {
	if !a.hasJoined() {
		return ErrNotJoined
	}
	// An override must work when no quorum can confirm its key. The newest view of any running node then decides.
	a.recoverer.fetchNewestView(ctx)
	if err := a.ConfirmKey(ctx, actor, probeTimeout); errors.Is(err, ErrKeyRevoked) {
		return err
	}
	group, err := findRecoveryGroup(a.GetMap(), set)
	if err != nil {
		return err
	}
	fenced, err := resolveFencedNodes(a.GetMap(), fencedNodes)
	if err != nil {
		return err
	}
	if a.recoverer.hasLeader(ctx, set, refreshTimeout) {
		return group.explainRefusal(a.GetMap(), replica.ErrHasLeader)
	}
	if set != 0 {
		if err := a.recoverer.checkReleases(ctx, group); err != nil {
			return err
		}
		if err := a.recoverer.checkControlReleases(ctx, group); err != nil {
			return err
		}
	}
	if set == 0 {
		group.members = slices.Concat(group.members, a.recoverer.listFormerControlVoters(ctx))
	}
	if err := group.checkRecoverable(a.recoverer.pollReplicas(ctx, group)); err != nil {
		return err
	}
	replicas, id, nodes := a.services.Replicas, replica.GroupID(set), clusterhealth.ListMemberNodes(group.members)
	if err := replicas.CheckRecovery(ctx, id, nodes, fenced...); err != nil {
		return group.explainRefusal(a.GetMap(), err)
	}
	if err := a.checkNotRevoked(actor); err != nil { // the checks above take seconds
		return err
	}
	// Each step from here on may take effect, so no later error is a refusal, and the caller's
	// disconnection ends none of them. Each has a timeout of its own.
	ctx = a.ctx
	if set == 0 {
		a.recoverer.prepareControlRecovery(ctx)
	}
	if err := replicas.ForceRecovery(ctx, id, nodes, fenced...); err != nil {
		return fmt.Errorf("%w: the replicas of %s changed during the override: %s; check `poolstore status`",
			ErrOutcomeUnknown, group.name, err.Error())
	}
	a.config.Logger.Warn("operator forced a recovery", "group", group.name, "access_key", actor, "fenced", fencedNodes)
	isRecovered := a.recoverer.hasLeader(ctx, set, forcedRecoveryTimeout)
	request := controlstate.Request{ID: controlstate.NewOperationID(), Kind: controlstate.KindForcedRecovery, Actor: actor, Name: group.name}
	if _, err := a.Execute(ctx, request); err != nil {
		a.config.Logger.Warn("cannot add the forced recovery to the history", "error", err)
	}
	if !isRecovered {
		return fmt.Errorf("%w: %s has no leader %s after the override; "+
			"the logs of its nodes say what their replicas wait for",
			ErrOutcomeUnknown, group.name, forcedRecoveryTimeout)
	}
	return nil
}

// resolveFencedNodes returns the named nodes, and those that an operator has evicted or removed before.
func resolveFencedNodes(m *clustermap.Map, names []string) (fenced []clustermap.NodeID, err error) {
	for _, name := range names {
		node, err := m.FindNode(name)
		if err != nil {
			return nil, err
		}
		fenced = append(fenced, node.ID)
	}
	for id := clustermap.NodeID(1); id <= m.LastIDs.Node; id++ {
		if node := m.GetNode(id); node == nil || node.Evicted {
			fenced = append(fenced, id)
		}
	}
	return fenced, nil
}

// explainRefusal rewrites an error of replica.Host.ForceRecovery for an operator.
func (g recoveryGroup) explainRefusal(m *clustermap.Map, err error) error {
	getNames := func(ids []clustermap.NodeID) (names []string) {
		for _, id := range ids {
			if node := m.GetNode(id); node != nil {
				names = append(names, node.Name)
			}
		}
		return names
	}
	absent, hasAbsentVoters := errors.AsType[*replica.AbsentVotersError](err)
	outdated, hasOutdatedLearner := errors.AsType[*replica.OutdatedLearnerError](err)
	switch {
	case hasOutdatedLearner:
		err = fmt.Errorf("the replica on %s has the best log, but its release cannot continue from a replica without a vote; "+
			"restart that node with this release", phrase.FormatList(getNames([]clustermap.NodeID{outdated.Node})))
	case hasAbsentVoters && len(absent.Stopped) > 0:
		err = fmt.Errorf("the replicas on %s are intact but cannot run; their nodes' logs name the cause, "+
			"such as a full filesystem", phrase.FormatList(getNames(absent.Stopped)))
	case hasAbsentVoters:
		names := getNames(absent.Unfenced)
		err = fmt.Errorf("the replicas on %s are absent and may hold acknowledged writes; bring them back or, "+
			"only if they can never return, give those writes up with --fence %s",
			phrase.FormatList(names), strings.Join(names, ","))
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

// checkRecoverable returns an error unless one of the group's running replicas holds some of its state.
func (g recoveryGroup) checkRecoverable(replicas []replica.Status) error {
	switch {
	case len(replicas) == 0:
		return fmt.Errorf("no replica of %s runs; start at least one of its nodes", g.name)
	case slices.ContainsFunc(replicas, func(status replica.Status) bool { return !clusterhealth.IsReplicaEmpty(status) }):
		return nil
	case g.id == 0:
		return errors.New("every running replica of the control group is empty; start a voter whose drive is intact")
	}
	return fmt.Errorf("the catalogs of %s are gone: all %d running replicas are empty, and nothing was changed. "+
		"Start its other nodes, if any; otherwise %s", g.name, len(replicas), clusterhealth.RestoreCatalogsRemedy)
}

// pollReplicas returns the status of each replica of the group that runs and answers.
func (r *groupRecoverer) pollReplicas(ctx context.Context, group recoveryGroup) (replicas []replica.Status) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	m := r.agent.GetMap()
	statuses, _ := mapConcurrently(group.members, func(member clustermap.Member) (*replica.Status, error) {
		return callNode[*replica.Status](ctx, r.config.Transport,
			r.agent.addresses.resolveAddress(m.GetNode(member.Node)), methodGetReplicaStatus, group.id)
	})
	for _, status := range statuses {
		if status != nil {
			replicas = append(replicas, *status)
		}
	}
	return replicas
}

// listFormerControlVoters returns the nodes that run a control replica but have no vote in the map.
// The group's membership lags behind the map, so they may hold its only logs.
func (r *groupRecoverer) listFormerControlVoters(ctx context.Context) []clustermap.Member {
	m := r.agent.GetMap()
	members, _ := mapConcurrently(m.ListMemberNodes(), func(node clustermap.Node) ([]clustermap.Member, error) {
		group := recoveryGroup{members: []clustermap.Member{{Node: node.ID}}}
		if slices.Contains(clusterhealth.ListVoterNodes(m), node.ID) || len(r.pollReplicas(ctx, group)) == 0 {
			return nil, nil
		}
		return group.members, nil
	})
	return slices.Concat(members...)
}

// listOutdatedNodes returns the names of the running members whose release does not support minFormat, which is at least 3.
func (r *groupRecoverer) listOutdatedNodes(ctx context.Context, members []clustermap.Member, minFormat clustermap.FormatVersion) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	m := r.agent.GetMap()
	builds, errs := mapConcurrently(members, func(member clustermap.Member) (clusterhealth.Build, error) {
		address := r.agent.addresses.resolveAddress(m.GetNode(member.Node))
		build, err := callNode[clusterhealth.Build](ctx, r.config.Transport, address, methodDescribeBuild, struct{}{})
		if errors.Is(err, rpc.ErrUnknownMethod) {
			return callNode[clusterhealth.Build](ctx, r.config.Transport, address, methodDescribeBuildFormat3, struct{}{})
		}
		return build, err
	})
	for index, err := range errs {
		if errors.Is(err, rpc.ErrUnknownMethod) || err == nil && builds[index].Formats.Newest < minFormat {
			names = append(names, m.GetNode(members[index].Node).Name)
		}
	}
	return names
}

// checkControlReleases refuses an override that may lose handoffs while a node's release cannot align
// the set's slots. Any node can get a control vote, and then lead.
func (r *groupRecoverer) checkControlReleases(ctx context.Context, group recoveryGroup) error {
	m := r.agent.GetMap()
	if m.GetFormatVersion() >= clustermap.FormatVersion4 || m.LastIDs.Run == 0 && len(m.Diversions) == 0 {
		return nil
	}
	var members []clustermap.Member
	for _, node := range m.ListMemberNodes() {
		members = append(members, clustermap.Member{Node: node.ID})
	}
	if names := r.listOutdatedNodes(ctx, members, clustermap.FormatVersion4); len(names) > 0 {
		return fmt.Errorf("%s: an earlier release runs on %s, and cannot repeat the handoffs that an "+
			"override loses; restart those nodes with this release. Nothing was changed", group.name, phrase.FormatList(names))
	}
	return nil
}

// checkReleases refuses to override a set on the previous release, whose leader would delete the lost writes' bodies.
func (r *groupRecoverer) checkReleases(ctx context.Context, group recoveryGroup) error {
	names := r.listOutdatedNodes(ctx, group.members, clustermap.FormatVersion3)
	if len(names) > 0 {
		return fmt.Errorf("%s: the previous release runs on %s, and would delete the bodies of the writes that an "+
			"override loses; upgrade those nodes to this release. Nothing was changed", group.name, phrase.FormatList(names))
	}
	return nil
}

// refusedOverrideReportLifetime gives the operator time to run `status` after the refusal.
const refusedOverrideReportLifetime = 5 * time.Minute

// handleEarlierOverride stops an override by the release of format version 3, which lacks checkControlReleases.
// That release calls this method only on the members of a set that it is about to override.
// If one returns rpc.ErrUnknownMethod, it refuses the command before it has changed any replica.
func (r *groupRecoverer) handleEarlierOverride(context.Context, struct{}) (struct{}, error) {
	report := fault.Report{
		Kind: fault.OverrideFromEarlierRelease, IsAdvice: true,
		Cause:  "a node of an earlier release has tried to override a set of this upgraded node, and was refused",
		Remedy: "send `poolstore cluster recover` to an upgraded node",
	}
	r.config.Logger.Warn(report.Cause, "remedy", report.Remedy)
	r.config.Faults.SetReportFor(refusedOverrideReportLifetime, report)
	return struct{}{}, fmt.Errorf("%w: %s", rpc.ErrUnknownMethod, report.Remedy)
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
