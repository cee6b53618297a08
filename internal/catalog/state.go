package catalog

import (
	"slices"
	"sort"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// setState is the rarely changing part of a set's state. A published value is immutable.
type setState struct {
	Epoch clustermap.Epoch
	Run   clustermap.RunID // zero while no run is active
	Slots slotTable

	settings *setSettings
	// committed is non-nil while the batch that produced this state is being
	// written, and is closed afterwards.
	committed chan struct{}
}

// setSettings is the part of the cluster settings that decides key operations.
// It holds no secrets.
type setSettings struct {
	Revision        uint64
	Buckets         map[clustermap.BucketID]bucketSettings
	AccessKeys      map[string]bool
	TransitionTiers []string
}

type bucketSettings struct {
	Versioning clustermap.Versioning
	Frozen     bool
	ObjectLock clustermap.ObjectLock
}

func newSetSettings(settings *clustermap.Settings) *setSettings {
	result := &setSettings{settings.Revision, map[clustermap.BucketID]bucketSettings{}, map[string]bool{}, listTransitionTiers(settings)}
	for _, bucket := range settings.Buckets {
		result.Buckets[bucket.ID] = bucketSettings{bucket.Versioning, bucket.Frozen, bucket.ObjectLock}
	}
	for id := range settings.Keys {
		result.AccessKeys[id] = true
	}
	return result
}

// slotTable is sorted, covers every slot and is never modified in place.
type slotTable []SlotState

func getAllSlots() clustermap.SlotRange { return clustermap.SlotRange{Last: clustermap.SlotCount - 1} }

func (t slotTable) findIndex(slot clustermap.Slot) int {
	return sort.Search(len(t), func(i int) bool { return t[i].Slots.Last >= slot })
}

// getState returns the entry that contains slot.
func (t slotTable) getState(slot clustermap.Slot) *SlotState { return &t[t.findIndex(slot)] }

// getStates returns the entries that overlap slots, clipped to slots.
func (t slotTable) getStates(slots clustermap.SlotRange) []SlotState {
	states := slices.Clone(t[t.findIndex(slots.First) : t.findIndex(slots.Last)+1])
	states[0].Slots.First = slots.First
	states[len(states)-1].Slots.Last = slots.Last
	return states
}

// updateStates returns a table in which update has changed each entry of getStates(slots).
func (t slotTable) updateStates(slots clustermap.SlotRange, update func(*SlotState)) slotTable {
	var states []SlotState
	if slots.First > 0 {
		states = t.getStates(clustermap.SlotRange{Last: slots.First - 1})
	}
	for _, state := range t.getStates(slots) {
		update(&state)
		states = append(states, state)
	}
	if last := getAllSlots().Last; slots.Last < last {
		states = append(states, t.getStates(clustermap.SlotRange{First: slots.Last + 1, Last: last})...)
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

// isEquivalent compares everything except the slot ranges.
func (s *SlotState) isEquivalent(other *SlotState) bool {
	return s.Status == other.Status && s.Epoch == other.Epoch && slices.Equal(s.Sources, other.Sources)
}
