package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// ApplySettings applies settings unless the set has an equal or later revision.
func (c *Client) ApplySettings(ctx context.Context, set clustermap.SetID, settings *clustermap.Settings) error {
	_, err := callSetJSON[struct{}](ctx, c, set, opApplySettings, newSetSettings(settings))
	return err
}

func applySettings(a *applyContext, settings setSettings) (struct{}, error) {
	if settings.Revision > a.state.settings.Revision {
		a.updateState(func(state *setState) { state.settings = &settings })
		a.setJSON([]byte{prefixSettings}, &settings)
	}
	return struct{}{}, nil
}

type epochCommand struct {
	Epoch clustermap.Epoch
	Run   clustermap.RunID
}

// ApplyEpoch records a map epoch and its run (zero for none) unless the set has an
// equal or later epoch.
func (c *Client) ApplyEpoch(ctx context.Context, set clustermap.SetID, epoch clustermap.Epoch, run clustermap.RunID) error {
	_, err := callSetJSON[struct{}](ctx, c, set, opApplyEpoch, epochCommand{epoch, run})
	return err
}

func applyEpoch(a *applyContext, command epochCommand) (struct{}, error) {
	if command.Epoch > a.state.Epoch {
		isOtherRun := command.Run != a.state.Run
		a.updateState(func(state *setState) { state.Epoch, state.Run = command.Epoch, command.Run })
		if isOtherRun {
			a.beginWalkReport()
		}
	}
	return struct{}{}, nil
}

type sealCommand struct {
	Epoch clustermap.Epoch
	Slots []clustermap.SlotRange
}

// Seal ends a set's ownership of slots, and returns what their new owners must
// acquire. Each handoff lies within one element of slots. A repeated call returns
// the same handoffs, except those that have provably been acquired since.
func (c *Client) Seal(ctx context.Context, set clustermap.SetID, epoch clustermap.Epoch, slots []clustermap.SlotRange) ([]Handoff, error) {
	return callSetJSON[[]Handoff](ctx, c, set, opSeal, sealCommand{epoch, slots})
}

func applySeal(a *applyContext, command sealCommand) (handoffs []Handoff, err error) {
	table, self := a.state.Slots, clustermap.Source{Set: a.store.set, SealEpoch: command.Epoch}
	for _, slots := range command.Slots {
		if err := validateSlotRange(slots); err != nil {
			return nil, err
		}
		table = table.updateStates(slots, func(state *SlotState) {
			if state.Epoch < command.Epoch {
				if state.Status != SlotOwned {
					err = fmt.Errorf("%w: set %d cannot seal slots %v at epoch %d", ErrNotOwner, self.Set, state.Slots, command.Epoch)
				}
				state.Status, state.Epoch = SlotSealed, command.Epoch
			}
			if state.Status == SlotSealed && state.Epoch == command.Epoch {
				sources := append([]clustermap.Source{self}, state.Sources...)
				handoffs = append(handoffs, Handoff{state.Slots, sources, a.state.settings.Revision})
			}
		})
	}
	if err != nil {
		return nil, err
	}
	a.handOffSlots(table)
	return handoffs, nil
}

type acquireCommand struct {
	Epoch    clustermap.Epoch
	Handoffs []Handoff
}

// Acquire makes a set the owner of slots that their previous owner has sealed at
// epoch. The handoffs of a new cluster have no sources. A repeated or late call has
// no effect. It fails with ErrStaleSettings until the set has the handoffs' settings.
func (c *Client) Acquire(ctx context.Context, set clustermap.SetID, epoch clustermap.Epoch, handoffs []Handoff) error {
	_, err := callSetJSON[struct{}](ctx, c, set, opAcquire, acquireCommand{epoch, handoffs})
	return err
}

func applyAcquire(a *applyContext, command acquireCommand) (struct{}, error) {
	table := a.state.Slots
	for _, handoff := range command.Handoffs {
		if err := validateSlotRange(handoff.Slots); err != nil {
			return struct{}{}, err
		}
		if err := a.state.settings.checkRevision(handoff.SettingsRevision); err != nil {
			return struct{}{}, err
		}
		// A set that gets slots back is no longer their source: what it still stores is the owner's.
		sources := slices.DeleteFunc(handoff.Sources, func(source clustermap.Source) bool { return source.Set == a.store.set })
		table = table.updateStates(handoff.Slots, func(state *SlotState) {
			if state.Epoch < command.Epoch {
				state.Status, state.Epoch, state.Sources = SlotOwned, command.Epoch, sources
			}
		})
	}
	a.handOffSlots(table)
	return struct{}{}, nil
}

func validateSlotRange(slots clustermap.SlotRange) error {
	if slots.First > slots.Last {
		return fmt.Errorf("%w: slot range %v is reversed", ErrInvalidRequest, slots)
	}
	return nil
}

func (s *setSettings) checkRevision(required uint64) error {
	if s.Revision < required {
		return fmt.Errorf("%w: it has revision %d and needs %d", ErrStaleSettings, s.Revision, required)
	}
	return nil
}
