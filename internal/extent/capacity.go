package extent

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

const (
	// stagingPenalty is how long a member whose SSD has refused or stalled a write gets no pieces.
	stagingPenalty = 5 * time.Second
)

// getShardLimit keeps shard files small on small drives. Compaction frees an extent only after it has copied all
// of its live bytes, and on a full drive it has half of the reserve for that. A quarter of that half is slack.
func (s *setClient) getShardLimit() int64 {
	for member := range s.health {
		if s.health[member].totalBytes.Load() == 0 {
			s.startProbe(uint8(member))
		}
	}
	return s.getReservedBytes() * 3 / 8
}

// getReservedBytes returns the smallest reserve of the drives that have answered a probe.
func (s *setClient) getReservedBytes() int64 {
	reservedBytes := int64(format.MaxReserveBytes)
	for member := range s.health {
		if totalBytes := s.health[member].totalBytes.Load(); totalBytes > 0 {
			reservedBytes = min(reservedBytes, format.GetReservedBytes(totalBytes))
		}
	}
	return reservedBytes
}

// getJournalFill returns the fill of the fullest member's journal.
func (s *setClient) getJournalFill() (fill protocol.JournalFill) {
	for member := range s.health {
		fill = max(fill, protocol.JournalFill(s.health[member].journalFill.Load()))
	}
	return fill
}

// getFillingMembers returns the members whose journals should be drained.
func (s *setClient) getFillingMembers() (members MemberSet) {
	for member := range s.health {
		if health := &s.health[member]; health.isJournalFilling.Load() ||
			protocol.JournalFill(health.journalFill.Load()) != protocol.JournalHasSpace {
			members.Add(member)
		}
	}
	return members
}

// canStage reports whether member is up, and its SSD has not refused or stalled a write lately.
func (s *setClient) canStage(member uint8) bool {
	if time.Now().UnixNano() < s.health[member].stagingRetryTime.Load() {
		s.startProbe(member)
		return false
	}
	return !s.isDown(member)
}

// hasStagingSpace reports whether member's drive and journal have room, and keeps probing it while they have not.
func (s *setClient) hasStagingSpace(member uint8) bool {
	if protocol.JournalFill(s.health[member].journalFill.Load()) == protocol.JournalFull {
		s.startProbe(member)
		return false
	}
	return s.isWritable(member)
}

// selectStagingMembers bypasses up to m members that lack room. Beyond that hasSpace
// is false, and it includes them: fewer members would each have to store more.
func (s *setClient) selectStagingMembers() (members []uint8, hasSpace bool) {
	working := slices.DeleteFunc(s.listMembers(), func(member uint8) bool { return !s.canStage(member) })
	members = slices.DeleteFunc(slices.Clone(working), func(member uint8) bool { return !s.hasStagingSpace(member) })
	switch {
	case len(working) <= s.parityShards:
		return s.listMembers(), false
	case len(members) < len(working) && !s.isWideEnough(len(members)):
		return working, false
	default:
		return members, true
	}
}

// hasEnoughJournals reports whether enough journals take new bodies, by this node's last requests and probes.
// Drives that are full do not count against that, because their set is reported as full.
func (s *setClient) hasEnoughJournals() bool {
	var workingCount, fullCount int
	for _, member := range s.listMembers() {
		if s.canStage(member) && !s.health[member].isSSDUnusable.Load() {
			workingCount++
			if s.isWritable(member) && !s.hasStagingSpace(member) {
				fullCount++
			}
		}
	}
	return workingCount > s.parityShards && (fullCount == 0 || s.isWideEnough(workingCount-fullCount))
}
