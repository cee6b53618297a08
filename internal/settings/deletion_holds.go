package settings

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// DeletionHolds has one entry for each set that has lost acknowledged changes. Its name is the set's ID in decimal,
// which is zero for the control group.
var DeletionHolds = DefineKind[DeletionHold](
	Definition{Number: 16, Name: "deletion hold", MinFormat: clustermap.FormatVersion5, IsSentToSets: true}, nil)

// HoldCause says how a set has lost changes.
type HoldCause string

// The causes of a DeletionHold.
const (
	HoldAfterRestore     HoldCause = "restored"
	HoldAfterAbandonment HoldCause = "abandoned"
	// HoldAfterOverride and HoldAfterRollback need format version 6.
	HoldAfterOverride HoldCause = "overridden"
	HoldAfterRollback HoldCause = "rolled back"
)

// DeletionHold suspends lifecycle actions, remote deletes, and the deletion of versions in buckets with Object Lock. The lost
// changes may include legal holds, retention periods, tags, rules and newer versions, on which those decisions depend.
type DeletionHold struct {
	Set   clustermap.SetID       `json:"set"`
	Cause HoldCause              `json:"cause"`
	Slots []clustermap.SlotRange `json:"slots"` // sorted and disjoint
	Time  time.Time              `json:"time"`
}

// DescribeCause returns a clause such as "set 3 was restored".
func (h *DeletionHold) DescribeCause() string {
	return fmt.Sprintf("%s was %s", describeGroup(h.Set), h.Cause)
}

// FormatReleaseCommand returns the command that ends the hold.
func (h *DeletionHold) FormatReleaseCommand() string {
	return "poolstore set release-hold " + formatGroup(h.Set)
}

// formatGroup returns set as an argument of the CLI.
func formatGroup(set clustermap.SetID) string {
	if set == 0 {
		return "control"
	}
	return fmt.Sprint(set)
}

func describeGroup(set clustermap.SetID) string {
	if set == 0 {
		return "the control group"
	}
	return fmt.Sprint("set ", set)
}

// FindDeletionHold returns a hold that covers slot, or nil.
func (s *Settings) FindDeletionHold(slot clustermap.Slot) *DeletionHold {
	if DeletionHolds.Count(s) == 0 {
		return nil
	}
	for _, hold := range DeletionHolds.List(s) {
		if slices.ContainsFunc(hold.Slots, func(slots clustermap.SlotRange) bool { return slots.Contains(slot) }) {
			return hold
		}
	}
	return nil
}

// PlaceDeletionHold creates the hold of Set, or adds Slots to it. It does not wait for a set that is unavailable.
type PlaceDeletionHold struct {
	Set   clustermap.SetID       `json:"set"`
	Cause HoldCause              `json:"cause"`
	Slots []clustermap.SlotRange `json:"slots"`
}

// ReleaseDeletionHold deletes the holds of Sets, and starts a lifecycle scan for the actions that they have refused.
type ReleaseDeletionHold struct {
	Sets []clustermap.SetID `json:"sets"`
}

func init() {
	DefineInternalCommand[PlaceDeletionHold]("set hold")
	DefineCommand[ReleaseDeletionHold]("set release-hold")
}

// Apply implements Command.
func (command PlaceDeletionHold) Apply(c *Change) error {
	c.Subject = fmt.Sprint("set ", command.Set)
	switch {
	case !slices.Contains([]HoldCause{HoldAfterRestore, HoldAfterAbandonment, HoldAfterOverride, HoldAfterRollback}, command.Cause):
		return fmt.Errorf("cause %q of a deletion hold is unknown", command.Cause)
	case slices.ContainsFunc(command.Slots, func(slots clustermap.SlotRange) bool { return slots.First > slots.Last }):
		return fmt.Errorf("a slot range of the deletion hold of set %d is reversed", command.Set)
	}
	if command.Set != 0 {
		c.MarkTombstonesLost(command.Set, 0)
	}
	name := fmt.Sprint(command.Set)
	if slots := clustermap.MergeSlotRanges(DeletionHolds.GetOrZero(c.Settings, name).Slots, command.Slots); len(slots) > 0 {
		DeletionHolds.Put(c, name, DeletionHold{Set: command.Set, Cause: command.Cause, Slots: slots, Time: c.Time})
	}
	return nil
}

// Apply implements Command.
func (command ReleaseDeletionHold) Apply(c *Change) error {
	var names []string
	for _, set := range command.Sets {
		name := fmt.Sprint(set)
		if names = append(names, formatGroup(set)); DeletionHolds.Get(c.base, name) == nil {
			return fmt.Errorf("%s has no deletion hold; `poolstore status` lists the holds", describeGroup(set))
		}
		DeletionHolds.Delete(c, name)
	}
	c.Subject = "set " + strings.Join(names, ", ")
	return StartLifecycleScan{}.Apply(c)
}
