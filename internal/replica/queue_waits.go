package replica

import "github.com/poolstore/poolstore/internal/queuewait"

// The stages of a write. Each observation is one log write, or one entry that is not a background command.
var (
	proposalWaits = queuewait.NewQueue("raft_proposal") // of an entry's oldest command, until it enters the log
	commitWaits   = queuewait.NewQueue("raft_commit")   // from there until a quorum has it
	applyWaits    = queuewait.NewQueue("raft_apply")    // from there until its last callback has returned
	logSyncWaits  = queuewait.NewQueue("raft_log_sync")
)

// urgentBarrierWaits has the calls of ReadDuringBarrier, which only listings use.
var urgentBarrierWaits = queuewait.NewQueue("list_barrier")
