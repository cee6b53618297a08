package policy

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
)

// AbandonmentInput is what an abandonment needs beyond the rest of CommandInput.
type AbandonmentInput struct {
	Sets    []clustermap.SetID
	Evicted []clustermap.NodeID
	// Tables has the slot table of each other live set. They were read under Assignments.
	Tables      map[clustermap.SetID]catalog.SlotTable
	Assignments []clustermap.Assignment
}

// ResolveAbandonment returns the sets that targets names in m, and the nodes that are evicted with them.
func ResolveAbandonment(m *clustermap.Map, targets controlstate.AbandonmentTargets) (input AbandonmentInput, err error) {
	if err := m.RequireFormatVersion5("abandoning a set"); err != nil {
		return input, err
	}
	input.Sets = slices.Clone(targets.Sets)
	for _, name := range targets.Pools {
		pool, err := m.FindPool(name)
		if err != nil {
			return input, err
		}
		if pool.State == clustermap.PoolRetired {
			return input, fmt.Errorf("%[1]s is already retired or abandoned; `poolstore pool remove %[1]s` deletes it from the pool list", pool.Name)
		}
		input.Sets = append(input.Sets, m.ListPoolSets(pool.ID)...)
	}
	if slices.Sort(input.Sets); len(input.Sets) == 0 {
		return input, errors.New("name at least one set or pool to abandon")
	}
	input.Sets = slices.Compact(input.Sets)
	for _, set := range input.Sets {
		if m.FindAbandonment(set) != nil {
			return input, fmt.Errorf("set %d is already abandoned", set)
		}
		if !slices.Contains(m.ListLiveSets(), set) {
			return input, fmt.Errorf("set %d does not exist or is retired; `poolstore status` names the sets that are unavailable", set)
		}
	}
	input.Evicted = m.ListNodesWithoutOtherSets(input.Sets)
	for _, name := range targets.Evict {
		node, err := m.FindNode(name)
		if err != nil {
			return input, err
		}
		if m.IsMember(node.ID) {
			input.Evicted = clusterhealth.AppendNew(input.Evicted, node.ID)
		}
	}
	return input, nil
}

func (c *mapCommand) abandonSets() error {
	change, input := c.change, c.Abandonment
	change.Operation.Subject = strings.Join(c.Abandon.Pools, ", ")
	if len(c.Abandon.Sets) > 0 {
		change.Operation.Subject = "set " + phrase.FormatList(c.Abandon.Sets)
	}
	if c.Health == nil {
		return c.Err
	}
	sets := slices.DeleteFunc(c.Health.AssessSets(), func(set *clusterhealth.SetHealth) bool { return !slices.Contains(input.Sets, set.ID) })
	for _, set := range sets {
		if set.HasQuorum {
			return fmt.Errorf("set %d of %s has a quorum and answers; only a set that is lost can be abandoned. "+
				"To take a working pool out of service, run `poolstore decommission start %[2]s`", set.ID, set.Pool.Name)
		}
	}
	if err := cmp.Or(c.Err, c.checkOtherNodesUp()); err != nil {
		return err
	}
	if len(sets) != len(input.Sets) || len(change.Map.ListLiveSets()) != len(sets)+len(input.Tables) ||
		!slices.Equal(input.Assignments, change.Map.Assignments) {
		return errors.New("another command has changed the sets or their slots meanwhile; try again")
	}
	abandonments := BuildAbandonments(change.Map, input, change.Operation.Time)
	for index, set := range sets {
		abandonments[index].Stored, abandonments[index].StoredTime = set.Statistics.Stored, set.Statistics.Time
		abandonments[index].Position = c.Health.GetHighestPosition(set)
	}
	if run := change.Map.Run; run != nil {
		change.Operation.RunID = run.ID
		change.RunEnd = &controlstate.RunEnd{State: controlstate.RunStopped, Message: change.Operation.Subject + " was abandoned"}
	}
	return change.Map.AbandonSets(abandonments, input.Evicted, c.Measured, c.Health.NewSurvivalCheck())
}

func (c *mapCommand) checkOtherNodesUp() error {
	var names []string
	for _, node := range c.Health.Map.ListMemberNodes() {
		if c.Health.GetNodeState(node.ID) != clusterhealth.HealthUp && !slices.Contains(c.Abandonment.Evicted, node.ID) {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("every other node must acknowledge an abandonment, and these are down: %s; bring them back or, "+
		"if they are dead, add --evict %s", phrase.FormatList(names), strings.Join(names, ","))
}

// BuildAbandonments returns the record of each of input.Sets, without what it stores.
func BuildAbandonments(m *clustermap.Map, input AbandonmentInput, now time.Time) (abandonments []clustermap.Abandonment) {
	affected := listAffectedSlots(m, input)
	for _, set := range input.Sets {
		abandonments = append(abandonments, clustermap.Abandonment{Set: set, Time: now, Slots: clustermap.MergeSlotRanges(affected[set])})
	}
	return abandonments
}

// listAffectedSlots returns, for each abandoned set, at least the slots of which it may hold a record.
// Until the next change of ownership, no set can become the owner or a source of any other slot.
func listAffectedSlots(m *clustermap.Map, input AbandonmentInput) map[clustermap.SetID][]clustermap.SlotRange {
	affected := map[clustermap.SetID][]clustermap.SlotRange{}
	isAccounted := make([]bool, clustermap.SlotCount) // a live set owns the slot, or an abandoned one is known to
	addSlots := func(set clustermap.SetID, slots clustermap.SlotRange) {
		affected[set] = append(affected[set], slots)
		for slot := int(slots.First); slot <= int(slots.Last); slot++ {
			isAccounted[slot] = true
		}
	}
	for _, assignment := range m.Assignments {
		if slices.Contains(input.Sets, assignment.Owner) {
			addSlots(assignment.Owner, assignment.Slots)
		}
	}
	for set, table := range input.Tables {
		for _, state := range table {
			if state.Status == catalog.SlotOwned {
				addSlots(set, state.Slots)
			}
			for _, source := range state.Sources {
				affected[source.Set] = append(affected[source.Set], state.Slots)
			}
		}
	}
	// The other slots are between two owners. Any abandoned set may have been the last one, or one of its sources.
	for slot := range isAccounted {
		for _, set := range input.Sets {
			if !isAccounted[slot] {
				affected[set] = append(affected[set], clustermap.SlotRange{First: clustermap.Slot(slot), Last: clustermap.Slot(slot)})
			}
		}
	}
	return affected
}

// BuildFenceCommand returns the command that fences every abandoned set. The settings of s must have their deletion holds.
func BuildFenceCommand(s *controlstate.State) catalog.FenceAbandonedSetsCommand {
	command := catalog.FenceAbandonedSetsCommand{Epoch: s.Map.GetAbandonmentEpoch(), SettingsRevision: s.Settings.Revision}
	for _, abandonment := range s.Map.Abandonments {
		command.Sets = append(command.Sets, abandonment.Set)
	}
	return command
}
