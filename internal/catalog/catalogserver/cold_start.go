package catalogserver

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/poolstore/poolstore/internal/catalog"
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
	case !s.isColdStartSkipDue():
		return nil
	case !s.group.IsLeader():
		return replica.ErrNotLeader
	}
	return fmt.Errorf("%w: set %d has not logged its cold start yet", catalog.ErrUnavailable, s.ID())
}
