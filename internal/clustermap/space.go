package clustermap

import (
	"cmp"
	"math"
	"slices"
)

const (
	// recordBytes is the approximate cost of one version's replicated catalog record.
	recordBytes = 256
	// fullFraction is the free fraction below which a set diverts its slots while no run is active.
	fullFraction = 0.05
	// A drive with less than fullDriveBytes refuses a large stripe's cells, and writers go around it.
	fullDriveBytes = 4 << 20
)

// GetStoredBytes returns the bytes of the bodies and records, without parity.
func (t VersionCounts) GetStoredBytes() int64 { return t.Bytes + t.Versions*recordBytes }

// DriveSpace is a recent measurement of the filesystem that holds a drive.
type DriveSpace struct {
	TotalBytes, AvailableBytes int64
	FilesystemID               uint64 // zero if unknown
	IsFailed                   bool   // writers go around the drive, whose sizes are unknown
}

// SetSpace is a set's space in usable bytes, which exclude parity.
type SetSpace struct{ CapacityBytes, AvailableBytes int64 }

// GetFreeFraction returns the available part of the capacity, from 0 to 1.
func (s SetSpace) GetFreeFraction() float64 {
	return float64(s.AvailableBytes) / float64(max(s.CapacityBytes, 1))
}

// IsNearlyFull reports whether the set should take no more writes if another set can.
func (s SetSpace) IsNearlyFull() bool { return s.GetFreeFraction() < fullFraction }

// IsFull reports whether no set that may take writes has room for a few ordinary bodies.
func (m *Map) IsFull(space map[DriveID]DriveSpace) bool {
	const minAvailableBytes = 32 << 20
	for set, candidate := range m.ComputeSetSpace(space) {
		if m.GetSetPool(set).AcceptsSlots() && (candidate.AvailableBytes >= minAvailableBytes ||
			!candidate.IsNearlyFull()) {
			return false
		}
	}
	return true
}

// filesystemKey identifies a filesystem in the cluster.
type filesystemKey struct {
	host string
	id   uint64
}

// getFilesystemKey prefers the measurement, because a drive's directory can move to another filesystem.
func (m *Map) getFilesystemKey(drive *Drive, space map[DriveID]DriveSpace) filesystemKey {
	return filesystemKey{host: getHost(m.GetNode(drive.Node).Address),
		id: cmp.Or(space[drive.ID].FilesystemID, drive.FilesystemID)}
}

// ComputeSetSpace returns the space of every live set. Drives that share a
// filesystem get equal parts of it. Every member stores the same amount, so the
// smallest member decides, unless writers already go around it. They go around failed and evicted members too.
// A drive without a measurement counts as empty.
func (m *Map) ComputeSetSpace(space map[DriveID]DriveSpace) map[SetID]SetSpace {
	return m.computeSpaceOfSets(m.ListLiveSets(), space, nil)
}

// computeSpaceOfSets divides the filesystems among sets only, after adding
// freedBytes to their available bytes.
func (m *Map) computeSpaceOfSets(
	sets []SetID, space map[DriveID]DriveSpace, freedBytes map[filesystemKey]int64,
) map[SetID]SetSpace {
	driveCounts := map[filesystemKey]int64{}
	for _, id := range sets {
		for _, member := range m.GetSet(id).Members {
			driveCounts[m.getFilesystemKey(m.GetDrive(member.Drive), space)]++
		}
	}
	result := make(map[SetID]SetSpace, len(sets))
	for _, id := range sets {
		capacity := int64(math.MaxInt64)
		var available []int64
		pool, lostCount := m.GetSetPool(id), 0
		for _, member := range m.GetSet(id).Members {
			drive := m.GetDrive(member.Drive)
			measured, isMeasured := space[drive.ID]
			isLost := measured.IsFailed || m.GetNode(drive.Node).Evicted
			if !isMeasured || isLost {
				measured = DriveSpace{TotalBytes: drive.TotalBytes, AvailableBytes: drive.TotalBytes}
			}
			key := m.getFilesystemKey(drive, space)
			capacity = min(capacity, measured.TotalBytes/driveCounts[key])
			// A set that has lost more members is unavailable, and not full.
			if isLost && lostCount < pool.getMaxSkippedMembers() {
				available, lostCount = append(available, 0), lostCount+1
			} else {
				available = append(available, (measured.AvailableBytes+freedBytes[key])/driveCounts[key])
			}
		}
		result[id] = SetSpace{CapacityBytes: capacity * int64(pool.DataShards),
			AvailableBytes: pool.sumWritableBytes(available)}
	}
	return result
}

// getMaxSkippedMembers returns how many members of a set writers can go around.
func (p *Pool) getMaxSkippedMembers() int { return min(p.ParityShards, p.DataShards-1) }

// sumWritableBytes returns the bodies that fit before a further member of a set is full.
// Each member that writers go around costs one data shard.
func (p *Pool) sumWritableBytes(availableBytes []int64) int64 {
	slices.Sort(availableBytes)
	fullCount := 0
	for fullCount < p.getMaxSkippedMembers() && availableBytes[fullCount] < fullDriveBytes {
		fullCount++
	}
	return availableBytes[fullCount] * int64(p.DataShards-fullCount)
}

// computeSpaceAfterDrain returns the space of the receiving sets, counting the
// bytes that the draining pool frees on filesystems that it shares with them.
func (m *Map) computeSpaceAfterDrain(
	receivers, drained []SetID, storedBytes map[SetID]float64, space map[DriveID]DriveSpace,
) map[SetID]SetSpace {
	freedBytes := map[filesystemKey]int64{}
	for _, id := range drained {
		for _, member := range m.GetSet(id).Members {
			freedBytes[m.getFilesystemKey(m.GetDrive(member.Drive),
				space)] += int64(storedBytes[id]) / int64(m.GetSetPool(id).DataShards)
		}
	}
	return m.computeSpaceOfSets(receivers, space, freedBytes)
}
