package node

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

// unconfirmedLogInterval is longer than the confirmation takes after a cold start in which every witness runs.
const unconfirmedLogInterval = 30 * time.Second

// reportUnconfirmedLog is a leader task. It reports the wait of delayUntilLogConfirmed in `status` and in the node's log.
func (n *Node) reportUnconfirmedLog(ctx context.Context, set *catalogserver.Set) {
	subject := fmt.Sprintf("set %d", set.ID())
	defer n.faults.ClearReport(fault.KindLogUnconfirmed, subject)
	for {
		waitCtx, cancel := context.WithTimeout(ctx, unconfirmedLogInterval)
		err := set.WaitUntilLogConfirmed(waitCtx)
		cancel()
		if err == nil || ctx.Err() != nil {
			return
		}
		witnesses := n.describeAwaitedWitnesses(ctx, set.ID())
		n.config.Logger.Warn("moves, lifecycle actions and restores wait for the confirmation of the log", "set", set.ID(), "witnesses", witnesses)
		n.faults.SetReport(fault.Report{
			Kind: fault.KindLogUnconfirmed, Subject: subject, Set: uint32(set.ID()),
			Cause: fmt.Sprintf("%s moves no version and runs no lifecycle action or restore from a tier, because it waits for %s "+
				"to confirm that its drives are not a restored copy", subject, witnesses),
			Remedy: "start or reconnect the nodes that it waits for; the work then continues by itself",
		})
	}
}

func (n *Node) describeAwaitedWitnesses(ctx context.Context, set clustermap.SetID) string {
	_, silentWitnesses := n.fetchPeerMarks(ctx, set)
	var names []string
	for _, witness := range silentWitnesses {
		if pool := n.agent.GetMap().GetSetPool(witness); pool != nil {
			names = append(names, fmt.Sprintf("set %d of %s", witness, pool.Name))
		}
	}
	if len(names) == 0 {
		return "the control group"
	}
	return strings.Join(names, " and ")
}
