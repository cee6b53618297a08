package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
)

// An abandonment gives up sets that can neither seal their slots nor say what they hold. Each step may be repeated by any leader:
//
//  1. Every other node acknowledges a map without the sets, and from then on serves no request for them.
//     Its activation drops the logged handoffs.
//  2. A deletion hold is logged for the sets' slots.
//  3. Every other set applies the hold, and then a fence. That voids the abandoned sets' receipts and every
//     earlier handoff, and removes them from the source lists. No set's ownership changes after it.
//  4. Each set that has a slot sealed which no set owns seals it again, at the abandonment's epoch. So no late step of
//     an earlier walk can release a source that the new owner lists.
//  5. The handoffs are derived from the sets' tables. The sources of such a slot are the sets that report it as sealed.

// AbandonedSet is a clustermap.Abandonment as operators see it.
type AbandonedSet struct {
	Set  clustermap.SetID `json:"set"`
	Pool string           `json:"pool"`
	Time time.Time        `json:"time"`
	// Stored is what the set last reported, at StoredTime. That is zero if it is unknown.
	Stored     Counts    `json:"stored"`
	StoredTime time.Time `json:"stored_time,omitzero"`
	// SlotRanges, each as "FIRST-LAST", have the keys that may have lost a change. KeyShare is their fraction of all keys.
	SlotRanges []string `json:"slot_ranges"`
	KeyShare   float64  `json:"key_share"`
}

// DescribeAbandonment converts a record of the map.
func DescribeAbandonment(abandonment clustermap.Abandonment) AbandonedSet {
	described := AbandonedSet{Set: abandonment.Set, Pool: abandonment.PoolName, Time: abandonment.Time, Stored: Counts(abandonment.Stored),
		StoredTime: abandonment.StoredTime, SlotRanges: []string{}, KeyShare: clustermap.ComputeSlotShare(abandonment.Slots)}
	for _, slots := range abandonment.Slots {
		described.SlotRanges = append(described.SlotRanges, fmt.Sprintf("%d-%d", slots.First, slots.Last))
	}
	return described
}

// AbandonmentPlan describes an abandonment that has passed its checks.
type AbandonmentPlan struct {
	Sets         []AbandonedSet `json:"sets"`
	EvictedNodes []string       `json:"evicted_nodes,omitempty"`
	// StoppedRun is the run that the abandonment ends, or zero.
	StoppedRun clustermap.RunID `json:"stopped_run_id,omitempty"`
	// ReactivatedPools were draining, and take writes again. DrainingPools stay draining, without a run.
	ReactivatedPools []string `json:"reactivated_pools,omitempty"`
	DrainingPools    []string `json:"draining_pools,omitempty"`
	// OverridesControlGroup is set if the evicted nodes or the lost drives have taken that group's quorum with them. Sets then lacks Stored.
	OverridesControlGroup bool `json:"overrides_control_group,omitempty"`
}

// NewAbandonRequest returns the request, without its ID, of `set abandon` or `pool abandon`.
func NewAbandonRequest(targets AbandonmentTargets) Request {
	request := Request{Kind: controlstate.KindSetAbandon, Actor: ClusterSecretActor, Abandon: targets}
	if len(targets.Pools) > 0 {
		request.Kind = controlstate.KindPoolAbandon
	}
	return request
}

// AbandonSets gives up the sets of request.Abandon. The caller must have verified the cluster secret.
func (a *Agent) AbandonSets(ctx context.Context, request Request) (Operation, error) {
	if err := a.checkAbandonmentFormat(); err != nil {
		return Operation{}, err
	}
	if err := ValidateOperationID(request.ID); err != nil {
		return Operation{}, err
	}
	_, group, err := a.planWithoutControlQuorum(ctx, request.Abandon)
	if group != nil {
		if err = a.recoverer.scheduleKeyRevocation(ctx, *group, false); err == nil {
			err = a.recoverer.overrideGroup(*group, nil)
		}
	}
	if err != nil {
		return Operation{}, err
	}
	command := NewAbandonRequest(request.Abandon)
	command.ID = request.ID
	return a.Execute(ctx, command)
}

