package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/wait"
)

// Freeing space waits for the archive, and the archive needs space. So a set whose drives or SSDs have none left for it
// suspends its archive, which lets it delete files and move its records away,
// and starts a new lineage once a checkpoint fits.

func (l *leader) suspendArchive(ctx context.Context, cause error) error {
	l.markTruncated(ctx)
	l.logger.Warn("suspending the catalog's archive, because it has no space", "cause", cause)
	return l.set.SuspendArchive(ctx)
}

// markTruncated makes a restore from the stored archive warn, if the drives take one empty block of a higher lineage.
func (l *leader) markTruncated(ctx context.Context) (isMarked bool) {
	stored, err := l.drives.listPieces(ctx)
	if found, exists := stored.findChain(); err != nil || !exists || found.isTruncated {
		return err == nil
	}
	return l.drives.writeBlock(ctx, block{lineage: stored.getHighestLineage() + 1}, encodeEntries(nil)) == nil
}

// waitUntilEnabled starts the archive if this node has a catalog-dir, once the set has format version 5.
// It resumes a suspended one when the drives have room, and at the earliest after resumeDelay.
func (l *leader) waitUntilEnabled(ctx context.Context, resumeDelay time.Duration) error {
	subject := fmt.Sprint("set ", l.set.ID())
	defer l.config.Faults.ClearReport(fault.ArchiveSuspended, subject)
	for startTime, isMarked := time.Now(), false; !l.set.HasArchive(); {
		isDue, delay := l.config.HasCatalogDirectory, time.Second
		if l.set.IsArchiveSuspended() {
			isMarked = isMarked || l.markTruncated(ctx)
			isDue, delay = time.Since(startTime) >= resumeDelay && l.hasRoomForCheckpoint(ctx), drivePollInterval
			l.config.Faults.SetReport(fault.Report{
				Kind: fault.ArchiveSuspended, Subject: subject, Set: uint32(l.set.ID()),
				Cause:  "the drives or SSDs have no room for the catalog's archive, so the set would not survive the loss of all its SSDs",
				Remedy: "delete data, or move it to another pool; the archive then resumes by itself. Until then, moves into the set and its remote deletes wait",
			})
		}
		// The entry fails until the upgrade, and while the set has too few voters.
		if !isDue || l.set.StartArchive(ctx) != nil {
			if err := wait.Sleep(ctx, delay); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// hasRoomForCheckpoint takes the database's size, and half as much for slack, for that of a checkpoint.
func (l *leader) hasRoomForCheckpoint(ctx context.Context) bool {
	if l.set.Group().GetVoterSpace().Level >= reserve.LevelFull {
		return false
	}
	var rooms []int64
	for _, state := range l.drives.pollDrives(ctx) {
		rooms = append(rooms, state.roomBytes)
	}
	slices.Sort(rooms)
	checkpointBytes := l.set.GetDatabaseBytes()*3/2 + minCheckpointLogBytes
	for skippedCount := range l.drives.parityShards + 1 {
		if dataShards := max(l.drives.dataShards-skippedCount, 1); rooms[skippedCount] >= checkpointBytes/int64(dataShards) {
			return true
		}
	}
	return false
}
