package statemachine

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// The second byte of the database keys under prefixWalk.
const (
	walkKeyReport = iota
	walkKeyFailure
	walkKeySegment
	walkKeyReceiptBounds
	walkKeySpanChange = 0x10
)

// cachedWalkReport is the applier's copy of the stored account. A batch that changes it writes it once.
type cachedWalkReport struct {
	clustermap.WalkReport
	isChanged bool
}

func loadWalkReport(r *reader) (report clustermap.WalkReport) {
	r.getJSON([]byte{prefixWalk, walkKeyReport}, &report)
	return report
}

func (a *applyContext) writeWalkReport() {
	if a.walkReport.isChanged {
		a.walkReport.isChanged = false
		a.setJSON([]byte{prefixWalk, walkKeyReport}, &a.walkReport.WalkReport)
	}
}

// ReadWalkReport returns the stored account of the current or last run.
func (s *Store) ReadWalkReport() (report clustermap.WalkReport, err error) {
	err = s.readView(func(view *reader) error { report = loadWalkReport(view); return nil })
	return report, err
}

// GetRun returns the locally applied run, or zero.
func (s LocalReader) GetRun() clustermap.RunID { return s.store.state.Load().Run }

// updateWalkReport changes the account of the active run, if there is one.
func (a *applyContext) updateWalkReport(update func(*clustermap.WalkReport)) {
	if a.state.Run != 0 {
		update(&a.walkReport.WalkReport)
		a.walkReport.isChanged = true
	}
}

func (s *setState) isKept(slot clustermap.Slot) bool {
	return slices.ContainsFunc(s.DivertedSlots, func(slots clustermap.SlotRange) bool { return slots.Contains(slot) })
}

// GetWalkedSlotStates is GetSlotStates as the active run sees it: the slots that the set keeps count as owned.
func (s LocalReader) GetWalkedSlotStates() []catalog.SlotState {
	state := s.store.state.Load()
	return state.Slots.MarkDivertedSlots(state.DivertedSlots)
}

// sumSealed counts what a run has to move.
func (a *applyContext) sumSealed() (sum catalog.SlotCounters, slotCount int) {
	for _, state := range a.state.Slots.MarkDivertedSlots(a.state.DivertedSlots) {
		if state.Status == catalog.SlotSealed {
			sum.AddCounters(a.sumSlots(state.Slots))
			slotCount += state.Slots.Len()
		}
	}
	return sum, slotCount
}

// beginWalkReport opens the account of a run that has just become active.
func (a *applyContext) beginWalkReport() {
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		sealed, _ := a.sumSealed()
		earlier := report.SumMoveCounts()
		*report = clustermap.WalkReport{Run: a.state.Run, Sealed: sealed.VersionCounts, Remaining: sealed.VersionCounts}
		if a.formatVersion >= clustermap.FormatVersion4 {
			report.IsReceivedCounted, report.Earlier = true, earlier
		}
	})
}

// handOffSlots installs the slot table of a Seal or an Acquire.
func (a *applyContext) handOffSlots(table catalog.SlotTable) {
	a.changeWalkedSlots(func(state *setState) { state.Slots = table })
	a.dropObsoleteSegments()
	a.dropObsoleteCopies()
	a.pruneRemovalHistory()
}

// changeWalkedSlots enters what change adds to the active run, or takes from it, in its account.
func (a *applyContext) changeWalkedSlots(change func(*setState)) {
	before, slotCountBefore := a.sumSealed()
	a.updateState(change)
	a.invalidateAllScans()
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		after, slotCount := a.sumSealed()
		report.Sealed.Subtract(before.VersionCounts)
		report.Sealed.Add(after.VersionCounts)
		report.Remaining = after.VersionCounts
		report.Finished = report.Finished && slotCount == slotCountBefore
	})
}

func applyBeginWalk(a *applyContext, run clustermap.RunID) (struct{}, error) {
	if err := a.state.checkRun(run); err != nil {
		return struct{}{}, err
	}
	if a.walkReport.Finished {
		return struct{}{}, fmt.Errorf("%w: set %d has finished run %d", catalog.ErrFenced, a.store.set, run)
	}
	a.deleteRange([]byte{prefixWalk, walkKeyFailure}, []byte{prefixWalk, walkKeyFailure + 1})
	a.updateWalkReport(func(report *clustermap.WalkReport) { report.FailedVersions, report.UnreadableVersions = 0, 0 })
	return struct{}{}, nil
}

func applyFinishWalk(a *applyContext, command catalog.FinishWalkCommand) (struct{}, error) {
	if err := a.state.checkRun(command.Run); err != nil {
		return struct{}{}, err
	}
	sealed, slotCount := a.sumSealed()
	if slotCount != command.FailedSlotCount || slotCount > 0 && sealed.Records == 0 {
		return struct{}{}, fmt.Errorf("%w: set %d has %d sealed slots to walk or release", catalog.ErrFenced,
			a.store.set, slotCount)
	}
	// The remainder comes from the slot counters, so that it checks the running totals.
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		report.Remaining, report.FailedVersions, report.Finished = sealed.VersionCounts, sealed.Records, true
	})
	return struct{}{}, nil
}
