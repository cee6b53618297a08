package catalog

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The second byte of the database keys under prefixWalk.
const (
	walkKeyReport = iota
	walkKeyFailure
)

func (r *reader) getWalkReport() (report clustermap.WalkReport) {
	r.getJSON([]byte{prefixWalk, walkKeyReport}, &report)
	return report
}

// GetWalkReport returns the locally applied account of the current or last run.
func (s *Set) GetWalkReport() (report clustermap.WalkReport) {
	if err := s.store.readView(func(view *reader) error { report = view.getWalkReport(); return nil }); err != nil {
		return clustermap.WalkReport{StallReason: err.Error()}
	}
	if reason := s.walkStallReason.Load(); reason != nil {
		report.StallReason = *reason
	}
	return report
}

// GetRun returns the locally applied run, or zero.
func (s *Set) GetRun() clustermap.RunID { return s.store.state.Load().Run }

// SetWalkStallReason sets the StallReason of this replica's reports.
func (s *Set) SetWalkStallReason(reason string) { s.walkStallReason.Store(&reason) }

// updateWalkReport changes the account of the active run, if there is one.
func (a *applyContext) updateWalkReport(update func(*clustermap.WalkReport)) {
	if a.state.Run != 0 {
		report := a.getWalkReport()
		update(&report)
		a.setJSON([]byte{prefixWalk, walkKeyReport}, report)
	}
}

func (a *applyContext) sumSealed() (sum slotCounters, slotCount int) {
	for _, state := range a.state.Slots {
		if state.Status == SlotSealed {
			sum.add(a.sumSlots(state.Slots))
			slotCount += state.Slots.Len()
		}
	}
	return sum, slotCount
}

// beginWalkReport opens the account of a run that has just become active.
func (a *applyContext) beginWalkReport() {
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		sealed, _ := a.sumSealed()
		*report = clustermap.WalkReport{Run: a.state.Run, Sealed: sealed.Tally, Remaining: sealed.Tally}
	})
}

// handOffSlots installs the slot table of a Seal or an Acquire, and enters what it
// seals or takes back in the account of the active run.
func (a *applyContext) handOffSlots(table slotTable) {
	before, slotCountBefore := a.sumSealed()
	a.updateState(func(state *setState) { state.Slots = table })
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		after, slotCount := a.sumSealed()
		report.Sealed.Subtract(before.Tally)
		report.Sealed.Add(after.Tally)
		report.Remaining = after.Tally
		report.Finished = report.Finished && slotCount == slotCountBefore
	})
}

// BeginPass clears the failure list before a pass over all sealed slots. The pass
// needs no cursor: what earlier passes have moved is no longer stored. The replica
// must be the leader.
func (s *Set) BeginPass(ctx context.Context, run clustermap.RunID) error {
	_, err := proposeJSON[struct{}](ctx, s, opBeginPass, run)
	return err
}

func applyBeginPass(a *applyContext, run clustermap.RunID) (struct{}, error) {
	if err := a.state.checkRun(run); err != nil {
		return struct{}{}, err
	}
	if a.getWalkReport().Finished {
		return struct{}{}, fmt.Errorf("%w: set %d has finished run %d", ErrFenced, a.store.set, run)
	}
	a.deleteRange([]byte{prefixWalk, walkKeyFailure}, []byte{prefixWalk, walkKeyFailure + 1})
	a.updateWalkReport(func(report *clustermap.WalkReport) { report.FailedVersions = 0 })
	return struct{}{}, nil
}

type finishWalkCommand struct {
	Run             clustermap.RunID
	FailedSlotCount int
}

// FinishWalk ends the set's part of a run. failedSlotCount is the number of slots
// that the pass could not release; if more are sealed by now, it returns ErrFenced.
// The replica must be the leader.
func (s *Set) FinishWalk(ctx context.Context, run clustermap.RunID, failedSlotCount int) error {
	_, err := proposeJSON[struct{}](ctx, s, opFinishWalk, finishWalkCommand{run, failedSlotCount})
	return err
}

func applyFinishWalk(a *applyContext, command finishWalkCommand) (struct{}, error) {
	if err := a.state.checkRun(command.Run); err != nil {
		return struct{}{}, err
	}
	sealed, slotCount := a.sumSealed()
	if slotCount != command.FailedSlotCount || slotCount > 0 && sealed.Records == 0 {
		return struct{}{}, fmt.Errorf("%w: set %d has %d sealed slots to walk or release", ErrFenced, a.store.set, slotCount)
	}
	// The remainder comes from the slot counters, so that it checks the running totals.
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		report.Remaining, report.FailedVersions, report.Finished = sealed.Tally, sealed.Records, true
	})
	return struct{}{}, nil
}
