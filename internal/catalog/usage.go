package catalog

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// GetSummary reads a set's summary linearizably.
func (c *Client) GetSummary(ctx context.Context, set clustermap.SetID) (clustermap.SetSummary, error) {
	return callSetJSON[clustermap.SetSummary](ctx, c, set, opGetSummary, struct{}{})
}

// GetSlotStates reads a set's slot table linearizably.
func (c *Client) GetSlotStates(ctx context.Context, set clustermap.SetID) ([]SlotState, error) {
	return callSetJSON[[]SlotState](ctx, c, set, opGetSlotStates, struct{}{})
}

func serveGetSlotStates(_ context.Context, s *Set, _ struct{}) ([]SlotState, error) {
	return s.GetSlotStates(), nil
}

func serveGetSummary(_ context.Context, s *Set, _ struct{}) (clustermap.SetSummary, error) {
	return s.GetSummary(), nil
}

// GetSummary summarizes the locally applied state.
func (s *Set) GetSummary() clustermap.SetSummary {
	state := s.store.state.Load()
	summary := clustermap.SetSummary{
		Epoch:            state.Epoch,
		Run:              state.Run,
		SettingsRevision: state.settings.Revision,
		Leader:           s.group.GetLeader(),
		AppliedIndex:     s.store.GetAppliedIndex(),
		Walk:             s.GetWalkReport(),
	}
	for _, slots := range state.Slots {
		tally := s.store.counters.sumSlots(slots.Slots).Tally
		summary.Stored.Add(tally)
		if slots.Status == SlotSealed {
			summary.Sealed.Add(tally)
		}
	}
	return summary
}

// GetSlotStates returns the locally applied state of every slot, in slot order.
// The result must not be modified.
func (s *Set) GetSlotStates() []SlotState { return s.store.state.Load().Slots }

// GetUsage reads a set's input to the planner.
func (c *Client) GetUsage(ctx context.Context, set clustermap.SetID) (usage clustermap.SetUsage, err error) {
	reply, err := c.callSet(ctx, set, rpc.ClassBulk, opGetUsage, nil)
	if err != nil {
		return usage, err
	}
	r := codec.NewReader(reply)
	for range r.Count() {
		usage.Sealed = append(usage.Sealed, clustermap.SlotRange{First: clustermap.Slot(r.Uint16()), Last: clustermap.Slot(r.Uint16())})
	}
	for r.Len() > 0 {
		slot, counted := readSlotCounters(r)
		usage.Slots = append(usage.Slots, clustermap.SlotTally{Slot: slot, Tally: counted.Tally})
	}
	return usage, r.Err()
}

func serveGetUsage(_ context.Context, s *Set, _ []byte) ([]byte, error) {
	var sealed []clustermap.SlotRange
	for _, state := range s.GetSlotStates() {
		if state.Status == SlotSealed {
			sealed = append(sealed, state.Slots)
		}
	}
	reply := codec.AppendUvarint(nil, len(sealed))
	for _, slots := range sealed {
		reply = codec.AppendUint16(codec.AppendUint16(reply, uint16(slots.First)), uint16(slots.Last))
	}
	s.store.counters.visitSlots(getAllSlots(), func(slot clustermap.Slot, counted slotCounters) {
		reply = appendSlotCounters(reply, slot, &counted)
	})
	return reply, nil
}

// CheckEmpty returns why a set may not be retired. The reason is empty if the set
// owns no slot, has no open extent, and a scan finds no record. It uses no counter.
func (c *Client) CheckEmpty(ctx context.Context, set clustermap.SetID) (reason string, err error) {
	return callSetJSON[string](ctx, c, set, opCheckEmpty, struct{}{})
}

func serveCheckEmpty(_ context.Context, s *Set, _ struct{}) (reason string, err error) {
	err = s.store.readView(func(view *reader) error {
		reason = view.describeContent()
		return nil
	})
	return reason, err
}

func (r *reader) describeContent() (description string) {
	for _, state := range r.state.Slots {
		if state.Status == SlotOwned {
			return fmt.Sprintf("set %d owns slots %d-%d", r.store.set, state.Slots.First, state.Slots.Last)
		}
	}
	r.scanStored([]byte{0}, []byte{record.PartitionCount}, func(key record.Key, _ record.Value) bool {
		description = fmt.Sprintf("set %d stores a record of key %q in bucket %d", r.store.set, key.ObjectKey(), key.Bucket())
		return false
	})
	if open := r.listOpenExtents(); description == "" && len(open) > 0 {
		return fmt.Sprintf("set %d has %d open extents", r.store.set, len(open))
	}
	return description
}
