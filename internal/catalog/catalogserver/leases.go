package catalogserver

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// leaseTable holds the last renewal of each open extent. Only the leader has one,
// and a new leader gives every extent a full lease. Safety does not depend on leases:
// a location past a closed length is rejected at apply.
type leaseTable struct {
	mu       sync.Mutex
	renewals map[record.ExtentID]time.Time
	// lastUseTime is when the set was last seen with a slot or a version.
	lastUseTime time.Time
}

func (t *leaseTable) renew(ids []record.ExtentID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range ids {
		delete(t.renewals, id) // findExpired starts the next lease
	}
}

// findExpired forgets all extents except open, and returns those whose lease is over. The short
// lease of a drained set starts with the drain, so a writer that was paused until then can still renew.
// With isStagingFull the shortest lease applies, because only repair can drain the tails of dead writers.
func (t *leaseTable) findExpired(open []record.ExtentID, isDrained, isStagingFull bool) (expired []record.ExtentID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, renewals := time.Now(), make(map[record.ExtentID]time.Time, len(open))
	if !isDrained {
		t.lastUseTime = now
	}
	duration := extent.LeaseDuration
	if isStagingFull {
		duration = extent.FullStagingLeaseDuration
	} else if now.Sub(t.lastUseTime) > extent.DrainedLeaseDuration {
		duration = extent.DrainedLeaseDuration
	}
	for _, id := range open {
		renewal, found := t.renewals[id]
		if !found {
			renewal = now
		}
		renewals[id] = renewal
		if now.Sub(renewal) > duration {
			expired = append(expired, id)
		}
	}
	t.renewals = renewals
	return expired
}

func serveRenewExtents(_ context.Context, s *Set, ids []record.ExtentID) ([]record.ExtentID, error) {
	s.leases.renew(ids)
	return s.store.SelectClosedExtents(ids)
}

func (s *Set) closeExpiredExtents(ctx context.Context) error {
	open, err := s.store.ListOpenExtents()
	if err != nil {
		return err
	}
	isDrained := s.GetSummary().Stored.Versions == 0 && !slices.ContainsFunc(s.GetSlotStates(),
		func(state catalog.SlotState) bool { return state.Status == catalog.SlotOwned })
	for _, id := range s.leases.findExpired(open, isDrained, s.isStagingFull.Load()) {
		s.logger.Info("closing an extent whose lease expired", "extent", id)
		if _, err := proposeJSON[extent.Descriptor](ctx, s, catalog.OpCloseExtent,
			catalog.CloseExtentCommand{ID: id, Length: extent.CloseAtReferencedLength}); err != nil {
			return err
		}
	}
	return nil
}
