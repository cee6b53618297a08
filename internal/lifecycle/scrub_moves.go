package lifecycle

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// The properties with which a scrub covers the versions that move during it.
const (
	scrubMoveMarkProperty = "tier-scrub/v1/move-mark"
	// Under scrubRepeatPrefix, each other set stores the last epoch in which its own scrub may have lost records to a move.
	scrubRepeatPrefix = "tier-scrub/v1/repeat/"
	// scrubRepeatedProperty is the epoch in which the set last began a repeat.
	scrubRepeatedProperty = scrubRepeatPrefix + "started"
)

// moveMark changes when tiered versions leave a set, and with no change of the map that moves nothing.
// The end of a run resets Run and TieredCount, so SealEpoch shows a run that began and ended between two marks.
type moveMark struct {
	SealEpoch   clustermap.Epoch `json:"epoch"`
	Run         clustermap.RunID `json:"run"`
	TieredCount int64            `json:"tiered"`
}

// setProgress is a set's summary, with the moveMark of the same moment.
type setProgress struct {
	clustermap.SetSummary
	mark moveMark
}

func getSetProgress(set *catalogserver.Set) *setProgress {
	summary := set.GetSummary()
	mark := moveMark{Run: summary.Run, TieredCount: summary.Walk.Moved.Tiered}
	for _, state := range set.GetSlotStates() {
		if state.Status != catalog.SlotOwned {
			mark.SealEpoch = max(mark.SealEpoch, state.Epoch)
		}
	}
	return &setProgress{summary, mark}
}

// scrubMoves makes the other sets repeat their scrubs if versions may have left this set during its own.
// Such a version can leave before this set's cursor reaches it, and arrive behind that of its target.
type scrubMoves struct {
	*Service
	set *catalogserver.Set
	// The last epochs for which this term has asked every set, and has tried to.
	requestedEpoch, attemptedEpoch clustermap.Epoch
}

func (m *scrubMoves) hasMarkChanged(summary *setProgress) (bool, error) {
	var stored moveMark
	err := loadProperty(m.set, scrubMoveMarkProperty, &stored)
	return stored != summary.mark, err
}

// storeMark records that the moves up to summary overlap no scrub of this set, or have been reported.
func (m *scrubMoves) storeMark(ctx context.Context, summary *setProgress) error {
	if hasChanged, err := m.hasMarkChanged(summary); err != nil || !hasChanged {
		return err
	}
	return m.storeProperty(ctx, m.set.ID(), scrubMoveMarkProperty, summary.mark)
}

// requestRepeats must succeed before a scrub ends.
func (m *scrubMoves) requestRepeats(ctx context.Context, summary *setProgress) error {
	if hasChanged, err := m.hasMarkChanged(summary); err != nil || !hasChanged || summary.Epoch == m.requestedEpoch {
		return err
	}
	m.attemptedEpoch = summary.Epoch
	for _, set := range m.config.View.GetMap().ListLiveSets() {
		if set == m.set.ID() {
			continue
		}
		if err := m.storeProperty(ctx, set, fmt.Sprint(scrubRepeatPrefix, m.set.ID()), summary.Epoch); err != nil {
			return fmt.Errorf("ask set %d to repeat its scrub: %w", set, err)
		}
	}
	m.requestedEpoch = summary.Epoch
	return nil
}

// requestRepeatsEarly makes one attempt in each epoch, so that a set that is down does not stall the scrub.
func (m *scrubMoves) requestRepeatsEarly(ctx context.Context, summary *setProgress) {
	if summary.Epoch == m.attemptedEpoch {
		return
	}
	if err := m.requestRepeats(ctx, summary); err != nil && ctx.Err() == nil {
		m.config.Logger.Warn("the scrub of remote objects cannot report a move yet", "set", m.set.ID(), "error", err)
	}
}

// isRepeatDue reports whether another set has asked for a repeat, and the run of that epoch has ended.
func (m *scrubMoves) isRepeatDue(summary *setProgress) (bool, error) {
	properties, err := m.set.ListProperties(scrubRepeatPrefix)
	if err != nil {
		return false, err
	}
	epoch, err := findPendingRepeat(properties)
	return epoch != 0 && summary.Epoch >= epoch && summary.Run == 0, err
}

// findPendingRepeat returns the highest epoch for which a repeat is requested and has not begun, or zero.
func findPendingRepeat(properties []catalog.Property) (clustermap.Epoch, error) {
	var requested, started clustermap.Epoch
	for _, property := range properties {
		var epoch clustermap.Epoch
		if err := codec.DecodeJSON(property.Value, &epoch); err != nil {
			return 0, fmt.Errorf("property %q: %w", property.Name, err)
		}
		if property.Name == scrubRepeatedProperty {
			started = epoch
		} else {
			requested = max(requested, epoch)
		}
	}
	if requested <= started {
		return 0, nil
	}
	return requested, nil
}
