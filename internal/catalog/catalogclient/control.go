package catalogclient

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

// ApplySettings applies settings unless the set has an equal or later revision.
func (c *ControlClient) ApplySettings(ctx context.Context, set clustermap.SetID, current *settings.Settings) error {
	return c.sendSettings(ctx, set, current)
}

// ListEncryptionKeys returns the wrapped keys that set holds.
func (c *ControlClient) ListEncryptionKeys(ctx context.Context, set clustermap.SetID) (settings.RecoverKeys, error) {
	return callSetJSON[settings.RecoverKeys](ctx, c.router, set, catalog.OpListEncryptionKeys, struct{}{})
}

// ApplyEpoch records a map epoch and its run (zero for none) unless the set has an
// equal or later epoch.
func (c *ControlClient) ApplyEpoch(ctx context.Context, set clustermap.SetID, command catalog.EpochCommand) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpApplyEpoch, command)
	return err
}

// Seal ends a set's ownership of slots, and returns what their new owners must
// acquire. Each handoff lies within one element of slots. A repeated call returns
// the same handoffs, except those that have provably been acquired since.
func (c *ControlClient) Seal(
	ctx context.Context, set clustermap.SetID, epoch clustermap.Epoch, slots []clustermap.SlotRange,
) ([]catalog.Handoff, error) {
	return callSetJSON[[]catalog.Handoff](ctx, c.router, set, catalog.OpSeal, catalog.SealCommand{
		Epoch: epoch, Slots: slots,
	})
}

// SealInGeneration is Seal for a caller that has decided on the state of the catalog's generation, where zero
// means the first. It returns ErrFenced if an override has replaced that state.
func (c *ControlClient) SealInGeneration(
	ctx context.Context, set clustermap.SetID, generation uint64, command catalog.SealCommand,
) ([]catalog.Handoff, error) {
	request := catalog.SealRequest{Generation: generation, Command: command}
	return callSetJSON[[]catalog.Handoff](ctx, c.router, set, catalog.OpSealInGeneration, request)
}

// Acquire makes a set the owner of slots that their previous owner has sealed at
// epoch. The handoffs of a new cluster have no sources. A repeated or late call has
// no effect. It fails with ErrStaleSettings until the set has the handoffs' settings.
func (c *ControlClient) Acquire(
	ctx context.Context, set clustermap.SetID, epoch clustermap.Epoch, handoffs []catalog.Handoff,
) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpAcquire, catalog.AcquireCommand{
		Epoch: epoch, Handoffs: handoffs,
	})
	return err
}

// ResetSlots corrects the slot table of a set after an override.
func (c *ControlClient) ResetSlots(ctx context.Context, set clustermap.SetID, command catalog.ResetSlotsCommand) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpResetSlots, command)
	return err
}

// DropReleasedSource repeats a PeerClient.DropSource that an override has removed from the owner's log.
func (c *ControlClient) DropReleasedSource(ctx context.Context, fence catalog.Fence) error {
	return (&PeerClient{router: c.router}).DropSource(ctx, fence)
}

// IsTierInUse reports whether any version or task names an object in a tier. The
// answer false stays true while no lifecycle rule names the tier, because the sets
// then refuse new transitions to it.
func (c *ControlClient) IsTierInUse(ctx context.Context, tier string) (bool, error) {
	return c.hasTierRecords(ctx, catalog.OpCountTierRecords, tier)
}

// HasTierVersions is IsTierInUse without the tasks, which any store can serve. Before format version 6 it includes them.
func (c *ControlClient) HasTierVersions(ctx context.Context, tier string) (bool, error) {
	if c.view.GetMap().GetFormatVersion() < clustermap.FormatVersion6 {
		return c.IsTierInUse(ctx, tier)
	}
	return c.hasTierRecords(ctx, catalog.OpCountTierVersions, tier)
}

func (c *ControlClient) hasTierRecords(ctx context.Context, op catalog.Opcode, tier string) (bool, error) {
	var isInUse atomic.Bool
	// One pass can miss a record that moves during it. Without a handoff, it moves only once.
	for epoch, passCount := clustermap.Epoch(0), 0; !isInUse.Load(); passCount++ {
		clusterMap := c.view.GetMap()
		if clusterMap.Epoch != epoch {
			epoch, passCount = clusterMap.Epoch, 0
		}
		if passCount == 2 {
			return false, nil
		}
		group, groupCtx := errgroup.WithContext(ctx)
		for _, set := range clusterMap.ListLiveSets() {
			group.Go(func() error {
				recordCount, err := callSetJSON[int64](groupCtx, c.router, set, op, tier)
				isInUse.CompareAndSwap(false, recordCount != 0)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return false, err
		}
	}
	return true, nil
}

// GetSummary reads a set's summary linearizably.
func (c *ControlClient) GetSummary(ctx context.Context, set clustermap.SetID) (clustermap.SetSummary, error) {
	return callSetJSON[clustermap.SetSummary](ctx, c.router, set, catalog.OpGetSummary, struct{}{})
}

// GetSlotStates reads a set's slot table linearizably.
func (c *ControlClient) GetSlotStates(ctx context.Context, set clustermap.SetID) ([]catalog.SlotState, error) {
	return c.getSlotStates(ctx, set)
}

// GetOwnerSlots is GetSlotStates for a gateway, which learns from it on which sources its keys depend.
func (c *ObjectClient) GetOwnerSlots(ctx context.Context, owner clustermap.SetID) (catalog.SlotTable, error) {
	return c.getSlotStates(ctx, owner)
}

func (c *router) getSlotStates(ctx context.Context, set clustermap.SetID) ([]catalog.SlotState, error) {
	return callSetJSON[[]catalog.SlotState](ctx, c, set, catalog.OpGetSlotStates, struct{}{})
}

// GetUsage reads a set's input to the planner.
func (c *ControlClient) GetUsage(ctx context.Context, set clustermap.SetID) (usage clustermap.SetUsage, err error) {
	reply, err := c.callSet(ctx, set, rpc.ClassBulk, catalog.OpGetUsage, nil)
	if err != nil {
		return usage, err
	}
	r := codec.NewReader(reply)
	for range r.Count() {
		usage.Sealed = append(usage.Sealed, clustermap.SlotRange{
			First: clustermap.Slot(r.Uint16()), Last: clustermap.Slot(r.Uint16()),
		})
	}
	for r.Len() > 0 {
		slot, counted := catalog.ReadSlotCounters(r)
		usage.Slots = append(usage.Slots, clustermap.SlotCounts{Slot: slot, VersionCounts: counted.VersionCounts})
	}
	return usage, r.Err()
}

// CheckEmpty returns why a set may not be retired. The reason is empty if the set
// owns no slot, has no open extent, and a scan finds no record. It uses no counter.
func (c *ControlClient) CheckEmpty(ctx context.Context, set clustermap.SetID) (reason string, err error) {
	return callSetJSON[string](ctx, c.router, set, catalog.OpCheckEmpty, struct{}{})
}

// ListWalkFailures returns up to limit records that stayed on a set in its current or
// last run. The cursor is empty for the first page, and nextCursor after the last.
func (c *ControlClient) ListWalkFailures(
	ctx context.Context, set clustermap.SetID, cursor string, limit int,
) (failures []clustermap.WalkFailure, nextCursor string, err error) {
	page, err := callSetJSON[catalog.FailurePage](ctx, c.router, set, catalog.OpListWalkFailures,
		catalog.ListFailuresQuery{Cursor: cursor, Limit: limit})
	return page.Failures, page.NextCursor, err
}
