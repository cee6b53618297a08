package catalogserver

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// DropGracePeriod is how long an unreferenced extent waits for the first pin of a read that has just begun.
	DropGracePeriod = 2 * catalog.PinInterval
	// pinDuration outlasts a reader's short pause or lost connection.
	pinDuration = 10 * catalog.PinInterval
)

// pinTable delays the drop of unreferenced extents, so that a read can finish after
// its version is overwritten or deleted. It is in memory only: a lost
// pin or lease can fail a read, but never changes the bytes that it returns.
type pinTable struct {
	mutex sync.Mutex
	// Each map has a time before which an extent must not be dropped.
	graceEnds, pinEnds map[record.ExtentID]time.Time
	leases             map[uint64]storedLease // by ID
	pruneTime          time.Time
	term               uint64 // in which graceEnds began
	// leaseTerm is the last term in which this replica, as the leader, has had the leases of a majority.
	leaseTerm atomic.Uint64
}

type storedLease struct {
	catalog.ReadLease
	holder clustermap.NodeID
	end    time.Time
}

// pruneEntries forgets what has long expired. An extent that is referenced again thus gets a new grace period.
func (t *pinTable) pruneEntries(now time.Time) {
	if t.pinEnds == nil {
		t.graceEnds, t.pinEnds = map[record.ExtentID]time.Time{}, map[record.ExtentID]time.Time{}
		t.leases = map[uint64]storedLease{}
	}
	if now.Sub(t.pruneTime) < pinDuration {
		return
	}
	t.pruneTime = now
	for _, ends := range []map[record.ExtentID]time.Time{t.graceEnds, t.pinEnds} {
		maps.DeleteFunc(ends, func(_ record.ExtentID, end time.Time) bool { return now.Sub(end) > pinDuration })
	}
	maps.DeleteFunc(t.leases, func(_ uint64, lease storedLease) bool { return now.After(lease.end) })
}

// storeLease keeps a released lease for DropGracePeriod, in which a reader that has failed can open the extents again.
func (t *pinTable) storeLease(lease catalog.ReadLease, holder clustermap.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.pruneEntries(now)
	if lease.IsReleased {
		t.leases[lease.ID] = storedLease{lease, holder, now.Add(DropGracePeriod)}
	} else if !t.leases[lease.ID].IsReleased {
		t.leases[lease.ID] = storedLease{lease, holder, now.Add(catalog.ReadLeaseDuration)}
	}
}

// listedLease is an element of the reply to OpListLeases.
type listedLease struct {
	catalog.ReadLease
	Holder        clustermap.NodeID `json:"Holder"`
	RemainingTime time.Duration     `json:"RemainingTime"`
}

func (t *pinTable) listLeases() (listed []listedLease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(t.leases)) {
		if lease := t.leases[id]; time.Now().Before(lease.end) {
			listed = append(listed, listedLease{lease.ReadLease, lease.holder, time.Until(lease.end)})
		}
	}
	return listed
}

// mergeLeases takes another voter's leases. As in storeLease, a release outranks a renewal.
func (t *pinTable) mergeLeases(listed []listedLease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.pruneEntries(now)
	for _, lease := range listed {
		stored, end := t.leases[lease.ID], now.Add(lease.RemainingTime)
		if !stored.IsReleased && (lease.IsReleased || end.After(stored.end)) {
			t.leases[lease.ID] = storedLease{lease.ReadLease, lease.Holder, end}
		}
	}
}

// ListLeaseHolders returns the nodes whose reads have a lease on extents at this replica.
func (s *Set) ListLeaseHolders() (holders []clustermap.NodeID) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	now := time.Now()
	for _, lease := range s.pins.leases {
		if len(lease.Extents) > 0 && !lease.IsReleased && now.Before(lease.end) {
			holders = append(holders, lease.holder)
		}
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}

// ListLeasedRemoteObjects returns the objects of tiers that reads have leased at this replica.
func (s *Set) ListLeasedRemoteObjects() map[string]bool {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	now, isLeased := time.Now(), map[string]bool{}
	for _, lease := range s.pins.leases {
		if lease.RemoteObject != "" && now.Before(lease.end) {
			isLeased[lease.RemoteObject] = true
		}
	}
	return isLeased
}

func (t *pinTable) listLeasedExtents(now time.Time) map[record.ExtentID]bool {
	isLeased := map[record.ExtentID]bool{}
	for _, lease := range t.leases {
		if now.Before(lease.end) {
			for _, id := range lease.Extents {
				isLeased[id] = true
			}
		}
	}
	return isLeased
}

// SelectUnpinned returns those of the unreferenced extents that no read is using. Every drop must pass through it.
func (s *Set) SelectUnpinned(unreferenced []record.ExtentID) (unpinned []record.ExtentID) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	if term := s.group.GetStatus().Term; term != s.pins.term {
		s.pins.term = term
		clear(s.pins.graceEnds) // since then, the pins have gone to another leader
	}
	now := time.Now()
	isLeased := s.pins.listLeasedExtents(now)
	for _, id := range unreferenced {
		graceEnd, isKnown := s.pins.graceEnds[id]
		if isKnown && s.pins.leaseTerm.Load() == s.pins.term && !now.Before(graceEnd) && !now.Before(s.pins.pinEnds[id]) && !isLeased[id] {
			unpinned = append(unpinned, id)
		}
	}
	s.pins.pruneEntries(now)
	for _, id := range unreferenced {
		if _, isKnown := s.pins.graceEnds[id]; !isKnown {
			s.pins.graceEnds[id] = now.Add(DropGracePeriod)
		}
	}
	return unpinned
}

func servePinExtents(_ context.Context, s *Set, ids []record.ExtentID) (struct{}, error) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	now := time.Now()
	s.pins.pruneEntries(now)
	for _, id := range ids {
		s.pins.pinEnds[id] = now.Add(pinDuration)
	}
	return struct{}{}, nil
}
