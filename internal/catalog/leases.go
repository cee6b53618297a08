package catalog

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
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
func (t *leaseTable) findExpired(open []record.ExtentID, isDrained bool) (expired []record.ExtentID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now, renewals := time.Now(), make(map[record.ExtentID]time.Time, len(open))
	if !isDrained {
		t.lastUseTime = now
	}
	duration := extent.LeaseDuration
	if now.Sub(t.lastUseTime) > extent.DrainedLeaseDuration {
		duration = extent.DrainedLeaseDuration
	}
	for _, id := range open {
		renewal, found := t.renewals[id]
		if !found {
			renewal = now
		}
		if renewals[id] = renewal; now.Sub(renewal) > duration {
			expired = append(expired, id)
		}
	}
	t.renewals = renewals
	return expired
}

// RenewExtents implements extent.Registry.
func (c *Client) RenewExtents(ctx context.Context, set clustermap.SetID, ids []record.ExtentID) ([]record.ExtentID, error) {
	return callSetJSON[[]record.ExtentID](ctx, c, set, opRenewExtents, ids)
}

func serveRenewExtents(_ context.Context, s *Set, ids []record.ExtentID) (closed []record.ExtentID, err error) {
	s.leases.renew(ids)
	err = s.store.readView(func(view *reader) error {
		for _, id := range ids {
			if descriptor := view.getStoredExtent(id); descriptor.ID == 0 || descriptor.Closed {
				closed = append(closed, id)
			}
		}
		return nil
	})
	return closed, err
}

func (s *Set) closeExpiredExtents(ctx context.Context) error {
	var open []record.ExtentID
	if err := s.store.readView(func(view *reader) error { open = view.listOpenExtents(); return nil }); err != nil {
		return err
	}
	isDrained := s.GetSummary().Stored.Versions == 0 && !slices.ContainsFunc(s.GetSlotStates(), func(state SlotState) bool { return state.Status == SlotOwned })
	for _, id := range s.leases.findExpired(open, isDrained) {
		s.logger.Info("closing an extent whose lease expired", "extent", id)
		if _, err := proposeJSON[extent.Descriptor](ctx, s, opCloseExtent, closeExtentCommand{id, extent.CloseAtReferencedLength}); err != nil {
			return err
		}
	}
	return nil
}
