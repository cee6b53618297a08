package clustermap

import (
	"sort"

	"github.com/zeebo/xxh3"
)

// HashSlot returns the slot of a key.
func (m *Map) HashSlot(bucket BucketID, key string) Slot {
	return Slot(xxh3.HashStringSeed(key, m.SlotHashKey+uint64(bucket)*0x9e3779b97f4a7c15) >> 48)
}

// GetAssignment returns the assignment that contains slot.
func (m *Map) GetAssignment(slot Slot) Assignment {
	return m.Assignments[sort.Search(len(m.Assignments), func(i int) bool {
		return m.Assignments[i].Slots.Last >= slot
	})]
}

// GetNode returns the node with the given ID, or nil.
func (m *Map) GetNode(id NodeID) *Node {
	return findByID(m.Nodes, id, func(node *Node) NodeID { return node.ID })
}

// GetPool returns the pool with the given ID, or nil.
func (m *Map) GetPool(id PoolID) *Pool {
	return findByID(m.Pools, id, func(pool *Pool) PoolID { return pool.ID })
}

// GetSet returns the set with the given ID, or nil.
func (m *Map) GetSet(id SetID) *Set {
	return findByID(m.Sets, id, func(set *Set) SetID { return set.ID })
}

func findByID[T any, ID ~uint32](sorted []T, id ID, getID func(*T) ID) *T {
	index := sort.Search(len(sorted), func(i int) bool { return getID(&sorted[i]) >= id })
	if index == len(sorted) || getID(&sorted[index]) != id {
		return nil
	}
	return &sorted[index]
}