// PlanAbandonment runs the checks of AbandonSets, and changes nothing.
func (a *Agent) PlanAbandonment(ctx context.Context, targets AbandonmentTargets) (AbandonmentPlan, error) {
	if err := a.checkAbandonmentFormat(); err != nil {
		return AbandonmentPlan{}, err
	}
	if plan, group, err := a.planWithoutControlQuorum(ctx, targets); group != nil || err != nil {
		return plan, err
	}
	return queryLeader[AbandonmentPlan](ctx, a, methodPlanAbandonment, NewAbandonRequest(targets))
}

// checkAbandonmentFormat precedes a call to the leader, which may not know the command.
func (a *Agent) checkAbandonmentFormat() error {
	if !a.hasJoined() {
		return ErrNotJoined
	}
	return a.GetMap().RequireFormatVersion5("abandoning a set")
}

// planWithoutControlQuorum returns a nil group unless the control group has lost its quorum with the nodes or drives of targets.
// It then runs the checks of the abandonment and of the override that must precede it.
//
// Every other node and set must answer, as for the abandonment itself. Each set has every acknowledged revocation, and
// the newest view of those nodes must be as new as the sets. So the override needs no majority of the nodes, and revokes no admin key.
func (a *Agent) planWithoutControlQuorum(ctx context.Context, targets AbandonmentTargets) (plan AbandonmentPlan, _ *recoveryGroup, err error) {
	if a.recoverer.hasLeader(ctx, 0, refreshTimeout) {
		return plan, nil, nil
	}
	a.recoverer.fetchNewestView(ctx)
	m := a.GetMap()
	input, err := policy.ResolveAbandonment(m, targets)
	if err != nil {
		return plan, nil, err
	}
	group := &recoveryGroup{name: "control group", members: m.ControlVoters}
	statuses := a.recoverer.pollReplicas(ctx, *group)
	group.fenced = listLostControlNodes(m, input, statuses)
	if len(group.fenced) == 0 || mayElectLeader(statuses, group.fenced) && a.recoverer.hasLeader(ctx, 0, electionTimeout) {
		return plan, nil, nil
	}
	recovery, err := a.recoverer.planRecovery(ctx, group, true)
	if err != nil {
		return plan, nil, fmt.Errorf("the control group has no quorum, and cannot be overridden: %w", err)
	}
	others := slices.DeleteFunc(m.ListMemberNodes(), func(node clustermap.Node) bool { return slices.Contains(input.Evicted, node.ID) })
	if recovery.AnsweringNodeCount < len(others) {
		return plan, nil, fmt.Errorf("every other node must acknowledge an abandonment, and only %d of %d answer %s; "+
			"bring the others back or, if they are dead, name them with --evict", recovery.AnsweringNodeCount, len(others), a.config.Name)
	}
	if input.Tables, err = a.fetchSurvivingTables(ctx, m, input, group.fenced); err != nil {
		return plan, nil, err
	}
	if err := a.checkViewCoversSets(ctx, slices.Sorted(maps.Keys(input.Tables)), input.Evicted); err != nil {
		return plan, nil, err
	}
	next := m.Derive(m.Epoch + 1)
	isAny := func(clustermap.Member) bool { return true }
	if err := next.AbandonSets(policy.BuildAbandonments(m, input, a.config.Now().UTC()), input.Evicted, clustermap.Measurements{}, isAny); err != nil {
		return plan, nil, err
	}
	plan = describeAbandonmentPlan(m, next, input.Evicted)
	plan.OverridesControlGroup = true
	return plan, group, nil
}

// listLostControlNodes returns the nodes that input evicts, and the control voters whose replicas are gone with the drives of its sets.
// statuses is a result of pollReplicas.
func listLostControlNodes(m *clustermap.Map, input policy.AbandonmentInput, statuses map[clustermap.NodeID]*replica.Status) []clustermap.NodeID {
	nodes := slices.Clone(input.Evicted)
	for _, voter := range m.ControlVoters {
		drive := m.GetDrive(voter.Drive) // nil after its replacement, until the vote has moved
		if status, hasAnswered := statuses[voter.Node]; hasAnswered && status == nil && (drive == nil || slices.Contains(input.Sets, drive.Set)) {
			nodes = clusterhealth.AppendNew(nodes, voter.Node)
		}
	}
	return nodes
}

