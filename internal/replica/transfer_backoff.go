package replica

import (
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// transferOutcomeTimeout covers a failed election or a failed check of the quorum, and the next election.
	transferOutcomeTimeout = 15 * time.Second
	// A leader that has lasted for provenLeaderTicks has passed several checks of its quorum.
	provenLeaderTicks = 4 * maxUnansweredHeartbeats
	// Each failed transfer stalls the group's requests for about a second.
	minTransferBackoff = 2 * time.Minute
	maxTransferBackoff = 30 * time.Minute
)

// transferBackoff keeps a replica from asking for the leadership again after a transfer to it has failed. A leader sees only
// its own link to the replica, whose links to a quorum may be cut in either direction. Elections ignore it. It performs no I/O.
type transferBackoff struct {
	term         uint64 // in which the last transfer was received, or zero if its outcome is known
	transferTime time.Time
	delay        time.Duration
	endTime      time.Time
}

func (b *transferBackoff) recordTransfer(term uint64, now time.Time) {
	b.term, b.transferTime = term, now
}

func (b *transferBackoff) recordSuccess() { *b = transferBackoff{} }

// recordOtherLeader notes that the replica follows a leader in term.
func (b *transferBackoff) recordOtherLeader(term uint64, now time.Time) {
	if b.term == 0 || term <= b.term {
		return
	}
	if b.term = 0; now.Sub(b.transferTime) < transferOutcomeTimeout {
		b.delay = wait.DoubleDelay(b.delay, minTransferBackoff, maxTransferBackoff)
		b.endTime = now.Add(b.delay)
	}
}

func (b *transferBackoff) isBackingOff(now time.Time) bool { return now.Before(b.endTime) }
