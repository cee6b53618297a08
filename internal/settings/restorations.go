package settings

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// restorations has an entry for each version from which an overridden control group has continued. Its name is that
// revision in decimal, to which ContinueAfterLoss adds its count, because two overrides can continue from one copy.
// Only the sets can tell whether changes were lost, and they may not answer before the control group does.
var restorations = DefineKind[restoration](
	Definition{Number: 18, Name: "restoration", MinFormat: clustermap.FormatVersion6, IsSentToSets: true}, nil)

type restoration struct {
	Revision uint64 `json:"revision"`
	Digest   uint64 `json:"digest"`
	// Generation is the control group's, or zero in the entry of ContinueAfterLoss.
	Generation uint64 `json:"generation,omitempty"`
	// IsHeld means that a deletion hold has covered it.
	IsHeld bool `json:"held,omitempty"`
}

// ContinueAfterLoss returns the entries of s at a revision that is higher by count, which must exceed 1.
// From format version 6 on, the result records that it continues s.
func (s *Settings) ContinueAfterLoss(count uint64, format clustermap.FormatVersion) *Settings {
	if format < clustermap.FormatVersion6 {
		return s.SkipRevisions(count)
	}
	c := s.SkipRevisions(count - 1).BeginChange(format)
	restorations.Put(c, fmt.Sprintf("%d+%d", s.Revision, count), restoration{Revision: s.Revision, Digest: s.Digest})
	next, err := c.Commit()
	if err != nil {
		panic(fmt.Sprintf("cannot record the restoration of revision %d of the settings: %v", s.Revision, err))
	}
	return next
}

// RecordControlGeneration records the base of c as the start of the control group's generation, unless that has one.
func (c *Change) RecordControlGeneration(generation uint64) {
	for _, base := range restorations.List(c.base) {
		if base.Generation >= generation {
			return
		}
	}
	restorations.Put(c, fmt.Sprint(c.base.Revision), restoration{Revision: c.base.Revision, Digest: c.base.Digest, Generation: generation})
}

// HasDiscarded reports whether s continues a version that lacks changes of previous.
func (s *Settings) HasDiscarded(previous *Settings) bool {
	if restorations.Count(s) == 0 {
		return false
	}
	for name, base := range restorations.List(s) {
		isNewer := previous.Revision > base.Revision || previous.Revision == base.Revision && previous.Digest != base.Digest
		if isNewer && !base.IsHeld && restorations.Get(previous, name) == nil {
			return true
		}
	}
	return false
}

// HoldDeletionsAfterRestorations places the control group's hold on every slot, once for the restorations so far.
func (c *Change) HoldDeletionsAfterRestorations() error {
	isNeeded := false
	for name, base := range restorations.List(c.base) {
		if held := *base; !held.IsHeld {
			held.IsHeld, isNeeded = true, true
			restorations.Put(c, name, held)
		}
	}
	if !isNeeded {
		return nil
	}
	return PlaceDeletionHold{Cause: HoldAfterOverride, Slots: []clustermap.SlotRange{{Last: clustermap.SlotCount - 1}}}.Apply(c)
}

// HasHeldRestoration reports whether an override of the control group has ever lost changes.
func (s *Settings) HasHeldRestoration() bool {
	for _, base := range restorations.List(s) {
		if base.IsHeld {
			return true
		}
	}
	return false
}
