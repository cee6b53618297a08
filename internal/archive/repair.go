package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/wait"
)

// runRepairs rebuilds the pieces of a drive that has restarted, was replaced or has found a corrupt one.
func (l *leader) runRepairs(ctx context.Context) {
	var repaired []uint64
	var repairTime time.Time
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, drivePollInterval) == nil {
		var revisions []uint64
		hardDiskCount := 0
		for _, state := range l.drives.pollDrives(ctx) {
			if revisions = append(revisions, state.revision); state.isHardDisk {
				hardDiskCount++
			}
		}
		l.hasHardDisks.Store(2*hardDiskCount >= len(revisions))
		if l.needsRepair.Swap(false) {
			repaired = nil
		}
		if l.getTail().lineage == 0 || slices.Equal(revisions, repaired) && time.Since(repairTime) < listingInterval {
			continue
		}
		if _, err := l.repairChain(ctx, nil); err == nil {
			repaired, repairTime = revisions, time.Now()
		} else if ctx.Err() == nil {
			l.logger.Info("cannot repair the archive yet", "error", err)
		}
	}
}

// repairChain returns the number of rebuilt pieces. corrupt has those that a drive lists but cannot read.
func (l *leader) repairChain(ctx context.Context, corrupt map[block]extent.MemberSet) (rebuiltCount int, err error) {
	before := l.getTail()
	stored, err := l.drives.listPieces(ctx)
	if err != nil {
		return 0, err
	}
	for b, members := range corrupt {
		stored.storingMembers[b] &^= members
	}
	if before.lineage != 0 && stored.getHighestLineage() > before.lineage {
		l.updateTail(func(t *tail) {
			if t.lineage == before.lineage { // Otherwise this leader has begun the higher one.
				*t = tail{} // The next write loads it again, and supersedes that lineage.
			}
		})
		return 0, errors.New("the drives have a higher lineage than the archive's end")
	}
	found, exists := stored.findChain()
	if before.lineage != 0 && (!exists || found.parts[0].lineage < before.lineage || found.last.Index < before.last.Index) {
		l.logger.Warn("the archive has lost more pieces than its parity, so it needs a checkpoint")
		l.isDamaged.Store(true)
		return 0, nil
	}
	var unwritable extent.MemberSet
	for _, b := range found.listBlocks() {
		if b.isLog() && b.lastIndex > before.last.Index {
			break // It may be in flight.
		}
		failed, err := l.rebuildBlock(ctx, stored, b)
		if err != nil {
			return rebuiltCount, err
		}
		rebuiltCount += (stored.getMissingMembers(b) &^ failed).CountMembers()
		unwritable, stored.answering = unwritable|failed, stored.answering&^failed
	}
	if unwritable != 0 {
		return rebuiltCount, errors.New("a drive has not taken its pieces")
	}
	return rebuiltCount, nil
}

// rebuildBlock gives the answering members their pieces of b. One that takes none counts as a failed drive.
func (l *leader) rebuildBlock(ctx context.Context, stored listing, b block) (failed extent.MemberSet, err error) {
	missing := stored.getMissingMembers(b)
	if missing == 0 {
		return 0, nil
	}
	request := rebuildRequest{Piece: b.getPieceName(missing.ListMembers()[0]), StoringMembers: stored.storingMembers[b], Missing: missing}
	return callWriter[extent.MemberSet](ctx, l, methodRebuild, logTimeout, request)
}

// ListIncompleteMembers returns the members that may lack pieces of the archive, and has those rebuilt.
// It waits for onlineCount members. It returns none unless this node leads the set and the set has an archive.
func (s *Service) ListIncompleteMembers(ctx context.Context, set clustermap.SetID, onlineCount int) (incomplete extent.MemberSet) {
	running, exists := s.leaders.Load(set)
	if !exists {
		return 0
	}
	l := running.(*leader)
	before := l.getTail()
	stored, err := l.drives.listPiecesOf(ctx, onlineCount)
	if err != nil {
		return ^extent.MemberSet(0)
	}
	found, _ := stored.findChain()
	for _, b := range found.listBlocks() {
		if b.isLog() && b.lastIndex > before.last.Index {
			break // It may be in flight.
		}
		incomplete |= stored.getMissingMembers(b)
	}
	if incomplete != 0 {
		l.needsRepair.Store(true)
	}
	return incomplete | ^stored.answering
}

// ScrubSet has each drive check its pieces of the archive, and rebuilds the corrupt and missing ones.
// It does nothing unless this node leads the set and the set has an archive.
func (s *Service) ScrubSet(ctx context.Context, set clustermap.SetID) (corruptCount, rebuiltCount int, err error) {
	running, exists := s.leaders.Load(set)
	if !exists {
		return 0, 0, nil
	}
	l := running.(*leader)
	stored, err := l.drives.listPieces(ctx)
	if err != nil {
		return 0, 0, err
	}
	found, _ := stored.findChain()
	var mutex sync.Mutex
	corrupt := map[block]extent.MemberSet{}
	_, verifyErr := runOnMembers(stored.answering, func(member int) error {
		for _, b := range found.listBlocks() {
			if !stored.storingMembers[b].Contains(member) {
				continue
			}
			name := codec.AppendString(nil, b.getPieceName(member))
			if _, err := l.drives.callMember(admission.WithClass(ctx, admission.ClassScrub), member, logTimeout, methodVerify, name); errors.Is(err, errNoPiece) {
				mutex.Lock()
				corrupt[b] |= extent.NewMemberSet([]int{member})
				mutex.Unlock()
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	// A checkpoint may have deleted the blocks meanwhile.
	if stored, err = l.drives.listPieces(ctx); err != nil {
		return 0, 0, err
	}
	found, _ = stored.findChain()
	for _, b := range found.listBlocks() {
		corruptCount += corrupt[b].CountMembers()
	}
	rebuiltCount, err = l.repairChain(ctx, corrupt)
	if err == nil { // runRepairs may have rebuilt some first.
		corruptCount = max(corruptCount, rebuiltCount)
		rebuiltCount = corruptCount
	}
	return corruptCount, min(rebuiltCount, corruptCount), errors.Join(verifyErr, err)
}
