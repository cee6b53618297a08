package catalogserver

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
)

// Any cold start may follow a rollback of every voter, so the set skips positions before it assigns a version ID.
// The minimum is 40 s of writes at the highest rate, and the positions last for 7 million cold starts.
const (
	minColdStartPositions   = 1 << 21
	coldStartPositionsRange = 1 << 26
)

// isColdStartSkipDue is false once any leader has skipped, because a skip expires the requests in flight.
func (s *Set) isColdStartSkipDue() bool {
	return s.isFirstTermAfterColdStart() && !s.store.HasUsedPositionsAfter(s.group.GetColdStartIndex())
}

func (s *Set) skipColdStartPositions(ctx context.Context) error {
	if !s.isColdStartSkipDue() {
		return nil
	}
	return s.skipPositions(ctx, minColdStartPositions+rand.Uint64N(coldStartPositionsRange))
}

// checkColdStartLogged refuses a key write that could precede the entry of skipColdStartPositions. Its client retries.
func (s *Set) checkColdStartLogged() error {
	switch {
	case !s.isColdStartSkipDue() || s.store.GetFormatVersion() < clustermap.FormatVersion4:
		return nil
	case !s.group.IsLeader():
		return replica.ErrNotLeader
	}
	return fmt.Errorf("%w: set %d has not logged its cold start yet", catalog.ErrUnavailable, s.ID())
}

// logConfirmationTimeout is how long a request for receipts waits at a leader that has just started.
const logConfirmationTimeout = 2 * time.Second

// WaitUntilLogConfirmed returns nil once the witnesses have shown that the catalog is no restored copy. Until then the set
// serves clients, but must cause no removal from another set or a tier, which its original drives could not undo.
func (s *Set) WaitUntilLogConfirmed(ctx context.Context) error {
	return s.group.WaitUntilLogConfirmed(ctx)
}

func (s *Set) checkLogConfirmed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, logConfirmationTimeout)
	defer cancel()
	if s.WaitUntilLogConfirmed(ctx) != nil {
		return fmt.Errorf("%w: the control group or another pool has not confirmed the log of set %d since its leader started",
			catalog.ErrUnavailable, s.ID())
	}
	return nil
}

// isUnverified returns clustermap.SetSummary.IsUnverified.
func (s *Set) isUnverified() bool {
	return s.store.GetFormatVersion() >= clustermap.FormatVersion4 && s.group.HasColdStarted() &&
		!s.group.IsLogConfirmed() && !s.store.HasKeyWriteAfter(s.group.GetColdStartIndex())
}
