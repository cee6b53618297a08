package members

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// LeaseDuration is how long an extent stays open without a renewal. It affects
	// only how soon repair takes over from a failed writer, never safety.
	LeaseDuration = 15 * time.Second
	// DrainedLeaseDuration applies in a set that has no slot and no version, where an open extent delays the end of a
	// run.
	DrainedLeaseDuration = 4 * time.Second
	// FullStagingLeaseDuration applies while a set's journals refuse all bodies, because only repair drains a dead writer's tail.
	FullStagingLeaseDuration = 4 * time.Second
	renewInterval            = time.Second
	renewTimeout             = 6 * time.Second
)

func (s *Set) addLease(extent *Extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leased[extent.ID] = extent
	if !s.isRenewing {
		s.isRenewing = s.Client.StartTask(s.runRenewals)
	}
}

// runRenewals returns when no extent is leased.
func (s *Set) runRenewals() {
	ticker := time.NewTicker(renewInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.Client.closing:
			return
		}
		s.mutex.Lock()
		ids := slices.Sorted(maps.Keys(s.leased))
		s.isRenewing = len(ids) > 0
		s.mutex.Unlock()
		if len(ids) == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(s.Client.Context, renewTimeout)
		closed, err := s.Client.Config.Registry.RenewExtents(ctx, s.ID, ids)
		cancel()
		if err != nil {
			s.Client.Config.Logger.Debug("extent renewal failed", "set", s.ID, "error", err)
		}
		for _, id := range closed {
			if extent := s.FindCachedExtent(id); extent != nil {
				extent.IsRevoked.Store(true)
			}
		}
	}
}

// CloseExtent closes an extent in the log after delay, in the background. If that
// fails, the lease expires and repair closes the extent.
func (s *Set) CloseExtent(extent *Extent, length int64, delay time.Duration) {
	s.Client.StartTask(func() {
		select {
		case <-time.After(delay):
		case <-s.Client.closing:
		}
		ctx, cancel := context.WithTimeout(s.Client.Context, LeaseDuration)
		defer cancel()
		if _, err := s.Client.Config.Registry.FinishExtent(ctx, s.ID, extent.ID, length, extent.ListBytes); err != nil {
			s.Client.Config.Logger.Debug("closing an extent failed", "set", s.ID, "extent", extent.ID, "error", err)
		}
		s.removeLease(extent)
	})
}

func (s *Set) removeLease(extent *Extent) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.leased, extent.ID)
	s.cacheExtent(extent)
}

// RequestClose asks the Packers on the set's nodes to close their extents with IDs from first to last, inclusive.
func (s *Set) RequestClose(class rpc.Class, first, last record.ExtentID) {
	for _, member := range s.ListMembers() {
		if node := s.GetNode(member); node != 0 {
			s.RequestCloseAtNode(node, class, first, last)
		}
	}
}

// RequestCloseAtNode is RequestClose for one node, which need not be a member.
func (s *Set) RequestCloseAtNode(node clustermap.NodeID, class rpc.Class, first, last record.ExtentID) {
	request := protocol.EncodeIntegers(int64(s.ID), int64(first), int64(last))
	s.Client.Config.Transport.Send(node, class, protocol.MethodRequestClose, request)
}

// RevokeExtents sets IsRevoked for the extents that this node is writing, with IDs from first to last, inclusive.
func (s *Set) RevokeExtents(first, last record.ExtentID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, extent := range s.leased {
		if first <= id && id <= last {
			extent.IsRevoked.Store(true)
		}
	}
}
