package members

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

const (
	// StagingPenalty is how long a member whose SSD has refused or stalled a write gets no pieces.
	StagingPenalty = 5 * time.Second
)

// GetShardLimit keeps shard files small on small drives. Compaction frees an extent only after it has copied all
// of its live bytes, and on a full drive it has half of the reserve for that. A quarter of that half is slack.
func (s *Set) GetShardLimit() int64 {
	for member := range s.health {
		if s.health[member].totalBytes.Load() == 0 {
			s.StartProbe(uint8(member))
		}
	}
	return s.GetReservedBytes() * 3 / 8
}

// GetReservedBytes returns the smallest reserve of the drives that have answered a probe.
func (s *Set) GetReservedBytes() int64 {
	reservedBytes := int64(format.MaxReserveBytes)
	for member := range s.health {
		if totalBytes := s.health[member].totalBytes.Load(); totalBytes > 0 {
			reservedBytes = min(reservedBytes, format.GetReservedBytes(totalBytes))
		}
	}
	return reservedBytes
}

// GetJournalFill returns the fill of the fullest member's journal.
func (s *Set) GetJournalFill() (fill protocol.JournalFill) {
	for member := range s.health {
		fill = max(fill, protocol.JournalFill(s.health[member].journalFill.Load()))
	}
	return fill
}

// GetFillingMembers returns the members whose journals should be drained.
func (s *Set) GetFillingMembers() (members base.MemberSet) {
	for member := range s.health {
		if health := &s.health[member]; health.isJournalFilling.Load() ||
			protocol.JournalFill(health.journalFill.Load()) != protocol.JournalHasSpace {
			members.Add(member)
		}
	}
	return members
}

// CanStage reports whether member is up, and its SSD has not refused or stalled a write lately.
func (s *Set) CanStage(member uint8) bool {
	if time.Now().Before(s.health[member].stagingRetryTime.Load()) {
		s.StartProbe(member)
		return false
	}
	return !s.IsDown(member)
}

// HasStagingSpace reports whether member's drive and journal have room, and keeps probing it while they have not.
func (s *Set) HasStagingSpace(member uint8) bool {
	if protocol.JournalFill(s.health[member].journalFill.Load()) == protocol.JournalFull {
		s.StartProbe(member)
		return false
	}
	return s.IsWritable(member)
}

// SelectStagingMembers bypasses up to m members that lack room. Beyond that hasSpace
// is false, and it includes them: fewer members would each have to store more.
func (s *Set) SelectStagingMembers() (members []uint8, hasSpace bool) {
	working := slices.DeleteFunc(s.ListMembers(), func(member uint8) bool { return !s.CanStage(member) })
	members = slices.DeleteFunc(slices.Clone(working), func(member uint8) bool { return !s.HasStagingSpace(member) })
	switch {
	case len(working) <= s.ParityShards:
		if responsive := slices.DeleteFunc(s.ListMembers(), s.IsUnresponsive); s.isWideEnough(len(responsive)) {
			return responsive, false // Their penalties may have outlasted the cause.
		}
		return s.ListMembers(), false
	case len(members) < len(working) && !s.isWideEnough(len(members)):
		return working, false
	default:
		return members, true
	}
}

// HasEnoughJournals reports whether enough journals take new bodies, by this node's last requests and probes.
// Drives that are full do not count against that, because their set is reported as full.
func (s *Set) HasEnoughJournals() bool {
	var workingCount, fullCount int
	for _, member := range s.ListMembers() {
		if s.CanStage(member) && !s.health[member].isSSDUnusable.Load() {
			workingCount++
			if s.IsWritable(member) && !s.HasStagingSpace(member) {
				fullCount++
			}
		}
	}
	return workingCount > s.ParityShards && (fullCount == 0 || s.isWideEnough(workingCount-fullCount))
}
