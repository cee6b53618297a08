package reserve

import (
	"cmp"
	"slices"
)

// Level says what a service may still write. Higher levels have less space.
type Level uint8

// The levels.
const (
	// LevelNormal admits everything.
	LevelNormal Level = iota
	// LevelLow admits everything, but the filesystem is close to LevelFull.
	LevelLow
	// LevelFull refuses new data. Only the reserve and its margin are left.
	LevelFull
	// LevelCritical admits only what frees space, now or later. Half of the reserve is gone, or the room for a copy.
	LevelCritical
	// LevelDepleted admits only what adds no byte. Half of what LevelCritical left is gone.
	LevelDepleted
	// LevelExhausted refuses every client write. The rest is for restarts and elections.
	LevelExhausted
)

// Space is the result of one measurement. The zero value refuses nothing.
type Space struct {
	Level Level
	// AvailableBytes is the room for new data above the reserve, rounded up to a MiB.
	// So zero means that the filesystem is full, or not measured yet.
	AvailableBytes int64
	// HasBacklog means that writes and deletes must slow down, or their compaction will not fit.
	HasBacklog bool
}

const (
	levelBits = 3
	// backlogBit is shifted out when AvailableBytes is decoded, so builds without HasBacklog ignore it.
	backlogBit = 1 << 63
	// depletedBit is shifted out likewise, so builds without LevelDepleted read LevelCritical.
	depletedBit = 1 << 62
)

// Encode packs s into one integer.
func (s Space) Encode() uint64 {
	encoded := uint64((s.AvailableBytes+1<<20-1)>>20)<<levelBits | uint64(min(s.Level, LevelCritical))
	switch s.Level {
	case LevelDepleted:
		encoded |= depletedBit
	case LevelExhausted:
		encoded++
	}
	if s.HasBacklog {
		encoded |= backlogBit
	}
	return encoded
}

// DecodeSpace reads what Space.Encode returned.
func DecodeSpace(encoded uint64) Space {
	level := Level(encoded % (1 << levelBits))
	if level > LevelCritical {
		level = LevelExhausted
	} else if encoded&depletedBit != 0 {
		level = LevelDepleted
	}
	return Space{level, int64(encoded>>levelBits) << 20, encoded&backlogBit != 0}
}

// CombineVoters returns the space of a group from that of its live voters, which it sorts.
//
// Voters store the same records, so they fill together, and one full voter makes the group
// full: writing on would only lose one voter after another. But if a quorum has ample space,
// the others were filled from outside, and the group writes around them as around dead ones.
func CombineVoters(voters []Space, quorum int) Space {
	slices.SortFunc(voters, func(a, b Space) int {
		return cmp.Or(cmp.Compare(a.Level, b.Level), cmp.Compare(b.AvailableBytes, a.AvailableBytes))
	})
	worstOfQuorum, worst := voters[min(quorum, len(voters))-1], voters[len(voters)-1]
	if worstOfQuorum.Level == LevelNormal && worst.Level >= LevelFull {
		return worstOfQuorum
	}
	hasBacklog := worstOfQuorum.Level > LevelNormal && slices.ContainsFunc(voters, func(s Space) bool { return s.HasBacklog })
	return Space{max(worstOfQuorum.Level, min(worst.Level, LevelFull)), worst.AvailableBytes, hasBacklog}
}
