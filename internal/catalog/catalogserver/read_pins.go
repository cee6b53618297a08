package catalogserver

import (
	"context"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	dropGracePeriod = 2 * catalog.PinInterval
	pinDuration     = 10 * catalog.PinInterval
)

// pinTable delays the drop of unreferenced extents, so that a read can finish after
// its version is overwritten or deleted. It is in the leader's memory only: a lost
// pin can fail a read, but never changes the bytes that it returns.
type pinTable struct {
	mutex    sync.Mutex
	expiries map[record.ExtentID]time.Time // of the unreferenced extents
}

// SelectUnpinned takes all unreferenced extents and returns those that no read is using.
func (s *Set) SelectUnpinned(unreferenced []record.ExtentID) (unpinned []record.ExtentID) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	now, expiries := time.Now(), make(map[record.ExtentID]time.Time, len(unreferenced))
	for _, id := range unreferenced {
		expiry, isKnown := s.pins.expiries[id]
		if !isKnown {
			expiry = now.Add(dropGracePeriod)
		}
		if expiries[id] = expiry; !now.Before(expiry) {
			unpinned = append(unpinned, id)
		}
	}
	s.pins.expiries = expiries
	return unpinned
}

func servePinExtents(_ context.Context, s *Set, ids []record.ExtentID) (struct{}, error) {
	s.pins.mutex.Lock()
	defer s.pins.mutex.Unlock()
	for _, id := range ids {
		if _, isUnreferenced := s.pins.expiries[id]; isUnreferenced {
			s.pins.expiries[id] = time.Now().Add(pinDuration)
		}
	}
	return struct{}{}, nil
}
