package base

import (
	"math/bits"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// MemberSet is a bit set of indexes into a set's members.
type MemberSet uint64

// NewMemberSet returns the set of members.
func NewMemberSet[T int | uint8](members []T) (set MemberSet) {
	for _, member := range members {
		set.Add(int(member))
	}
	return set
}

// Add inserts member.
func (s *MemberSet) Add(member int) { *s |= 1 << member }

// Remove deletes member.
func (s *MemberSet) Remove(member int) { *s &^= 1 << member }

// Contains reports whether member is in the set.
func (s MemberSet) Contains(member int) bool { return s&(1<<member) != 0 }

// CountMembers returns the size of the set.
func (s MemberSet) CountMembers() int { return bits.OnesCount64(uint64(s)) }

// ListMembers returns the members in ascending order.
func (s MemberSet) ListMembers() (members []int) {
	for member := range clustermap.MaxSetSize {
		if s.Contains(member) {
			members = append(members, member)
		}
	}
	return members
}

// RotateMembers returns a copy of members that starts at index count modulo their number.
func RotateMembers(members []uint8, count int) []uint8 {
	count %= max(len(members), 1)
	return slices.Concat(members[count:], members[:count])
}

// MoveMembersLast returns a copy of members in which those of last follow all others. The order is otherwise kept.
func MoveMembersLast(members []uint8, last MemberSet) []uint8 {
	ordered := make([]uint8, 0, len(members))
	for _, isLast := range []bool{false, true} {
		for _, member := range members {
			if last.Contains(int(member)) == isLast {
				ordered = append(ordered, member)
			}
		}
	}
	return ordered
}
