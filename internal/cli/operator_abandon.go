package cli

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
)

const abandonHelp = `
This is the last resort. Everything that only these sets hold is lost, also if they come back later.
If their drives are intact, try "poolstore set restore" or "poolstore cluster recover" first.

The other sets take over their keys, and every version that is still on another set is readable again.
The lost delete markers and deletes no longer hide such versions, and lost legal holds no longer protect them.
So lifecycle rules, and deletes in locked buckets, wait for those keys until "poolstore set release-hold".

An active run stops. If an abandoned set was a target of a decommission, its pools become active again.
A node that has no other set is evicted, and must be powered off. Every other node must acknowledge the command,
and every other set must answer. If the control group has lost its quorum with those nodes or drives, it is overridden first.
Nothing is deleted from the abandoned drives. The command proves itself with the cluster secret.`

// maxPrintedSlotRanges keeps a plan on one screen. --json has all ranges.
const maxPrintedSlotRanges = 20

func newSetAbandonCommand() *cobra.Command {
	return newAbandonCommand("abandon SET...", "Give up erasure sets that are lost for good",
		func(arguments []string) (targets control.AbandonmentTargets, err error) {
			targets.Sets, err = parseSetIDs(arguments)
			return targets, err
		})
}

func newPoolAbandonCommand() *cobra.Command {
	return newAbandonCommand("abandon POOL...", "Give up pools that are lost for good, with all their sets and nodes",
		func(arguments []string) (control.AbandonmentTargets, error) {
			return control.AbandonmentTargets{Pools: splitNames(arguments)}, nil
		})
}

func newAbandonCommand(usage, summary string, parseTargets func([]string) (control.AbandonmentTargets, error)) *cobra.Command {
	var isDryRun bool
	var evictedNodes []string
	command := newSecretCommand(usage, summary, func(s *operatorSession, clusterSecret string) error {
		targets, err := parseTargets(s.arguments)
		if err != nil {
			return err
		}
		targets.Evict = splitNames(evictedNodes)
		plan, err := s.client.PlanAbandonment(s.ctx, clusterSecret, targets)
		if err != nil {
			return err
		}
		if !s.isJSON {
			s.printAbandonmentPlan(plan)
		}
		if isDryRun {
			return s.printResult(plan, func() { s.printLine("This was a dry run: nothing was changed.") })
		}
		warning := "What only these sets hold will be lost for good. The nodes to evict must be POWERED OFF: " +
			"if they are merely cut off, they go on acknowledging writes, which are lost too."
		if plan.OverridesControlGroup {
			warning += " The control group will be overridden."
		}
		if err := s.askConfirmation(warning); err != nil {
			return err
		}
		operation, err := s.client.AbandonSets(s.ctx, clusterSecret, targets)
		if err != nil {
			return err
		}
		s.printWarning(operation.Message)
		return s.printResult(struct {
			control.Operation
			control.AbandonmentPlan
		}{operation, plan}, func() { s.printAbandonmentOutcome(operation, plan) })
	})
	command.Long = summary + ".\n" + abandonHelp
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "run the checks, show what would be lost, and change nothing")
	command.Flags().StringSliceVar(&evictedNodes, "evict", nil, "further dead `nodes` to evict, which could not acknowledge the command")
	return command
}

func (p *printer) printAbandonedSet(set control.AbandonedSet) {
	stored := "holds an unknown number of versions"
	if !set.StoredTime.IsZero() {
		stored = fmt.Sprintf("held %s versions (%s) at %s", humanize.Comma(set.Stored.Versions), display.FormatBytes(set.Stored.Bytes),
			display.FormatTime(set.StoredTime))
	}
	if len(set.SlotRanges) == 0 {
		p.printLine("Set %d of %s %s. It owns no slot and is the source of none, so no key is affected.", set.Set, set.Pool, stored)
		return
	}
	ranges := strings.Join(set.SlotRanges[:min(len(set.SlotRanges), maxPrintedSlotRanges)], ", ")
	if omittedCount := len(set.SlotRanges) - maxPrintedSlotRanges; omittedCount > 0 {
		ranges += fmt.Sprintf(" and %d more ranges", omittedCount)
	}
	p.printLine("Set %d of %s %s. %.1f%% of the keys are affected: slots %s.", set.Set, set.Pool, stored, 100*set.KeyShare, ranges)
}

// listHeldSets returns the abandoned sets that get a deletion hold.
func listHeldSets(plan control.AbandonmentPlan) (sets []string) {
	for _, set := range plan.Sets {
		if len(set.SlotRanges) > 0 {
			sets = append(sets, fmt.Sprint(set.Set))
		}
	}
	return sets
}

func (p *printer) printAbandonmentPlan(plan control.AbandonmentPlan) {
	for _, set := range plan.Sets {
		p.printAbandonedSet(set)
	}
	if len(listHeldSets(plan)) > 0 {
		p.printLine("Of those keys, the versions on other sets become readable again. That includes any whose delete or delete marker is lost.")
		p.printLine("Their lifecycle rules, and their deletes in locked buckets, wait until you release them.")
	}
	if len(plan.EvictedNodes) > 0 {
		p.printLine("These nodes are evicted: %s.", strings.Join(plan.EvictedNodes, ", "))
	}
	if plan.OverridesControlGroup {
		p.printLine("The control group has lost its quorum too, and is overridden first. Its history may lose the last entries.")
	}
	if plan.StoppedRun != 0 {
		p.printLine("Run %d stops.", plan.StoppedRun)
	}
	if len(plan.ReactivatedPools) > 0 {
		p.printLine("The decommission of %s has lost a target, and is cancelled: new writes go there again.", strings.Join(plan.ReactivatedPools, ", "))
	}
}

func (p *printer) printAbandonmentOutcome(operation control.Operation, plan control.AbandonmentPlan) {
	p.printLine("\nAbandoned %s. Every other node has acknowledged it.", operation.Subject)
	if sets := listHeldSets(plan); len(sets) > 0 {
		p.printLine("Next: apply lost legal holds, retention periods and tags again, then `poolstore set release-hold %s`.", strings.Join(sets, " "))
	}
	if len(plan.DrainingPools) > 0 {
		p.printLine("Next: `poolstore decommission start %s` continues the decommission.", strings.Join(plan.DrainingPools, " "))
	} else if plan.StoppedRun != 0 || len(plan.ReactivatedPools) > 0 {
		p.printLine("Next: start the rebalance or decommission again, once the remaining pools have room for it.")
	}
}
