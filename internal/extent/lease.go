package extent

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

func (s *setClient) addLease(extent *extentHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.leased[extent.id] = extent
	if !s.isRenewing {
		s.isRenewing = s.client.startTask(s.runRenewals)
	}
}

// runRenewals returns when no extent is leased.
func (s *setClient) runRenewals() {
	ticker := time.NewTicker(renewInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.client.closing:
			return
		}
		s.mutex.Lock()
		ids := slices.Sorted(maps.Keys(s.leased))
		s.isRenewing = len(ids) > 0
		s.mutex.Unlock()
		if len(ids) == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(s.client.ctx, renewTimeout)
		closed, err := s.client.config.Registry.RenewExtents(ctx, s.id, ids)
		cancel()
		if err != nil {
			s.client.config.Logger.Debug("extent renewal failed", "set", s.id, "error", err)
		}
		for _, id := range closed {
			if extent := s.findCachedExtent(id); extent != nil {
				extent.isRevoked.Store(true)
			}
		}
	}
}

// closeExtent closes an extent in the log after delay, in the background. If that
// fails, the lease expires and repair closes the extent.
func (s *setClient) closeExtent(extent *extentHandle, length int64, delay time.Duration) {
	s.client.startTask(func() {
		select {
		case <-time.After(delay):
		case <-s.client.closing:
		}
		ctx, cancel := context.WithTimeout(s.client.ctx, LeaseDuration)
		defer cancel()
		if _, err := s.client.config.Registry.FinishExtent(ctx, s.id, extent.id, length, extent.listBytes); err != nil {
			s.client.config.Logger.Debug("closing an extent failed", "set", s.id, "extent", extent.id, "error", err)
		}
		s.removeLease(extent)
	})
}

func (s *setClient) removeLease(extent *extentHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.leased, extent.id)
	s.cacheExtent(extent)
}

// requestClose asks the Packers on the set's nodes to close their extents with IDs from first to last, inclusive.
func (s *setClient) requestClose(class rpc.Class, first, last record.ExtentID) {
	for _, member := range s.listMembers() {
		if node := s.getNode(member); node != 0 {
			s.requestCloseAtNode(node, class, first, last)
		}
	}
}

// requestCloseAtNode is requestClose for one node, which need not be a member.
func (s *setClient) requestCloseAtNode(node clustermap.NodeID, class rpc.Class, first, last record.ExtentID) {
	request := protocol.EncodeIntegers(int64(s.id), int64(first), int64(last))
	s.client.config.Transport.Send(node, class, protocol.MethodRequestClose, request)
}

// revokeExtents sets isRevoked for the extents that this node is writing, with IDs from first to last, inclusive.
func (s *setClient) revokeExtents(first, last record.ExtentID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for id, extent := range s.leased {
		if first <= id && id <= last {
			extent.isRevoked.Store(true)
		}
	}
}
