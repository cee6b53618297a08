package listing

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/queuewait"
)

// The parts of a listing, from the whole to the smallest. docs/internals/diagnostic-metrics.md describes them.
var (
	pageQueue       = queuewait.NewQueue("list_page")
	firstRoundQueue = queuewait.NewQueue("list_round")
	laterRoundQueue = queuewait.NewQueue("list_later_round")
	ownerCallQueue  = queuewait.NewQueue("list_owner_call")
	sourceCallQueue = queuewait.NewQueue("list_source_call")
	hedgeCallQueue  = queuewait.NewQueue("list_hedge_call")
	scanQueue       = queuewait.NewQueue("list_scan")
)

func selectRoundQueue(cause string) *queuewait.Queue {
	if cause == causeFirst {
		return firstRoundQueue
	}
	return laterRoundQueue
}

func selectCallQueue(op catalog.Opcode) *queuewait.Queue {
	switch op {
	case catalog.OpListSealed:
		return sourceCallQueue
	case catalog.OpListWithMajority:
		return hedgeCallQueue
	}
	return ownerCallQueue
}