// mayElectLeader reports whether the membership of any replica in statuses has a majority without lostNodes.
// The map cannot tell, because the group's membership lags behind it.
func mayElectLeader(statuses map[clustermap.NodeID]*replica.Status, lostNodes []clustermap.NodeID) bool {
	for _, status := range statuses {
		if status == nil {
			continue
		}
		survivors := slices.DeleteFunc(slices.Clone(status.Voters), func(node clustermap.NodeID) bool { return slices.Contains(lostNodes, node) })
		if len(survivors) > len(status.Voters)/2 {
			return true
		}
	}
	return false
}

// getLostSetTimeout returns how long the sets of input get to answer. That covers an election, unless all their nodes
// are to be evicted: checkNodesGone refuses the abandonment if one of those runs.
func getLostSetTimeout(m *clustermap.Map, input policy.AbandonmentInput) time.Duration {
	for _, id := range input.Sets {
		if slices.ContainsFunc(m.GetSet(id).Members, func(member clustermap.Member) bool {
			return m.IsMember(member.Node) && !slices.Contains(input.Evicted, member.Node)
		}) {
			return clusterhealth.SetCallTimeout
		}
	}
	return probeTimeout
}

// checkViewCoversSets returns an error if one of sets has settings that this node lacks. An override would undo those.
func (a *Agent) checkViewCoversSets(ctx context.Context, sets []clustermap.SetID, lostNodes []clustermap.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	_, errs := mapConcurrently(sets, func(set clustermap.SetID) (struct{}, error) {
		summary, err := a.services.Catalog.GetSummary(ctx, set)
		if revision := a.GetSettings().Revision; err == nil && summary.SettingsRevision > revision {
			err = fmt.Errorf("set %d has revision %d of the settings and the surviving nodes only %d, so they may have missed the revocation "+
				"of a key; first run `poolstore cluster recover control --powered-off --fence %s`, which revokes every admin key",
				set, summary.SettingsRevision, revision, strings.Join(getNodeNames(a.GetMap(), lostNodes), ","))
		}
		return struct{}{}, err
	})
	return cmp.Or(errs...)
}

