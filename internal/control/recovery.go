package control

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/settings"
)

// After a forced recovery, the control group's log may lack changes that nodes and sets
// have applied. The coordinator then takes the map and the settings from the newest view
// of any node, and derives the unfinished handoffs from the sets' own slot tables.

// fetchNewestView adopts the newest view of any reachable node.
func (r *groupRecoverer) fetchNewestView(ctx context.Context) {
	mapConcurrently(r.agent.GetMap().ListMemberNodes(), func(node clustermap.Node) (struct{}, error) {
		r.fetchViewFromNode(ctx, node)
		return struct{}{}, nil
	})
}

// prepareControlRecovery gives this node's view to the others, and makes the next control leader restore it.
// That may be any node, because the group's membership lags behind the map.
func (r *groupRecoverer) prepareControlRecovery(ctx context.Context) {
	view := r.agent.view.Load()
	nodes := slices.DeleteFunc(slices.Clone(view.active.value.Nodes), func(node clustermap.Node) bool { return node.Evicted })
	mapConcurrently(nodes, func(node clustermap.Node) (struct{}, error) {
		for held := view.stateVersion.KeepSettingsBases(); ; {
			ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
			reply, err := callNode[controlstate.StateVersion](ctx, r.config.Transport,
				r.agent.addresses.resolveAddress(&node), methodPrepareRecovery, view.buildPublication(node.ID, held))
			if cancel(); err != nil || reply.Version >= view.stateVersion.Version || reply.KeepSettingsBases() == held {
				return struct{}{}, err
			}
			held = reply.KeepSettingsBases()
		}
	})
}

// fetchViewFromNode adopts the view of node, if it answers and its view is newer.
func (r *groupRecoverer) fetchViewFromNode(ctx context.Context, node clustermap.Node) {
	p, err := r.agent.pullView(ctx, func(held controlstate.StateVersion) (*publication, error) {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		return callNode[*publication](ctx, r.config.Transport, r.agent.addresses.resolveAddress(&node), methodGetView,
			syncRequest{Node: r.agent.GetNodeID(), Held: held})
	})
	if err == nil && p != nil {
		err = r.agent.adoptPublication(p)
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		r.config.Logger.Warn("cannot fetch a node's cluster map", "peer", node.Name, "error", err)
	}
}

// handleGetView returns nil unless this node's view is newer than the caller's.
func (r *groupRecoverer) handleGetView(_ context.Context, request syncRequest) (*publication, error) {
	if view := r.agent.view.Load(); view.stateVersion.Version > request.Held.Version {
		return view.buildPublication(request.Node, request.Held.KeepSettingsBases()), nil
	}
	return nil, nil
}

// handlePrepareRecovery returns what the node holds, so that the sender can continue with the settings that it lacks.
func (r *groupRecoverer) handlePrepareRecovery(_ context.Context, p *publication) (controlstate.StateVersion, error) {
	switch err := r.agent.adoptPublication(p); {
	case err == nil:
		r.agent.voterHost.minTrustedVersion.Store(p.StateVersion.Version + 1)
	case !errors.Is(err, errDocumentMissing):
		return controlstate.StateVersion{}, err
	}
	return r.agent.getStoredStateVersion(), nil
}

// restoreLostState runs before the coordinator publishes or changes anything.
func (c *coordinator) restoreLostState() error {
	view, s, skip := c.agent.view.Load(), c.getState(), c.agent.voterHost.missingSkip.Swap(0)
	switch {
	case s.Version < max(view.stateVersion.Version, c.agent.voterHost.minTrustedVersion.Load()):
		skip = 0
		c.logger.Warn("restoring the control state from the nodes' map", "logged_version", s.Version, "node_version", view.stateVersion.Version)
	case skip != 0 && s.IsRestorationUnconfirmed:
		c.logger.Warn("repeating the restoration above the numbers that a set has from an earlier override", "skip", skip)
		var err error
		if view, err = new(viewState).deriveFromState(s); err != nil {
			return err
		}
	default:
		return nil
	}
	if view.settings.value.HasDigest() {
		for page := range view.settings.value.ListDeltas(settings.Position{}) {
			if err := c.commitCommand(controlstate.Command{SettingsPage: page.Encode()}); err != nil {
				return err
			}
		}
	}
	return c.commitCommand(c.getState().BuildRestoration(controlstate.Restoration{StateVersion: view.stateVersion, Map: view.active.value,
		Settings: view.settings.value, Time: c.getTime(), Skip: skip}, view.pending.value))
}

// recordGeneration lets the sets detect lost settings also if a restart has made this node forget to run restoreLostState.
func (c *coordinator) recordGeneration() error {
	s, generation := c.getState(), c.group.GetStatus().Generation
	if generation <= 1 || s.GetFormatVersion() < clustermap.FormatVersion6 {
		return nil
	}
	change := s.Settings.BeginChange(s.GetFormatVersion())
	if change.RecordControlGeneration(generation); change.IsEmpty() {
		return nil
	}
	next, err := change.Commit()
	return c.settings.commitDecision(controlstate.Command{Settings: next}, err)
}

