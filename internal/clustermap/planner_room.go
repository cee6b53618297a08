package clustermap

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dustin/go-humanize"
)

const (
	// catalogCopyCount is the room that a byte of a catalog needs, with the copy in its reserve. A decommission adds its margin.
	catalogCopyCount = 2
	// minRecordBytes is the least that a record takes with that copy. It applies to records that no table has yet.
	minRecordBytes = 200
)

// CatalogUsage describes a set's catalog.
type CatalogUsage struct {
	Bytes int64 // as in SetSummary.CatalogBytes
	// IsInCatalogDirectory means that each voter shares its filesystem with the other catalogs of its node.
	IsInCatalogDirectory bool
}

// limitByCatalogs returns space, with each set's available bytes lowered to those whose records its catalog has room for.
// It assumes the average record of the sets' slots for which isMoving holds, or of all if that is nil.
func (p *planner) limitByCatalogs(space map[SetID]SetSpace, isMoving func(SetID, Slot) bool) map[SetID]SetSpace {
	var storedBytes, catalogBytes float64
	for _, set := range slices.Sorted(maps.Keys(p.measured.Usage)) {
		var all, moving VersionCounts
		for _, counts := range p.measured.Usage[set].Slots {
			if all.Add(counts.VersionCounts); isMoving == nil || isMoving(set, counts.Slot) {
				moving.Add(counts.VersionCounts)
			}
		}
		versionBytes := catalogCopyCount * float64(p.measured.Catalogs[set].Bytes) / float64(max(all.Versions, 1))
		storedBytes += float64(moving.GetStoredBytes())
		catalogBytes += float64(moving.Versions) * max(versionBytes, minRecordBytes)
	}
	limited := maps.Clone(space)
	for set, sharerCount := range p.countCatalogSharers(space) {
		if availableBytes, isMeasured := p.measured.CatalogSpace[set]; isMeasured && catalogBytes > 0 {
			fittingBytes := float64(availableBytes) / float64(sharerCount) * storedBytes / catalogBytes
			limited[set] = SetSpace{space[set].CapacityBytes, int64(min(float64(space[set].AvailableBytes), fittingBytes))}
		}
	}
	return limited
}

// countCatalogSharers returns, for each set in space, the most of their catalogs that are on the filesystem of one of its voters.
func (p *planner) countCatalogSharers(space map[SetID]SetSpace) map[SetID]int {
	type catalogFilesystem struct {
		node  NodeID // of a catalog-dir
		drive filesystemKey
	}
	filesystems, catalogCounts := map[SetID][]catalogFilesystem{}, map[catalogFilesystem]int{}
	for set := range space {
		for _, voter := range p.m.GetVoters(set) {
			filesystem := catalogFilesystem{node: voter.Node}
			if !p.measured.Catalogs[set].IsInCatalogDirectory {
				filesystem = catalogFilesystem{drive: p.m.getFilesystemKey(p.m.GetDrive(voter.Drive), p.measured.Space)}
			}
			filesystems[set] = append(filesystems[set], filesystem)
			catalogCounts[filesystem]++
		}
	}
	sharerCounts := map[SetID]int{}
	for set, used := range filesystems {
		for _, filesystem := range used {
			sharerCounts[set] = max(sharerCounts[set], catalogCounts[filesystem])
		}
	}
	return sharerCounts
}

// checkRoom refuses the finished plan of a decommission unless its receivers have room for all that the run moves to them.
// A set that fills diverts its slots, so the sum decides, but no slot can be divided. driveSpace has the receivers.
func (p *planner) checkRoom(pools []PoolID, drained []SetID, driveSpace map[SetID]SetSpace) error {
	isMoving := func(set SetID, slot Slot) bool { return p.owners[slot] != set }
	receivers := p.limitByCatalogs(driveSpace, isMoving)
	allDrives := p.m.ComputeSetSpace(p.measured.Space)
	all := p.limitByCatalogs(allDrives, isMoving)
	gains, slotInflows := map[SetID]float64{}, make([]float64, SlotCount)
	for _, set := range p.sets {
		for _, counts := range p.listMovableSlots(set) {
			if owner, byteCount := p.owners[counts.Slot], float64(counts.GetStoredBytes()); owner != set {
				gains[owner], gains[set] = gains[owner]+byteCount, gains[set]-byteCount
				slotInflows[counts.Slot] += byteCount
			}
		}
	}
	var heldBytes, neededBytes, availableBytes float64
	var largestRoom float64 // on the drives: the largest slot has large bodies, not the average record
	for _, set := range p.sets {
		if space, isReceiver := receivers[set]; isReceiver {
			neededBytes, availableBytes = neededBytes+gains[set], availableBytes+float64(space.AvailableBytes)
			largestRoom = max(largestRoom, float64(driveSpace[set].AvailableBytes)+p.storedBytes[set])
		} else if slices.Contains(drained, set) {
			heldBytes += p.storedBytes[set]
		} else { // It gets what an earlier run has left, and diverts the rest.
			neededBytes += max(gains[set]-float64(all[set].AvailableBytes), 0)
			largestRoom = max(largestRoom, float64(allDrives[set].AvailableBytes)+p.storedBytes[set])
		}
	}
	formatBytes := func(byteCount float64) string { return humanize.IBytes(uint64(byteCount)) }
	subject, others, remedy := "%s does not fit: it holds %s", "the other pools have", "add a pool"
	if len(pools) > 1 {
		subject = "%s do not fit: they hold %s"
	}
	subject = fmt.Sprintf(subject, p.m.formatPoolNames(pools), formatBytes(heldBytes))
	if len(drained)+len(receivers) < len(p.sets) {
		others, remedy = "the pools of --to have", "name more pools, add one,"
	}
	if neededBytes > heldBytes {
		subject += fmt.Sprintf(", and the run also moves %s that other pools hold", formatBytes(neededBytes-heldBytes))
	}
	if requiredBytes := neededBytes * (1 + fullFraction); requiredBytes > availableBytes {
		return fmt.Errorf("%s, which needs %s of free space with a %.0f%% margin, and %s %s after parity, on their drives and in their "+
			"catalogs; %s or delete data first", subject, formatBytes(requiredBytes), 100*fullFraction, others, formatBytes(availableBytes), remedy)
	}
	if slotBytes := slices.Max(slotInflows); slotBytes > largestRoom {
		return fmt.Errorf("%s; %s of the versions must stay together, and no other set has room for that; add a pool with larger sets, "+
			"or delete data first", subject, formatBytes(slotBytes))
	}
	return nil
}