// fetchSurvivingTables returns the slot tables of the live sets of m, of which exactly input.Sets must not answer.
func (a *Agent) fetchSurvivingTables(
	ctx context.Context, m *clustermap.Map, input policy.AbandonmentInput, lostControlNodes []clustermap.NodeID,
) (slotTables, error) {
	sets, tables := m.ListLiveSets(), slotTables{}
	states, errs := mapConcurrently(sets, func(set clustermap.SetID) ([]catalog.SlotState, error) {
		timeout := clusterhealth.SetCallTimeout
		if slices.Contains(input.Sets, set) {
			timeout = getLostSetTimeout(m, input)
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return a.services.Catalog.GetSlotStates(ctx, set)
	})
	for index, set := range sets {
		switch isLost := slices.Contains(input.Sets, set); {
		case isLost && errs[index] == nil:
			return nil, fmt.Errorf("set %d answers; only a set that is lost can be abandoned", set)
		case !isLost && errs[index] != nil:
			return nil, fmt.Errorf("every other set must answer, or be abandoned by the same command, and set %d does not: %s. "+
				"If it has restarted, it waits for the control group: first run `poolstore cluster recover control --fence %s`. "+
				"If the control group has a leader, the set waits for the lost nodes instead, and `poolstore status` says when `poolstore cluster resume %d` starts it",
				set, errs[index].Error(), strings.Join(getNodeNames(m, lostControlNodes), ","), set)
		case !isLost:
			tables[set] = states[index]
		}
	}
	return tables, nil
}

// gatherAbandonmentInput leaves Health nil if targets is invalid.
func (c *mapChanger) gatherAbandonmentInput(ctx context.Context, targets controlstate.AbandonmentTargets) (input policy.CommandInput) {
	m := c.getState().Map
	if input.Abandonment, input.Err = policy.ResolveAbandonment(m, targets); input.Err != nil {
		return input
	}
	c.monitor.checkSets(ctx, input.Abandonment.Sets, getLostSetTimeout(m, input.Abandonment))
	input.Health = c.monitor.measureHealth(ctx, input.Abandonment.Sets...)
	// Every other node must acknowledge the command, so no majority of the nodes is needed besides.
	if _, err := c.agent.checkNodesGone(ctx, input.Abandonment.Evicted, true); err != nil {
		input.Err = fmt.Errorf("the nodes that would be evicted must be off: %w", err)
		return input
	}
	m = c.getState().Map
	others := slices.DeleteFunc(m.ListLiveSets(), func(set clustermap.SetID) bool { return slices.Contains(input.Abandonment.Sets, set) })
	if input.Measured, input.Err = c.monitor.measureSets(ctx, m, others); input.Err != nil {
		input.Err = fmt.Errorf("every other set must answer, or be abandoned by the same command: %w", input.Err)
		return input
	}
	ctx, cancel := context.WithTimeout(ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	input.Abandonment.Assignments = m.Assignments
	input.Abandonment.Tables, _, input.Err = c.fetchLastOwners(ctx, others)
	return input
}

func (c *coordinator) handlePlanAbandonment(ctx context.Context, request controlstate.Request) (plan AbandonmentPlan, err error) {
	input := c.maps.gatherAbandonmentInput(ctx, request.Abandon)
	s := c.getState()
	change := &controlstate.MapChange{Map: s.Map.Derive(s.LastEpoch + 1), Operation: controlstate.Operation{Time: c.getTime()}}
	if err := policy.DecideMapCommand(s, request, input, change); err != nil {
		return plan, fmt.Errorf("%s", err.Error()) // A refusal must not match ErrUnavailable, which callers retry.
	}
	return describeAbandonmentPlan(s.Map, change.Map, input.Abandonment.Evicted), nil
}

func describeAbandonmentPlan(m, next *clustermap.Map, evicted []clustermap.NodeID) AbandonmentPlan {
	plan := AbandonmentPlan{EvictedNodes: getNodeNames(m, evicted)}
	if m.Run != nil {
		plan.StoppedRun = m.Run.ID
	}
	for _, abandonment := range next.Abandonments[len(m.Abandonments):] {
		plan.Sets = append(plan.Sets, DescribeAbandonment(abandonment))
	}
	for _, pool := range next.Pools {
		if pool.State == clustermap.PoolDraining {
			plan.DrainingPools = append(plan.DrainingPools, pool.Name)
		} else if pool.AcceptsSlots() && m.GetPool(pool.ID).State == clustermap.PoolDraining {
			plan.ReactivatedPools = append(plan.ReactivatedPools, pool.Name)
		}
	}
	return plan
}

// executeAbandonment does not leave the steps after the activation to the maintenance loop, so that it returns when the slots are served.
func (c *coordinator) executeAbandonment(
	ctx context.Context, request controlstate.Request, operation controlstate.Operation,
) (controlstate.Operation, error) {
	if err := c.maps.decideMapChange(ctx, request, operation); err != nil {
		return controlstate.Operation{}, err
	}
	completionErr := c.completeAbandonments()
	outcome, err := c.maps.executeMapChange(ctx, request, operation)
	if err != nil || outcome.State == controlstate.OperationRefused {
		return outcome, err
	}
	if completionErr != nil && c.getState().Map.HasPendingAbandonment() {
		outcome.Message = fmt.Sprintf("the slots get their new owners as soon as every other set answers: %v", completionErr)
	}
	return outcome, c.runs.recordProgress(true)
}

// completeAbandonments performs steps 2 to 5 if the map has a pending abandonment.
func (c *coordinator) completeAbandonments() error {
	m := c.getState().Map
	if !m.HasPendingAbandonment() {
		return nil
	}
	if err := c.settings.placeDeletionHolds(); err != nil {
		return err
	}
	return c.maps.reassignAbandonedSlots(m.GetAbandonmentEpoch())
}

// placeDeletionHolds logs the holds that the pending abandonments lack.
func (c *settingsChanger) placeDeletionHolds() error {
	c.settingsLock.lock()
	defer c.settingsLock.unlock()
	s := c.getState()
	change, isNeeded := s.Settings.BeginChange(s.GetFormatVersion()), false
	change.Time, change.Epoch = c.getTime(), s.LastEpoch
	for _, abandonment := range s.Map.Abandonments {
		hold := settings.DeletionHolds.GetOrZero(s.Settings, fmt.Sprint(abandonment.Set))
		if !abandonment.IsPending || slices.Equal(hold.Slots, clustermap.MergeSlotRanges(hold.Slots, abandonment.Slots)) {
			continue
		}
		isNeeded = true
		command := settings.PlaceDeletionHold{Set: abandonment.Set, Cause: settings.HoldAfterAbandonment, Slots: abandonment.Slots}
		if err := command.Apply(change); err != nil {
			return err
		}
	}
	if !isNeeded {
		return nil
	}
	next, err := change.Commit()
	return c.commitDecision(controlstate.Command{Settings: next}, err)
}

// reassignAbandonedSlots performs steps 3 to 5, unless an abandonment has followed that of epoch.
func (c *mapChanger) reassignAbandonedSlots(epoch clustermap.Epoch) error {
	c.mapLock.lock()
	defer c.mapLock.unlock()
	s := c.getState()
	if !s.Map.HasPendingAbandonment() || s.Map.GetAbandonmentEpoch() != epoch {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	sets := s.Map.ListLiveSets()
	_, errs := mapConcurrently(sets, func(set clustermap.SetID) (struct{}, error) {
		if err := c.catalogs.ApplySettings(ctx, set, s.Settings); err != nil {
			return struct{}{}, err
		}
		return struct{}{}, c.catalogs.FenceAbandonedSets(ctx, set, policy.BuildFenceCommand(s))
	})
	for cmp.Or(errs...) == nil {
		tables, lastOwners, err := c.fetchLastOwners(ctx, sets)
		if err != nil {
			return err
		}
		resets := tables.resealUnownedSlots(sets, lastOwners, epoch)
		if len(resets) == 0 {
			return c.commitRebuiltHandoffs(lastOwners)
		}
		_, errs = mapConcurrently(resets, func(reset setReset) (struct{}, error) {
			return struct{}{}, c.catalogs.ResetSlots(ctx, reset.set, reset.command)
		})
	}
	return cmp.Or(errs...)
}

type setReset struct {
	set     clustermap.SetID
	command catalog.ResetSlotsCommand
}

// resealUnownedSlots returns the commands of step 4 that are still needed. It also replaces the cached source
// list of each holder that is sealed: in the result, that lists exactly the other sets that have the slot sealed.
func (t slotTables) resealUnownedSlots(sets []clustermap.SetID, lastOwners []lastOwner, epoch clustermap.Epoch) (resets []setReset) {
	for first := 0; first < clustermap.SlotCount; {
		slots := clustermap.SlotRange{First: clustermap.Slot(first), Last: clustermap.SlotCount - 1}
		var sealed []clustermap.Source
		for _, set := range sets {
			state := t[set].GetState(slots.First)
			if slots.Last = min(slots.Last, state.Slots.Last); state.Status == catalog.SlotSealed {
				sealed = append(sealed, clustermap.Source{Set: set, SealEpoch: max(epoch, state.Epoch)})
			}
		}
		if first += slots.Len(); len(sealed) == 0 || lastOwners[slots.First].state.Status == catalog.SlotOwned {
			continue
		}
		for index, source := range sealed {
			if state := t[source.Set].GetStates(slots)[0]; state.Epoch < epoch {
				resets = append(resets, setReset{source.Set, catalog.ResetSlotsCommand{Stale: state, SealEpoch: epoch,
					Sources: slices.Concat(sealed[:index], sealed[index+1:])}})
			}
		}
		owner := lastOwner{sealed[0].Set, &catalog.SlotState{Slots: slots, Status: catalog.SlotSealed, Epoch: sealed[0].SealEpoch, Sources: sealed[1:]}}
		for slot := int(slots.First); slot < first; slot++ {
			lastOwners[slot] = owner
		}
	}
	return resets
}

// IsSetFenced reports whether this node must refuse requests for its replica of set: it has acknowledged a map
// that abandons the set, or has learned from a peer that it is evicted. The set's slots may then have another owner.
func (a *Agent) IsSetFenced(set clustermap.SetID) bool {
	view := a.view.Load()
	return a.config.Transport.IsEvicted() || view.active.value != nil && view.active.value.FindAbandonment(set) != nil ||
		view.pending.value != nil && view.pending.value.FindAbandonment(set) != nil
}
