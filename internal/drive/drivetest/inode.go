package drivetest

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit in which a power loss tears writes.
const sectorBytes = 512

// inode is a file or a directory. It holds its visible state, its durable state
// and the unsynced changes that lead from the second to the first.
type inode struct {
	linkCount int

	data, durableData content
	writes            []write
	preallocatedBytes int
	badOffsets        []int // of the blocks that cannot be read until they are written

	entries, durableEntries map[string]*inode // nil for a file
	// Each element is one atomic change of entries. A nil inode removes the name.
	entryChanges []map[string]*inode
}

// write truncates the file to offset if data is nil.
type write struct {
	offset int
	data   []byte
}

func (w write) applyTo(target *content) {
	if w.data == nil {
		target.resize(w.offset)
	} else {
		target.writeAt(w.data, w.offset)
	}
}

// applyTornTo applies a random subset of the write's sectors.
func (w write) applyTornTo(target *content, random *rand.Rand) {
	for len(w.data) > 0 {
		count := min(len(w.data), sectorBytes-w.offset%sectorBytes)
		if random.IntN(2) == 0 {
			target.writeAt(w.data[:count], w.offset)
		}
		w = write{w.offset + count, w.data[count:]}
	}
}

func (n *inode) getUsedBytes() int64 { return int64(max(n.data.size, n.preallocatedBytes)) }

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func applyEntryChange(entries, change map[string]*inode) {
	for name, child := range change {
		if child == nil {
			delete(entries, name)
		} else {
			entries[name] = child
		}
	}
}

func (n *inode) syncChanges() {
	for _, unsynced := range n.writes {
		unsynced.applyTo(&n.durableData)
	}
	for _, change := range n.entryChanges {
		applyEntryChange(n.durableEntries, change)
	}
	n.writes, n.entryChanges = nil, nil
}

func (n *inode) syncTree() {
	n.syncChanges()
	for _, child := range n.entries {
		child.syncTree()
	}
}

// cloneAfterCrash returns the durable state plus, unless random is nil, a random
// part of the unsynced changes. clones preserves hard links.
func (n *inode) cloneAfterCrash(random *rand.Rand, clones map[*inode]*inode) *inode {
	if clone := clones[n]; clone != nil {
		clone.linkCount++
		return clone
	}
	clone := &inode{linkCount: 1, data: n.durableData.clone(), entries: maps.Clone(n.durableEntries)}
	clones[n], clone.preallocatedBytes = clone, n.preallocatedBytes
	if random != nil {
		for _, unsynced := range n.writes {
			switch random.IntN(3) {
			case 0:
				unsynced.applyTo(&clone.data)
			case 1:
				unsynced.applyTornTo(&clone.data, random)
			}
		}
		for _, change := range n.entryChanges[:random.IntN(len(n.entryChanges)+1)] {
			applyEntryChange(clone.entries, change)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(clone.entries)) {
		clone.entries[name] = clone.entries[name].cloneAfterCrash(random, clones)
	}
	clone.durableData, clone.durableEntries = clone.data.clone(), maps.Clone(clone.entries)
	return clone
}
