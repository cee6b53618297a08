package catalog

import (
	"slices"
	"sort"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// HasSources reports whether any owned slot has a source.
func (t SlotTable) HasSources() bool {
	return slices.ContainsFunc(t, func(state SlotState) bool {
		return state.Status == SlotOwned && len(state.Sources) > 0
	})
}

// ComputeShare returns the fraction of all slots that have the given status.
func (t SlotTable) ComputeShare(status SlotStatus) (share float64) {
	for _, state := range t {
		if state.Status == status {
			share += float64(state.Slots.Len()) / clustermap.SlotCount
		}
	}
	return share
}

// IsAtRest reports whether the set owns the slots and no other set holds their records.
func (s *SlotState) IsAtRest() bool { return s.Status == SlotOwned && len(s.Sources) == 0 }

// SlotTable is sorted, covers every slot and is never modified in place.
type SlotTable []SlotState

// GetAllSlots returns the range of every slot.
func GetAllSlots() clustermap.SlotRange { return clustermap.SlotRange{Last: clustermap.SlotCount - 1} }

func (t SlotTable) findIndex(slot clustermap.Slot) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Slots.Last >= slot })
}

// GetState returns the entry that contains slot.
func (t SlotTable) GetState(slot clustermap.Slot) *SlotState { return &t[t.findIndex(slot)] }

// GetStates returns the entries that overlap slots, clipped to slots.
func (t SlotTable) GetStates(slots clustermap.SlotRange) []SlotState {
	states := slices.Clone(t[t.findIndex(slots.First) : t.findIndex(slots.Last)+1])
	states[0].Slots.First = slots.First
	states[len(states)-1].Slots.Last = slots.Last
	return states
}

// UpdateStates returns a table in which update has changed each entry of GetStates(slots).
func (t SlotTable) UpdateStates(slots clustermap.SlotRange, update func(*SlotState)) SlotTable {
	var states []SlotState
	if slots.First > 0 {
		states = t.GetStates(clustermap.SlotRange{Last: slots.First - 1})
	}
	for _, state := range t.GetStates(slots) {
		update(&state)
		states = append(states, state)
	}
	if last := GetAllSlots().Last; slots.Last < last {
		states = append(states, t.GetStates(clustermap.SlotRange{First: slots.Last + 1, Last: last})...)
	}
	coalesced := states[:1]
	for _, state := range states[1:] {
		if previous := &coalesced[len(coalesced)-1]; previous.isEquivalent(&state) {
			previous.Slots.Last = state.Slots.Last
		} else {
			coalesced = append(coalesced, state)
		}
	}
	return coalesced
}

// MarkDivertedSlots returns the table as a run sees it, in which the sealed ones among kept count as owned.
func (t SlotTable) MarkDivertedSlots(kept []clustermap.SlotRange) SlotTable {
	for _, slots := range kept {
		t = t.UpdateStates(slots, func(state *SlotState) {
			if state.Status == SlotSealed {
				state.Status = SlotOwned
			}
		})
	}
	return t
}

// isEquivalent compares everything except the slot ranges.
func (s *SlotState) isEquivalent(other *SlotState) bool {
	return s.Status == other.Status && s.Epoch == other.Epoch && slices.Equal(s.Sources, other.Sources) &&
		slices.Equal(s.RetrySources, other.RetrySources)
}
