package archive

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/replica"
)

// listing is what the drives of one set hold.
type listing struct {
	answering      extent.MemberSet
	storingMembers map[block]extent.MemberSet
}

// chain is the newest readable checkpoint, and the log blocks that continue it.
type chain struct {
	parts, logs []block
	last        replica.Position
	// covered has every block of the lineage up to last, the newest first.
	covered []block
	// isTruncated means that the drives have blocks which follow an unreadable one. The loss then exceeds the parity,
	// or the archive was suspended.
	isTruncated bool
}

func (c chain) listBlocks() []block { return slices.Concat(c.parts, c.logs) }

func sumBlockBytes(blocks []block) (total int64) {
	for _, b := range blocks {
		total += int64(b.size)
	}
	return total
}

func (l listing) isReadable(b block) bool {
	return uint64(l.storingMembers[b].CountMembers()) >= b.dataShards
}

func (l listing) getHighestLineage() (highest uint64) {
	for b := range l.storingMembers {
		highest = max(highest, b.lineage)
	}
	return highest
}

// getMissingMembers returns the answering members that lack their piece of b.
func (l listing) getMissingMembers(b block) extent.MemberSet {
	return b.getMembers() & l.answering &^ l.storingMembers[b]
}

// listBlocks returns every block, the newest first. Of two attempts to write the same content, the more redundant is first.
func (l listing) listBlocks() []block {
	countSpare := func(b block) int { return l.storingMembers[b].CountMembers() - int(b.dataShards) }
	return slices.SortedFunc(maps.Keys(l.storingMembers), func(a, b block) int {
		if order := cmp.Or(cmp.Compare(b.lineage, a.lineage), cmp.Compare(b.lastIndex, a.lastIndex), countSpare(b)-countSpare(a)); order != 0 {
			return order
		}
		return strings.Compare(a.getPieceName(0), b.getPieceName(0))
	})
}

// findChain reports false if no checkpoint is readable.
func (l listing) findChain() (found chain, exists bool) {
	blocks := l.listBlocks()
	readable := slices.DeleteFunc(slices.Clone(blocks), func(b block) bool { return !l.isReadable(b) })
	if found.parts = findCheckpoint(readable); found.parts == nil {
		return chain{}, false
	}
	checkpoint := found.parts[0]
	found.last = replica.Position{Term: checkpoint.lastTerm, Index: checkpoint.lastIndex}
	logs := slices.DeleteFunc(readable, func(b block) bool { return !b.isLog() || b.lineage != checkpoint.lineage })
	slices.SortStableFunc(logs, func(a, b block) int { return cmp.Compare(a.afterIndex, b.afterIndex) })
	for _, b := range logs { // Two leaders may have written overlapping blocks.
		if b.afterIndex <= found.last.Index && found.last.Index < b.lastIndex {
			found.logs, found.last = append(found.logs, b), replica.Position{Term: b.lastTerm, Index: b.lastIndex}
		}
	}

	for _, b := range blocks {
		switch {
		case b.lineage == checkpoint.lineage && b.lastIndex <= found.last.Index:
			found.covered = append(found.covered, b)
		// A log block is written only after its predecessor has counted.
		case b.isLog() && (b.lineage > checkpoint.lineage || b.lineage == checkpoint.lineage && b.afterIndex > found.last.Index):
			found.isTruncated = true
		}
	}
	slices.SortFunc(found.covered, func(a, b block) int {
		return cmp.Or(cmp.Compare(b.lastIndex, a.lastIndex), cmp.Compare(b.time, a.time))
	})
	return found, true
}

// getRecoveryPoint returns a time that precedes every entry that the chain lacks. That of a leader whose clock was ahead
// would hide a loss, so it takes the newest block that is not from after now, or the Unix epoch.
func (c chain) getRecoveryPoint(now time.Time) time.Time {
	for _, b := range c.covered {
		if blockTime := time.UnixMilli(int64(b.time)); !blockTime.After(now.Add(maxClockDifference)) {
			return blockTime.UTC()
		}
	}
	return time.Unix(0, 0).UTC()
}

// findCheckpoint returns the parts of the first checkpoint in blocks that has all of them, or nil.
func findCheckpoint(blocks []block) []block {
	byPart := map[[2]uint64]block{}
	for _, b := range slices.Backward(blocks) {
		byPart[[2]uint64{b.checkpoint, b.part}] = b
	}
	for _, last := range blocks {
		var parts []block
		for part := range last.partCount {
			b, exists := byPart[[2]uint64{last.checkpoint, part}]
			if !exists || b.isLog() {
				break
			}
			if parts = append(parts, b); part+1 == last.partCount {
				return parts
			}
		}
	}
	return nil
}
