package clustermap

import (
	"cmp"
	"math"
)

const (
	// recordBytes is the approximate cost of one version's replicated catalog record.
	recordBytes = 256
	// fullFraction is the free fraction below which a set hands its slots to other sets.
	fullFraction = 0.05
)

// GetStoredBytes returns the bytes of the bodies and records, without parity.
func (t Tally) GetStoredBytes() int64 { return t.Bytes + t.Versions*recordBytes }

// DriveSpace is a recent measurement of the filesystem that holds a drive.
type DriveSpace struct {
	TotalBytes, AvailableBytes int64
	FilesystemID               uint64 // zero if unknown
}

// SetSpace is a set's space in usable bytes, which exclude parity.
type SetSpace struct{ CapacityBytes, AvailableBytes int64 }

// GetFreeFraction returns the available part of the capacity, from 0 to 1.
func (s SetSpace) GetFreeFraction() float64 {
	return float64(s.AvailableBytes) / float64(max(s.CapacityBytes, 1))
}

// IsNearlyFull reports whether the set should take no more writes if another set can.
func (s SetSpace) IsNearlyFull() bool { return s.GetFreeFraction() < fullFraction }

// CanRelieve reports whether the set has enough room to take the slots of a nearly full set.
func (s SetSpace) CanRelieve(full SetSpace) bool {
	return s.GetFreeFraction() > 2*full.GetFreeFraction()+0.01
}

// IsFull reports whether no set that may take writes has room for a few ordinary bodies.
func (m *Map) IsFull(space map[DriveID]DriveSpace) bool {
	const minAvailableBytes = 32 << 20
	for set, candidate := range m.ComputeSetSpace(space) {
		if m.GetSetPool(set).AcceptsSlots() && (candidate.AvailableBytes >= minAvailableBytes || !candidate.IsNearlyFull()) {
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
	return filesystemKey{host: getHost(m.GetNode(drive.Node).Address), id: cmp.Or(space[drive.ID].FilesystemID, drive.FilesystemID)}
}

// ComputeSetSpace returns the space of every live set. Drives that share a
// filesystem get equal parts of it. Every member stores the same amount, so the
// smallest member decides. A drive without a measurement counts as empty.
func (m *Map) ComputeSetSpace(space map[DriveID]DriveSpace) map[SetID]SetSpace {
	return m.computeSpaceOfSets(m.ListLiveSets(), space, nil)
}

// computeSpaceOfSets divides the filesystems among sets only, after adding
// freedBytes to their available bytes.
func (m *Map) computeSpaceOfSets(sets []SetID, space map[DriveID]DriveSpace, freedBytes map[filesystemKey]int64) map[SetID]SetSpace {
	driveCounts := map[filesystemKey]int64{}
	for _, id := range sets {
		for _, member := range m.GetSet(id).Members {
			driveCounts[m.getFilesystemKey(m.GetDrive(member.Drive), space)]++
		}
	}
	result := make(map[SetID]SetSpace, len(sets))
	for _, id := range sets {
		capacity, available := int64(math.MaxInt64), int64(math.MaxInt64)
		for _, member := range m.GetSet(id).Members {
			drive := m.GetDrive(member.Drive)
			measured, isMeasured := space[drive.ID]
			if !isMeasured {
				measured = DriveSpace{TotalBytes: drive.TotalBytes, AvailableBytes: drive.TotalBytes}
			}
			key := m.getFilesystemKey(drive, space)
			capacity = min(capacity, measured.TotalBytes/driveCounts[key])
			available = min(available, (measured.AvailableBytes+freedBytes[key])/driveCounts[key])
		}
		dataShards := int64(m.GetSetPool(id).DataShards)
		result[id] = SetSpace{CapacityBytes: capacity * dataShards, AvailableBytes: available * dataShards}
	}
	return result
}

// computeSpaceAfterDrain returns the space of the receiving sets, counting the
// bytes that the draining pool frees on filesystems that it shares with them.
func (m *Map) computeSpaceAfterDrain(receivers []SetID, pool *Pool, storedBytes map[SetID]float64, space map[DriveID]DriveSpace) map[SetID]SetSpace {
	freedBytes := map[filesystemKey]int64{}
	for _, id := range m.ListPoolSets(pool.ID) {
		for _, member := range m.GetSet(id).Members {
			freedBytes[m.getFilesystemKey(m.GetDrive(member.Drive), space)] += int64(storedBytes[id]) / int64(pool.DataShards)
		}
	}
	return m.computeSpaceOfSets(receivers, space, freedBytes)
}