// lastOwner is the set that last owned a slot.
type lastOwner struct {
	set   clustermap.SetID
	state *catalog.SlotState
}

// rebuildHandoffs logs a handoff for each slot that the map's owner does not own.
func (c *mapChanger) rebuildHandoffs() error {
	s := c.getState()
	sets := s.Map.ListLiveSets()
	if !s.AreHandoffsLost || s.Map.HasPendingAbandonment() || slices.ContainsFunc(sets, func(set clustermap.SetID) bool {
		return c.monitor.getSetObservation(set).Err != nil
	}) {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	if s.IsRestorationUnconfirmed {
		if err := c.monitor.checkSummariesLogged(ctx); err != nil {
			return err
		}
	}
	tables, err := c.fetchSlotTables(ctx, sets)
	if err != nil {
		return err
	}
	c.mapLock.lock()
	defer c.mapLock.unlock()
	if c.getState().Map.GetAbandonmentEpoch() != s.Map.GetAbandonmentEpoch() {
		return nil
	}
	return c.commitRebuiltHandoffs(findLastOwners(sets, tables))
}

func (c *mapChanger) fetchSlotTables(ctx context.Context, sets []clustermap.SetID) ([][]catalog.SlotState, error) {
	tables, errs := mapConcurrently(sets, func(set clustermap.SetID) ([]catalog.SlotState, error) {
		return c.catalogs.GetSlotStates(ctx, set)
	})
	return tables, cmp.Or(errs...)
}

// commitRebuiltHandoffs replaces the logged handoffs with those that lead from holders to the map. The caller holds mapLock.
func (c *mapChanger) commitRebuiltHandoffs(lastOwners []lastOwner) error {
	change := c.newMapChange(controlstate.Operation{ID: controlstate.NewOperationID(), Kind: controlstate.KindForcedRecovery, Actor: controlstate.ClusterActor,
		Subject: "slot ownership"})
	if change.Map.HasPendingAbandonment() {
		change.Map.CompleteAbandonments()
		change.Operation.Kind = controlstate.KindAbandonedSlotsHandoff
	}
	handoffs := reassignSlots(change.Map, lastOwners)
	return c.commitCommand(controlstate.Command{Rebuilt: &controlstate.RebuiltHandoffs{Handoffs: handoffs}, Propose: change, Activate: true})
}

// findLastOwners returns the holder of each slot, given the slot table of each of sets.
func findLastOwners(sets []clustermap.SetID, tables [][]catalog.SlotState) []lastOwner {
	lastOwners := make([]lastOwner, clustermap.SlotCount)
	for index, table := range tables {
		for _, state := range table {
			for slot := int(state.Slots.First); slot <= int(state.Slots.Last) &&
				state.Status != catalog.SlotAbsent; slot++ {
				if held := lastOwners[slot].state; held == nil || state.Epoch > held.Epoch || state.Epoch == held.Epoch &&
					state.Status == catalog.SlotOwned {
					lastOwners[slot] = lastOwner{sets[index], &state}
				}
			}
		}
	}
	return lastOwners
}

// reassignSlots returns the handoffs that lead from holders to m, and gives m's assignments the
// resulting ownership epochs. Slots that no set owns need no seal, so their handoff has
// no Source and already has its Output.
func reassignSlots(m *clustermap.Map, lastOwners []lastOwner) []controlstate.Handoff {
	builder := controlstate.HandoffBuilder{FormatVersion: catalog.GetHandoffFormat(m.GetFormatVersion())}
	var assignments []clustermap.Assignment
	for _, assignment := range m.Assignments {
		for first, end := int(assignment.Slots.First), 0; first <= int(assignment.Slots.Last); first = end {
			owner := lastOwners[first]
			for end = first; end <= int(assignment.Slots.Last) && lastOwners[end] == owner; {
				end++
			}
			id := controlstate.HandoffID{Epoch: m.Epoch, Target: assignment.Owner}
			slots := clustermap.SlotRange{First: clustermap.Slot(first), Last: clustermap.Slot(end - 1)}
			part := assignment
			part.Slots, part.Epoch = slots, m.Epoch
			switch {
			case owner.state == nil:
				builder.AddSlots(id, slots, nil)
			case owner.state.Status == catalog.SlotSealed:
				builder.AddSlots(id, slots, append([]clustermap.Source{{Set: owner.set,
					SealEpoch: owner.state.Epoch}}, owner.state.Sources...))
			case owner.set != assignment.Owner:
				id.Source = owner.set
				builder.AddSlots(id, slots, nil)
			default:
				part.Epoch = owner.state.Epoch
			}
			assignments = append(assignments, part)
		}
	}
	m.Assignments = assignments
	return builder.Handoffs
}
